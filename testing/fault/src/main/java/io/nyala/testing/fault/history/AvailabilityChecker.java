package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Call;
import io.nyala.testing.fault.history.Event.Fault;
import io.nyala.testing.fault.history.Event.Read;
import io.nyala.testing.fault.history.Event.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Checks durations and errors against the recorded faults: the deadline of P4, P5, and the liveness half of P6. */
final class AvailabilityChecker {
    private static final long FAILURE_DEADLINE_MILLIS = 15_000;
    private static final int REPLICA_COUNT = 3;
    private static final Pattern MISSING_FILE = Pattern.compile("data file (\\S+) on worker (\\S+): it is missing");
    private static final Pattern FILE_HOLDERS =
            Pattern.compile("no usable replica of data file (\\S+) of table .*: it is stored on (.*)");
    /** Below the deletion-grace-period of a LocalRun. */
    private static final long RETENTION_MILLIS = 60_000;

    private final History history;
    private final List<Fault> faults;
    private final List<Violation> violations = new ArrayList<>();

    AvailabilityChecker(History history) {
        this.history = history;
        this.faults = history.getEvents(Fault.class);
    }

    List<Violation> findViolations() {
        history.getEvents(Event.PastRead.class).forEach(past -> checkPastRead(past.read()));
        for (Read read : history.listCurrentReads()) {
            checkDuration(read.call(), read.maxAttemptCount());
            checkMissingFile(read.call());
            if (read.call().error() != null && !isMissingFromWholeSet(read.call())) {
                checkFailedRead(read);
            }
        }
        for (Write write : history.getEvents(Write.class)) {
            Call call = write.call();
            checkDuration(call, Workload.DEFAULT_ATTEMPT_COUNT);
            checkMissingFile(call);
            if (call.error() != null
                    && write.outcome() != Event.Outcome.ABANDONED
                    && !hasLostConflict(write)
                    && !hasRemovedCoordinator(call)
                    && !hasLostIdleConnection(call)
                    && !isMissingFromWholeSet(call)
                    && findFaults(call).isEmpty()) {
                violations.add(Violation.createForCall("P6", call, "a write failed without a fault: " + call.error()));
            }
        }
        return violations;
    }

    /** A client notices the kill of its coordinator only at its next call, which may begin after the restart. */
    private boolean hasLostIdleConnection(Call call) {
        return call.hasErrorState("08006")
                && faults.stream()
                        .anyMatch(fault -> fault.kind().killsProcess()
                                && fault.nodes().contains(call.coordinator())
                                && fault.startMillis() >= call.connectedMillis()
                                && fault.startMillis() <= call.startMillis());
    }

    /** Whether write failed with 40001, and a write that may conflict with it can have committed meanwhile. */
    private boolean hasLostConflict(Write write) {
        Call call = write.call();
        return call.hasErrorState("40001")
                && history.getEvents(Write.class).stream()
                        .filter(other -> write.kind().mayConflictWith(write.writeId(), other.kind())
                                && other.call().startMillis() <= call.endMillis())
                        .anyMatch(other -> switch (other.outcome()) {
                            case ACKNOWLEDGED -> other.call().endMillis() >= call.startMillis();
                            case UNKNOWN, ABANDONED ->
                                other.call().endMillis() + FAILURE_DEADLINE_MILLIS >= call.startMillis();
                            case FAILED, PREPARED -> false;
                        });
    }

    /** A version must stay readable for RETENTION_MILLIS after a read has shown that no later one was current. */
    private void checkPastRead(Read read) {
        Call call = read.call();
        checkDuration(call, read.maxAttemptCount());
        checkMissingFile(call);
        if (call.error() == null || hasRemovedCoordinator(call) || isMissingFromWholeSet(call)) {
            return;
        }
        if (!call.hasErrorState("72000")) {
            checkFailedRead(read);
        } else if (history.getEvents(Read.class).stream()
                .anyMatch(current -> current.call().error() == null
                        && current.version() <= read.version()
                        && current.call().startMillis() > call.endMillis() - RETENTION_MILLIS
                        && findFaults(current.call()).isEmpty())) {
            violations.add(Violation.createForCall(
                    "P6",
                    call,
                    "a read of version %d failed without a cause: %s".formatted(read.version(), call.error())));
        }
    }

