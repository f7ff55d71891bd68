package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Call;
import io.nyala.testing.fault.history.Event.Outcome;
import io.nyala.testing.fault.history.Event.Read;
import io.nyala.testing.fault.history.Event.RowGroup;
import io.nyala.testing.fault.history.Event.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the content of the reads and the kinds of errors: P1, P2, P3 and the safety half of P6. */
final class ConsistencyChecker {
    /** Lost connections, stopping or unreachable nodes, full disks, missing replicas and unknown outcomes. */
    private static final String FAULT_STATES = "08...|57P01|57P03|53100|XX001|40003";

    private record Observation(Read read, Probe probe, BitSet writeIds) {}

    private final History history;
    private final List<Violation> violations = new ArrayList<>();

    ConsistencyChecker(History history) {
        this.history = history;
    }

    List<Violation> findViolations() {
        List<Read> reads = history.getEvents(Read.class).stream()
                .filter(read -> read.call().error() == null)
                .toList();
        Map<String, List<Observation>> observationsBySet = new HashMap<>();
        Set<Read> pastReads = history.getEvents(Event.PastRead.class).stream()
                .map(Event.PastRead::read)
                .collect(Collectors.toSet());
        Set<Read> cacheableReads = history.getEvents(Event.CacheableRead.class).stream()
                .map(Event.CacheableRead::read)
                .collect(Collectors.toSet());
        List<Read> successfulReads = Stream.of(reads, pastReads, cacheableReads)
                .flatMap(Collection::stream)
                .filter(read -> read.call().error() == null)
                .toList();
        for (Read read : successfulReads) {
            for (Probe probe : read.probes()) {
                Observation observation = new Observation(read, probe, collectWriteIds(read, probe));
                if (probe.setName != null) {
                    observationsBySet
                            .computeIfAbsent(probe.setName, _ -> new ArrayList<>())
                            .add(observation);
                } else if (!WriteIds.formatRanges(observation.writeIds).equals("0")) {
                    addViolation("P1", read, probe + " did not return exactly one row");
                }
            }
        }
        Map<String, List<Write>> writesBySet = history.getEvents(Write.class).stream()
                .collect(Collectors.groupingBy(write -> write.kind().getSetName()));
        observationsBySet.forEach((setName, observations) -> {
            List<Write> writes = writesBySet.getOrDefault(setName, List.of());
            checkVersionOrder(observations.stream()
                    .filter(observation -> !cacheableReads.contains(observation.read))
                    .sorted(Comparator.comparingLong(observation -> observation.read.version()))
                    .toList());
            checkInclusionOrder(observations, cacheableReads);
            List<Observation> currentObservations = observations.stream()
                    .filter(observation -> !pastReads.contains(observation.read))
                    .toList();
            currentObservations.forEach(observation -> checkVisibility(observation, writes));
            checkSessionContents(currentObservations);
        });
        checkSessionVersions(reads);
        pastReads.forEach(read -> checkErrorState(read.call(), FAULT_STATES + "|72000"));
        history.listCurrentReads().forEach(read -> checkErrorState(read.call(), FAULT_STATES));
        history.getEvents(Write.class).forEach(write -> checkErrorState(write.call(), FAULT_STATES + "|40001"));
        if (reads.stream().noneMatch(Read::isFinal)) {
            violations.add(new Violation("P6", "the history has no successful final read"));
        }
        return violations;
    }

    private BitSet collectWriteIds(Read read, Probe probe) {
        BitSet writeIds = new BitSet();
        for (RowGroup group : read.rowGroups()) {
            if (group.probe() == probe) {
                BitSet groupIds = WriteIds.parseRanges(group.writeIds());
                if (group.rowCount() != probe.expectedRowCount || group.sum() != probe.expectedSum) {
                    addViolation("P1", read, "partial or repeated rows: " + group);
                } else if (groupIds.intersects(writeIds)) {
                    addViolation("P1", read, "repeated result rows: " + group);
                }
                writeIds.or(groupIds);
            }
        }
        return writeIds;
    }

    /** One version has one content, whichever probe, worker or session reads it, and later versions lose nothing. */
    private void checkVersionOrder(List<Observation> observations) {
        for (int index = 1; index < observations.size(); index++) {
            Observation earlier = observations.get(index - 1);
            Observation later = observations.get(index);
            BitSet missing = WriteIds.computeDifference(earlier.writeIds, later.writeIds);
            boolean isSameVersion = earlier.read.version() == later.read.version();
            if (isSameVersion) {
                missing.or(WriteIds.computeDifference(later.writeIds, earlier.writeIds));
            }
            if (!missing.isEmpty()) {
                addViolation(
                        isSameVersion ? "P1" : "P6",
                        later.read,
                        "%s at version %d and %s at version %d disagree on writes %s"
                                .formatted(
                                        earlier.probe,
                                        earlier.read.version(),
                                        later.probe,
                                        later.read.version(),
                                        WriteIds.formatRanges(missing)));
            }
        }
    }

