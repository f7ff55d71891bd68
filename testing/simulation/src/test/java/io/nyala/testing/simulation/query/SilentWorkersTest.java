package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.runtime.attempt.RunOptions;
import io.nyala.testing.simulation.MembershipCluster;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilentWorkersTest {
    private static final int WORKER_COUNT = 8;

    /** The holders of a file fail together, but a retry finds each silent one only after its own timeout. */
    @Test
    void errorComesWithinTheDeadlineOfOneFaultThatSeveralAttemptsMeet() {
        int maxAttemptCount = 0;
        for (int killedNumber = 4; killedNumber <= 6; killedNumber++) {
            QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
            cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
            for (int number = 4; number <= 6; number++) {
                if (number == killedNumber) {
                    cluster.network.getProcess("worker-" + number).killProcess();
                } else {
                    cluster.network.getProcess("worker-" + number).pauseProcess();
                }
            }

            QueryCluster.Run run = cluster.startQuery(
                            "worker-0",
                            ModelQuery.create(ModelQuery.Shape.GATHER, WORKER_COUNT, 5, 4),
                            new RunOptions(3, 0, false, 0, false))
                    .awaitEnd(Duration.ofSeconds(30));

            assertThat(run.error).isNotNull();
            assertThat(run.elapsed).isLessThan(Duration.ofSeconds(15));
            maxAttemptCount = Math.max(maxAttemptCount, run.supervisor.getAttemptCount());
        }
        assertThat(maxAttemptCount).isEqualTo(3);
    }

    @Test
    void thirdAttemptAnswersAfterTwoSilentWorkersWithoutTheHealthService() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
        cluster.network.getProcess("worker-5").pauseProcess();
        ModelQuery query = ModelQuery.create(
                ModelQuery.Shape.GATHER,
                WORKER_COUNT,
                5,
                IntStream.range(0, 2 * WORKER_COUNT).map(index -> index / 2).toArray());
        QueryCluster.Run run = cluster.startQuery("worker-0", query, new RunOptions(3, 0, false, 0, false));
        while (run.supervisor.getAttemptCount() < 2 && !run.isEnded) {
            cluster.simulator.runFor(Duration.ofNanos(50_000));
        }
        cluster.network.getProcess("worker-1").pauseProcess();

        run.awaitEnd(Duration.ofSeconds(30));

        assertThat(run.error).as("the error of a query with an attempt left").isNull();
    }
}
