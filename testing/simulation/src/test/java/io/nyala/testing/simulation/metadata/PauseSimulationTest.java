package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All running workers of a small cluster pause while the catalog is unreachable. One silent worker is an OverrideQuorum. */
class PauseSimulationTest {
    private static final Duration OUTAGE_BEFORE_PAUSE = Duration.ofSeconds(4);

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void readsResumeAfterAPauseDuringAnOutage(int workerCount, boolean isFrozen) {
        RecoveryRun.assertNoViolation(3, workerCount, run -> {
            List<String> runningNames = run.cluster.getWorkerNames().subList(0, workerCount - 1);
            List<String> silentNames = run.nodeNames.stream()
                    .filter(name -> !runningNames.contains(name))
                    .toList();
            if (isFrozen) {
                run.pauseNodes(silentNames);
                run.simulator.runFor(Duration.ofSeconds(10));
            } else {
                run.killNodes(silentNames);
            }
            run.simulator.runFor(OUTAGE_BEFORE_PAUSE);
            for (int pauseSeconds : List.of(4, 30)) {
                run.pauseNodes(runningNames);
                run.simulator.runFor(Duration.ofSeconds(pauseSeconds));
                run.resumeNodes(runningNames);
                assertThat(run.waitFor(run.workload.startRead("worker-0")))
                        .as("a read after a pause of %d s", pauseSeconds)
                        .isTrue();
            }
        });
    }

    /** The outage ends during the pause of worker-0, which an operator then mistakes for powered off. */
    @ParameterizedTest
    @CsvSource({"0, catalog, true", "0, worker, true", "60, none, false"})
    void workerThatWasReplacedDuringItsPauseMissesNoCommit(
            int extraPauseSeconds, String reachableRole, boolean isExpectedToRead) {
        RecoveryRun.assertNoViolation(3, 2, run -> {
            List<String> pausedNames = List.of("worker-0");
            run.isolateNodes(run.cluster.catalog.names);
            run.simulator.runFor(OUTAGE_BEFORE_PAUSE.plusSeconds(10));
            run.pauseNodes(pausedNames);
            run.regroupNodes(pausedNames);
            assertThat(OverrideSimulationTest.overrideAndCommit(run, pausedNames, "worker-1"))
                    .isTrue();
            run.simulator.runFor(Duration.ofSeconds(extraPauseSeconds));
            run.regroupNodes(run.nodeNames.stream()
                    .filter(name -> pausedNames.contains(name) || name.startsWith(reachableRole))
                    .toList());
            run.resumeNodes(pausedNames);
            for (int step = 0; step < 50; step++) {
                run.workload.startRead("worker-0");
                run.simulator.runFor(Duration.ofMillis(200));
            }
            assertThat(run.waitFor(run.workload.startRead("worker-0"))).isEqualTo(isExpectedToRead);
        });
    }
}
