package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.testing.harness.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Schedules within the fault budget that the recovery does not survive yet. */
class KnownRecoveryBugsTest {
    @Test
    @KnownBug(id = "catalog-20", failure = "a read after the pause")
    void lastOfTwoWorkersReadsAfterAPauseWithoutTheCatalog() {
        checkSchedule(3, 2, run -> {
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
    void imageOfTheOnlyWitnessAndReplicaWaitsForStoppedWorkers() {
        checkSchedule(
                1,
                3,
                run -> OverrideSimulationTest.restoreImageOfOneWitness(
                        run, List.of("worker-1", "worker-2"), Duration.ZERO));
    }

    @Test
    @KnownBug(id = "catalog-32", failure = "the rows on the catalog's side")
    void laterQueryOfAnotherSessionSeesACommitThatWasReadBehindAPartition() {
        checkSchedule(3, 3, run -> {
            StabilitySchedules.completeCommitBehindPartition(run);
            CompletableFuture<MetadataSnapshot> read = run.workload.startRead("worker-0");
            run.waitFor(read);
            assertThat(RecoveryWorkload.listRows(read.join()))
                    .as("the rows on the catalog's side")
                    .hasSize(2);
        });
    }

    private static void checkSchedule(int replicaCount, int workerCount, Consumer<RecoveryRun> schedule) {
        try (RecoveryRun run = new RecoveryRun(1, replicaCount, workerCount, FenceRule.ALL)) {
            assertThat(run.checkSchedule(schedule, false)).isEmpty();
        }
    }
}
