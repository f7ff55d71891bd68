package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An operator replaces a majority of the witnesses with nyala recover --powered-off, and a commit follows. Then the former
 * witnesses return, together with old disks of other nodes, while further nodes stay down or are cut off.
 */
class OverrideSimulationTest {
    private static final int SCHEDULE_COUNT = Integer.getInteger("nyala.simulation.schedules", 200);
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
    private static final List<Integer> WORKER_COUNTS = List.of(2, 3, 4, 5, 6, 7, 8, 10, 17);

    @Test
    void noRecoveryMissesAnOverride() {
        assertThat(IntStream.range(0, SCHEDULE_COUNT)
                        .parallel()
                        .boxed()
                        .flatMap(seed -> runSchedule(seed, FenceRule.ALL).stream())
                        .limit(5))
                .isEmpty();
    }

    @Test
    void plantedDefectIsFound() {
        Set<FenceRule> rules = EnumSet.complementOf(EnumSet.of(FenceRule.RECOVERY_HEARS_OVERRIDE_HOLDERS));
        assertThat(IntStream.range(0, SCHEDULE_COUNT)
                        .anyMatch(seed -> runSchedule(seed, rules)
                                .filter(text -> text.contains("without the acknowledged"))
                                .isPresent()))
                .isTrue();
    }

    /** The former witnesses and the old disks do not know such workers, so no recovery would ask them. */
    @Test
    void workersThatJoinAfterTheLossCannotHoldAnOverride() {
        try (RecoveryRun run = new RecoveryRun(1, 3, 8, FenceRule.ALL)) {
            assertThat(run.checkSchedule(
                            _ -> {
                                List<String> witnessNames = run.getWitnessNames();
                                List<String> lateNames = run.listOtherWorkers(witnessNames);
                                run.killNodes(lateNames);
                                run.simulator.runFor(RECOVERY_TIME);
                                run.killNodes(witnessNames);
                                lateNames.forEach(name -> run.replaceDisk(name, Disk.EMPTY));
                                run.startNodes(lateNames);
                                assertThat(overrideAndCommit(run, witnessNames, lateNames.getFirst()))
                                        .isFalse();
                            },
                            false))
                    .isEmpty();
        }
    }

    @Test
    void allFormerWitnessesWaitWithAnOldDiskOfTheOnlyReplica() {
        RecoveryRun.assertNoViolation(1, 8, run -> {
            run.simulator.runFor(RECOVERY_TIME);
            List<String> witnessNames = run.getWitnessNames();
            run.saveDisks();
            run.killNodes(witnessNames);
            assertThat(overrideAndCommit(
                            run,
                            witnessNames,
                            run.listOtherWorkers(witnessNames).getFirst()))
                    .isTrue();
            run.killNodes(run.nodeNames);
            run.replaceDisk("catalog-0", Disk.OLD);
            run.cluster.membership.startHealthService();
            run.startNodes(run.cluster.catalog.names);
            run.startNodes(witnessNames);
            run.runClients(RECOVERY_TIME.multipliedBy(2));
        });
    }

