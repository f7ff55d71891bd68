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

/** catalog-0 starts with the disk of another cluster, from a release without cluster ids. */
class ForeignCatalogDiskTest {
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

    @ParameterizedTest
    @CsvSource({"1, 3, false", "2, 3, true", "3, 5, false", "4, 5, true", "5, 2, true"})
    void emptyReplicasArchiveItsStateAndRecoverFromTheWitnesses(int seed, int workerCount, boolean restartsWorkers) {
        try (RecoveryRun run = new RecoveryRun(seed, 3, workerCount, FenceRule.ALL)) {
            assertThat(run.checkSchedule(
                            _ -> {
                                run.killNodes(restartsWorkers ? run.nodeNames : run.cluster.catalog.names);
                                List.of("catalog-1", "catalog-2").forEach(name -> run.replaceDisk(name, Disk.EMPTY));
                                startForeignReplica(run);
                                assertThat(run.waitFor(run.workload.startAppend("worker-0", true)))
                                        .as("a write beside the foreign disk")
                                        .isTrue();
                                assertThat(run.cluster.catalog.disks.values())
                                        .anyMatch(disk -> !disk.archivedStates.isEmpty());
                            },
                            false))
                    .isEmpty();
        }
    }

    /** The workers are cut off, so the replicas restart after they have copied the foreign log, and before they have archived it. */
    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "catalog-1", "catalog-1 catalog-2", "catalog-0 catalog-1 catalog-2"})
    void replicasThatRestartWithTheCopiedLogStillRecover(String restartedNames) {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            run.killNodes(run.cluster.catalog.names);
            List.of("catalog-1", "catalog-2").forEach(name -> run.replaceDisk(name, Disk.EMPTY));
            run.isolateNodes(run.cluster.catalog.names);
            startForeignReplica(run);
            assertThat(run.cluster.catalog.disks.values()).noneMatch(disk -> disk.entries.isEmpty());
            run.killNodes(List.of(restartedNames.split(" ")));
            run.startNodes(run.nodeNames);
            run.healNetwork();
            run.runClients(RECOVERY_TIME);
            assertThat(run.waitFor(run.workload.startAppend("worker-0", true)))
                    .as("a write after the restart")
                    .isTrue();
        });
    }

    /** The disk may be the cluster's own, and the workers' disks may be the foreign ones. */
    @Test
    void onlyReplicaWaitsAndNamesItselfAsTheFork() {
        try (RecoveryRun run = new RecoveryRun(1, 1, 3, FenceRule.ALL)) {
            run.killNodes(run.cluster.catalog.names);
            startForeignReplica(run);
            assertThat(run.cluster.getService("worker-0").getRecoveryStatus().getCatalogForked())
                    .isTrue();
        }
    }

    private static void startForeignReplica(RecoveryRun run) {
        run.cluster.catalog.disks.put("catalog-0", ForeignDisks.createCatalogDiskWithoutId());
        run.startNodes(run.nodeNames);
        run.runClients(RECOVERY_TIME);
    }
}