    /** Each fault may cost one attempt. A frozen coordinator cannot meet any deadline. */
    private void checkDuration(Call call, int maxAttemptCount) {
        List<Fault> overlapping = findFaults(call);
        boolean isCoordinatorFrozen = overlapping.stream()
                .anyMatch(fault ->
                        fault.kind() == FaultKind.FREEZE && fault.nodes().contains(call.coordinator()));
        long boundMillis = FAILURE_DEADLINE_MILLIS * Math.clamp(overlapping.size(), 1, maxAttemptCount);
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
        List<Fault> workerFaults =
                overlapping.stream().filter(AvailabilityChecker::isWorkerFault).toList();
        boolean isCoveredByRetry = read.maxAttemptCount() > 1
                && workerFaults.size() == 1
                && !stopsSeveralWorkers(workerFaults.getFirst())
                && !workerFaults.getFirst().nodes().contains(read.call().coordinator());
        if ((workerFaults.isEmpty() || isCoveredByRetry)
                && !hasRemovedCoordinator(read.call())
                && !hasLostIdleConnection(read.call())) {
            violations.add(Violation.createForCall(
                    overlapping.size() > workerFaults.size() ? "P5" : "P6",
                    read.call(),
                    "a read failed with %s during %s".formatted(read.call().error(), overlapping)));
        }
    }

    private boolean hasRemovedCoordinator(Call call) {
        return faults.stream()
                .anyMatch(fault -> fault.kind() == FaultKind.REMOVAL
                        && fault.nodes().contains(call.coordinator())
                        && fault.startMillis() <= call.endMillis());
    }

    /**
     * A worker gets a scan of a file that it lacks only if no other replica is confirmed. So XX001 needs both the loss of
     * that worker's disk and a fault of another worker. After a retry it means that every holder lacks the file.
     */
    private void checkMissingFile(Call call) {
        List<Fault> overlapping = findFaults(call);
        boolean isExplained =
                !FILE_HOLDERS.matcher(String.valueOf(call.error())).find()
                        && overlapping.stream()
                                .filter(fault -> fault.kind().isDiskLoss()
                                        && reportsMissingFile(
                                                call, fault.nodes().getFirst()))
                                .anyMatch(diskLoss -> overlapping.stream()
                                        .anyMatch(other -> !other.equals(diskLoss) && isWorkerFault(other)));
        if (call.hasErrorState("XX001") && !isExplained && !isMissingFromWholeSet(call)) {
            violations.add(Violation.createForCall(
                    "P6",
                    call,
                    "the faults %s do not explain the damaged file in: %s".formatted(overlapping, call.error())));
        }
    }

    /**
     * If all holders of a file have lost it with their disks, it is unreadable until another worker has supplied it. The error
     * after a retry names the holders. Otherwise the named worker and two more must lack the file.
     */
    private boolean isMissingFromWholeSet(Call call) {
        Matcher missing = MISSING_FILE.matcher(String.valueOf(call.error()));
        if (!call.hasErrorState("XX001") || !missing.find()) {
            return false;
        }
        Matcher holders = FILE_HOLDERS.matcher(String.valueOf(call.error()));
        if (holders.find()) {
            return findWorkersWithoutFile(holders.group(1), call)
                    .containsAll(List.of(holders.group(2).split(", ", -1)));
        }
        Set<String> names = findWorkersWithoutFile(missing.group(1), call);
        return names.contains(missing.group(2)) && names.size() >= REPLICA_COUNT;
    }

    private Set<String> findWorkersWithoutFile(String fileName, Call call) {
        return history.getEvents(Event.Restoration.class).stream()
                .filter(restoration -> restoration.startMillis() <= call.endMillis()
                        && call.startMillis() <= restoration.endMillisByFile().getOrDefault(fileName, -1L))
                .map(Event.Restoration::worker)
                .collect(Collectors.toSet());
    }

    private static boolean stopsSeveralWorkers(Fault fault) {
        return fault.kind() == FaultKind.OUTAGE
                && fault.nodes().stream()
                                .filter(name -> name.startsWith("worker"))
                                .count()
                        > 1;
    }

    private static boolean isWorkerFault(Fault fault) {
        return fault.role().equals("worker") || fault.role().equals("cluster");
    }

    private static boolean reportsMissingFile(Call call, String workerName) {
        return call.hasErrorState("XX001")
                && String.valueOf(call.error()).contains("on worker " + workerName + ": it is missing");
    }

    private List<Fault> findFaults(Call call) {
        return History.findOverlappingFaults(faults, call.startMillis(), call.endMillis());
    }
}
