package io.nyala.runtime.attempt;

import io.nyala.common.Futures;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.access.Role;
import io.nyala.plan.DistributedPlan;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.admission.AdmissionController;
import io.nyala.runtime.admission.CongestionMonitor;
import io.nyala.runtime.admission.PermitClient;
import io.nyala.runtime.admission.PermitServer;
import io.nyala.runtime.admission.QueryCost;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;

/**
 * Takes one query through admission, and runs it. If other queries hold the memory that it needs, it waits for permits
 * and starts again, and after that for exclusive permits. Confined to the session's thread. See docs/memory.md.
 */
final class AdmittedQuery {
    private static final long QUEUE_POLL_NANOS = 20_000_000;
    private static final long MAX_QUEUE_POLL_NANOS = 200_000_000;
    private static final long PERMIT_POLL_NANOS = 1_000_000_000;
    /** Short queries need no permit, so they can displace an exclusive one until they have been restarted themselves. */
    private static final int MAX_RESTART_COUNT = 5;

    /**
     * What the queries of one coordinator share.
     *
     * @param poolBytes the size of this worker's memory pool; the other workers are assumed to be alike
     */
    record Services(
            RpcTransport transport,
            AttemptRuntime runtime,
            AdmissionController admission,
            CongestionMonitor congestion,
            AtomicInteger queuedCount,
            long poolBytes) {}

    private final Services services;
    private final QueryEnvironment environment;
    private final QueryThread thread;
    private final TrackedQuery query;
    private final Role role;

    AdmittedQuery(Services services, QueryEnvironment environment, QueryThread thread, TrackedQuery query, Role role) {
        this.services = services;
        this.environment = environment;
        this.thread = thread;
        this.query = query;
        this.role = role;
    }

    QueryResult runQuery(QueryRequest request) {
        QueryCost cost = QueryCost.estimateCost(request.query());
        boolean isRestartable = request.options().maxAttemptCount() > 1;
        Admission admission =
                !cost.isLarge() ? Admission.NONE : isRestartable ? Admission.OPTIMISTIC : Admission.RESERVED;
        try (AdmissionController.Slot slot = services.admission()
                .requestSlot(role.id(), RoleLimit.CONCURRENT_QUERIES.getValue(role), admission == Admission.NONE)) {
            // Any waiter's poll admits the others, so each polls less often in a long queue.
            awaitGrant(
                    slot.getGrantFuture(),
                    Math.min(QUEUE_POLL_NANOS * (1 + services.queuedCount().get()), MAX_QUEUE_POLL_NANOS));
            for (int restartCount = 0; ; restartCount++) {
                try {
                    return runAttempts(request.withResources(cost.createRequest(role, admission, isRestartable)));
                } catch (MemoryContentionException e) {
                    if (!isRestartable || restartCount == MAX_RESTART_COUNT) {
                        throw e;
                    }
                    admission = PermitServer.isReserved(admission) ? Admission.EXCLUSIVE : Admission.RESERVED;
                }
            }
        }
    }

    private QueryResult runAttempts(QueryRequest request) {
        boolean isReserved = PermitServer.isReserved(request.resources().getAdmission());
        try (PermitClient permits = isReserved ? new PermitClient(services.transport(), request.resources()) : null;
                QuerySupervisor supervisor = new QuerySupervisor(services.runtime(), environment, request)) {
            Schedule schedule = supervisor.createSchedule();
            if (permits != null) {
                awaitGrant(permits.acquirePermits(estimateNodeBytes(request, schedule)), PERMIT_POLL_NANOS);
                schedule = isCurrent(schedule) ? schedule : supervisor.createSchedule();
            } else if (services.congestion().isShedding() && !request.isWrite()) {
                services.congestion()
                        .checkRead(
                                schedule.participants().stream()
                                        .map(Participant::getWorker)
                                        .toList(),
                                schedule.estimateCostNanos(),
                                environment.random());
            }
            if (isExpectedToSpill(request, schedule)) {
                supervisor.disableHedging();
            }
            supervisor.startQuery(schedule);
            return awaitResult(supervisor, request.query().plan());
        }
    }

    private void awaitGrant(CompletableFuture<Void> grantFuture, long pollNanos) {
        query.checkCancellation();
        if (grantFuture.state() == Future.State.SUCCESS) {
            return;
        }
        // Updated during the wait, so that system.queries shows which running statements are queued.
        long startNanos = System.nanoTime() - query.getInfo().getQueuedNanos();
        Runnable recordQueueTime = () -> query.updateInfo(info -> info.setQueuedNanos(System.nanoTime() - startNanos));
        grantFuture.whenComplete((_, _) -> thread.wakeThread());
        services.queuedCount().incrementAndGet();
        try {
            while (!grantFuture.isDone()) {
                thread.awaitEvents(pollNanos);
                recordQueueTime.run();
                services.admission().admitWaiters();
            }
            Futures.awaitResult(grantFuture);
        } finally {
            services.queuedCount().decrementAndGet();
            recordQueueTime.run();
        }
    }

    private QueryResult awaitResult(QuerySupervisor supervisor, DistributedPlan plan) {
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
            supervisor.pollProgress().ifPresent(sample -> query.recordProgress(plan, sample));
            thread.awaitEvents(supervisor.getTickNanos());
        }
    }

    /** A second attempt of such a query would take half of the memory and disk time of the first, for as long as it runs. */
    private boolean isExpectedToSpill(QueryRequest request, Schedule schedule) {
        return request.resources().getAdmission() != Admission.NONE
                && estimateNodeBytes(request, schedule).values().stream()
                        .anyMatch(stateBytes -> stateBytes > services.poolBytes());
    }

    /** Whether every worker of schedule is still available, in the same incarnation, after a wait. */
    private boolean isCurrent(Schedule schedule) {
        MembershipView view = services.runtime().getMembership().getView();
        return schedule.participants().stream().map(Participant::getWorker).allMatch(worker -> {
            WorkerInfo current = view.findWorker(worker.name());
            return current != null && current.isAvailable() && current.incarnation() == worker.incarnation();
        });
    }

    /** Returns the estimated state of each worker that needs a permit. */
    private static Map<WorkerInfo, Long> estimateNodeBytes(QueryRequest request, Schedule schedule) {
        IntUnaryOperator nodeCounts =
                fragmentId -> schedule.nodesByFragmentId().get(fragmentId).size();
        Map<WorkerInfo, Long> bytesByWorker = new HashMap<>();
        for (Participant node : schedule.participants()) {
            long stateBytes = QueryCost.computeNodeBytes(request.resources(), node.getFragmentIds(), nodeCounts);
            if (QueryCost.needsPermit(
                    request.resources(), stateBytes, schedule.participants().size())) {
                bytesByWorker.put(node.getWorker(), stateBytes);
            }
        }
        return bytesByWorker;
    }
}
