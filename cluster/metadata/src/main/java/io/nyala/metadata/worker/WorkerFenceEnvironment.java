package io.nyala.metadata.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import com.google.protobuf.UInt64Value;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.fence.FenceEnvironment;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.fence.StablePositions;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.ConfirmationRequest;
import io.nyala.metadata.proto.ConfirmationResponse;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.WitnessReply;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the visibility fence to the network, and answers the polls of other workers on the event loop. */
final class WorkerFenceEnvironment implements FenceEnvironment {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(8);
    private static final int MAX_REPLY_DELTA_BYTES = 16 << 10;

    private final RpcTransport transport;
    private final MembershipService membership;
    private final LocalMetadata metadata;
    private final MetadataSynchronizer synchronizer;
    private final CatalogLink link;
    private final WitnessStatus status;
    private final Map<String, RecoveryState> replicaStates = new LinkedHashMap<>();
    private final StableStateReader stableStateReader;
    private final FenceDelegates delegates;
    private final Executor applyExecutor;
    private final long startIncarnation;
    private final int catalogHash;
    private int nextPeerIndex;

    WorkerFenceEnvironment(
            RpcTransport transport,
            MembershipService membership,
            LocalMetadata metadata,
            MetadataSynchronizer synchronizer,
            CatalogLink link,
            WitnessStatus status,
            MetadataRuntime runtime) {
        this.transport = transport;
        this.membership = membership;
        this.metadata = metadata;
        this.synchronizer = synchronizer;
        this.link = link;
        this.status = status;
        this.applyExecutor = runtime.applyExecutor();
        startIncarnation = transport.getLocalIdentity().incarnation();
        stableStateReader =
                new StableStateReader(transport, link, runtime.backgroundExecutor(), status.stablePositions);
        delegates = new FenceDelegates(
                transport.getControlLoop(), transport.getLocalIdentity().name(), runtime.processorCount());
        for (NodeAddress address : link.listAddresses()) {
            replicaStates.put(address.toString(), RecoveryState.SILENT);
        }
        catalogHash = replicaStates.keySet().hashCode();
        nextPeerIndex = transport.getLocalIdentity().name().hashCode();
    }

    /** @param roundStarter passes the fence without a delegate */
    void start(Supplier<CompletableFuture<MetadataSnapshot>> roundStarter) {
        transport.registerHandler(
                MetadataMessages.POLL_DELEGATE,
                message -> answerPoll(
                        message,
                        delegates.recordPoll(true),
                        delegates
                                .joinNextRound(roundStarter)
                                .thenApply(snapshot -> status.createReply().toBuilder()
                                        .setPosition(((MetadataState) snapshot).getPosition())
                                        .build())));

        transport.registerHandler(
                MetadataMessages.POLL_WITNESS,
                message -> answerPoll(message, delegates.recordPoll(false), status.pollResponder.answerPoll()));
        transport.registerHandler(MetadataMessages.POLL_FOR_RECOVERY, message -> {
            status.recordRecoveryAnswer();
            message.respond(addCatalogHash(status.createReply()));
        });
        transport.registerHandler(MetadataMessages.CONFIRM_POSITION, message -> {
            ConfirmationRequest request = message.parsePayload(ConfirmationRequest.parser());
            message.respondWhenComplete(synchronizer
                    .catchUp(NodeAddress.parse(request.getSourceAddress()), request.getPosition(), null)
                    .thenCompose(_ -> confirmLocally(request.getPosition())));
        });
    }

    /** Call periodically on the control loop. */
    void discardStableCopy() {
        stableStateReader.discardCopy(getState());
    }

    @Override
    public MetadataState getState() {
        return metadata.getState();
    }

    @Override
    public Optional<MetadataState> findEarlierState(Predicate<MetadataState> condition) {
        return metadata.recentStates.findLatestState(condition);
    }

    @Override
    public Map<String, RecoveryState> getReplicaStates() {
        return replicaStates;
    }

