package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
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

    /** The catalog loses a commit, and gets it back from old disks just after a worker has applied one of the epoch in between. */
    @Test
    @KnownBug(id = "catalog-39", failure = "the halt of the worker")
    void workerWithAnUnacknowledgedCommitOfALostEpochCatchesUp() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = run.listOtherWorkers(run.getWitnessNames()).getFirst();
            run.addPartition(
                    "catalog to workers",
                    (sender, receiver) -> sender.startsWith("catalog") && receiver.startsWith("worker"));
            startSchemaCreation(run, holderName, "first");
            run.saveDisks();
            LostEpochSimulationTest.eraseCatalogDisks(run, holderName);
            run.healNetwork();
            run.simulator.runFor(LostEpochSimulationTest.RECOVERY_TIME);
            run.isolateNodes(run.getWitnessNames());
            startSchemaCreation(run, holderName, "second");
            run.killNodes(run.cluster.catalog.names);
            run.simulator.runFor(LostEpochSimulationTest.RECOVERY_TIME);
            run.regroupNodes(List.of(holderName));
            LostEpochSimulationTest.restoreCatalogDisks(run);
            run.runClients(LostEpochSimulationTest.RECOVERY_TIME);
            run.simulator.runFor(Duration.ofSeconds(1));
            LostEpochSimulationTest.assertWorkerCatchesUp(run, holderName);
        });
    }

    @Test
    @KnownBug(id = "catalog-39", failure = "a write after the return")
    void catalogDisksWithAnUnacknowledgedCommitBeforeALostEpochCatchUp() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = LostEpochSimulationTest.commitAndChangeLeaderWithoutWitnesses(run);
            run.saveDisks();
            LostEpochSimulationTest.loseCatalogDisks(run, holderName);
            LostEpochSimulationTest.restoreCatalogDisks(run);
            LostEpochSimulationTest.assertWorkerCatchesUp(
                    run, run.listOtherWorkers(List.of(holderName)).getFirst());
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

    private static void startSchemaCreation(RecoveryRun run, String workerName, String schemaName) {
        Change change = new Change.CreateSchema(RecoveryWorkload.TABLE_ID + 1, schemaName, Role.ADMINISTRATOR_ID);
        run.cluster.getService(workerName).submitCommit(List.of(change), List.of(), true, MetadataService.TIMEOUT);
        run.simulator.runFor(Duration.ofSeconds(1));
    }
}
