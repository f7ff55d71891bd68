package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.fence.FenceRule;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of the catalog's disks from before the first start return after a power loss of all nodes. */
class FirstStartSimulationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void catalogDisksFromBeforeTheFirstStartWaitForTheWorkers(int replicaCount) {
        try (RecoveryRun run = new RecoveryRun(1, replicaCount, 3, FenceRule.ALL)) {
            assertThat(run.checkSchedule(FirstStartSimulationTest::startCopiesWithAnEmptyWorker, false))
                    .isEmpty();
        }
    }

    /** The restarted health service lists only the image's worker at first, and the running workers reconnect once a second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void imageWithThePermitWaitsForRunningWorkers(int seed) {
        try (RecoveryRun run = new RecoveryRun(seed, 1, 3, FenceRule.ALL)) {
            assertThat(run.checkSchedule(
                            _ -> {
                                List<String> imagedNames = List.of("catalog-0", "worker-0");
                                run.killNodes(imagedNames);
                                run.cluster
                                        .network
                                        .getProcess(MembershipCluster.HEALTH)
                                        .killProcess();
                                run.cluster.catalog.bootstrapDisks();
                                run.replaceDisk("worker-0", Disk.EMPTY);
                                run.cluster.membership.replaceDisk("worker-0", List.of());
                                run.simulator.runFor(Duration.ofMillis(10_000 + 125L * seed));
                                run.cluster.membership.startHealthService();
                                run.startNodes(imagedNames);
                                run.runClients(Duration.ofSeconds(15));
                            },
                            false))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void repeatedFirstStartWaitsForTheConfiguredNumberOfWorkers(int replicaCount) {
        RecoveryRun.assertNoViolation(replicaCount, 3, run -> {
            run.killNodes(run.nodeNames);
            run.cluster.catalog.bootstrapDisks();
            run.cluster.catalog.firstStartWorkerCount = 3;
            startCopiesWithAnEmptyWorker(run);

            assertThat(run.cluster.getService("worker-0").getRecoveryStatus().getReason())
                    .contains("waits for 3 workers");
        });
    }

    static void startCopiesWithAnEmptyWorker(RecoveryRun run) {
        run.killNodes(run.nodeNames);
        run.cluster.catalog.restoreFirstDisks();
        run.replaceDisk("worker-0", Disk.EMPTY);
        run.cluster.membership.replaceDisk("worker-0", List.of());
        run.cluster.membership.startHealthService();
        run.startNodes(run.cluster.catalog.names);
        run.startNodes(List.of("worker-0"));
        run.runClients(Duration.ofSeconds(15));
    }
}
