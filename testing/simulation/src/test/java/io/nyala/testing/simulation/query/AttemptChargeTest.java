package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.plan.DistributedPlan;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.testing.simulation.query.ModelQuery.Shape;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A statement's processor time must equal that of all simulated scans, however its attempts end. */
class AttemptChargeTest {
    private static final String COORDINATOR = "worker-0";
    private static final RunOptions OPTIONS = new RunOptions(3, 0, true, 0, false);

    enum Event {
        CANCELLATION,
        STATEMENT_ERROR,
        RETRY,
        PAUSE
    }

    @ParameterizedTest
    @EnumSource(Event.class)
    void everyAttemptIsCharged(Event event) {
        for (int seed = 0; seed < 10; seed++) {
            QueryCluster cluster = new QueryCluster(seed, 12);
            LongStream.range(0, 1000).forEach(fileId -> cluster.fileCosts.put(fileId, 1500));
            ModelQuery query = ModelQuery.create(
                    Shape.SHUFFLE,
                    12,
                    5,
                    IntStream.range(0, 36).map(index -> index % 12).toArray());
            Run run = cluster.startQuery(COORDINATOR, query, OPTIONS);
            QueryHistory history = new QueryHistory(run.process, cluster.membership.getClient(COORDINATOR));
            TrackedQuery statement = history.startQuery("user", "text");
            DistributedPlan plan = query.createRequest(OPTIONS).query().plan();
            run.supervisor.setDiscardListener(statement::recordDiscardedAttempt);
            run.sampleListener = sample -> statement.recordProgress(plan, sample);

            cluster.simulator.runFor(Duration.ofMillis(300 + 250 * seed));
            switch (event) {
                case CANCELLATION -> run.cancelQuery();
                case STATEMENT_ERROR ->
                    cluster.scanErrors.put(
                            "worker-5", new NyalaException(SqlState.DIVISION_BY_ZERO, "division by zero"));
                case RETRY -> cluster.isReplicaDamaged = (name, _) -> name.equals("worker-5");
                case PAUSE -> {
                    cluster.network.getProcess("worker-5").pauseProcess();
                    cluster.simulator.runFor(Duration.ofSeconds(3));
                    cluster.network.getProcess("worker-5").resumeProcess();
                }
            }
            run.awaitEnd(Duration.ofSeconds(60));
            if (run.error == null) {
                statement.recordSuccess(plan, run.result.profile(), run.result.lateReports());
            }
            statement.finishQuery(run.error);
            AttemptScheduleTest.awaitRelease(cluster);
            cluster.simulator.runFor(Duration.ofSeconds(1));

            assertThat(history.findLocalDetail(statement.getQueryId())
                            .orElseThrow()
                            .info()
                            .getCpuNanos())
                    .as("seed %d, with %d attempts", seed, run.supervisor.getAttemptCount())
                    .isPositive()
                    .isEqualTo(cluster.sumCpuNanos());
        }
    }
}
