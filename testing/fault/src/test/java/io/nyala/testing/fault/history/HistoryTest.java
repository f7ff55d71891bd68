package io.nyala.testing.fault.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.fault.history.Event.Call;
import io.nyala.testing.fault.history.Event.Fault;
import io.nyala.testing.fault.history.Event.Outcome;
import io.nyala.testing.fault.history.Event.Read;
import io.nyala.testing.fault.history.Event.RowGroup;
import io.nyala.testing.fault.history.Event.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds events to a valid history, in which sync load 1 is acknowledged at 100 ms and a final read shows it. */
class HistoryTest {
    private static final int WRITER = 1;
    private static final int READER = 2;
    private static final String COORDINATOR = "worker-1";

    @Test
    void validHistoryHasNoViolation() {
        assertThat(findPromises(createRead(READER, 50, 5, ""), createRead(READER, 200, 6, "1")))
                .isEmpty();
    }

    @Test
    void missingRowsViolateP1() {
        Read read = createRead(200, List.of(Probe.ENTRY_SCAN), new RowGroup(Probe.ENTRY_SCAN, 40, 1220, "1"));
        assertThat(findPromises(read)).containsExactly("P1");
        assertThat(findPromises(createRead(200, List.of(Probe.FACT_JOIN)))).containsExactly("P1");
    }

    @Test
    void halfOfATransactionViolatesP1() {
        Read read = createRead(
                50, List.of(Probe.RECEIPT_SCAN, Probe.ENTRY_SCAN), new RowGroup(Probe.ENTRY_SCAN, 60, 1830, "1"));
        assertThat(findPromises(read)).containsExactly("P1");
    }

    @Test
    void visibleWriteThatFailedViolatesP1ButOneWithUnknownOutcomeDoesNot() {
        Read read = createRead(READER, 500_000, 100, "1-2");
        assertThat(findPromises(createWrite(2, true, Outcome.FAILED), read)).containsExactly("P1");
        assertThat(findPromises(createWrite(2, true, Outcome.UNKNOWN), read)).isEmpty();
    }

    @Test
    void staleReadAfterSyncWriteViolatesP2() {
        assertThat(findPromises(createRead(READER, 200, 5, ""))).containsExactly("P2");
        assertThat(findPromises(new Event.CacheableRead(createRead(READER, 200, -1, ""))))
                .containsExactly("P2");
    }

    @Test
    void staleReadAfterAWriteWithoutSyncViolatesP2() {
        Write write = createWrite(1, false, Outcome.ACKNOWLEDGED);
        Read staleRead = createRead(READER, 200, 5, "");
        assertThat(findPromisesAfter(write, staleRead)).containsExactly("P2");
        assertThat(findPromisesAfter(write, staleRead, createFault("catalog", "catalog-1")))
                .containsExactly("P2");
    }

    @Test
    void fallingVersionOrInvisibleOwnWriteViolatesP3() {
        assertThat(findPromises(createRead(READER, 200, 7, "1"), createRead(READER, 300, 6, "1")))
                .containsExactly("P3");
        assertThat(findPromisesAfter(createWrite(1, false, Outcome.ACKNOWLEDGED), createRead(WRITER, 200, 5, "")))
                .containsExactly("P3");
    }

    @Test
    void startAfterADeathInTheSameProcessViolatesP4() {
        String death = "DEBUG dispatch - death worker=worker-2 incarnation=7 nanos=100 pid=1\n";
        String start = "DEBUG dispatch - start worker=worker-2 incarnation=%d nanos=%d pid=%d of query 1\n";
        assertThat(findPromises(DispatchRecords.parseLog(COORDINATOR, death + start.formatted(7, 101, 1))))
                .containsExactly("P4");
        String validStarts = start.formatted(7, 99, 1) + start.formatted(8, 101, 1) + start.formatted(7, 101, 2);
        assertThat(findPromises(DispatchRecords.parseLog(COORDINATOR, death + validStarts)))
                .isEmpty();
    }

