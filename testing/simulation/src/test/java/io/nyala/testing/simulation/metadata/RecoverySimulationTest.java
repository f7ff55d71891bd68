package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.fence.FenceRule;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The joint simulation of the catalog, the witnesses, the fence and the deletion of files. Each test runs
 * nyala.simulation.schedules schedules, spread over its enumeration, or all of them if there are fewer.
 */
class RecoverySimulationTest {
    private static final int SCHEDULE_COUNT = Integer.getInteger("nyala.simulation.schedules", 200);
    private static final int FIRST_SEED = Integer.getInteger("nyala.simulation.firstSeed", 0);
    private static final int SCENARIO_SEED_COUNT = 3;
    private static final int REPORTED_VIOLATION_COUNT = 20;

    /** Has no common factor with the size of an enumeration, so that a slice varies in every dimension. */
    private static final long STRIDE = 1_000_003;

    @Test
    void everyOutageOfThreeMachinesLosesNothing() {
        checkEnumeration(ThreeMachineSchedules.listOutageSchedules());
    }

    @Test
    void everyOrderOfRestartLosesNothing() {
        checkEnumeration(ThreeMachineSchedules.listRestartOrderSchedules());
    }

    @Test
    void noRemovalOfIsolatedWitnessesAllowsAStaleRead() {
        RemovalSchedules.Order[] orders = RemovalSchedules.Order.values();
        checkSchedules(SCHEDULE_COUNT, index -> {
            int workerCount = 2 + index % 7;
            int removedCount = 1 + index / (7 * orders.length) % Math.min(5, workerCount - 1);
            try (RecoveryRun run =
                    new RecoveryRun(FIRST_SEED + index, index % 3 == 0 ? 1 : 3, workerCount, FenceRule.ALL)) {
                return run.checkSchedule(
                        _ -> RemovalSchedules.removeIsolatedWitnesses(run, removedCount, orders[index % orders.length]),
                        false);
            }
        });
    }

    @Test
    void seededFaultsLoseNothing() {
        checkSchedules(SCHEDULE_COUNT, index -> runSeededSchedule(FIRST_SEED + index, FenceRule.ALL));
    }

    @ParameterizedTest
    @EnumSource
    void scenarioLosesNothing(RecoveryScenario scenario) {
        IntStream.range(0, SCENARIO_SEED_COUNT)
                .forEach(seed -> assertThat(scenario.runSchedule(seed, FenceRule.ALL))
                        .as("seed %d", seed)
                        .isEmpty());
    }

    /** The rule on stable commits would hide these two losses from queries. */
    @ParameterizedTest
    @EnumSource(names = {"RESTORED_CATALOG", "TWO_EMPTY_CATALOG_DISKS"})
    void leaderWithoutEvidenceIsFound(RecoveryScenario scenario) {
        assertViolationIsFound(
                EnumSet.of(FenceRule.LEADER_WAITS_FOR_EVIDENCE, FenceRule.READ_WAITS_FOR_STABLE_COMMITS),
                scenario,
                "without the acknowledged");
    }

