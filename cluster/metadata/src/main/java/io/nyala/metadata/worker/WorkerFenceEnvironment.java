package io.nyala.metadata.worker;

import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.fence.FenceEnvironment;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Connects the visibility fence to the network, and answers the polls of other workers on the event loop. */
final class WorkerFenceEnvironment implements FenceEnvironment {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(8);

    private final RpcTransport transport;
    private final MembershipService membership;
    private final MetadataReplica replica;
    private final ReplicaSynchronizer synchronizer;
    private final CatalogLink link;
    private final WitnessStatus status;
    private final Map<String, RecoveryState> replicaStates = new LinkedHashMap<>();
    private int nextPeerIndex;

    WorkerFenceEnvironment(
            RpcTransport transport,
            MembershipService membership,
            MetadataReplica replica,
            ReplicaSynchronizer synchronizer,
            CatalogLink link,
            WitnessStatus status) {
        this.transport = transport;
        this.membership = membership;
        this.replica = replica;
        this.synchronizer = synchronizer;
        this.link = link;
        this.status = status;
        for (NodeAddress address : link.listAddresses()) {
            replicaStates.put(address.toString(), RecoveryState.SILENT);
        }
        nextPeerIndex = transport.getLocalIdentity().name().hashCode();
    }

    void start() {
        transport.registerHandler(MetadataMessages.POLL_WITNESS, message -> message.respond(status.createReply()));
        transport.registerHandler(MetadataMessages.POLL_FOR_RECOVERY, message -> {
            status.recordRecoveryAnswer();
            message.respond(status.createReply());
        });
    }

    @Override
    public MetadataState getState() {
        return replica.getState();
    }

    @Override
    public Map<String, RecoveryState> getReplicaStates() {
        return replicaStates;
    }

    @Override
    public CompletableFuture<WitnessReply> pollWitness(String witnessName, boolean recovering) {
        if (witnessName.equals(transport.getLocalIdentity().name())) {
            return CompletableFuture.completedFuture(status.createReply());
        }
        WorkerInfo witness = membership.getView().findWorker(witnessName);
        if (witness == null) {
            return CompletableFuture.failedFuture(createUnknownWorkerError(witnessName));
        }
        // The view may name a former incarnation during an outage of the health service; any incarnation may answer.
        Connection connection = transport.getConnection(witness.address(), Lane.CONTROL);
        return connection.request(
                recovering ? MetadataMessages.POLL_FOR_RECOVERY : MetadataMessages.POLL_WITNESS,
                Unpooled.EMPTY_BUFFER,
                payload -> {
                    if (!connection.getPeer().name().equals(witnessName)) {
                        throw createUnknownWorkerError(witnessName);
                    }
                    return Payloads.parse(WitnessReply.parser(), payload);
                },
                POLL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Void> catchUpFromWitness(String witnessName, LogPosition position) {
        WorkerInfo witness = membership.getView().findWorker(witnessName);
        return witness == null
                ? CompletableFuture.failedFuture(createUnknownWorkerError(witnessName))
                : synchronizer.catchUp(witness.address(), position, null);
    }

    @Override
    public CompletableFuture<Void> catchUpFromCatalog() {
        LogPosition positionBeforeRead = getState().getPosition();
        return link.readPosition()
                .thenCompose(read -> synchronizer.catchUp(read.getKey(), read.getValue(), positionBeforeRead))
                .thenRun(status::markCaughtUp);
    }

    @Override
    public void catchUpFromAnyPeer() {
        List<WorkerInfo> workers = membership.getView().getAvailableWorkers();
        if (!workers.isEmpty()) {
            String name =
                    workers.get(Math.floorMod(nextPeerIndex++, workers.size())).name();
            pollWitness(name, false).thenAccept(reply -> {
                // The first copy sets the cluster id, and a peer that has not caught up may be of another cluster.
                if (reply.getCaughtUp() || getState().getVersion() > 0) {
                    catchUpFromWitness(name, reply.getPosition());
                }
            });
        }
    }

    @Override
    public String describeCatalogOutage() {
        return link.describeOutage();
    }

    private static NyalaException createUnknownWorkerError(String workerName) {
        return new NyalaException(
                SqlState.CONNECTION_FAILURE, "the address of witness \"" + workerName + "\" is unknown");
    }
}