    @Test
    void errorAfterTheDeadlineViolatesP4() {
        Fault fault = createFault("worker", "worker-2");
        assertThat(findPromises(fault, createFailedRead(1, 15_001))).containsExactly("P4");
        assertThat(findPromises(fault, createFailedRead(1, 8000))).isEmpty();
    }

    @Test
    void failedReadDuringAServiceOutageViolatesP5() {
        assertThat(findPromises(createFault("health", "health"), createFailedRead(1, 10)))
                .containsExactly("P5");
    }

    @Test
    void failedReadDespiteRetriesViolatesP6UnlessItsCoordinatorIsFaulty() {
        assertThat(findPromises(createFault("worker", "worker-2"), createFailedRead(3, 10)))
                .containsExactly("P6");
        assertThat(findPromises(createFault("worker", COORDINATOR), createFailedRead(3, 10)))
                .isEmpty();
    }

    @Test
    void missingFileAfterTheEndOfAllFaultsViolatesP6() {
        String missing = "XX001 cannot read data file 1.parquet on worker " + COORDINATOR + ": it is missing";
        Write failedWrite =
                new Write(new Call(WRITER, COORDINATOR, 2000, 2010, missing), WriteKind.LOAD, 2, true, Outcome.FAILED);

        assertThat(findPromises(createFailedRead(1, 10, missing))).containsExactly("P6");
        assertThat(findPromises(createFailedRead(3, 10, missing))).containsExactly("P6");
        assertThat(findPromises(createFailedRead(1, 10))).containsExactly("P6");
        assertThat(findPromises(createFailedRead(1, 15_001, missing))).containsExactly("P4", "P6");
        assertThat(findPromises(failedWrite)).containsExactly("P6");
    }

    @Test
    void missingFileViolatesP6UnlessThatWorkerHasLostItsDiskAndAnotherHasAFault() {
        Read read = createFailedRead(1, 10, "XX001 cannot read data file 1.parquet on worker worker-2: it is missing");
        Fault diskLoss = new Fault(FaultKind.OLD_DISK, "worker", List.of("worker-2"), 1000, 3000);
        Fault otherDiskLoss = new Fault(FaultKind.OLD_DISK, "worker", List.of("worker-3"), 1000, 3000);
        assertThat(findPromises(createFault("worker", "worker-2"), otherDiskLoss, read))
                .containsExactly("P6");
        assertThat(findPromises(diskLoss, createFault("catalog", "catalog-1"), read))
                .containsExactly("P6");
        assertThat(findPromises(diskLoss, createFault("worker", "worker-3"), read))
                .isEmpty();
    }

    @Test
    void retriesMustSurviveAnOutageOfOneOtherWorkerButNotOfTwo() {
        Read read = createFailedRead(3, 10);
        assertThat(findPromises(
                        new Fault(FaultKind.OUTAGE, "cluster", List.of("worker-2", "health"), 1000, 3000), read))
                .containsExactly("P6");
        assertThat(findPromises(
                        new Fault(FaultKind.OUTAGE, "cluster", List.of("worker-2", "worker-3"), 1000, 3000), read))
                .isEmpty();
    }

    @Test
    void readOfAnEarlierVersionMustEqualThatVersion() {
        Read original = createRead(READER, 50, 5, "");
        assertThat(findPromises(original, new Event.PastRead(createRead(READER, 200, 5, ""))))
                .isEmpty();
        assertThat(findPromises(original, new Event.PastRead(createRead(READER, 200, 5, "1"))))
                .containsExactly("P1");
    }

