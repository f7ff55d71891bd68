package io.nyala.runtime.admission;

import io.nyala.execution.QueryHandle;
import io.nyala.execution.memory.MemoryContentionException;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.NodeAssignment;
import io.nyala.worker.proto.PermitRelease;
import io.nyala.worker.proto.PermitRequest;
import io.nyala.worker.proto.PermitResponse;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Grants this worker's permits: to attempts as they start, and to coordinators that wait for one. Thread-safe. */
public final class PermitServer {
    static final int ACQUIRE = 130;
    static final int RELEASE = 131;

    /** A waiting request is answered after this long at the latest, so that its sender can tell a queue from a fault. */
    static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** A query can grow at its first page, which is then copied to a batch, and that batch is encoded. */
    private static final int IN_FLIGHT_COPY_COUNT = 3;

    private final RpcTransport transport;
    private final PermitQueue queue;
    /**
     * The coordinators' holds, by permit id. Each ends with its connection, so a coordinator that has gone holds nothing.
     * Confined to the control loop.
     */
    private final Map<Long, List<Registration>> holds = new HashMap<>();

    /** Registers its message handlers with transport. measuredBytes returns the worker's memory that cannot be spilled. */
    public PermitServer(RpcTransport transport, long capacityBytes, int threadCount, LongSupplier measuredBytes) {
        this.transport = transport;
        queue = new PermitQueue(capacityBytes, threadCount, transport.getControlLoop(), measuredBytes);
        transport.registerHandler(ACQUIRE, this::receiveAcquire);
        transport.registerHandler(RELEASE, message -> receiveRelease(message.parsePayload(PermitRelease.parser())));
    }

    /**
     * Calls starter, and holds the attempt's permit until its fragments have ended. It never waits, since the attempt may
     * already hold permits on other workers: without a permit it fails with MemoryContentionException. A short query
     * needs its permit only once its state has grown.
     */
    public QueryHandle startAttempt(NodeAssignment assignment, Supplier<QueryHandle> starter) {
        ResourceRequest resources = assignment.resources();
        if (resources.getAdmission() == Admission.NONE) {
            return startWithoutPermit(resources, starter);
        }
        List<Integer> fragmentIds = assignment.fragments().stream()
                .map(work -> work.fragment().id())
                .toList();
        long stateBytes = QueryCost.computeNodeBytes(resources, fragmentIds, assignment.nodeCounts()::get);
        if (!QueryCost.needsPermit(resources, stateBytes, assignment.nodeCount())) {
            return startWithoutPermit(resources, starter);
        }
        CompletableFuture<?> endFuture = CompletableFuture.completedFuture(null);
        try {
            if (!acquireWithoutWaiting(resources, stateBytes)) {
                throw createRefusal(0);
            }
            QueryHandle handle = starter.get();
            handle.markGrown();
            endFuture = handle.getCompletionFuture();
            return handle;
        } finally {
            endFuture.whenComplete((_, _) -> {
                queue.releasePermit(resources.getPermitId());
                if (isReserved(resources.getAdmission())) {
                    // The permit is not kept while the query's other nodes finish. A retry is granted a new one at
                    // once.
                    transport.getControlLoop().execute(() -> releaseHold(resources.getPermitId()));
                }
            });
        }
    }

    /** Whether the coordinator waits for the permits before it starts the query. */
    public static boolean isReserved(Admission admission) {
        return admission == Admission.RESERVED || admission == Admission.EXCLUSIVE;
    }

    /** Returns the number of large queries that hold a permit on this worker. */
    public int getGrantedCount() {
        return queue.getGrantedCount();
    }

    private QueryHandle startWithoutPermit(ResourceRequest resources, Supplier<QueryHandle> starter) {
        QueryHandle handle = starter.get();
        handle.getGrowthFuture().thenRun(() -> admitGrownQuery(resources, handle));
        return handle;
    }

    private void admitGrownQuery(ResourceRequest shortRequest, QueryHandle handle) {
        ResourceRequest resources = shortRequest.toBuilder()
                .setPermitId(ThreadLocalRandom.current().nextLong())
                .build();
        long inFlightBytes = IN_FLIGHT_COPY_COUNT * handle.getInFlightBytes();
        if (acquireWithoutWaiting(resources, inFlightBytes)) {
            handle.getCompletionFuture().whenComplete((_, _) -> queue.releasePermit(resources.getPermitId()));
        } else {
            queue.releasePermit(resources.getPermitId());
            MemoryContentionException refusal = createRefusal(inFlightBytes);
            handle.markFailed(refusal);
            // The caller is an operator, which may hold its own locks.
            transport.getControlLoop().execute(() -> handle.cancelQuery(refusal));
        }
    }

    /** The caller releases the permit whether or not it is granted. */
    private boolean acquireWithoutWaiting(ResourceRequest resources, long stateBytes) {
        boolean isGranted = queue.acquirePermit(
                        resources,
                        stateBytes,
                        Long.MAX_VALUE,
                        isReserved(resources.getAdmission()) || !resources.getIsRestartable())
                .isDone();
        if (isGranted) {
            queue.recordStart(resources.getPermitId());
        }
        return isGranted;
    }

    private static MemoryContentionException createRefusal(long inFlightBytes) {
        return new MemoryContentionException(
                "out of memory: no permit for another large query is available", inFlightBytes);
    }

    private void receiveAcquire(InboundMessage message) {
        PermitRequest request = message.parsePayload(PermitRequest.parser());
        long permitId = request.getResources().getPermitId();
        CompletableFuture<Void> grantFuture;
        if (holds.containsKey(permitId)) {
            grantFuture = queue.requestGrant(permitId, false);
        } else {
            grantFuture = queue.acquirePermit(
                    request.getResources(), request.getStateBytes(), request.getWaitStartMicros(), false);
            List<Registration> registrations = new ArrayList<>(2);
            holds.put(permitId, registrations);
            registrations.add(message.getConnection().watch());
            registrations.add(message.getConnection().addCloseListener(_ -> releaseHold(permitId)));
        }
        CompletableFuture<Boolean> answer = grantFuture.thenApply(_ -> true);
        if (!answer.isDone() && request.getMayWait()) {
            transport.getControlLoop().schedule(POLL_INTERVAL, () -> answer.complete(false));
        } else if (answer.complete(false)) {
            deferHold(permitId);
        }
        message.respondWhenComplete(answer.thenApply(
                isGranted -> PermitResponse.newBuilder().setIsGranted(isGranted).build()));
    }

    private void receiveRelease(PermitRelease release) {
        if (release.getIsDeferred()) {
            deferHold(release.getPermitId());
        } else {
            releaseHold(release.getPermitId());
        }
    }

    private void deferHold(long permitId) {
        if (holds.containsKey(permitId)) {
            queue.deferPermit(permitId);
        }
    }

    private void releaseHold(long permitId) {
        transport.getControlLoop().checkInLoop();
        List<Registration> registrations = holds.remove(permitId);
        if (registrations != null) {
            registrations.forEach(Registration::close);
            queue.releasePermit(permitId);
        }
    }
}
