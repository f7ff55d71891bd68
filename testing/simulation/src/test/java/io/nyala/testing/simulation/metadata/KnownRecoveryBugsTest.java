package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.testing.harness.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Schedules that the recovery does not survive. The journal file of each bug says why. */
class KnownRecoveryBugsTest {
    @Test
    @KnownBug(id = "catalog-20", failure = "a read after the pause")
    void lastOfTwoWorkersReadsAfterAPauseWithoutTheCatalog() {
        RecoveryRun.assertNoViolation(3, 2, run -> {
            run.killNodes(run.cluster.catalog.names);
            run.killNodes(List.of("worker-1"));
            run.pauseNodes(List.of("worker-0"));
            run.simulator.runFor(Duration.ofSeconds(4));
            run.resumeNodes(List.of("worker-0"));
            assertThat(run.waitFor(run.workload.startRead("worker-0")))
                    .as("a read after the pause")
                    .isTrue();
        });
    }

    @Test
    @KnownBug(id = "catalog-33", failure = "without the acknowledged")
    void imageOfTheOnlyWitnessAndReplicaWaitsForStoppedWorkersThatNoNodeLists() {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            SingleWitnessSimulationTest.restoreImage(run, SingleWitnessSimulationTest.LATER_NAMES);
            SingleWitnessSimulationTest.startImage(run, false, false);
        });
    }

    @Test
    @KnownBug(id = "catalog-37", failure = "without the acknowledged")
    void imageFromBeforeTheFirstStartWaitsAlthoughItHasThePermit() {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            run.killNodes(run.nodeNames);
            run.cluster.catalog.bootstrapDisks();
            FirstStartSimulationTest.startCopiesWithAnEmptyWorker(run);
        });
    }

    /** Three restarted witnesses do not satisfy the RecoveryRule without a replica. */
    @Test
    @KnownBug(id = "catalog-39", failure = "a write after the return")
    void catalogDisksWithAnUnacknowledgedCommitBeforeALostEpochCatchUpWithThreeRestartedWitnesses() {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            List<String> workerNames = run.getWitnessNames();
            run.addPartition(
                    "catalog to workers",
                    (sender, receiver) -> sender.startsWith("catalog") && receiver.startsWith("worker"));
            LostEpochSimulationTest.startSchemaCreation(run, "worker-0", "first");
            LostEpochSimulationTest.changeLeader(run);
            run.saveDisks();
            LostEpochSimulationTest.eraseCatalogDisks(run, "worker-0");
            run.healNetwork();
            run.runClients(LostEpochSimulationTest.RECOVERY_TIME);
            run.simulator.runFor(Duration.ofSeconds(1));
            run.killNodes(workerNames);
            LostEpochSimulationTest.restoreCatalogDisks(run);
            run.startNodes(workerNames);
            LostEpochSimulationTest.assertWorkerCatchesUp(run, "worker-0");
        });
    }

    @Test
    @KnownBug(id = "catalog-1481", failure = "a read on the remaining witnesses")
    void twoOfFiveWitnessesReadWithoutTheCatalog() {
        RecoveryRun.assertNoViolation(1, 5, run -> {
            run.killNodes(List.of("catalog-0", "worker-2", "worker-3", "worker-4"));
            assertThat(run.waitFor(run.workload.startRead("worker-0")))
                    .as("a read on the remaining witnesses")
                    .isTrue();
        });
    }

    @Test
    @KnownBug(id = "catalog-1482", failure = "without the acknowledged")
    void runningWitnessesThatWereDeclaredPoweredOffMissNoCommit() {
        RecoveryRun.assertNoViolation(1, 3, run -> {
            List<String> isolatedNames = List.of("worker-0", "worker-1");
            run.isolateNodes(isolatedNames);
            assertThat(OverrideSimulationTest.overrideAndCommit(run, isolatedNames, "worker-2"))
                    .isTrue();
            run.waitFor(run.workload.startRead("worker-0"));
        });
    }

    @Test
    @KnownBug(id = "catalog-32", failure = "the rows on the catalog's side")
    void laterQueryOfAnotherSessionSeesACommitThatWasReadBehindAPartition() {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            StabilitySchedules.completeCommitBehindPartition(run);
            CompletableFuture<MetadataSnapshot> read = run.workload.startRead("worker-0");
            run.waitFor(read);
            assertThat(RecoveryWorkload.listRows(read.join()))
                    .as("the rows on the catalog's side")
                    .hasSize(2);
        });
    }
}
