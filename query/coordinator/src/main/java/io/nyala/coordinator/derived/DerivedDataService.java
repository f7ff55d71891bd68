package io.nyala.coordinator.derived;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.index.IndexCluster;
import io.nyala.coordinator.index.IndexServer;
import io.nyala.execution.ExecutionEngine;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.DerivedStatusRequest;
import io.nyala.runtime.proto.DerivedStatusResponse;
import io.nyala.storage.ReplicaStatus;
import io.nyala.storage.derived.DerivedStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A worker's part in rollups and indexes: it derives their definitions, builds its share of them, and collects their state. Thread-safe. */
public final class DerivedDataService {
    static final int STATUS_MESSAGE = 170;
    private static final int MAX_MISS_COUNT = 64;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration MIN_SHARD_PASS_INTERVAL = Duration.ofMillis(100);

    final Environment environment;
    volatile boolean isClosed;
    private final RollupCatalog rollups = new RollupCatalog();
    private final Map<Integer, DerivedStatus> usesByObjectId = new ConcurrentHashMap<>();
    private final Map<Integer, Long> missCountsByObjectId = new ConcurrentHashMap<>();
    private final IndexServer indexes;
    /** That of rollups is the first. */
    private volatile List<BuildLoop> loops = List.of();

    private volatile @Nullable AdvisorService advisor;

    public record Environment(
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            ReplicaStatus replicas,
            ExecutionEngine engine) {}

