package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two workers pauses while the catalog is unreachable. One silent worker is an OverrideQuorum. */
class PauseSimulationTest {
    private static final Duration OUTAGE_BEFORE_PAUSE = Duration.ofSeconds(14);
    private static final Duration UNNOTICED_PAUSE = Duration.ofMillis(2300);

    /** The outage ends during the pause of worker-0, which an operator then mistakes for powered off. */
    @ParameterizedTest
    @CsvSource({"catalog, true", "worker, true", "none, false"})
    void workerThatWasReplacedDuringItsPauseMissesNoCommit(String reachableRole, boolean isExpectedToRead) {
        RecoveryRun.assertNoViolation(3, 2, run -> {
            List<String> pausedNames = List.of("worker-0");
            run.isolateNodes(run.cluster.catalog.names);
            run.simulator.runFor(OUTAGE_BEFORE_PAUSE);
            run.pauseNodes(pausedNames);
            run.regroupNodes(pausedNames);
            assertThat(OverrideSimulationTest.overrideAndCommit(run, pausedNames, "worker-1"))
                    .isTrue();
            run.regroupNodes(run.nodeNames.stream()
                    .filter(name -> pausedNames.contains(name) || name.startsWith(reachableRole))
                    .toList());
            run.resumeNodes(pausedNames);
            run.workload.startRead("worker-0");
            run.simulator.runFor(Duration.ofMillis(1));
            run.pauseNodes(pausedNames);
            run.simulator.runFor(UNNOTICED_PAUSE);
            run.resumeNodes(pausedNames);
            for (int step = 0; step < 50; step++) {
                run.workload.startRead("worker-0");
                run.simulator.runFor(Duration.ofMillis(200));
            }
            assertThat(run.waitFor(run.workload.startRead("worker-0"))).isEqualTo(isExpectedToRead);
        });
    }

    /** No link is cut when worker-0 resumes. It finds the other nodes down, exactly as if they had been down throughout. */
    @Test
    void workerThatWasReplacedDuringItsPauseMissesNoCommitOfNodesThatHaveFailedSince() {
        RecoveryRun.assertNoViolation(3, 2, run -> {
            List<String> pausedNames = List.of("worker-0");
            run.pauseNodes(pausedNames);
            run.isolateNodes(pausedNames);
            assertThat(OverrideSimulationTest.overrideAndCommit(run, pausedNames, "worker-1"))
                    .isTrue();
            run.killNodes(run.cluster.catalog.names);
            run.killNodes(List.of("worker-1"));
            run.healNetwork();
            run.resumeNodes(pausedNames);

            assertThat(run.waitFor(run.workload.startRead("worker-0"))).isFalse();
        });
    }
}