    /** Both running workers return with old disks. The lost witnesses restart, and read without the catalog. */
    @ParameterizedTest
    @CsvSource({"4, 2", "5, 3", "6, 4", "7, 5"})
    void twoOldDisksHideNoCommitWithoutTheCatalog(int workerCount, int lostWitnessCount) {
        try (RecoveryRun run = new RecoveryRun(1, 3, workerCount, FenceRule.ALL)) {
            List<String> lostNames = run.getWitnessNames().subList(0, lostWitnessCount);
            assertThat(run.checkSchedule(
                            _ -> {
                                run.killNodes(lostNames);
                                overrideAndCommit(
                                        run,
                                        lostNames,
                                        run.listOtherWorkers(lostNames).getFirst());
                                run.killNodes(run.nodeNames);
                                run.listOtherWorkers(lostNames).forEach(name -> run.replaceDisk(name, Disk.OLD));
                                run.startNodes(run.cluster.getWorkerNames());
                                run.runClients(RECOVERY_TIME);
                            },
                            false))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 4, 2", "3, 5, 3", "1, 6, 4", "3, 7, 5"})
    void oneEmptyWorkerUnderALostNameEndsTheRefusal(int replicaCount, int workerCount, int lostWitnessCount) {
        try (RecoveryRun run = new RecoveryRun(1, replicaCount, workerCount, FenceRule.ALL)) {
            List<String> lostNames = run.getWitnessNames().subList(0, lostWitnessCount);
            String coordinatorName = run.listOtherWorkers(lostNames).getFirst();
            run.killNodes(lostNames);
            assertThat(overrideAndCommit(run, lostNames, coordinatorName)).isFalse();
            assertThat(run.cluster
                            .getService(coordinatorName)
                            .getRecoveryStatus()
                            .getReason())
                    .contains("empty data directories");

            run.replaceDisk(lostNames.getFirst(), Disk.EMPTY);
            run.startNodes(lostNames.subList(0, 1));

            assertThat(overrideAndCommit(run, lostNames.subList(1, lostWitnessCount), coordinatorName))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2, 1, 0, true",
        "2, 1, 1, false",
        "3, 2, 0, true",
        "4, 2, 0, false",
        "5, 3, 0, false",
        "5, 4, 0, false",
        "6, 3, 1, true",
        "6, 4, 0, false",
        "7, 4, 1, true",
        "7, 5, 0, false",
        "8, 5, 1, true",
        "17, 5, 1, true"
    })
    void overrideNeedsItsQuorum(
            int workerCount, int lostWitnessCount, int lostReplicaCount, boolean isExpectedToCommit) {
        try (RecoveryRun run = new RecoveryRun(1, 3, workerCount, FenceRule.ALL)) {
            List<String> lostNames = run.getWitnessNames().subList(0, lostWitnessCount);
            run.killNodes(run.cluster.catalog.names.subList(0, lostReplicaCount));
            run.simulator.runFor(RECOVERY_TIME);
            run.killNodes(lostNames);
            assertThat(overrideAndCommit(
                            run, lostNames, run.listOtherWorkers(lostNames).getFirst()))
                    .isEqualTo(isExpectedToCommit);
        }
    }

    private static Optional<String> runSchedule(int seed, Set<FenceRule> rules) {
        try (RecoveryRun run =
                new RecoveryRun(seed, seed % 2 == 0 ? 1 : 3, WORKER_COUNTS.get(seed % WORKER_COUNTS.size()), rules)) {
            return Optional.of(run.checkSchedule(OverrideSimulationTest::applySchedule, false))
                    .filter(lines -> !lines.isEmpty())
                    .map(lines -> "seed " + seed + ": " + String.join(" ", lines));
        }
    }

    private static void applySchedule(RecoveryRun run) {
        RandomGenerator random = run.simulator.getRandom();
        List<String> witnessNames = shuffleNames(run, run.getWitnessNames());
        int maxLostCount =
                Math.min(witnessNames.size(), run.cluster.getWorkerNames().size() - 1);
        List<String> lostNames = witnessNames.subList(
                0,
                random.nextBoolean()
                        ? maxLostCount
                        : random.nextInt(WitnessSet.getReadQuorum(witnessNames), maxLostCount + 1));
        List<String> survivorNames = shuffleNames(run, run.listOtherWorkers(lostNames));
        // A worker that never restarts and misses the override, so that its CONTINUOUS answer proves nothing.
        List<String> cutOffNames = survivorNames.stream()
                .skip(1)
                .filter(name -> !witnessNames.contains(name))
                .limit(random.nextInt(2))
                .toList();
        run.isolateNodes(cutOffNames);
        run.killNodes(lostNames);
        overrideAndCommit(run, lostNames, survivorNames.getFirst());

        List<String> holderNames = shuffleNames(
                run,
                run.nodeNames.stream()
                        .filter(name -> !lostNames.contains(name) && !cutOffNames.contains(name))
                        .toList());
        run.killNodes(holderNames);
        run.simulator.runFor(RECOVERY_TIME);
        run.healNetwork();
        List<String> earlyNames = replaceDisks(run, holderNames);
        run.startNodes(lostNames);
        run.startNodes(earlyNames);
        run.runClients(RECOVERY_TIME);
        for (String name : holderNames) {
            run.startNodes(List.of(name));
            run.runClients(Duration.ofSeconds(2));
        }
    }

    /** Makes up to two disks old and one empty, and returns their nodes. The last holder among the workers keeps its disk. */
    private static List<String> replaceDisks(RecoveryRun run, List<String> holderNames) {
        RandomGenerator random = run.simulator.getRandom();
        List<String> workerNames = holderNames.stream()
                .filter(run.cluster.getWorkerNames()::contains)
                .toList();
        List<String> candidates = new ArrayList<>(holderNames);
        candidates.remove(workerNames.getLast());
        if (random.nextBoolean()) {
            candidates.sort(Comparator.comparing(workerNames::contains));
        }
        int oldCount = Math.min(candidates.size(), random.nextInt(1, 3));
        List<String> names = candidates.subList(0, Math.min(candidates.size(), oldCount + random.nextInt(2)));
        IntStream.range(0, names.size())
                .forEach(index -> run.replaceDisk(names.get(index), index < oldCount ? Disk.OLD : Disk.EMPTY));
        return names;
    }

    static boolean overrideAndCommit(RecoveryRun run, List<String> lostNames, String coordinatorName) {
        run.simulator.runFor(RECOVERY_TIME);
        run.declarePoweredOff(lostNames);
        return run.waitFor(run.workload.startAppend(coordinatorName, true));
    }

    private static List<String> shuffleNames(RecoveryRun run, List<String> names) {
        List<String> shuffled = new ArrayList<>(names);
        Collections.shuffle(shuffled, run.simulator.getRandom());
        return shuffled;
    }
}
