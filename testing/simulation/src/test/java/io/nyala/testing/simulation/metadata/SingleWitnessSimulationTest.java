package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.fence.FenceRule;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks of the only catalog replica and the only witness are a complete cluster, which may have grown since. */
class SingleWitnessSimulationTest {
    static final List<String> LATER_NAMES = List.of("worker-1", "worker-2");
    private static final List<String> IMAGED_NAMES = List.of("worker-0", "catalog-0");
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);

    /** Only the report of a running worker shows the later history. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void imageWaitsForRunningWorkers(int seed) {
        try (RecoveryRun run = new RecoveryRun(seed, 1, 3, FenceRule.ALL)) {
            assertThat(run.checkSchedule(
                            _ -> {
                                restoreImage(run, List.of());
                                run.simulator.runFor(Duration.ofMillis(250L * seed));
                                startImage(run, false, false);
                            },
                            false))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void imageWaitsForStoppedWorkersThatAnyNodeLists(boolean isListedOnDisk, boolean isListedByHealthService) {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            restoreImage(run, LATER_NAMES);
            startImage(run, isListedOnDisk, isListedByHealthService);
            assertThat(run.cluster.getService("worker-0").getRecoveryStatus().getAwaitedNamesList())
                    .containsExactlyElementsOf(LATER_NAMES);
        });
    }

    /** The three holders of the change from two witnesses return with two old disks and an empty one. */
    @Test
    void imageOfOneOfTwoWitnessesWaitsBesideAnEmptyDisk() {
        RecoveryRun.assertNoViolation(1, 5, run -> {
            List<String> laterNames = List.of("worker-2", "worker-3", "worker-4");
            for (String name : laterNames) {
                run.killNodes(List.of(name));
                run.simulator.runFor(RECOVERY_TIME);
            }
            // A set of three keeps a lost witness until it is removed.
            run.waitFor(run.removeWorker("worker-4", "worker-0"));
            run.simulator.runFor(RECOVERY_TIME);
            assertThat(run.getWitnessNames()).containsExactly("worker-0", "worker-1");
            run.saveDisks();
            run.startNodes(laterNames.subList(0, 2));
            run.runClients(RECOVERY_TIME);

            run.killNodes(run.nodeNames);
            IMAGED_NAMES.forEach(name -> run.replaceDisk(name, Disk.OLD));
            run.replaceDisk("worker-1", Disk.EMPTY);
            run.startNodes(List.of("worker-1"));
            startImage(run, true, true);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "worker-0"})
    void restartOfOneOfTheTwoNodesWaitsForNoOtherWorker(String name) {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            reduceToOneWitness(run);
            restartAndCommit(run, List.of(name));
        });
    }

    @Test
    void restartWaitsForNoRemovedWorker() {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            reduceToOneWitness(run);
            LATER_NAMES.forEach(name -> run.waitFor(run.removeWorker(name, "worker-0")));
            restartAndCommit(run, IMAGED_NAMES);
        });
    }

    @Test
    void operatorEndsTheWaitForLostWorkers() {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            reduceToOneWitness(run);
            run.killNodes(IMAGED_NAMES);
            startImage(run, true, true);
            run.abandonNodes(LATER_NAMES);
            assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
        });
    }

    @Test
    void copiedDirectoriesWaitForWorkersThatNoNodeLists() {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            restoreImage(run, LATER_NAMES);
            markCopies(run, IMAGED_NAMES);
            startImage(run, false, false);
            assertThat(run.cluster.getService("worker-0").getRecoveryStatus().getAwaitedNamesList())
                    .containsExactly("later-workers");
        });
    }

    @Test
    void movedDirectoriesNeedTheOperatorOnceAndOnlyTogether() {
        RecoveryRun.assertNoViolation(1, 1, run -> {
            for (String name : IMAGED_NAMES) {
                markCopies(run, List.of(name));
                restartAndCommit(run, IMAGED_NAMES);
            }
            run.killNodes(IMAGED_NAMES);
            markCopies(run, IMAGED_NAMES);
            run.startNodes(IMAGED_NAMES);
            run.simulator.runFor(RECOVERY_TIME);
            assertThat(run.waitFor(run.workload.startRead("worker-0"))).isFalse();
            run.abandonNodes(List.of("later-workers"));
            assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
            run.simulator.runFor(RECOVERY_TIME);
            restartAndCommit(run, IMAGED_NAMES);
        });
    }

    private static void markCopies(RecoveryRun run, List<String> names) {
        run.cluster.getDisk("worker-0").isCopy = names.contains("worker-0");
        run.cluster.catalog.disks.get("catalog-0").isCopy = names.contains("catalog-0");
    }

    /** Images the nodes while worker-0 is the only witness, and puts that image back after two more have confirmed commits. */
    static void restoreImage(RecoveryRun run, List<String> stoppedNames) {
        reduceToOneWitness(run);
        run.saveDisks();
        run.startNodes(LATER_NAMES);
        run.runClients(RECOVERY_TIME);
        run.killNodes(IMAGED_NAMES);
        run.killNodes(stoppedNames);
        IMAGED_NAMES.forEach(name -> run.replaceDisk(name, Disk.OLD));
        run.simulator.runFor(RECOVERY_TIME);
    }

    /** The flags say which membership lists name the later workers. */
    static void startImage(RecoveryRun run, boolean isListedOnDisk, boolean isListedByHealthService) {
        if (!isListedOnDisk) {
            run.cluster.membership.replaceDisk("worker-0", List.of());
        }
        if (!isListedByHealthService) {
            run.cluster.membership.startHealthService();
        }
        run.startNodes(IMAGED_NAMES);
        run.runClients(RECOVERY_TIME);
    }

    static void reduceToOneWitness(RecoveryRun run) {
        run.killNodes(LATER_NAMES);
        assertThat(OverrideSimulationTest.overrideAndCommit(run, LATER_NAMES, "worker-0"))
                .isTrue();
    }

    private static void restartAndCommit(RecoveryRun run, List<String> names) {
        run.killNodes(names);
        run.startNodes(names);
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
    }
}
