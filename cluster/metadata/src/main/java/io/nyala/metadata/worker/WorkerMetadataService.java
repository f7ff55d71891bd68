package io.nyala.metadata.worker;

import com.google.protobuf.StringValue;
import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.RecoveryRule;
import io.nyala.metadata.fence.VisibilityFence;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.FileMetadataStorage;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry class of this module on a worker: the local metadata, the visibility fence and the commit client. */
public final class WorkerMetadataService implements MetadataService, AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(WorkerMetadataService.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
    private static final int BACKGROUND_THREAD_COUNT = 3;
    private static final int OBJECT_ID_BLOCK_SIZE = 64;

    private final RpcTransport transport;
    private final MembershipService membership;
    private final MetadataRuntime runtime;
    private final LongSupplier maxStoredWriteId;
    private final long startIncarnation;
    private final DeletionQueue deletions = new DeletionQueue();
    private final LocalMetadata metadata;
    private final WitnessStatus status;
    private final CatalogLink link;
    private final MetadataSynchronizer synchronizer;
    private final WorkerFenceEnvironment environment;
    private final VisibilityFence fence;
    private final DurabilityWaiters durabilityWaiters;
    private final Queue<Integer> unusedObjectIds = new ConcurrentLinkedQueue<>();
    private final Set<Long> retainedWriteIds = new ConcurrentSkipListSet<>();
    private final Set<Long> abortedWriteIds = ConcurrentHashMap.newKeySet();
    private final VersionWaiters versionWaiters = new VersionWaiters(this::getSnapshot);
    private final List<Registration> registrations = new ArrayList<>();
    private CatalogLink.@Nullable Leader synchronizedLeader;
    private CompletableFuture<?> runningSynchronization = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> runningVerification = CompletableFuture.completedFuture(null);
    private String loggedWaitReason = "";
    private CompletableFuture<?> runningAbort = CompletableFuture.completedFuture(null);

    private WorkerMetadataService(
            List<NodeAddress> catalogAddresses,
            RpcTransport transport,
            MembershipService membership,
            MetadataRuntime runtime,
            LongSupplier maxStoredWriteId)
            throws IOException {
        this.maxStoredWriteId = maxStoredWriteId;
        this.transport = transport;
        this.membership = membership;
        this.runtime = runtime;
        startIncarnation = transport.getLocalIdentity().incarnation();
        metadata = new LocalMetadata(transport, runtime, deletions);
        status = new WitnessStatus(metadata, transport.getControlLoop(), runtime.applyExecutor());
        link = new CatalogLink(transport, catalogAddresses, this::createReport, status);
        synchronizer =
                new MetadataSynchronizer(transport, metadata, runtime, this::listPublishers, this::listBlobSources);
        environment = new WorkerFenceEnvironment(transport, membership, metadata, synchronizer, link, status, runtime);
        fence = new VisibilityFence(environment, transport.getControlLoop(), runtime.rules());
        durabilityWaiters = new DurabilityWaiters(metadata, link, transport.getControlLoop());
    }

    /** Loads the local metadata and returns. It needs no other node. */
    public static WorkerMetadataService start(
            MetadataConfig config, RpcTransport transport, MembershipService membership) throws IOException {
        Executor applyExecutor = ThreadPools.createOnDemandPool("metadata-apply", 1);
        // Platform threads, since on one processor a virtual thread would wait behind the file work of other modules.
        Executor backgroundExecutor = ThreadPools.createOnDemandPool("metadata-background", BACKGROUND_THREAD_COUNT);
        MetadataRuntime runtime = new MetadataRuntime(
                new FileMetadataStorage(config.dataDirectory(), backgroundExecutor),
                applyExecutor,
                backgroundExecutor,
                Runtime.getRuntime().availableProcessors(),
                new SecureRandom(),
                FenceRule.ALL);
        return new WorkerMetadataService(
                        config.catalogAddresses(), transport, membership, runtime, config.maxStoredWriteId())
                .startComponents();
    }

    public static WorkerMetadataService start(
            List<NodeAddress> catalogAddresses,
            RpcTransport transport,
            MembershipService membership,
            MetadataRuntime runtime)
            throws IOException {
        return new WorkerMetadataService(catalogAddresses, transport, membership, runtime, () -> 0).startComponents();
    }

    @Override
    public MetadataState getSnapshot() {
        return metadata.getState();
    }

    @Override
    public CompletableFuture<MetadataSnapshot> getFencedSnapshot(long minVersion, boolean allowStale) {
        return callUnlessHalted(() -> fence.getFencedSnapshot(minVersion, allowStale));
    }

    private CompletableFuture<MetadataSnapshot> callUnlessHalted(Supplier<CompletableFuture<MetadataSnapshot>> read) {
        return metadata.haltReason.isDone()
                ? CompletableFuture.failedFuture(
                        new NyalaException(SqlState.CANNOT_CONNECT_NOW, metadata.haltReason.join()))
                : read.get();
    }

    @Override
    public void addSnapshotListener(Consumer<MetadataSnapshot> listener) {
        metadata.addSnapshotListener(listener);
    }

    @Override
    public void setDeletionListener(Consumer<FileDeletion> listener) {
        deletions.setListener(listener);
    }

    @Override
    public int allocateObjectId(Duration timeout) {
        return Futures.awaitResult(submitIdAllocation(timeout));
    }

    /** The non-blocking form of allocateObjectId. */
    public CompletableFuture<Integer> submitIdAllocation(Duration timeout) {
        Integer unusedId = unusedObjectIds.poll();
        if (unusedId != null) {
            return CompletableFuture.completedFuture(unusedId);
        }
        return sendOperations(
                        List.of(new Operation.AllocateObjectIds(OBJECT_ID_BLOCK_SIZE)),
                        CommitRequest.newBuilder(),
                        timeout)
                .thenApply(response -> {
                    int firstId = response.getFirstObjectId();
                    IntStream.range(firstId + 1, firstId + OBJECT_ID_BLOCK_SIZE).forEach(unusedObjectIds::add);
                    return firstId;
                });
    }

    @Override
    public CompletableFuture<Void> waitUntilDurable(MetadataSnapshot snapshot) {
        return durabilityWaiters.addWaiter(((MetadataState) snapshot).getPosition());
    }

    @Override
    public CompletableFuture<Long> waitForOverdueCommits(Duration timeout) {
        return sendOperations(
                        List.of(), CommitRequest.newBuilder().setIsBarrier(true).setSync(true), timeout)
                .thenApply(CommitResponse::getOverdueVersion);
    }

    @Override
    public long beginWrite(boolean sync, boolean isTemporary, Duration timeout) {
        return Futures.awaitResult(submitWriteStart(sync, isTemporary, timeout));
    }

    /** The non-blocking form of beginWrite. */
    public CompletableFuture<Long> submitWriteStart(boolean sync, boolean isTemporary, Duration timeout) {
        return sendOperations(
                        List.of(new Operation.BeginWrite(transport.getLocalIdentity(), isTemporary)),
                        CommitRequest.newBuilder().setBeginsSyncWrite(sync),
                        timeout)
                .thenApply(CommitResponse::getFirstWriteId);
    }

    @Override
    public CommitResult commitChanges(
            List<? extends Change> changes, List<Long> writeIds, boolean sync, Duration timeout) {
        return commitChanges(changes, writeIds, sync, null, timeout);
    }

    /** Also waits briefly for the local metadata, so that getSnapshot normally shows the commit. */
    @Override
    public CommitResult commitChanges(
            List<? extends Change> changes,
            List<Long> writeIds,
            boolean sync,
            @Nullable CommitClient client,
            Duration timeout) {
        try {
            return submitCommit(changes, writeIds, sync, client, timeout)
                    .thenCompose(result ->
                            versionWaiters.waitForVersion(result.version()).thenApply(_ -> result))
                    .join();
        } catch (CompletionException e) {
            throw NyalaException.from(e);
        }
    }

    /** The non-blocking form of commitChanges. */
    public CompletableFuture<CommitResult> submitCommit(
            List<? extends Change> changes, List<Long> writeIds, boolean sync, Duration timeout) {
        return submitCommit(changes, writeIds, sync, null, timeout);
    }

    public CompletableFuture<CommitResult> submitCommit(
            List<? extends Change> changes,
            List<Long> writeIds,
            boolean sync,
            @Nullable CommitClient client,
            Duration timeout) {
        CommitRequest.Builder request = CommitRequest.newBuilder()
                .setCommitId(runtime.random().nextLong(1, Long.MAX_VALUE))
                .setSenderVersion(getSnapshot().getVersion())
                .setSync(sync)
                .addAllWriteIds(writeIds);
        CompletableFuture<CommitResponse> response =
                new CommitAttempt(transport, link, metadata, request, changes, client, timeout, runtime).start();
        // An abort is harmless after an unknown outcome too: whichever of the two the catalog applies first wins.
        return response.whenComplete((_, error) -> {
                    if (error != null) {
                        writeIds.forEach(this::abortWrite);
                    }
                })
                .thenApply(reply -> new CommitResult(
                        reply.getVersion(), reply.getOutcome() == CommitResponse.Outcome.OUTCOME_DUPLICATE_LABEL));
    }

    @Override
    public void retainWrite(long writeId) {
        // The leader must know of a first temporary table before this worker can fall silent.
        if (retainedWriteIds.add(writeId) && retainedWriteIds.size() == 1) {
            transport.getControlLoop().execute(link::sendReports);
        }
    }

    @Override
    public void abortWrite(long writeId) {
        retainedWriteIds.remove(writeId);
        abortedWriteIds.add(writeId);
        transport.getControlLoop().execute(this::sendAborts);
    }

    /** Whether this worker has been removed and has handed over its witness role, so that it may exit. */
    public boolean isRetired() {
        MetadataState state = getSnapshot();
        String name = transport.getLocalIdentity().name();
        return state.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED
                && !state.getWitnesses().includesWorker(name);
    }

    @Override
    public boolean hasStorageFailed() {
        return metadata.hasStorageFailed();
    }

    @Override
    public long getCommitOutageNanos() {
        return link.getCommitOutageNanos();
    }

    @Override
    public boolean isStorageBlocked() {
        return metadata.isStorageBlocked();
    }

    @Override
    public boolean isCatalogReachable() {
        return link.findLeader() != null;
    }

    /** Whether this process has caught up at least once, with the catalog or by the RecoveryRule. */
    public boolean isCaughtUp() {
        return status.isCaughtUp();
    }

    /** Completes with the reason if this worker's disk is of a fork or of another cluster. It is then disconnected. */
    public CompletableFuture<String> getHaltReason() {
        return metadata.haltReason;
    }

    /** Returns the nodes for which reads or writes wait, and why. The reason is empty if nothing waits. */
    public RecoveryStatus getRecoveryStatus() {
        Optional<String> featureLevelError = metadata.findFeatureLevelError().filter(_ -> isCatalogReachable());
        if (featureLevelError.isPresent()) {
            return RecoveryStatus.newBuilder()
                    .setReason(featureLevelError.get())
                    .build();
        }
        List<String> awaitedNames = fence.getAwaitedNames();
        if (isCatalogReachable() || !link.getRecoveryStatus().getReason().isEmpty() || awaitedNames.isEmpty()) {
            return link.getRecoveryStatus();
        }
        return RecoveryStatus.newBuilder()
                .addAllAwaitedNames(awaitedNames)
                .setReason(fence.describeWait(awaitedNames))
                .build();
    }

    /** Returns what an operator should look at. Thread-safe. */
    public List<String> listAlerts() {
        Stream<String> archiveAlerts = runtime.storage().listArchives().stream()
                .map(name -> "metadata with unacknowledged commits that a recovery has superseded is kept in metadata/"
                        + name);
        Stream<String> diskAlert =
                Stream.of("the disk blocks the writing of metadata").filter(_ -> isStorageBlocked());
        return Stream.concat(archiveAlerts, diskAlert).toList();
    }

    /** Returns the metadata bytes received by all routes, without fence polls. */
    public long getReceivedBytes() {
        return MetadataMessages.getReceivedBytes(transport);
    }

    @Override
    public void close() throws IOException {
        registrations.forEach(Registration::close);
        link.close();
        synchronizer.close();
        Futures.awaitResult(CompletableFuture.runAsync(() -> {}, runtime.applyExecutor()));
        runtime.storage().close();
    }

    private WorkerMetadataService startComponents() {
        ControlLoop controlLoop = transport.getControlLoop();
        metadata.setDurabilityListener(() -> controlLoop.execute(link::sendReports));
        metadata.addSnapshotListener(versionWaiters::handleSnapshot);
        registrations.add(link.addLeaderListener(() -> {
            synchronizer.resubscribe();
            synchronizeWithLeader();
        }));
        registrations.add(controlLoop.scheduleRepeating(MAINTENANCE_INTERVAL, () -> {
            // The later steps may read a corrupt blob, and throw.
            synchronizer.repairCorruptFiles();
            synchronizeWithLeader();
            verifyState();
            sendAborts();
            durabilityWaiters.sendRequest();
            environment.discardStableCopy();
            metadata.recentStates.clearIfIdle();

            if (metadata.hasStorageFailed()) {
                runtime.applyExecutor().execute(metadata::retryStorage);
            }
        }));
        metadata.haltReason.thenAccept(transport::disconnect);
        transport.registerHandler(
                MetadataMessages.REFUSE_WORKER,
                message -> metadata.haltReason.complete(
                        message.parsePayload(StringValue.parser()).getValue()));
        environment.start(() -> callUnlessHalted(fence::passAsDelegate));
        synchronizer.start();
        link.start();
        return this;
    }

    /** Passes the fence after a pause, and while no leader serves, after a restart or a failed read. */
    private void verifyState() {
        boolean isUnverified = !isCatalogReachable()
                && (!isCaughtUp() || !fence.getAwaitedNames().isEmpty());
        if (!(status.wasPaused() || isUnverified) || !runningVerification.isDone() || metadata.haltReason.isDone()) {
            return;
        }
        long pauseCount = status.countPauses();
        runningVerification = fence.verifyState(!isCaughtUp()).whenComplete((_, error) -> {
            if (error == null) {
                status.markCaughtUp();
                status.markPausesVerified(pauseCount);
            } else if (!isCaughtUp()) {
                link.findClusterMismatch()
                        .ifPresent(
                                mismatch -> metadata.haltReason.complete(
                                        "the catalog refuses this worker: " + mismatch
                                                + ". Find out which node has the wrong data directory, correct that, and restart the worker"));
            }
            String reason = getRecoveryStatus().getReason();
            if (!reason.isEmpty() && !reason.equals(loggedWaitReason)) {
                LOG.warn("Waiting: {}", reason);
            }
            loggedWaitReason = reason;
        });
    }

    /** Catches up with each new leader once, which also reveals a fork. */
    private void synchronizeWithLeader() {
        CatalogLink.Leader leader = link.findLeader();
        if (leader != null && leader != synchronizedLeader && runningSynchronization.isDone()) {
            runningSynchronization = environment
                    .catchUpFromCatalog()
                    .thenRunAsync(
                            () -> {
                                synchronizedLeader = leader;
                                deletions.markCaughtUp(metadata::getState);
                                link.sendReports();
                            },
                            transport.getControlLoop());
        }
    }

    private void sendAborts() {
        if (!abortedWriteIds.isEmpty() && runningAbort.isDone() && isCatalogReachable()) {
            List<Long> writeIds = List.copyOf(abortedWriteIds);
            runningAbort = sendOperations(List.of(), CommitRequest.newBuilder().addAllWriteIds(writeIds), TIMEOUT)
                    .thenRun(() -> writeIds.forEach(abortedWriteIds::remove));
        }
    }

    private CompletableFuture<CommitResponse> sendOperations(
            List<Operation> operations, CommitRequest.Builder request, Duration timeout) {
        return new CommitAttempt(transport, link, metadata, request, operations, null, timeout, runtime).start();
    }

    private WorkerReport.Builder createReport() {
        WorkerReport.Builder report = status.createReport();
        MetadataState state = metadata.getState();
        List<WorkerInfo> knownWorkers = membership.getView().getWorkers();
        if (state.getWitnessNames().size() <= RecoveryRule.TOLERATED_OLD_DISK_COUNT) {
            knownWorkers.forEach(worker -> report.addKnownWorkerNames(worker.name()));
        }
        return report.setSupportedFeatureLevel(FeatureLevel.SUPPORTED)
                .setUnregistered(!membership.isRegistered())
                .setUnknownToPeers(!membership.isRegistered() && knownWorkers.size() == 1)
                .setStorageFailed(metadata.hasStorageFailed() || metadata.isStorageBlocked())
                .setStartIncarnation(startIncarnation)
                .setMaxStoredWriteId(maxStoredWriteId.getAsLong())
                .setMaxHeapBytes(HeapBudget.getHeapBytes())
                .addAllRetainedWriteIds(retainedWriteIds)
                .setApplied(state.getPosition())
                .setDurable(metadata.getDurablePosition())
                .addAllWitnessNames(state.getWitnessNames())
                .setRack(membership.getLocalWorker().rack())
                .setAddress(transport.getLocalAddress().toString());
    }

    /** An empty worker starts with the copy that synchronizeWithLeader makes. */
    private List<NodeAddress> listPublishers() {
        return getSnapshot().getVersion() == 0 ? List.of() : listLeaderAddress();
    }

    private List<NodeAddress> listLeaderAddress() {
        CatalogLink.Leader leader = link.findLeader();
        return leader == null ? List.of() : List.of(leader.address());
    }

    /** The catalog, and then the witnesses, of which a majority has every acknowledged version. */
    private List<NodeAddress> listBlobSources() {
        Stream<NodeAddress> witnessAddresses = getSnapshot().getWitnessNames().stream()
                .filter(name -> !name.equals(transport.getLocalIdentity().name()))
                .map(membership.getView()::findWorker)
                .filter(worker -> worker != null && worker.state() == WorkerState.ALIVE)
                .map(worker -> Objects.requireNonNull(worker).address());
        return Stream.concat(listLeaderAddress().stream(), witnessAddresses).toList();
    }
}
