package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All catalog replicas are restored from a backup of their own cluster, beside workers whose disks are not empty. */
class RestoreSimulationTest {
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

    /** The disks satisfy the recovery rule in every case. The workers may also verify each other before the catalog starts. */
    @ParameterizedTest
    @CsvSource({"4, OLD, 0", "4, OLD, 15", "7, OLD, 0", "7, OLD, 15", "4, INTACT, 0", "7, INTACT, 15"})
    void everyReplicaSetNeedsTheBackupUntilItsFilesAreVerified(
            int workerCount, Disk workerDisk, int catalogDelaySeconds) {
        RecoveryRun.assertNoViolation(1, workerCount, run -> {
            assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
            run.simulator.runFor(Duration.ofSeconds(1));
            MetadataState backup = getLeaderState(run);
            run.killNodes(run.nodeNames);
            run.cluster.getWorkerNames().forEach(name -> run.replaceDisk(name, workerDisk));
            run.cluster.catalog.seedDisk("catalog-0", backup);
            run.startNodes(run.cluster.getWorkerNames());
            run.simulator.runFor(Duration.ofSeconds(catalogDelaySeconds));
            run.startNodes(run.cluster.catalog.names);
            run.simulator.runFor(RECOVERY_TIME);

            assertThat(getLeaderState(run).getReplicaSets())
                    .isNotEmpty()
                    .allSatisfy(set -> assertThat(set.workerNames().contains(RestoredState.BACKUP_MEMBER_NAME))
                            .as("the backup is a member of %s", set)
                            .isTrue());
        });
    }

    private static MetadataState getLeaderState(RecoveryRun run) {
        return run.cluster.catalog.findLeader().orElseThrow().store.getState();
    }
}
