package io.nyala.runtime.attempt;

import io.nyala.common.share.ShareOwner;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.admission.AdmissionController;
import io.nyala.runtime.admission.CongestionMonitor;
import io.nyala.runtime.admission.GroupRequests;
import io.nyala.runtime.admission.PermitClient;
import io.nyala.runtime.admission.PermitServer;
import io.nyala.runtime.admission.QueryCost;
import io.nyala.runtime.admission.ScanLimit;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.lease.LeaseClient;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the slots of one plan from its admission until close, and runs its attempts. Confined to the session's thread. See
 * docs/memory.md.
 */
final class AdmittedQuery implements AutoCloseable {
    private static final long QUEUE_POLL_NANOS = 20_000_000;
    private static final long MAX_QUEUE_POLL_NANOS = 200_000_000;
    private static final long PERMIT_POLL_NANOS = 1_000_000_000;
    /** The least estimate of system.files and system.partitions. */
    private static final int MIN_LONG_LISTING_ROW_COUNT = 5000;
    /** Short queries need no permit, so they can displace an exclusive one until they have been restarted themselves. */
    private static final int MAX_RESTART_COUNT = 5;

    /** A read that has run no longer when its owner becomes throttled is part of the backlog, and is checked again. */
    private static final long MAX_RECHECK_NANOS = 5_000_000_000L;

    /**
     * What the queries of one coordinator share.
     *
     * @param poolBytes the size of this worker's memory pool; the other workers are assumed to be alike
     */
    record Services(
            RpcTransport transport,
            AttemptRuntime runtime,
            AdmissionController admission,
            LeaseClient leases,
            Supplier<MetadataSnapshot> latestSnapshot,
            CongestionMonitor congestion,
            AtomicInteger queuedCount,
            long poolBytes) {}

    private final Services services;
    private final QueryEnvironment environment;
    private final QueryThread thread;
    private final TrackedQuery query;
    private final AdmissionWaiter waiter;
    private final Role role;
    private final QueryRequest unadmittedRequest;
    private final QueryCost cost;
    private final ResourceGroup group;
    private final ShareOwner owner;
    private final long arrivalNanos = System.nanoTime();

    /** Whether the query is a read that was admitted before its owner was throttled. */
    private boolean needsRecheck;

    private @Nullable Registration groupSlot;
    private AdmissionController.@Nullable Slot slot;
    private Admission admission;
    private long inFlightBytes;
    private int restartCount;

    AdmittedQuery(
            Services services,
            QueryEnvironment environment,
            QueryThread thread,
            TrackedQuery query,
            Role role,
            QueryRequest request) {
        this.services = services;
        this.environment = environment;
        this.thread = thread;
        this.query = query;
        this.role = role;
        unadmittedRequest = request;
        group = ResourceGroup.resolveForRole(services.latestSnapshot().get(), role.id());
        owner = group.createOwner(role.id());
        waiter = new AdmissionWaiter(services, thread, query);
        cost = QueryCost.estimateCost(request.query());
        admission = cost.isLarge() ? Admission.OPTIMISTIC : Admission.NONE;
    }

    /** Blocks until the query has its slots. */
    void acquireSlots() {
        new ScanLimit(group).checkEstimate(unadmittedRequest.query(), query::getInfo);
        // The group's slot comes first, so that a query holds nothing while it waits for one.
        groupSlot = waiter.acquireGroupSlot(
                group.isNone() || isCatalogQuery(unadmittedRequest, cost) ? ResourceGroup.NONE : group);
        slot = requestSlot(unadmittedRequest, cost);
        // Any waiter's poll admits the others, so each polls less often in a long queue.
        waiter.awaitGrant(
                slot.getGrantFuture(),
                slot::getQueueReason,
                Math.min(QUEUE_POLL_NANOS * (1 + services.queuedCount().get()), MAX_QUEUE_POLL_NANOS));
    }

    /** Runs attempts under the current admission, until one succeeds or none may follow. */
    QueryOutcome runAttempts() {
        ResourceRequest resources = cost.createRequest(role, admission).toBuilder()
                .setInFlightBytes(inFlightBytes)
                .build();
        QueryOutcome outcome =
                superviseAttempts(unadmittedRequest.withResources(GroupRequests.addGroup(resources, group)));
        if (outcome instanceof QueryOutcome.Succeeded(QueryResult result)) {
            Objects.requireNonNull(slot).recordDelay(result.profile().getMaxStarvedNanos());
            awaitSpool(result);
        }
        return outcome;
    }

    /** Makes the next runAttempts wait for permits, or for exclusive ones. Returns false if the query may not start again. */
    boolean raiseAdmission(MemoryContentionException refusal) {
        if (slot == null || restartCount++ == MAX_RESTART_COUNT) {
            return false;
        }
        admission = PermitServer.isReserved(admission) ? Admission.EXCLUSIVE : Admission.RESERVED;
        inFlightBytes = Math.max(inFlightBytes, refusal.getInFlightBytes());
        slot.markLarge();
        return true;
    }