    /** Only an observed loss counts, not a scenario's expectation that the cluster waits or halts. */
    @ParameterizedTest
    @CsvSource({
        "LEADER_WAITS_FOR_EVIDENCE, OLD_MACHINE, without the acknowledged",
        "LEADER_WAITS_FOR_EVIDENCE, EMPTY_MACHINE, without the acknowledged",
        "FENCE_COUNTS_SILENT_REPLICAS, RESTARTED_WITNESSES, without the acknowledged",
        "UNSYNCHRONIZED_COMMIT_IS_DURABLE, COMMIT_WITHOUT_SYNC_OR_WITNESSES, without the acknowledged",
        "WORKER_KEEPS_FORKED_HISTORY, OPERATOR_ABANDONS_INTACT_MACHINE, discarded its own",
        "LEADER_KEEPS_FORKED_HISTORY, FOREIGN_WORKER_WITHOUT_ID, cluster",
        "REMOVED_WITNESS_APPLIES_NOTHING, ISOLATED_WITNESS_REMOVED, without the acknowledged",
        "REMOVED_WITNESS_MAY_RUN, ISOLATED_READ_QUORUM_REMOVED, without the acknowledged",
        "RECOVERY_INVALIDATES_REPORTS, WITNESS_REVERTS_AFTER_ITS_REPORT, without the acknowledged",
        "PURGE_WAITS_FOR_WITNESSES, UNACKNOWLEDGED_COMPACTION_IS_LOST, deleted the file",
        "DELETION_WAITS_FOR_DURABLE_ABORT, ABORT_IS_LOST_BEFORE_THE_COMMIT, deleted the file",
        "DELETION_WAITS_FOR_DURABLE_ABORT, LOST_COMMIT_RETURNS_AFTER_ITS_ABORT, deleted the file",
        "WRITE_ID_WAITS_FOR_DURABLE_EPOCH, EPOCH_WITH_AN_OPEN_WRITE_IS_LOST, two open writes",
        "REPEAT_POLL_ON_NEW_SET, FORMER_WITNESSES_FORM_A_READ_QUORUM, without the acknowledged",
        "READ_WAITS_FOR_STABLE_COMMITS, OBSERVED_COMMIT_LACKS_WITNESSES, discarded its own",
        "NEW_EPOCH_IS_PROVISIONAL, COMMIT_BECOMES_STABLE_DURING_A_RECOVERY, lost the observed",
        "OBJECT_ID_WAITS_FOR_DURABLE_ALLOCATION, ALLOCATION_OF_OBJECT_IDS_IS_LOST, two objects",
    })
    void plantedDefectIsFound(FenceRule disabledRule, RecoveryScenario scenario, String expectedViolation) {
        assertViolationIsFound(EnumSet.of(disabledRule), scenario, expectedViolation);
    }

    private static void assertViolationIsFound(
            EnumSet<FenceRule> disabledRules, RecoveryScenario scenario, String expectedViolation) {
        Set<FenceRule> rules = EnumSet.complementOf(disabledRules);
        assertThat(IntStream.range(0, SCENARIO_SEED_COUNT)
                        .boxed()
                        .flatMap(seed ->
                                scenario.runSchedule(seed, rules).stream().limit(1)))
                .anyMatch(violation -> violation.contains(expectedViolation));
    }

    static List<String> runSeededSchedule(int seed, Set<FenceRule> rules) {
        try (RecoveryRun run = new RecoveryRun(seed, seed % 5 == 0 ? 1 : 3, 2 + seed % 7, rules)) {
            return run.checkSchedule(SeededSchedule::applySchedule, false);
        }
    }

    static List<String> runEnumeratedSchedule(List<Consumer<RecoveryRun>> schedules, int index, Set<FenceRule> rules) {
        try (RecoveryRun run = new RecoveryRun(FIRST_SEED + index, 3, 3, rules)) {
            return run.checkSchedule(schedules.get((int) (index * STRIDE % schedules.size())), false);
        }
    }

    private static void checkEnumeration(List<Consumer<RecoveryRun>> schedules) {
        checkSchedules(
                Math.min(SCHEDULE_COUNT, schedules.size()),
                index -> runEnumeratedSchedule(schedules, index, FenceRule.ALL));
    }

    private static void checkSchedules(int scheduleCount, IntFunction<List<String>> runner) {
        List<String> violations = IntStream.range(0, scheduleCount)
                .parallel()
                .boxed()
                .flatMap(index -> Stream.of(runner.apply(index))
                        .filter(lines -> !lines.isEmpty())
                        .map(lines -> "schedule " + index + ": " + String.join(" ", lines)))
                .toList();
        System.out.println(violations.size() + " violations in " + scheduleCount + " schedules");
        assertThat(violations.stream().limit(REPORTED_VIOLATION_COUNT)).isEmpty();
    }
}
