package io.nyala.runtime.attempt;

import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.share.ShareOwner;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.QueryShare;
import io.nyala.execution.cache.AggregateCache;
import io.nyala.execution.cache.QueryCache;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.admission.AdmissionController;
import io.nyala.runtime.admission.CongestionMonitor;
import io.nyala.runtime.admission.GroupRequests;
import io.nyala.runtime.admission.LoadMeter;
import io.nyala.runtime.admission.PermitServer;
import io.nyala.runtime.admission.QueryCost;
import io.nyala.runtime.admission.WorkerMemory;
import io.nyala.runtime.cache.CacheAdmission;
import io.nyala.runtime.cache.CorrectionCache;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.lease.LeaseClient;
import io.nyala.runtime.lease.LeaseServer;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.storage.FileWriteAccess;
import io.nyala.worker.FragmentHost;
import io.nyala.worker.HostServices;
import io.nyala.worker.NodeAssignment;
import io.nyala.worker.exchange.ExchangeService;
import io.nyala.worker.proto.ResourceRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;

/** Admits planned statements and runs them on the cluster. It also hosts this worker's fragments of all coordinators. */
public final class QueryRunner {
    /** Owns the queries of no client. It has no limits and no group. */
    private static final Role SYSTEM_ROLE = new Role(ShareOwner.SYSTEM.roleId(), "", false, false, null, List.of());

    /** The catalog keeps removed files for longer than this, so a pinned snapshot stays readable. */
    public static final Duration MAX_QUERY_TIME = Duration.ofHours(1);

    /** Until a worker has run this many attempts, cold code can congest a cluster at a rate that it then sustains. */
    private static final int COLD_START_COUNT = 200;

    /** A busy worker reports its load several times a second, but the trends count one view a second. */
    private static final long MIN_VIEW_INTERVAL_NANOS = 900_000_000;

    private final int processorCount = Runtime.getRuntime().availableProcessors();
    private final MembershipService membership;
    private final MetadataService metadata;
    private final LoadMeter loadMeter;
    private final FragmentHost host;
    private final AttemptRuntime runtime;
    private final SpoolDirectory spools;
    private final QueryCache cache;
    private final CacheAdmission cacheAdmission = new CacheAdmission();
    private final CorrectionCache correctionCache = new CorrectionCache();
    private final PermitServer permits;
    private final AdmittedQuery.Services admissionServices;
    private final CongestionMonitor congestion = new CongestionMonitor(MonotonicClock.SYSTEM, processorCount);

    /** Confined to the control loop. */
    private long lastViewNanos = System.nanoTime() - MIN_VIEW_INTERVAL_NANOS;

    /** Registers its message handlers with transport, and the worker's load figure with membership. */
    public QueryRunner(
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            ExecutionEngine engine,
            WorkerMemory memory,
            FileWriteAccess fileStore,
            SpoolDirectory spools) {
        this.membership = membership;
        this.metadata = metadata;
        this.loadMeter = new LoadMeter(MonotonicClock.SYSTEM, processorCount);
        this.permits = new PermitServer(
                transport,
                engine.getMemoryLimitBytes(),
                engine.getThreadCount(),
                engine.getMemoryPool()::getUnspillableBytes);
        this.cache = new QueryCache(engine.getMemoryPool());
        this.host = new FragmentHost(new HostServices(
                transport,
                (fragments, assignment) -> permits.startAttempt(
                        assignment,
                        () -> engine.startQuery(
                                attachCache(fragments, assignment),
                                assignment.context(),
                                getShare(assignment, engine.getMemoryLimitBytes()))),
                new ExchangeService(transport, memory.createExchangeMemory(this::getHostedAttemptCount)),
                this::recordDemand,
                Thread::startVirtualThread,
                fileStore));
        // A scan uses no more processors than the engine has threads.
        this.runtime =
                new AttemptRuntime(transport, membership, host, Math.min(processorCount, engine.getThreadCount()));
        this.spools = spools;
        AdmissionController admission = new AdmissionController(
                MonotonicClock.SYSTEM, processorCount, () -> LoadMeter.isClusterSaturated(membership.getView()));
        LeaseServer.registerHandlers(transport);
        LeaseClient leases = new LeaseClient(transport, membership::getView);
        membership.addListener(_ -> leases.refreshView());
        this.admissionServices = new AdmittedQuery.Services(
                transport,
                runtime,
                admission,
                leases,
                metadata::getSnapshot,
                congestion,
                new AtomicInteger(),
                engine.getMemoryLimitBytes());
        membership.setLoadSupplier(this::updateLoads);
    }

