package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.runtime.attempt.RunOptions;
import io.nyala.testing.simulation.query.ModelQuery.Shape;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which late workers are replaced, and how much work is repeated. A file takes 1 ms, and each run checks its rows. */
class BackupScanSimulationTest {
    private static final int WORKER_COUNT = 100;
    private static final int FILE_COUNT = 2 * WORKER_COUNT;
    private static final RunOptions OPTIONS = new RunOptions(3, 0, true, 0, false);

    private final QueryCluster cluster = new QueryCluster(1, WORKER_COUNT);

    @ParameterizedTest
    @ValueSource(ints = {1, 9, 20})
    void everySlowWorkerIsReplaced(int slowCount) {
        IntStream.range(0, slowCount).forEach(index -> cluster.slowdowns.put("worker-" + (4 * index + 3), 1000));

        Run run = runQuery();
        assertThat(run.supervisor.getAttemptCount()).isOne();
        assertThat(run.elapsed).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aFileThatIsSlowOnEveryWorkerIsHardlyRepeated() {
        cluster.fileCosts.put(100L, 5000);

        Run run = runQuery();
        assertThat(run.supervisor.getAttemptCount()).isOne();
        assertThat(cluster.sumCpuNanos()).isBetween(5_000_000_000L, 5_250_000_000L);
    }

    @Test
    void aWorkerThatFreezesDuringASlowFileIsStillReplaced() {
        cluster.fileCosts.put(100L, 200);
        Run run = startQuery();
        cluster.simulator.runFor(Duration.ofMillis(5));
        String scannerName = cluster.scannerNamesByFileId.get(100L);
        cluster.simulator.runFor(Duration.ofMillis(100));
        cluster.network.getProcess(scannerName).pauseProcess();

        assertThat(run.awaitEnd(Duration.ofSeconds(1)).error).isNull();
    }

    @Test
    void lateNeighborsDoNotRepeatTheFilesOfEachOther() {
        IntStream.range(40, 46).forEach(index -> cluster.slowdowns.put("worker-" + index, 50));

        runQuery();
        assertThat(cluster.slowdowns.keySet())
                .allSatisfy(
                        name -> assertThat(cluster.getReceivedStartCount(name)).isOne());
    }

    /** A new coordinator has savings, which the first queries use up. */
    @Test
    void aFrozenWorkerIsReplacedAfterSlowOnesHaveSpentTheBudget() {
        IntStream.range(0, 20).forEach(index -> cluster.slowdowns.put("worker-" + (4 * index + 3), 30));
        IntStream.range(0, 20).forEach(_ -> runQuery());
        cluster.scanningWorkerNames.clear();
        IntStream.range(0, 20).forEach(_ -> runQuery());
        assertThat(cluster.scanningWorkerNames).hasSizeBetween(20 * FILE_COUNT + 1, 21 * FILE_COUNT);

        cluster.network.getProcess("worker-93").pauseProcess();
        assertThat(runQuery().supervisor.getAttemptCount()).isOne();
    }

    private Run runQuery() {
        Run run = startQuery().awaitEnd(Duration.ofSeconds(10));
        assertThat(run.error).isNull();
        return run;
    }

    private Run startQuery() {
        int[] replicaSetIds =
                IntStream.range(0, FILE_COUNT).map(index -> index / 2).toArray();
        return cluster.startQuery("worker-0", ModelQuery.create(Shape.GATHER, WORKER_COUNT, 5, replicaSetIds), OPTIONS);
    }
}