    @Override
    public CompletableFuture<WitnessReply> pollWitness(String witnessName, boolean recovering) {
        if (witnessName.equals(transport.getLocalIdentity().name())) {
            return recovering
                    ? CompletableFuture.completedFuture(status.createReply())
                    : status.pollResponder.answerPoll();
        }
        return sendPoll(witnessName, recovering ? MetadataMessages.POLL_FOR_RECOVERY : MetadataMessages.POLL_WITNESS)
                .thenApplyAsync(
                        reply -> {
                            if (!reply.hasStable()) {
                                throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, FeatureLevel.FULL_STOP_HINT);
                            }
                            status.stablePositions.recordPosition(reply.getStable());
                            delegates.recordReply(reply, false);
                            return reply;
                        },
                        transport.getControlLoop());
    }

    @Override
    public StablePositions getStablePositions() {
        return status.stablePositions;
    }

    @Override
    public CompletableFuture<Long> confirmPosition(String witnessName, LogPosition position) {
        ConfirmationRequest request = ConfirmationRequest.newBuilder()
                .setPosition(position)
                .setSourceAddress(transport.getLocalAddress().toString())
                .build();
        CompletableFuture<ConfirmationResponse> response =
                witnessName.equals(transport.getLocalIdentity().name())
                        ? confirmLocally(position)
                        : sendRequest(
                                witnessName,
                                MetadataMessages.CONFIRM_POSITION,
                                request.toByteString(),
                                ConfirmationResponse.parser());
        return response.thenApply(ConfirmationResponse::getStartIncarnation);
    }

    @Override
    public CompletableFuture<MetadataState> readStableState(MetadataState state) {
        return stableStateReader.readStableState(state);
    }

    @Override
    public CompletableFuture<Void> catchUpFromWitness(String witnessName, LogPosition position) {
        WorkerInfo witness = membership.getView().findWorker(witnessName);
        return witness == null
                ? CompletableFuture.failedFuture(createUnknownWorkerError(witnessName))
                : synchronizer.catchUp(witness.address(), position, null);
    }

    @Override
    public @Nullable CompletableFuture<LogPosition> catchUpFromDelegate() {
        return delegates
                .chooseDelegate(membership.getView(), getState().getWitnessNames())
                .filter(name -> status.isCaughtUp()
                        && !name.equals(transport.getLocalIdentity().name()))
                .map(name -> sendPoll(name, MetadataMessages.POLL_DELEGATE)
                        .thenComposeAsync(reply -> catchUpWithReply(name, reply), transport.getControlLoop()))
                .orElse(null);
    }

    @Override
    public CompletableFuture<Void> catchUpFromCatalog() {
        MetadataState stateBeforeRead = getState();
        boolean wasStable = status.stablePositions.isStable(stateBeforeRead);
        CatalogLink.Leader leader = link.findLeader();
        BooleanSupplier isProvisional = () -> link.findLeader() != leader || link.isLeaderProvisional();
        return link.readPosition()
                .thenCompose(read -> synchronizer.catchUp(
                        read.getKey(),
                        read.getValue(),
                        new MetadataSynchronizer.CatalogRead(stateBeforeRead.getPosition(), wasStable, isProvisional)))
                .thenRun(status::markCaughtUp);
    }

    @Override
    public void catchUpFromAnyPeer() {
        List<WorkerInfo> workers = membership.getView().getAvailableWorkers();
        if (!workers.isEmpty()) {
            String name =
                    workers.get(Math.floorMod(nextPeerIndex++, workers.size())).name();
            pollWitness(name, false).thenAccept(reply -> {
                // The first copy sets the cluster id. A peer that has not caught up, or has another catalog, may be of
                // another cluster.
                boolean hasSameCatalog = !reply.hasCatalogHash() || reply.getCatalogHash() == catalogHash;
                if ((reply.getCaughtUp() && hasSameCatalog) || getState().getVersion() > 0) {
                    catchUpFromWitness(name, reply.getPosition());
                }
            });
        }
    }

    @Override
    public String describeCatalogOutage() {
        return link.describeOutage();
    }

    @Override
    public boolean isStorageBlocked() {
        return metadata.isStorageBlocked();
    }

    private CompletableFuture<LogPosition> catchUpWithReply(String delegateName, WitnessReply reply) {
        if (reply.getCatalogHash() != catalogHash) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW, "worker \"" + delegateName + "\" has other catalog addresses");
        }
        status.stablePositions.recordPosition(reply.getStable());
        delegates.recordReply(reply, true);
        LogPosition position = reply.getPosition();
        return Histories.containsPosition(getState(), position)
                ? CompletableFuture.completedFuture(position)
                : catchUpFromWitness(delegateName, position).thenApply(_ -> position);
    }

    /** If the poller lacks a stable version, adds the deltas up to the reply, which saves it a fetch. */
    private void answerPoll(
            InboundMessage message, boolean requestsDelegation, CompletableFuture<WitnessReply> pendingReply) {
        long pollerVersion = message.parsePayload(UInt64Value.parser()).getValue();
        message.respondWhenComplete(pendingReply
                .thenApply(reply -> addCatalogHash(reply).toBuilder()
                        .setRequestsDelegation(requestsDelegation)
                        .build())
                .thenApply(reply -> {
                    long deltaCount = Math.max(
                                    reply.getPosition().getVersion(),
                                    reply.getStable().getVersion())
                            - pollerVersion;
                    // The first delta of any cluster would continue version 0.
                    if (pollerVersion == 0
                            || reply.getStable().getVersion() <= pollerVersion
                            || !Histories.containsPosition(getState(), reply.getStable())) {
                        return reply;
                    }
                    return reply.toBuilder()
                            .setDeltaBaseVersion(pollerVersion)
                            .addAllDeltas(
                                    metadata.getLog().readDeltasAfter(pollerVersion, MAX_REPLY_DELTA_BYTES).stream()
                                            .limit(deltaCount)
                                            .toList())
                            .build();
                }));
    }

    private CompletableFuture<WitnessReply> sendPoll(String workerName, int messageType) {
        return sendRequest(
                        workerName,
                        messageType,
                        UInt64Value.of(getState().getVersion()).toByteString(),
                        WitnessReply.parser())
                .thenApply(reply -> {
                    if (reply.getDeltasCount() > 0
                            && reply.getPosition().getEpochId()
                                    == getState().getLineage().getEpochId()
                            && link.findLeader() != null) {
                        synchronizer.offerDeltas(reply.getDeltaBaseVersion(), reply.getDeltasList());
                    }
                    return reply;
                });
    }

    private WitnessReply addCatalogHash(WitnessReply reply) {
        return reply.toBuilder().setCatalogHash(catalogHash).build();
    }

    /** The task that has applied position also syncs it, and is ahead of this one on the apply executor. */
    private CompletableFuture<ConfirmationResponse> confirmLocally(LogPosition position) {
        return CompletableFuture.supplyAsync(
                () -> {
                    LogPosition durable = metadata.getDurablePosition();
                    if (metadata.haltReason.isDone()
                            || durable.getVersion() < position.getVersion()
                            || !Histories.containsPosition(getState(), position)
                            || !Histories.containsPosition(getState(), durable)) {
                        throw new NyalaException(
                                SqlState.CANNOT_CONNECT_NOW,
                                "metadata version " + position.getVersion() + " is not on this worker's disk");
                    }
                    return ConfirmationResponse.newBuilder()
                            .setStartIncarnation(startIncarnation)
                            .build();
                },
                applyExecutor);
    }

    private <T> CompletableFuture<T> sendRequest(
            String workerName, int messageType, ByteString request, Parser<T> parser) {
        WorkerInfo worker = membership.getView().findWorker(workerName);
        if (worker == null) {
            return CompletableFuture.failedFuture(createUnknownWorkerError(workerName));
        }
        // The view may name a former incarnation during an outage of the health service; any incarnation may answer.
        Connection connection = transport.getConnection(worker.address(), Lane.CONTROL);
        return connection.request(
                messageType,
                Payloads.wrap(request),
                payload -> {
                    if (!connection.getPeer().name().equals(workerName)) {
                        throw createUnknownWorkerError(workerName);
                    }
                    return Payloads.parse(parser, payload);
                },
                POLL_TIMEOUT);
    }

    private static NyalaException createUnknownWorkerError(String workerName) {
        return new NyalaException(
                SqlState.CONNECTION_FAILURE, "the address of witness \"" + workerName + "\" is unknown");
    }
}
