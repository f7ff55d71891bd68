package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Call;
import io.nyala.testing.fault.history.Event.Fault;
import io.nyala.testing.fault.history.Event.Read;
import io.nyala.testing.fault.history.Event.Write;
import java.util.ArrayList;
import java.util.List;

/** Checks durations and errors against the recorded faults: the deadline of P4, P5, and the liveness half of P6. */
final class AvailabilityChecker {
    private static final long FAILURE_DEADLINE_MILLIS = 15_000;
    /** A write may wait 12 s for the catalog to accept it, and 12 s for the outcome of its commit. */
    private static final long COMMIT_DEADLINE_MILLIS = 24_000;

    private final History history;
    private final List<Fault> faults;
    private final List<Violation> violations = new ArrayList<>();

    AvailabilityChecker(History history) {
        this.history = history;
        this.faults = history.getEvents(Fault.class);
    }

    List<Violation> findViolations() {
        for (Read read : history.getEvents(Read.class)) {
            checkDuration(read.call(), read.maxAttemptCount(), 0);
            if (read.call().error() != null && !isExplainedByRestoration(read)) {
                checkFailedRead(read);
            }
        }
        for (Write write : history.getEvents(Write.class)) {
            Call call = write.call();
            checkDuration(call, Workload.DEFAULT_ATTEMPT_COUNT, COMMIT_DEADLINE_MILLIS);
            if (call.error() != null
                    && !call.error().startsWith("40001")
                    && findFaults(call).isEmpty()) {
                violations.add(Violation.createForCall("P6", call, "a write failed without a fault: " + call.error()));
            }
        }
        return violations;
    }

    /** Each fault may cost one attempt. A frozen coordinator cannot meet any deadline. */
    private void checkDuration(Call call, int maxAttemptCount, long extraMillis) {
        List<Fault> overlapping = findFaults(call);
        boolean isCoordinatorFrozen = overlapping.stream()
                .anyMatch(fault ->
                        fault.kind() == FaultKind.FREEZE && fault.nodes().contains(call.coordinator()));
        long boundMillis = FAILURE_DEADLINE_MILLIS * Math.clamp(overlapping.size(), 1, maxAttemptCount) + extraMillis;
        if (!isCoordinatorFrozen && call.endMillis() - call.startMillis() > boundMillis) {
            violations.add(Violation.createForCall(
                    "P4",
                    call,
                    "a statement took more than %d ms, with error %s, during %s"
                            .formatted(boundMillis, call.error(), overlapping)));
        }
    }

    /** A read must survive any faults of the services. With retries it must also survive one fault of another worker. */
    private void checkFailedRead(Read read) {
        List<Fault> overlapping = findFaults(read.call());
        List<Fault> workerFaults = overlapping.stream()
                .filter(fault -> fault.role().equals("worker") || fault.role().equals("cluster"))
                .toList();
        boolean isCoveredByRetry = read.maxAttemptCount() > 1
                && workerFaults.size() == 1
                && !workerFaults.getFirst().nodes().contains(read.call().coordinator());
        if (workerFaults.isEmpty() || isCoveredByRetry) {
            violations.add(Violation.createForCall(
                    overlapping.size() > workerFaults.size() ? "P5" : "P6",
                    read.call(),
                    "a read failed with %s during %s".formatted(read.call().error(), overlapping)));
        }
    }

    /** A missing replica fails one attempt, so only a read without retries may report it. */
    private boolean isExplainedByRestoration(Read read) {
        Call call = read.call();
        String error = String.valueOf(call.error());
        return read.maxAttemptCount() == 1
                && error.startsWith("XX001")
                && error.contains("is missing")
                && history.getEvents(Event.Restoration.class).stream()
                        .anyMatch(restoration -> error.contains("on worker " + restoration.worker() + ":")
                                && call.startMillis() <= restoration.endMillis()
                                && call.endMillis() >= restoration.startMillis());
    }

    private List<Fault> findFaults(Call call) {
        return History.findOverlappingFaults(faults, call.startMillis(), call.endMillis());
    }
}
