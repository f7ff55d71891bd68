package io.nyala.runtime.lease;

import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.LeaseRequest;
import io.nyala.runtime.proto.LeaseResponse;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Chooses the worker that counts a resource group's queries, by rendezvous hashing over the live workers. One that has failed
 * to answer is skipped until it answers a probe, so the choice needs no health service. Confined to the control loop.
 */
final class OwnerSelector {
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** The time in which all coordinators move the leases of their running queries to a new owner. */
    private static final long HANDOVER_NANOS = 2 * LeaseServer.POLL_INTERVAL.toNanos();

    /** If this many candidates are unreachable, the coordinator counts for itself. */
    private static final int MAX_CANDIDATE_COUNT = 3;

    /** @param handoverNanos the remaining time in which the owner may lack the leases of running queries */
    record Selection(WorkerInfo owner, long handoverNanos) {}

    private final RpcTransport transport;
    private final Supplier<MembershipView> viewSupplier;
    private final MonotonicClock clock;
    private final Set<String> unreachableNames = new HashSet<>();

    /** When each worker last became eligible or ineligible, within HANDOVER_NANOS. */
    private final Map<String, Long> changeNanosByName = new HashMap<>();

    private MembershipView view;

    OwnerSelector(RpcTransport transport, Supplier<MembershipView> viewSupplier) {
        this.transport = transport;
        this.viewSupplier = viewSupplier;
        clock = transport.getControlLoop();
        view = viewSupplier.get();
    }

    void refreshView() {
        MembershipView newView = viewSupplier.get();
        if (newView == view) {
            return;
        }
        for (WorkerInfo worker : newView.getWorkers()) {
            WorkerInfo previous = view.findWorker(worker.name());
            if (previous == null
                    || previous.incarnation() != worker.incarnation()
                    || previous.isAvailable() != worker.isAvailable()) {
                changeNanosByName.put(worker.name(), clock.getNanos());
            }
        }
        view = newView;
    }

    Selection selectOwner(int groupId) {
        refreshView();
        WorkerInfo owner = findOwner(groupId);
        long nowNanos = clock.getNanos();
        changeNanosByName.values().removeIf(changeNanos -> nowNanos - changeNanos >= HANDOVER_NANOS);
        long handoverNanos = changeNanosByName.entrySet().stream()
                .filter(change -> computeScore(change.getKey(), groupId) >= computeScore(owner.name(), groupId))
                .mapToLong(change -> change.getValue() + HANDOVER_NANOS - nowNanos)
                .max()
                .orElse(0);
        return new Selection(owner, handoverNanos);
    }

    void markUnreachable(String workerName) {
        if (unreachableNames.add(workerName)) {
            changeNanosByName.put(workerName, clock.getNanos());
            probeWorker(workerName);
        }
    }

    private WorkerInfo findOwner(int groupId) {
        List<WorkerInfo> candidates = new ArrayList<>(view.getAvailableWorkers());
        for (int index = 0; index < MAX_CANDIDATE_COUNT && !candidates.isEmpty(); index++) {
            WorkerInfo candidate = Collections.max(
                    candidates, Comparator.comparingLong(worker -> computeScore(worker.name(), groupId)));
            if (!unreachableNames.contains(candidate.name())) {
                return candidate;
            }
            candidates.remove(candidate);
        }
        return Objects.requireNonNull(
                view.findWorker(transport.getLocalIdentity().name()));
    }

    /** The probe releases a lease that does not exist. */
    private void probeWorker(String workerName) {
        WorkerInfo worker = viewSupplier.get().findWorker(workerName);
        if (worker == null || !worker.isAvailable()) {
            unreachableNames.remove(workerName);
            return;
        }
        worker.getConnection(transport, Lane.CONTROL)
                .request(
                        LeaseServer.RELEASE, LeaseRequest.getDefaultInstance(), LeaseResponse.parser(), REQUEST_TIMEOUT)
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error == null) {
                                unreachableNames.remove(workerName);
                                changeNanosByName.put(workerName, clock.getNanos());
                            } else {
                                transport
                                        .getControlLoop()
                                        .schedule(
                                                LeaseServer.POLL_INTERVAL.dividedBy(2), () -> probeWorker(workerName));
                            }
                        },
                        transport.getControlLoop());
    }

    private static long computeScore(String workerName, int groupId) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3((long) groupId) + workerName.hashCode());
    }
}
