package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeadershipMonitorTest {
    private final LeadershipMonitor monitor = new LeadershipMonitor();

    @Test
    void leaderStepsDownOnlyIfItsDiskStaysBehindAFollower() {
        for (int second = 0; second < 10; second++) {
            assertThat(observeLeader(second, second, second + 5))
                    .as("a slow disk")
                    .isEmpty();
        }
        for (int second = 10; second < 20; second++) {
            assertThat(observeLeader(second, 20, 20)).as("an idle log").isEmpty();
        }
        assertThat(observeLeader(21, 20, 21)).isEmpty();

        assertThat(observeLeader(25, 20, 21)).get().asString().contains("disk");
        assertThat(monitor.findAlert()).isPresent();
        assertThat(observeLeader(26, 21, 21)).isEmpty();
        assertThat(monitor.findAlert()).isEmpty();
    }

    private Optional<String> observeLeader(int second, long flushIndex, long followerIndex) {
        return monitor.findReasonToStepDown(
                new LeadershipMonitor.Observation(true, true, flushIndex, followerIndex, false),
                Duration.ofSeconds(second).toNanos());
    }
}