    @Test
    void restorationExcusesOnlyAFileThatAllItsHoldersLack() {
        String missing = "XX001 ERROR: cannot read data file 1.parquet on worker worker-2: it is missing";
        Read retriedRead = createFailedRead(
                3,
                10,
                missing + "; cannot retry: no usable replica of data file 1.parquet of table t: it is stored on "
                        + "worker-2, worker-3, worker-4");
        Event second = createRestoration("worker-2", "1.parquet", 3000);
        Event third = createRestoration("worker-3", "1.parquet", 3000);
        assertThat(findPromises(second, third, createRestoration("worker-4", "1.parquet", 3000), retriedRead))
                .isEmpty();
        for (Event other : List.of(
                createRestoration("worker-5", "1.parquet", 3000),
                createRestoration("worker-4", "2.parquet", 3000),
                createRestoration("worker-4", "1.parquet", 1500),
                new Fault(FaultKind.EMPTY_DISK, "worker", List.of("worker-2"), 1000, 3000))) {
            assertThat(findPromises(second, third, other, createFault("worker", COORDINATOR), retriedRead))
                    .containsExactly("P6");
        }

        Event fourth = createRestoration("worker-4", "1.parquet", 3000);
        assertThat(findPromises(second, third, fourth, createFailedRead(1, 10, missing)))
                .isEmpty();
        assertThat(findPromises(second, third, createFailedRead(1, 10, missing)))
                .containsExactly("P6");
        assertThat(findPromises(second, third, fourth, createFailedRead(1, 10))).containsExactly("P6");
    }

    private static Event createRestoration(String workerName, String fileName, long endMillis) {
        return new Event.Restoration(workerName, 1000, Map.of(fileName, endMillis));
    }

    @Test
    void removedWorkerMayFailButNotReadStale() {
        Fault removal = new Fault(FaultKind.REMOVAL, "worker", List.of(COORDINATOR), 110, 150);
        assertThat(findPromises(removal, createFailedRead(3, 10))).isEmpty();
        assertThat(findPromises(removal, createRead(READER, 200, 5, ""))).containsExactly("P2");
    }

    @Test
    void errorFromOutdatedMetadataViolatesP6EvenOnAFaultyCoordinator() {
        Read read = createFailedRead(1, 10, "42P01 relation \"entries\" does not exist");
        assertThat(findPromises(createFault("worker", COORDINATOR), read)).containsExactly("P6");
    }

    @Test
    void writeThatTakesOver15SecondsDuringOneFaultViolatesP4() {
        Call call = new Call(WRITER, COORDINATOR, 2000, 17_001, "57P03 the catalog service is unavailable");
        Write write = new Write(call, WriteKind.APPEND, 2, true, Outcome.FAILED);
        assertThat(findPromises(createFault("catalog", "catalog-1"), write)).containsExactly("P4");
    }

    /** The connection is opened at 2,000 ms and used at 8,000 ms. Each fault lasts 1,000 ms. */
    @ParameterizedTest
    @CsvSource({
        "08006, KILL, true, 3000, true",
        "08006, OUTAGE, true, 3000, true",
        "08006, KILL, false, 3000, false",
        "08006, FREEZE, true, 3000, false",
        "08006, KILL, true, 1500, false",
        "08006, KILL, true, 9000, false",
        "57P03, KILL, true, 3000, false"
    })
    void idleConnectionMayBeLostOnlyToAKillOfItsCoordinator(
            String sqlState, FaultKind kind, boolean isCoordinator, long faultMillis, boolean isValid) {
        Call call = new Call(WRITER, COORDINATOR, 8000, 8001, sqlState + " error", 2000);
        Fault fault = new Fault(
                kind, "worker", List.of(isCoordinator ? COORDINATOR : "worker-9"), faultMillis, faultMillis + 1000);

        assertThat(findPromises(new Write(call, WriteKind.APPEND, 2, true, Outcome.FAILED), fault))
                .isEqualTo(isValid ? List.of() : List.of("P6"));
    }

    @Test
    void conflictOfAnAppendViolatesP6WithoutAFault() {
        Call call = new Call(WRITER, COORDINATOR, 2000, 2010, "40001 could not serialize access");
        assertThat(findPromises(new Write(call, WriteKind.APPEND, 2, true, Outcome.FAILED)))
                .containsExactly("P6");
    }