    @Override
    public void close() {
        try (Registration _ = groupSlot;
                AdmissionController.Slot _ = slot) {
            groupSlot = null;
            slot = null;
        }
    }

    private AdmissionController.Slot requestSlot(QueryRequest request, QueryCost cost) {
        long roleLimit = RoleLimit.CONCURRENT_QUERIES.getValue(role);
        return (isCatalogQuery(request, cost) && !readsLongListing(request)) || isSingleRowQuery(request, cost)
                ? services.admission().requestCatalogSlot(owner, roleLimit)
                : services.admission().requestSlot(owner, roleLimit, !cost.isLarge(), request.isWrite());
    }

    /** The slot bounds the heap that the batches of result take until they are written. They stay readable if that fails. */
    private void awaitSpool(QueryResult result) {
        CompletableFuture<Void> backlog = result.rows().getBacklogFuture();
        if (!backlog.isDone()) {
            CompletableFuture.anyOf(backlog, query.getCancellationFuture())
                    .handle((_, _) -> true)
                    .join();
        }
    }

    private QueryOutcome superviseAttempts(QueryRequest request) {
        boolean isReserved = PermitServer.isReserved(request.resources().getAdmission());
        try (PermitClient permits = isReserved
                        ? new PermitClient(
                                services.transport(),
                                request.resources(),
                                request.snapshot().getFeatureLevel())
                        : null;
                QuerySupervisor supervisor = new QuerySupervisor(services.runtime(), environment, request)) {
            supervisor.setDiscardListener(query::recordDiscardedAttempt);
            Schedule schedule = supervisor.createSchedule();
            if (permits != null) {
                Schedule permitSchedule = schedule;
                waiter.awaitGrant(
                        permits.acquirePermits(estimateNodeBytes(request, schedule)),
                        () -> "other large queries hold the memory permits of its workers",
                        PERMIT_POLL_NANOS,
                        waitNanos -> {
                            recheckRead(permitSchedule);
                            // In a standing queue each first permit is granted just before the timeout.
                            if (!request.isWrite() && !permits.holdsPermit()) {
                                services.congestion().checkPermitWait(owner, waitNanos);
                            }
                        });
                schedule = isCurrent(schedule) ? schedule : supervisor.createSchedule();
            } else if (!request.isWrite()) {
                needsRecheck = !services.congestion().isThrottled(owner);
                if (services.congestion().isCongested()) {
                    checkRead(schedule);
                }
            }
            if (isExpectedToSpill(request, schedule)) {
                supervisor.disableHedging();
            }
            supervisor.startQuery(schedule);
            return awaitOutcome(supervisor, request.query().plan(), schedule);
        }
    }

    private void checkRead(Schedule schedule) {
        List<WorkerInfo> workers =
                schedule.participants().stream().map(Participant::getWorker).toList();
        services.congestion().checkRead(owner, workers, schedule.estimateCostNanos(), environment.random());
    }

    private void recheckRead(Schedule schedule) {
        needsRecheck = needsRecheck && System.nanoTime() - arrivalNanos <= MAX_RECHECK_NANOS;
        if (needsRecheck && services.congestion().isThrottled(owner)) {
            needsRecheck = false;
            checkRead(schedule);
        }
    }

    /** Such a query takes no slot, so that the members of a full group can still list and cancel their statements. */
    private static boolean isCatalogQuery(QueryRequest request, QueryCost cost) {
        return request.query().scans().isEmpty()
                && !cost.isLarge()
                && !request.isWrite()
                && request.query().plan().fragments().stream()
                        .anyMatch(fragment ->
                                PlanTraversal.containsNode(fragment.root(), PlanNode.VirtualScan.class::isInstance));
    }

    /** Such a query holds whole batches, so it counts toward the bound of running queries. */
    private static boolean readsLongListing(QueryRequest request) {
        return request.query().plan().fragments().stream()
                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), PlanNode.VirtualScan.class).stream())
                .anyMatch(scan -> scan.table().estimateRowCount() >= MIN_LONG_LISTING_ROW_COUNT);
    }

    /** Such as a call of cancel_query. */
    private static boolean isSingleRowQuery(QueryRequest request, QueryCost cost) {
        return !cost.isLarge()
                && request.query().plan().getRootFragment().root() instanceof PlanNode.Project project
                && project.input() instanceof PlanNode.Values values
                && values.rows().size() == 1;
    }

    private QueryOutcome awaitOutcome(QuerySupervisor supervisor, DistributedPlan plan, Schedule schedule) {
        while (true) {
            QueryOutcome outcome;
            try {
                outcome = supervisor.pollOutcome();
            } finally {
                query.updateInfo(info ->
                        info.setAttemptCount(supervisor.getAttemptCount()).setNodeCount(supervisor.getNodeCount()));
            }
            if (outcome != null) {
                return outcome;
            }
            supervisor.pollProgress().ifPresent(sample -> {
                query.recordProgress(plan, sample);
                new ScanLimit(group).checkProgress(query.getInfo());
            });
            recheckRead(schedule);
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
