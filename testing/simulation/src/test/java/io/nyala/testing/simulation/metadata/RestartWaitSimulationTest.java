package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.MetadataService;
import io.nyala.metadata.fence.FenceRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long reads wait while all nodes restart, in virtual time, and so without the start and the warm-up of JVMs. */
class RestartWaitSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("nyala.simulation.seeds", 5);

    /** A worker reconnects once a second, and a restarted leader waits 1.2 s for late reports. */
    private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(3);

    /** A read on the first worker begins at each start of a further node. */
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2", "3, 3", "1, 5", "3, 5", "3, 8"})
    void readsWaitOnlyForNodesThatAreDown(int replicaCount, int workerCount) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try (RecoveryRun run = new RecoveryRun(seed, replicaCount, workerCount, FenceRule.ALL)) {
                assertThat(run.checkSchedule(RestartWaitSimulationTest::restartInRandomOrder, false))
                        .as("seed %d", seed)
                        .isEmpty();
            }
        }
    }

    private static void restartInRandomOrder(RecoveryRun run) {
        List<String> names = new ArrayList<>(run.nodeNames);
        run.killNodes(names);
        names.remove("worker-0");
        Collections.shuffle(names, run.simulator.getRandom());
        run.startNodes(List.of("worker-0"));
        List<CompletableFuture<Duration>> waits = new ArrayList<>();
        for (String name : names) {
            waits.add(measureRead(run));
            run.simulator.runFor(run.simulator.chooseDuration(Duration.ofSeconds(4)));
            run.startNodes(List.of(name));
        }
        CompletableFuture<?> lastRead = run.workload.startRead("worker-0");
        run.simulator.runFor(MAX_RECOVERY_TIME);
        assertThat(lastRead)
                .as("a read that begins with the start of the last node")
                .isCompleted();
        assertThat(waits)
                .allSatisfy(wait -> assertThat(wait)
                        .isCompletedWithValueMatching(duration -> duration.compareTo(MetadataService.TIMEOUT) <= 0));
    }

    private static CompletableFuture<Duration> measureRead(RecoveryRun run) {
        long startNanos = run.simulator.getNanos();
        return run.workload
                .startRead("worker-0")
                .handle((_, _) -> Duration.ofNanos(run.simulator.getNanos() - startNanos));
    }
}