    @ParameterizedTest
    @CsvSource({
        "40001, OVERWRITE, 3, APPEND, 2005, ACKNOWLEDGED, true",
        "40001, OVERWRITE, 3, APPEND, 1999, ACKNOWLEDGED, false",
        "40001, OVERWRITE, 3, APPEND, 2005, FAILED, false",
        "40001, OVERWRITE, 3, APPEND, 1999, UNKNOWN, true",
        "40001, OVERWRITE, 3, LEDGER_APPEND, 2005, ACKNOWLEDGED, false",
        "40001, TEMPORARY_APPEND, 3, OVERWRITE, 2005, ACKNOWLEDGED, false",
        "40001, LEDGER_APPEND, 3, READ_TRUNCATE, 2005, ACKNOWLEDGED, false",
        "40001, UPDATE_LIST, 3, UPDATE_LIST, 2005, ACKNOWLEDGED, false",
        "40001, UPDATE_ROWS, 3, MERGE_ROWS, 2005, ACKNOWLEDGED, true",
        "40001, UPDATE_ROWS, 4, MERGE_ROWS, 2005, ACKNOWLEDGED, false",
        "40001, READ_TRUNCATE, 3, READ_DROP_TABLE, 2005, ACKNOWLEDGED, true",
        "42P01, READ_TRUNCATE, 3, READ_DROP_TABLE, 2005, ACKNOWLEDGED, false"
    })
    void writeMayFailWithoutAFaultOnlyForAConcurrentWriteThatConflictsWithIt(
            String sqlState,
            WriteKind kind,
            int writeId,
            WriteKind otherKind,
            long otherEndMillis,
            Outcome otherOutcome,
            boolean isValid) {
        Write write = new Write(
                new Call(WRITER, COORDINATOR, 2000, 2010, sqlState + " error"), kind, writeId, true, Outcome.FAILED);
        Write other = new Write(new Call(4, COORDINATOR, 1900, otherEndMillis, null), otherKind, 2, true, otherOutcome);

        assertThat(findPromises(write, other)).isEqualTo(isValid ? List.of() : List.of("P6"));
    }

    @Test
    void cachedResultOfNoVersionViolatesP1() {
        Write second = createWrite(2, true, Outcome.UNKNOWN);
        assertThat(findPromises(second, new Event.CacheableRead(createRead(READER, 50, -1, "2"))))
                .containsExactly("P1");
    }

    @Test
    void earlierVersionMayFailOnlyForAFaultOrAfterItsRetention() {
        Event unavailable = new Event.PastRead(createFailedRead(3, 10));
        assertThat(findPromises(unavailable)).containsExactly("P6");
        assertThat(findPromises(unavailable, createFault("health", "health"))).containsExactly("P5");
        assertThat(findPromises(unavailable, createFault("worker", "worker-2"))).containsExactly("P6");
        assertThat(findPromises(unavailable, createFault("worker", COORDINATOR)))
                .isEmpty();

        Call call = new Call(READER, COORDINATOR, 70_000, 70_010, "72000 snapshot too old");
        Event expired = new Event.PastRead(new Read(call, List.of(Probe.ENTRY_SCAN), 3, false, 6, List.of()));
        assertThat(findPromises(createRead(READER, 200, 6, "1"), expired)).isEmpty();
        assertThat(findPromises(createRead(READER, 60_000, 6, "1"), expired)).containsExactly("P6");
    }

    @Test
    void cachedResultThatGoesBackViolatesP3() {
        assertThat(findPromises(
                        createRead(READER, 20, 6, "1"), new Event.CacheableRead(createRead(READER, 50, -1, ""))))
                .containsExactly("P3");
    }

    @Test
    void lostWriteViolatesP2AndP6() {
        assertThat(findPromises(createWrite(2, false, Outcome.ACKNOWLEDGED))).containsExactly("P2", "P6");
    }

