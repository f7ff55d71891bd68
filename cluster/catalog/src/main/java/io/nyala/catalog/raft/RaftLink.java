package io.nyala.catalog.raft;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Sends Ratis's requests over the cluster's transport. The replicas therefore need no second port, have the same
 * authentication and encryption as all other peers, and pass every vote through the VotingGuard.
 */
final class RaftLink implements RaftServerRpc, ServerFactory {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final long RESPONSIVE_MILLIS = 3000;
    private static final Duration CANDIDACY_DELAY = Duration.ofSeconds(3);
    private static final Duration ERROR_BACKOFF = Duration.ofMillis(100);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

    private final RpcTransport transport;
    private final Map<RaftPeerId, NodeAddress> addresses;
    private final VotingGuard guard;
    private final PeerFilter peerFilter;
    private final StorageWatchdog watchdog;
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();
    private volatile @Nullable LeaderState leaderState;
    private volatile long candidacyNanos = System.nanoTime();

    RaftLink(
            RpcTransport transport,
            Map<RaftPeerId, NodeAddress> addresses,
            VotingGuard guard,
            PeerFilter peerFilter,
            StorageWatchdog watchdog) {
        this.transport = transport;
        this.addresses = addresses;
        this.guard = guard;
        this.peerFilter = peerFilter;
        this.watchdog = watchdog;
    }

    static void checkMayVote(VotingGuard guard, RequestVoteRequestProto request) throws IOException {
        TermIndex lastEntry = request.hasCandidateLastEntry()
                ? TermIndex.valueOf(request.getCandidateLastEntry())
                : TermIndex.INITIAL_VALUE;
        if (!guard.mayVote(request.getPreVote(), request.getCandidateTerm(), lastEntry)) {
            throw new IOException("this replica has restarted and may not vote for log " + lastEntry + " in term "
                    + request.getCandidateTerm());
        }
    }

