package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.MembershipClient;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that lose half of the packets sent to them, while their own heartbeats arrive. All times are virtual. */
class LossyRackTest {
    private static final int WORKER_COUNT = 50;
    private static final Set<String> LOSSY_NAMES = IntStream.range(0, WORKER_COUNT / 5)
            .mapToObj(index -> "worker-" + (5 * index + 2))
            .collect(Collectors.toSet());

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void otherCoordinatorsAvoidTheRackUntilItRecovers(int seed) {
        QueryCluster cluster = new QueryCluster(seed, WORKER_COUNT);
        cluster.network.setInboundLoss(LOSSY_NAMES, 0.5);
        List<Run> runs = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            String name = cluster.simulator.chooseElement(cluster.membership.getWorkerNames());
            Run run = cluster.startQuery(
                    name, ModelQuery.createRandom(cluster.simulator.getRandom(), WORKER_COUNT), RunOptions.DEFAULT);
            if (!LOSSY_NAMES.contains(name)) {
                runs.add(run);
            }
            cluster.simulator.runFor(Duration.ofMillis(100));
        }
        cluster.network.setInboundLoss(Set.of(), 0);
        runs.forEach(run -> run.awaitEnd(Duration.ofMinutes(1)));
        List<Duration> latencies =
                runs.stream().map(run -> run.elapsed).sorted().toList();
        assertThat(runs).allSatisfy(run -> assertThat(run.error).isNull());
        assertThat(latencies.get(runs.size() * 99 / 100)).isLessThan(Duration.ofSeconds(4));
        cluster.simulator.runUntil("no worker is flagged", Duration.ofMinutes(2), () -> countSlowWorkers(cluster) == 0);
    }

    @Test
    void lossAtTheHealthServiceLeavesNoWorkerFlagged() {
        QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);
        cluster.network.setInboundLoss(Set.of(MembershipCluster.HEALTH), 0.2);
        MembershipClient reporter = cluster.membership.getClient("worker-0");
        cluster.network.getProcess("worker-7").pauseProcess();
        reporter.checkLatePeer(reporter.getView().findWorker("worker-7"));
        cluster.simulator.runFor(Duration.ofMillis(200));
        cluster.network.getProcess("worker-7").resumeProcess();
        cluster.simulator.runFor(Duration.ofSeconds(4));
        for (int second = 0; second < 10; second++) {
            cluster.simulator.runFor(Duration.ofSeconds(1));
            assertThat(countSlowWorkers(cluster)).isZero();
        }
    }

    private static long countSlowWorkers(QueryCluster cluster) {
        return cluster.membership.getClient("worker-0").getView().getWorkers().stream()
                .filter(WorkerInfo::slow)
                .count();
    }
}
