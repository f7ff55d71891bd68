package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.proto.ReplicaStatus;
import java.time.Duration;
import java.util.List;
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

    @Test
    void followerThatReachesFormerWitnessesIsNoBetterLeader() {
        List<ReplicaStatus> statuses = List.of(ReplicaStatus.newBuilder()
                .setReachesWitnesses(true)
                .addAllWitnessNames(List.of("a", "b", "c"))
                .build());

        assertThat(LeadershipMonitor.isReachedByPeer(List.of("a", "b", "c"), statuses))
                .isTrue();
        assertThat(LeadershipMonitor.isReachedByPeer(List.of("a", "d", "e"), statuses))
                .isFalse();
    }

    private Optional<String> observeLeader(int second, long flushIndex, long followerIndex) {
        return monitor.findReasonToStepDown(
                new LeadershipMonitor.Observation(true, true, flushIndex, followerIndex, false),
                Duration.ofSeconds(second).toNanos());
    }
}