    /** Names no entry, and so changes neither the follower's log nor its commit index. */
    static AppendEntriesRequestProto createHeartbeat(RaftRpcRequestProto header, long term) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build();
    }

    /** Returns the last entry that any follower has confirmed to this leader. */
    long getHighestMatchIndex() {
        return followers.values().stream()
                .mapToLong(FollowerInfo::getMatchIndex)
                .max()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    /** Lets the other replicas hold the next election. */
    void suspendCandidacy() {
        candidacyNanos = System.nanoTime() + CANDIDACY_DELAY.toNanos();
    }

    /** Whether this leader and the followers that have answered it within RESPONSIVE_MILLIS are a majority. */
    boolean isMajorityResponsive() {
        return followers.values().stream()
                        .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < RESPONSIVE_MILLIS)
                        .count()
                >= addresses.size() / 2;
    }

    /** Returns whether this leader and the followers that accept it in term after this call are a majority. */
    CompletableFuture<Boolean> confirmTerm(long term, Function<RaftPeerId, RaftRpcRequestProto> headerFactory) {
        int requiredCount = addresses.size() / 2;
        if (requiredCount == 0) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        AtomicInteger acceptedCount = new AtomicInteger();
        CompletableFuture.allOf(followers.values().stream()
                        .map(follower -> sendHeartbeat(headerFactory.apply(follower.getId()), term, follower)
                                .thenAccept(isAccepted -> {
                                    if (isAccepted && acceptedCount.incrementAndGet() == requiredCount) {
                                        result.complete(true);
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> result.complete(false));
        return result;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (System.nanoTime() - candidacyNanos < 0) {
            throw new IOException("this replica has just given up the leadership");
        }
        checkMayVote(guard, request);
        if (!request.getPreVote()) {
            watchdog.getDirectory().syncVote();
        }
        // Ratis ignores a vote whose last entry shows an empty log, so two empty replicas could never elect the intact
        // one. The VotingGuard has already made that vote safe.
        return RequestVoteReplyProto.parseFrom(
                        sendRequest(RaftMessages.REQUEST_VOTE, request.getServerRequest(), request))
                .toBuilder()
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        FollowerInfo follower =
                followers.get(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
        // Ratis's appender has one request in flight, so a transfer or an fsync that exceeds the election timeout would
        // end the leadership.
        Registration heartbeatTimer = follower == null || request.getEntriesCount() == 0
                ? () -> {}
                : transport
                        .getControlLoop()
                        .scheduleRepeating(
                                HEARTBEAT_INTERVAL,
                                () -> sendHeartbeat(request.getServerRequest(), request.getLeaderTerm(), follower));
        AppendEntriesReplyProto reply;
        try (heartbeatTimer) {
            reply = AppendEntriesReplyProto.parseFrom(
                    sendRequest(RaftMessages.APPEND_ENTRIES, request.getServerRequest(), request));
        }
        LeaderState state = leaderState;
        // Ratis's appender would handle this reply under the server's lock. A leader that is already stepping down
        // holds that lock while it waits up to 5 s for its appenders, and cannot vote meanwhile.
        if (follower != null && state != null && reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            state.onFollowerTerm(follower, reply.getTerm());
            throw new IOException("%s has the later term %d".formatted(follower.getId(), reply.getTerm()));
        }
        // Ratis never resends below a follower's match index, which an older disk invalidates. This call resets it.
        if (follower != null
                && reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            follower.setSnapshotIndex(-1);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        try {
            return InstallSnapshotReplyProto.parseFrom(
                    sendRequest(RaftMessages.INSTALL_SNAPSHOT, request.getServerRequest(), request));
        } catch (IOException e) {
            if (request.getSnapshotChunk().getDone()) {
                watchdog.checkSnapshot();
            }
            throw e;
        }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("the catalog does not transfer leadership");
    }

    /** Ratis calls this on the appender's thread before it retries. */
    @Override
    public void handleException(RaftPeerId serverId, Exception error, boolean reconnect) {
        LockSupport.parkNanos(ERROR_BACKOFF.toNanos());
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        followers.put(follower.getId(), follower);
        leaderState = state;
        watchdog.recordAppenderStart(state);
        return LogAppender.newLogAppenderDefault(server, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new TransportRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(
                transport.getLocalAddress().host(), transport.getLocalAddress().port());
    }

    /** The peers are fixed. */
    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    /** The transport belongs to the process. */
    @Override
    public void start() {}

    @Override
    public void close() {}

    /** Returns whether the follower still accepts the leader of term. */
    private CompletableFuture<Boolean> sendHeartbeat(RaftRpcRequestProto header, long term, FollowerInfo follower) {
        AppendEntriesRequestProto heartbeat = createHeartbeat(header, term);
        return transport
                .getConnection(Objects.requireNonNull(addresses.get(follower.getId())), Lane.CONTROL)
                .request(
                        RaftMessages.APPEND_ENTRIES,
                        Unpooled.wrappedBuffer(heartbeat.toByteArray()),
                        ByteBufUtil::getBytes,
                        REQUEST_TIMEOUT)
                .handle((reply, error) -> {
                    boolean isAccepted = error == null && acceptsLeader(reply);
                    if (isAccepted) {
                        follower.updateLastRpcResponseTime();
                    }
                    return isAccepted;
                });
    }

    private static boolean acceptsLeader(byte[] reply) {
        try {
            return AppendEntriesReplyProto.parseFrom(reply).getResult()
                    != AppendEntriesReplyProto.AppendResult.NOT_LEADER;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] sendRequest(int messageType, RaftRpcRequestProto header, MessageLite request) throws IOException {
        NodeAddress address = Objects.requireNonNull(addresses.get(RaftPeerId.valueOf(header.getReplyId())));
        Connection connection = transport.getConnection(address, Lane.selectBySize(request.getSerializedSize()));
        peerFilter.checkPeer(connection);
        try {
            byte[] reply = connection
                    .request(
                            messageType,
                            Unpooled.wrappedBuffer(request.toByteArray()),
                            ByteBufUtil::getBytes,
                            REQUEST_TIMEOUT)
                    .get();
            // The first check may have preceded the handshake.
            peerFilter.checkPeer(connection);
            return reply;
        } catch (ExecutionException e) {
            throw new IOException(NyalaException.from(e).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + address);
        }
    }
}