    @Test
    void abandonedWriteNeedsNoFaultButMustNotBeAppliedBesideItsReload() {
        Call timeout = new Call(4, COORDINATOR, 10, 20, "08006 timeout");
        Write abandoned = new Write(timeout, WriteKind.ABANDONED_APPEND, 2, true, Outcome.ABANDONED);
        Write reload =
                new Write(new Call(5, COORDINATOR, 3000, 3100, null), WriteKind.RELOAD, 2, true, Outcome.ACKNOWLEDGED);
        assertThat(findPromises(abandoned, createDeliveryRead(1))).isEmpty();
        assertThat(findPromises(abandoned, createDeliveryRead(0))).isEmpty();
        assertThat(findPromises(abandoned, reload, createDeliveryRead(1))).isEmpty();

        assertThat(findPromises(abandoned, reload, createDeliveryRead(2))).containsExactly("P1");
        assertThat(findPromises(abandoned, reload, createDeliveryRead(0))).containsExactly("P2");
        assertThat(findPromises(new Write(timeout, WriteKind.ABANDONED_APPEND, 2, true, Outcome.UNKNOWN)))
                .containsExactly("P6");
    }

    @Test
    void writeOfAProducerMustBeAppliedExactlyOnce() {
        Write write = new Write(
                new Call(4, COORDINATOR, 10, 20, null), WriteKind.PRODUCER_APPEND, 2, true, Outcome.ACKNOWLEDGED);
        assertThat(findPromises(write, write, createDeliveryRead(1))).isEmpty();
        assertThat(findPromises(write, write, createDeliveryRead(2))).containsExactly("P1");
        assertThat(findPromises(write, write, createDeliveryRead(0))).containsExactly("P2");
    }

    /** Returns a read that finds the rows of write 2 copyCount times. */
    private static Read createDeliveryRead(int copyCount) {
        List<Probe> probes = List.of(Probe.DELIVERY_SCAN);
        return copyCount == 0
                ? createRead(4000, probes)
                : createRead(4000, probes, new RowGroup(Probe.DELIVERY_SCAN, 2L * copyCount, copyCount, "2"));
    }

    private static List<String> findPromises(Event... additions) {
        return findPromisesAfter(createWrite(1, true, Outcome.ACKNOWLEDGED), additions);
    }

    private static List<String> findPromisesAfter(Write firstWrite, Event... additions) {
        List<Event> events = new ArrayList<>();
        events.add(new Event.Header(Event.Header.FORMAT_VERSION, 0, true, null));
        events.add(firstWrite);
        events.addAll(List.of(additions));
        Read last = createRead(3, 100_000, 99, "1");
        events.add(new Read(last.call(), last.probes(), 3, true, last.version(), last.rowGroups()));
        return new History(events)
                .findViolations().stream().map(Violation::promise).distinct().toList();
    }

    private static Write createWrite(int writeId, boolean isSync, Outcome outcome) {
        return new Write(new Call(WRITER, COORDINATOR, 10, 100, null), WriteKind.LOAD, writeId, isSync, outcome);
    }

    private static Read createRead(int session, long startMillis, long version, String writeIds) {
        return new Read(
                new Call(session, COORDINATOR, startMillis, startMillis + 10, null),
                List.of(Probe.ENTRY_SCAN),
                3,
                false,
                version,
                List.of(new RowGroup(Probe.ENTRY_SCAN, 60, 1830, writeIds)));
    }

    private static Read createRead(long startMillis, List<Probe> probes, RowGroup... groups) {
        return new Read(
                new Call(READER, COORDINATOR, startMillis, startMillis + 10, null),
                probes,
                3,
                false,
                6,
                List.of(groups));
    }

    private static Read createFailedRead(int maxAttemptCount, long durationMillis) {
        return createFailedRead(maxAttemptCount, durationMillis, "08006 connection failure");
    }

    private static Read createFailedRead(int maxAttemptCount, long durationMillis, String error) {
        Call call = new Call(READER, COORDINATOR, 2000, 2000 + durationMillis, error);
        return new Read(call, List.of(Probe.FACT_SCAN), maxAttemptCount, false, -1, List.of());
    }

    private static Fault createFault(String role, String node) {
        return new Fault(FaultKind.KILL, role, List.of(node), 1000, 30_000);
    }
}