    /** Creates the execution of request, which the calling thread runs and closes. query receives the statistics. */
    public PlanExecution createExecution(QueryRequest request, TrackedQuery query, FaultDeadline faultDeadline) {
        query.recordProgress(request.query().plan(), null);
        // The current snapshot has the current limits.
        int roleId = query.getInfo().getRoleId();
        long spoolLimitBytes =
                ResourceGroup.resolveForRole(metadata.getSnapshot(), roleId).getLimit(GroupOption.MAX_TEMPORARY_BYTES);
        QueryThread thread = new QueryThread(query);
        QueryEnvironment environment = new QueryEnvironment(
                query.getQueryId(),
                thread,
                ThreadLocalRandom.current(),
                () -> spools.createSpool(spoolLimitBytes),
                metadata::abortWrite,
                query.getSuspectNames(),
                faultDeadline);

        Role role = metadata.getSnapshot()
                .findRole(roleId)
                .or(() -> request.snapshot().findRole(roleId))
                .or(() -> Optional.of(SYSTEM_ROLE).filter(system -> system.id() == roleId))
                .orElseThrow(() -> new NyalaException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the session's role has been dropped"));
        return new PlanExecution(
                request,
                query,
                new CachedQuery(cache, cacheAdmission, spools, query),
                uncached -> new AdmittedQuery(admissionServices, environment, thread, query, role, uncached));
    }

    /** Blocks until group has a slot for query, which runs no plan. The caller closes the result. */
    public Registration acquireGroupSlot(ResourceGroup group, TrackedQuery query) {
        return new AdmissionWaiter(admissionServices, new QueryThread(query), query).acquireGroupSlot(group);
    }

    /** Returns the number of attempts, of any coordinator, that have fragments on this worker. */
    public int getHostedAttemptCount() {
        return host.getAttemptCount();
    }

    public long getCacheBytes() {
        return cache.getUsedBytes();
    }

    public int getPermitCount() {
        return permits.getGrantedCount();
    }

    public AdmissionController getAdmission() {
        return admissionServices.admission();
    }

    public CorrectionCache getCorrectionCache() {
        return correctionCache;
    }

    public SpoolDirectory getSpools() {
        return spools;
    }

    public long getReceivedStartCount() {
        return host.getReceivedStartCount();
    }

    /** Whether this worker has run enough attempts of other coordinators for its common kernels to be compiled. */
    public boolean isWarm() {
        return host.getReceivedStartCount() >= COLD_START_COUNT;
    }

    public int getOpenStreamCount() {
        return host.getOpenStreamCount();
    }

    public int getQueuedQueryCount() {
        return admissionServices.queuedCount().get();
    }

    private List<FragmentAssignment> attachCache(List<FragmentAssignment> fragments, NodeAssignment assignment) {
        AggregateCache aggregates = new AggregateCache(cache, assignment.aggregateKeys());
        return assignment.aggregateKeys().isEmpty()
                ? fragments
                : fragments.stream()
                        .map(fragment -> fragment.withCache(aggregates))
                        .toList();
    }

    private static QueryShare getShare(NodeAssignment assignment, long poolBytes) {
        ResourceRequest resources = assignment.resources();
        return new QueryShare(
                GroupRequests.getOwner(resources),
                QueryCost.isBackground(resources, assignment.nodeCount()),
                QueryCost.getDelayNanos(resources),
                resources.getMemoryLimitBytes() == 0 ? Long.MAX_VALUE : resources.getMemoryLimitBytes(),
                resources.getSpillLimitBytes() == 0 ? Long.MAX_VALUE : resources.getSpillLimitBytes(),
                QueryCost.getMaxPageBytes(resources, poolBytes));
    }

    /** As LoadMeter.setDiskBacklog. */
    public void setDiskBacklog(DoubleSupplier queriesPerDisk) {
        loadMeter.setDiskBacklog(queriesPerDisk);
    }

    private void recordDemand(ResourceRequest resources, long demandNanos, long totalCpuNanos) {
        loadMeter.recordDemand(demandNanos, totalCpuNanos);
        if (isWarm()) {
            congestion.recordDemand(GroupRequests.getOwner(resources), demandNanos);
        }
    }

    /** Takes in the peers' loads, whose changes call no listener, and returns this worker's. Runs with each load report. */
    private int updateLoads() {
        if (System.nanoTime() - lastViewNanos >= MIN_VIEW_INTERVAL_NANOS) {
            lastViewNanos = System.nanoTime();
            MembershipView view = membership.getView();
            if (isWarm()) {
                congestion.recordView(view, (double) host.getReceivedStartCount() / processorCount);
            }
            runtime.recordLoads(view);
        }
        host.meterDemand();
        return loadMeter.readLoad();
    }
}