    public DerivedDataService(Environment environment) {
        this.environment = environment;
        indexes =
                new IndexServer(new IndexCluster(environment.transport, environment.membership, environment.metadata));
        environment.transport.registerHandler(STATUS_MESSAGE, message -> {
            DerivedStatusRequest request = message.parsePayload(DerivedStatusRequest.parser());
            // Statements would wait for the pending builds and the metadata version of such a worker.
            if (environment.metadata.isStorageBlocked()) {
                throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "the disk of the data directory is blocked");
            } else if (environment.metadata.getSnapshot().getVersion() < request.getAwaitedVersion()
                    && !environment.metadata.isCatalogReachable()) {
                throw new NyalaException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "the worker lacks metadata version %d, and does not reach the catalog"
                                .formatted(request.getAwaitedVersion()));
            }
            message.respond(getLocalStatuses(request));
        });
    }

    /**
     * Closing the result stops the building.
     *
     * @param automaticLimitBytes the disk space of automatic rollups; 0 disables them
     */
    public AutoCloseable startBuilding(DerivedStore store, long automaticLimitBytes) {
        // A shard waits for the lists of other workers, and neither may wait for rollups, so each has its own thread.
        SharedStore sharedStore = new SharedStore(store, 3);
        MetadataService metadata = environment.metadata;
        BuildLoop rollupLoop = new BuildLoop(
                metadata,
                new DerivedDataBuilder(this, ObjectKind.ROLLUP, sharedStore, automaticLimitBytes),
                Duration.ZERO);
        BuildLoop listLoop =
                new BuildLoop(metadata, new DerivedDataBuilder(this, ObjectKind.INDEX, sharedStore, 0), Duration.ZERO);
        ShardBuilder shards = new ShardBuilder(indexes, sharedStore);
        BuildLoop shardLoop = new BuildLoop(metadata, shards, MIN_SHARD_PASS_INTERVAL);
        indexes.serveLists(store, listLoop::requestPass);
        metadata.addSnapshotListener(snapshot -> {
            if (shards.isBehind(snapshot)) {
                shardLoop.requestPass();
            }
        });
        AdvisorService newAdvisor = new AdvisorService(environment, this::collectStatuses, automaticLimitBytes > 0);
        advisor = newAdvisor;
        loops = List.of(rollupLoop, listLoop, shardLoop);
        loops.forEach(BuildLoop::startThread);
        return () -> {
            newAdvisor.close();
            isClosed = true;
            loops.forEach(BuildLoop::close);
        };
    }

    /** Returns null unless automatic rollups are enabled. */
    @Nullable
    AdvisorService findAdvisor() {
        AdvisorService current = advisor;
        return current != null && current.isEnabled() ? current : null;
    }

    public RollupCatalog getRollups() {
        return rollups;
    }

    IndexServer getIndexes() {
        return indexes;
    }

    /** Counts a successful execution of plan for the rollups that it reads. */
    public void recordUses(MetadataSnapshot snapshot, DistributedPlan plan) {
        for (CatalogObject rollup : listRollups(snapshot, plan, _ -> true)) {
            recordUse(rollup);
            missCountsByObjectId.remove(rollup.id());
        }
    }

    /** Records that plan has been stopped because a worker lacked an entry of its rollup. */
    public void recordMisses(MetadataSnapshot snapshot, DistributedPlan plan) {
        listRollups(snapshot, plan, scan -> JoinedScan.findInScan(scan) != null)
                .forEach(rollup -> missCountsByObjectId.merge(rollup.id(), 1L, Long::sum));
    }

    /** Whether the recent queries of rollup have all read files that it did not cover, as under continuous writes. */
    boolean isMissedRepeatedly(CatalogObject rollup) {
        return missCountsByObjectId.getOrDefault(rollup.id(), 0L) >= MAX_MISS_COUNT;
    }

    private static List<CatalogObject> listRollups(
            MetadataSnapshot snapshot, DistributedPlan plan, Predicate<TableScan> isIncluded) {
        List<CatalogObject> objects = new ArrayList<>();
        for (Fragment fragment :
                snapshot.getObjects().getObjectsById().isEmpty() ? List.<Fragment>of() : plan.fragments()) {
            for (TableScan scan : PlanTraversal.findNodes(fragment.root(), TableScan.class)) {
                if (scan.rollup() != null && isIncluded.test(scan)) {
                    snapshot.getObjects()
                            .findObject(
                                    ObjectKind.ROLLUP,
                                    (int) scan.tableId(),
                                    scan.rollup().name())
                            .ifPresent(objects::add);
                }
            }
        }
        return objects;
    }

    /** Returns the sums over the workers that answer within REQUEST_TIMEOUT, with the lowest of their metadata versions. */
    public CompletableFuture<DerivedStatusResponse> collectStatuses() {
        return collectStatuses(DerivedStatusRequest.getDefaultInstance());
    }

    public CompletableFuture<DerivedStatusResponse> collectStatuses(DerivedStatusRequest request) {
        return environment.membership.getView().getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD
                        && !environment.replicas.isOutdated(worker.name())
                        && !worker.name()
                                .equals(environment.transport.getLocalIdentity().name()))
                .map(worker -> worker.getConnection(environment.transport, Lane.CONTROL)
                        .request(STATUS_MESSAGE, request, DerivedStatusResponse.parser(), REQUEST_TIMEOUT)
                        .exceptionally(_ -> DerivedStatusResponse.newBuilder()
                                .setMetadataVersion(Long.MAX_VALUE)
                                .build()))
                .reduce(
                        CompletableFuture.completedFuture(getLocalStatuses(request)),
                        (left, right) -> left.thenCombine(right, DerivedDataService::addResponses));
    }

    void recordUse(CatalogObject object) {
        usesByObjectId.merge(
                object.id(),
                DerivedStatus.newBuilder()
                        .setUseCount(1)
                        .setLastUseMicros(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()))
                        .build(),
                DerivedDataService::addStatuses);
    }

    void requestPasses() {
        loops.forEach(BuildLoop::requestPass);
    }

    private DerivedStatusResponse getLocalStatuses(DerivedStatusRequest request) {

        Set<Integer> objectIds =
                environment.metadata.getSnapshot().getObjects().getObjectsById().keySet();
        usesByObjectId.keySet().retainAll(objectIds);
        missCountsByObjectId.keySet().retainAll(objectIds);
        DerivedStatusResponse uses = DerivedStatusResponse.newBuilder()
                .setMetadataVersion(Long.MAX_VALUE)
                .putAllStatusesByObjectId(usesByObjectId)
                .build();
        return loops.stream()
                .skip(request.getOmitsRollups() ? 1 : 0)
                .map(BuildLoop::pollStatuses)
                .reduce(uses, DerivedDataService::addResponses);
    }

    private static DerivedStatusResponse addResponses(DerivedStatusResponse left, DerivedStatusResponse right) {
        Map<Integer, DerivedStatus> sums = new HashMap<>(left.getStatusesByObjectIdMap());
        right.getStatusesByObjectIdMap()
                .forEach((objectId, status) -> sums.merge(objectId, status, DerivedDataService::addStatuses));
        return DerivedStatusResponse.newBuilder()
                .setMetadataVersion(Math.min(left.getMetadataVersion(), right.getMetadataVersion()))
                .putAllStatusesByObjectId(sums)
                .build();
    }

    static DerivedStatus addStatuses(DerivedStatus left, DerivedStatus right) {
        return DerivedStatus.newBuilder()
                .setFileCount(left.getFileCount() + right.getFileCount())
                .setCoveredFileCount(left.getCoveredFileCount() + right.getCoveredFileCount())
                .setPendingFileCount(left.getPendingFileCount() + right.getPendingFileCount())
                .setSkippedFileCount(left.getSkippedFileCount() + right.getSkippedFileCount())
                .setSourceRowCount(left.getSourceRowCount() + right.getSourceRowCount())
                .setStoredRowCount(left.getStoredRowCount() + right.getStoredRowCount())
                .setSizeBytes(left.getSizeBytes() + right.getSizeBytes())
                .setError(left.getError().isEmpty() ? right.getError() : left.getError())
                .setUseCount(left.getUseCount() + right.getUseCount())
                .setLastUseMicros(Math.max(left.getLastUseMicros(), right.getLastUseMicros()))
                .build();
    }
}
