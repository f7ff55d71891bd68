package io.nyala.catalog.raft;

import static io.nyala.catalog.raft.RaftDirectory.GROUP_ID;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Submits client requests to the Ratis server of this process. Thread-safe. */
final class RaftRequests {
    private static final long TIMEOUT_MILLIS = 10_000;

    private final RaftServer server;
    private final DivisionInfo division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();

    RaftRequests(RaftServer.Division division) {
        this.server = division.getRaftServer();
        this.division = division.getInfo();
    }

    /** Returns the term in which the server leads and has applied all earlier terms' entries, or 0. */
    long getLeaderTerm() {
        return division.isAlive() && division.isLeader() && division.isLeaderReady() ? division.getCurrentTerm() : 0;
    }

    static NyalaException createLeadershipError(@Nullable Throwable cause) {
        return new NyalaException(
                SqlState.CONNECTION_FAILURE, "the catalog replica has lost its leadership or is overloaded", cause);
    }

    /**
     * Ratis gives an entry its index before the submission returns, so this lock keeps all entries of the term from coming
     * between precondition and the append. A refusal inside Ratis 3.3 would keep one of its 4,096 write permits until the term
     * ends (RATIS-2722). Only the check of the term is left there, and the lock limits it to one refusal per term.
     */
    synchronized CompletableFuture<ByteBuffer> submitWrite(ByteString content, BooleanSupplier precondition) {
        long term = getLeaderTerm();
        if (!precondition.getAsBoolean()) {
            return CompletableFuture.failedFuture(
                    new NyalaException(SqlState.CANNOT_CONNECT_NOW, "the precondition of the entry no longer holds"));
        } else if (term == 0) {
            return CompletableFuture.failedFuture(createLeadershipError(null));
        }
        return submitRequest(RaftClientRequest.writeRequestType(), new TermBoundMessage(content, division, term));
    }

    /** @param type a read or a watch */
    CompletableFuture<ByteBuffer> submitQuery(RaftClientRequest.Type type) {
        return submitRequest(type, Message.EMPTY);
    }

    /** Returns before the server has become a follower. */
    void requestStepDown() {
        try {
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    clientId, server.getId(), GROUP_ID, lastCallId.incrementAndGet(), null, TIMEOUT_MILLIS));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void requestSnapshot() {
        server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                clientId, server.getId(), GROUP_ID, lastCallId.incrementAndGet(), TIMEOUT_MILLIS));
    }

    private CompletableFuture<ByteBuffer> submitRequest(RaftClientRequest.Type type, Message message) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(lastCallId.incrementAndGet())
                .setType(type)
                .setMessage(message)
                .build();
        try {
            return server.submitClientRequestAsync(request).thenApply(RaftRequests::readContent);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static ByteBuffer readContent(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw createLeadershipError(reply.getException());
        }
        Message message = reply.getMessage() == null ? Message.EMPTY : reply.getMessage();
        return message.getContent().asReadOnlyByteBuffer();
    }
}
