package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.testing.simulation.query.ModelQuery.Shape;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queries beside workers that start or stop. Every run that returns rows checks them. */
class RestartingWorkersTest {
    private static final String COORDINATOR = "worker-0";
    private static final String RESTARTED = "worker-5";
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);
    private static final RunOptions NO_HEDGING = new RunOptions(3, 0, false, 0, false);

    @Test
    void peersAvoidARestartedWorkerUntilItsHandshakesHaveEndedOrTimedOut() {
        QueryCluster cluster = new QueryCluster(1, 40);
        Set<String> linkEnds = Set.of(RESTARTED, "worker-30");
        cluster.network.addPartition((sender, receiver) -> linkEnds.contains(sender) && linkEnds.contains(receiver));
        cluster.startWorker(RESTARTED);
        cluster.simulator.runFor(Duration.ofSeconds(2));
        assertThat(findRestartedWorker(cluster).slow()).isTrue();
        assertThat(cluster.membership.getClient(RESTARTED).getConnectedFuture()).isNotDone();
        assertThat(runQuery(cluster).error).isNull();
        assertThat(cluster.scanningWorkerNames).isNotEmpty().doesNotContain(RESTARTED);

        cluster.simulator.runFor(Duration.ofSeconds(2));
        assertThat(cluster.membership.getClient(RESTARTED).getConnectedFuture()).isDone();
        assertThat(findRestartedWorker(cluster).slow()).isFalse();
    }

    /** The peers are silent, so no handshake ends before its timeout of 3 s. */
    @Test
    void restartedWorkerOpensConnectionsToAtMost32PeersAtOnce() {
        QueryCluster cluster = new QueryCluster(1, 80);
        cluster.network.getProcess(RESTARTED).killProcess();
        cluster.simulator.runFor(QUERY_TIMEOUT);
        Set<String> contactedNames = new HashSet<>();
        cluster.network.addPartition((sender, receiver) -> {
            if (sender.equals(RESTARTED) && receiver.startsWith("worker-")) {
                contactedNames.add(receiver);
            }
            return (sender.equals(RESTARTED) && receiver.startsWith("worker-"))
                    || (receiver.equals(RESTARTED) && sender.startsWith("worker-"));
        });
        cluster.startWorker(RESTARTED);

        cluster.simulator.runFor(Duration.ofSeconds(2));
        assertThat(contactedNames).hasSize(32);
        cluster.simulator.runFor(Duration.ofSeconds(3));
        assertThat(contactedNames).hasSize(64);
    }

    @Test
    void deadPeersDoNotDelayAStart() {
        QueryCluster cluster = new QueryCluster(1, 40);
        cluster.network.getProcess("worker-30").killProcess();
        cluster.simulator.runFor(QUERY_TIMEOUT);
        cluster.network.getProcess("worker-31").killProcess();
        cluster.startWorker(RESTARTED);
        cluster.startWorker("worker-32");
        cluster.simulator.runFor(Duration.ofSeconds(1));
        assertThat(cluster.membership.getClient(RESTARTED).getConnectedFuture()).isDone();
        assertThat(cluster.membership.getClient(COORDINATOR).getView().getWorkers())
                .noneMatch(WorkerInfo::slow);
        assertThat(cluster.membership.getClient(RESTARTED).getView().getWorkers())
                .noneMatch(WorkerInfo::slow);
    }

    @Test
    void failuresOfDrainingWorkersDoNotCountTowardTheAttemptLimit() {
        QueryCluster cluster = new QueryCluster(1, 12);
        for (int index = 0; index < 12; index++) {
            // All drain, since the first attempt would otherwise avoid those that fail.
            cluster.membership.getClient("worker-" + index).startDraining();
            if (index % 3 != 0) {
                cluster.scanErrors.put(
                        "worker-" + index, new NyalaException(SqlState.ADMIN_SHUTDOWN, "the node is stopping"));
            }
        }
        cluster.simulator.runFor(Duration.ofSeconds(1));
        Run run = runQuery(cluster);
        assertThat(run.error).isNull();
        assertThat(run.supervisor.getAttemptCount()).isGreaterThan(NO_HEDGING.maxAttemptCount());
    }

    private static Run runQuery(QueryCluster cluster) {
        int workerCount = cluster.membership.getWorkerNames().size();
        ModelQuery query = ModelQuery.create(
                Shape.GATHER,
                workerCount,
                5,
                IntStream.range(0, 2 * workerCount)
                        .map(index -> index % workerCount)
                        .toArray());
        return cluster.startQuery(COORDINATOR, query, NO_HEDGING).awaitEnd(QUERY_TIMEOUT);
    }

    private static WorkerInfo findRestartedWorker(QueryCluster cluster) {
        return cluster.membership.getClient(COORDINATOR).getView().findWorker(RESTARTED);
    }
}
