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

    /** A change of a lifecycle is the only commit that a leader takes before a majority of the witnesses has its epoch. */
    @Test
    @KnownBug(id = "catalog-39", failure = "the halt of the worker")
    void workerWithACommitOfALostEpochCatchesUp() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            List<String> witnessNames = run.getWitnessNames();
            String otherName = run.listOtherWorkers(witnessNames).getFirst();
            run.isolateNodes(witnessNames);
            run.pauseNodes(List.of(run.cluster.catalog.findLeaderName().orElseThrow()));
            run.simulator.runFor(Duration.ofSeconds(15));
            assertThat(run.waitFor(run.removeWorker("absent", otherName))).isTrue();
            run.workload.removedNames.clear();
            run.simulator.runFor(Duration.ofSeconds(1));
            run.killNodes(run.cluster.catalog.names);
            run.cluster.catalog.names.forEach(name -> run.replaceDisk(name, RecoveryRun.Disk.EMPTY));
            run.simulator.runFor(Duration.ofSeconds(15));
            run.regroupNodes(List.of(otherName));
            run.startNodes(run.cluster.catalog.names);
            run.runClients(Duration.ofSeconds(15));
            run.healNetwork();
            run.runClients(Duration.ofSeconds(15));
            assertThat(run.cluster.getService(otherName).getHaltReason())
                    .as("the halt of the worker")
                    .isNotDone();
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
