package io.nyala.coordinator.attempt;

import io.nyala.common.MonotonicClock;
import io.nyala.coordinator.admission.AdmissionController;
import io.nyala.coordinator.admission.CongestionMonitor;
import io.nyala.coordinator.admission.LoadMeter;
import io.nyala.coordinator.history.TrackedQuery;
import io.nyala.coordinator.schedule.Participant;
import io.nyala.coordinator.schedule.Schedule;
import io.nyala.coordinator.spool.SpoolDirectory;
import io.nyala.execution.ExecutionEngine;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataService;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.FragmentHost;
import io.nyala.worker.HostServices;
import io.nyala.worker.exchange.ExchangeService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Admits planned statements and runs them on the cluster. It also hosts this worker's fragments of all coordinators. */
public final class QueryRunner {
    /** The catalog keeps removed files for longer than this, so a pinned snapshot stays readable. */
    public static final Duration MAX_QUERY_TIME = Duration.ofHours(1);

    private static final int SPOOL_HEAP_DIVISOR = 16;
    private static final long QUEUE_POLL_NANOS = 40_000_000;
    /** Until a worker has run this many attempts, cold code can congest a cluster at a rate that it then sustains. */
    private static final int COLD_START_COUNT = 200;

    private final MembershipService membership;
    private final MetadataService metadata;
    private final LoadMeter loadMeter;
    private final FragmentHost host;
    private final AttemptRuntime runtime;
    private final SpoolDirectory spools;
    private final AdmissionController admission;
    private final CongestionMonitor congestion = new CongestionMonitor(MonotonicClock.SYSTEM);

    /** Registers its message handlers with transport, and the worker's load figure with membership. */
    public QueryRunner(
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            ExecutionEngine engine,
            Path spoolDirectory) {
        int processorCount = Runtime.getRuntime().availableProcessors();
        this.membership = membership;
        this.metadata = metadata;
        this.loadMeter = new LoadMeter(MonotonicClock.SYSTEM, processorCount);
        this.host = new FragmentHost(new HostServices(
                transport,
                (fragments, assignment) -> engine.startQuery(fragments, assignment.context()),
                new ExchangeService(transport),
                loadMeter::recordDemand,
                Thread::startVirtualThread));
        this.runtime = new AttemptRuntime(transport, membership, host, processorCount);
        this.spools = new SpoolDirectory(spoolDirectory, Runtime.getRuntime().maxMemory() / SPOOL_HEAP_DIVISOR);
        this.admission =
                new AdmissionController(processorCount, () -> LoadMeter.isClusterSaturated(membership.getView()));
        membership.setLoadSupplier(this::updateLoads);
    }

    /** Blocks until one attempt has succeeded as a whole, or throws NyalaException. query receives the statistics. */
    public QueryResult runQuery(QueryRequest request, TrackedQuery query) {
        query.recordPlan(request.query().plan(), null);
        QueryThread thread = new QueryThread(query);
        QueryEnvironment environment = new QueryEnvironment(
                query.getQueryId(), thread, ThreadLocalRandom.current(), spools::createSpool, metadata::abortWrite);
        CompletableFuture<Void> slot = admission.requestSlot();
        try (QuerySupervisor supervisor = new QuerySupervisor(runtime, environment, request)) {
            awaitSlot(slot, thread, query);
            Schedule schedule = supervisor.createSchedule();
            if (!request.isWrite() && congestion.isShedding()) {
                CongestionMonitor.checkWorkers(schedule.participants().stream()
                        .map(Participant::getWorker)
                        .toList());
            }
            supervisor.startQuery(schedule);
            QueryResult result = awaitResult(supervisor, thread, query);
            query.updateInfo(info -> result.profile()
                    .copyTotals(info.setResultRowCount(result.rows().getRowCount())));
            query.recordPlan(request.query().plan(), result.profile());
            return result;
        } finally {
            admission.releaseSlot(slot);
        }
    }

    /** Returns the number of attempts, of any coordinator, that have fragments on this worker. */
    public int getHostedAttemptCount() {
        return host.getAttemptCount();
    }

    public long getReceivedStartCount() {
        return host.getReceivedStartCount();
    }

    public int getOpenStreamCount() {
        return host.getOpenStreamCount();
    }

    public int getQueuedQueryCount() {
        return admission.getQueuedCount();
    }

    private void awaitSlot(CompletableFuture<Void> slot, QueryThread thread, TrackedQuery query) {
        query.checkCancellation();
        if (slot.isDone()) {
            return;
        }
        long startNanos = System.nanoTime();
        slot.thenRun(thread::wakeThread);
        while (!slot.isDone()) {
            if (System.nanoTime() - startNanos > AdmissionController.MAX_QUEUE_TIME.toNanos()) {
                throw AdmissionController.createOverloadError(
                        "the query was queued for %d s".formatted(AdmissionController.MAX_QUEUE_TIME.toSeconds()));
            }
            thread.awaitEvents(QUEUE_POLL_NANOS);
            admission.admitWaiters();
        }
        query.updateInfo(info -> info.setQueuedNanos(info.getQueuedNanos() + System.nanoTime() - startNanos));
    }

    private static QueryResult awaitResult(QuerySupervisor supervisor, QueryThread thread, TrackedQuery query) {
        while (true) {
            QueryResult result;
            try {
                result = supervisor.pollResult();
            } finally {
                query.updateInfo(info ->
                        info.setAttemptCount(supervisor.getAttemptCount()).setNodeCount(supervisor.getNodeCount()));
            }
            if (result != null) {
                return result;
            }
            thread.awaitEvents(supervisor.getTickNanos());
        }
    }

    /** Takes in the peers' loads, whose changes call no listener, and returns this worker's. Runs with each heartbeat. */
    private int updateLoads() {
        MembershipView view = membership.getView();
        if (host.getReceivedStartCount() >= COLD_START_COUNT) {
            congestion.recordView(view);
        }
        runtime.recordLoads(view);
        host.meterDemand();
        return loadMeter.readLoad();
    }
}