    /** A cacheable read has no version, but a set only grows, so of two contents that versions have had one includes the other. */
    private void checkInclusionOrder(List<Observation> observations, Set<Read> cacheableReads) {
        List<Observation> sorted = observations.stream()
                .sorted(Comparator.comparingInt(observation -> observation.writeIds.cardinality()))
                .toList();
        for (int index = 1; index < sorted.size(); index++) {
            Observation smaller = sorted.get(index - 1);
            Observation larger = sorted.get(index);
            BitSet missing = WriteIds.computeDifference(smaller.writeIds, larger.writeIds);
            if (!missing.isEmpty() && (cacheableReads.contains(smaller.read) || cacheableReads.contains(larger.read))) {
                addViolation(
                        "P1",
                        cacheableReads.contains(smaller.read) ? smaller.read : larger.read,
                        "%s and %s match no order of versions, since only the smaller result has the writes %s"
                                .formatted(smaller.probe, larger.probe, WriteIds.formatRanges(missing)));
            }
        }
    }

    /** Covers the cacheable reads, which have no version. Only one connection is compared, since a chain carries only versions. */
    private void checkSessionContents(List<Observation> observations) {
        Map<List<Object>, Observation> lastByConnection = new HashMap<>();
        for (Observation later : observations.stream()
                .sorted(Comparator.comparingLong(
                        observation -> observation.read.call().startMillis()))
                .toList()) {
            Call call = later.read.call();
            Observation earlier = lastByConnection.put(List.of(call.session(), call.coordinator()), later);
            if (earlier != null && earlier.read.call().endMillis() < call.startMillis()) {
                BitSet missing = WriteIds.computeDifference(earlier.writeIds, later.writeIds);
                if (!missing.isEmpty()) {
                    addViolation(
                            "P3",
                            later.read,
                            "%s lacks the writes %s, which the session has read"
                                    .formatted(later.probe, WriteIds.formatRanges(missing)));
                }
            }
        }
    }

    private void checkVisibility(Observation observation, List<Write> writes) {
        Read read = observation.read;
        BitSet possibleIds = new BitSet();
        Map<String, BitSet> missingIdsByPromise = new HashMap<>();
        for (Write write : writes) {
            if (write.outcome() != Outcome.FAILED
                    && write.outcome() != Outcome.PREPARED
                    && write.call().startMillis() <= read.call().endMillis()) {
                possibleIds.set(write.writeId());
            }
            if (write.outcome() == Outcome.ACKNOWLEDGED && !observation.writeIds.get(write.writeId())) {
                findPromisesOfVisibility(write, read)
                        .forEach(promise -> missingIdsByPromise
                                .computeIfAbsent(promise, _ -> new BitSet())
                                .set(write.writeId()));
            }
        }
        missingIdsByPromise.forEach((promise, ids) -> addViolation(
                promise,
                read,
                "%s at version %d lacks the acknowledged writes %s"
                        .formatted(observation.probe, read.version(), WriteIds.formatRanges(ids))));
        BitSet impossibleIds = WriteIds.computeDifference(observation.writeIds, possibleIds);
        if (!impossibleIds.isEmpty()) {
            addViolation(
                    "P1",
                    read,
                    "%s shows writes %s, which failed or had not started"
                            .formatted(observation.probe, WriteIds.formatRanges(impossibleIds)));
        }
    }

    private List<String> findPromisesOfVisibility(Write write, Read read) {
        if (read.isFinal()) {
            return List.of("P2", "P6");
        }
        long acknowledgedMillis = write.call().endMillis();
        long readMillis = read.call().startMillis();
        if (write.call().session() == read.call().session() && write.call().startMillis() < readMillis) {
            return List.of("P3");
        }
        return acknowledgedMillis < readMillis ? List.of("P2") : List.of();
    }

    /** The reads of one session are in the history in the order in which they ran. */
    private void checkSessionVersions(List<Read> reads) {
        Map<Integer, Long> versionsBySession = new HashMap<>();
        for (Read read : reads) {
            long highestVersion = versionsBySession.merge(read.call().session(), read.version(), Math::max);
            if (read.version() < 0) {
                addViolation("P1", read, "the result lacks its version row");
            } else if (read.version() < highestVersion) {
                addViolation("P3", read, "version %d follows version %d".formatted(read.version(), highestVersion));
            }
        }
    }

    /** Any other error is a wrong answer, such as "table does not exist" from a worker that has not caught up. */
    private void checkErrorState(Call call, String allowedStates) {
        if (call.error() != null && !call.hasErrorState(allowedStates)) {
            violations.add(Violation.createForCall("P6", call, "no fault explains the error " + call.error()));
        }
    }

    private void addViolation(String promise, Read read, String problem) {
        violations.add(Violation.createForCall(promise, read.call(), problem));
    }
}
