package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.proto.ClientOrder;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit ends with 40003, and the catalog leader changes before a later write has passed its barrier. */
class WriteBarrierSimulationTest {
    private static final List<String> PAUSED_WITNESS_NAMES = List.of("worker-1", "worker-2");
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(35);

    /** The commit's deadline is at second 12, and the barrier is sent then. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "11, true", "11, false", "14, true", "14, false"})
    void barrierCoversAnUnstableCommitOfTheFormerLeader(int failoverSecond, boolean isLeaderKilled) {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            long writeId = run.beginWrite("worker-0");
            long earlierVersion =
                    run.cluster.getService("worker-0").getSnapshot().getVersion();
            List<String> leaderNames =
                    List.of(run.cluster.catalog.findLeaderName().orElseThrow());
            run.pauseNodes(PAUSED_WITNESS_NAMES);
            run.simulator.schedule(Duration.ofSeconds(failoverSecond), () -> {
                if (isLeaderKilled) {
                    run.killNodes(leaderNames);
                } else {
                    run.isolateNodes(leaderNames);
                }
            });
            commitWithUnknownOutcome(run, writeId);

            CompletableFuture<Long> overdueVersion =
                    run.cluster.getService("worker-0").waitForOverdueCommits(BARRIER_TIMEOUT);
            run.simulator.runFor(Duration.ofSeconds(10));
            assertThat(overdueVersion)
                    .as("the barrier while the commit is unstable")
                    .isNotDone();
            run.resumeNodes(PAUSED_WITNESS_NAMES);

            assertThat(readRowsAfter(run, overdueVersion)).containsExactly(0L, 1L);
            assertThat(overdueVersion.join()).isGreaterThan(earlierVersion);
        });
    }

    /** Only the former leader's log has the commit. That replica returns, and the new leader then fails. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void commitThatTheBarrierOmitsNeverTakesEffect(boolean isLeaderRestarted) {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            long writeId = run.beginWrite("worker-0");
            String leaderName = run.cluster.catalog.findLeaderName().orElseThrow();
            run.isolateNodes(List.of(leaderName, "worker-0"));
            commitWithUnknownOutcome(run, writeId);
            run.regroupNodes(List.of(leaderName));

            assertThat(readRowsAfter(run, run.cluster.getService("worker-0").waitForOverdueCommits(BARRIER_TIMEOUT)))
                    .containsExactly(0L);

            if (isLeaderRestarted) {
                run.killNodes(List.of(leaderName));
                run.startNodes(List.of(leaderName));
            }
            run.regroupNodes(List.of(run.cluster.catalog.findLeaderName().orElseThrow()));
            assertThat(readRowsAfter(run, run.cluster.getService("worker-0").waitForOverdueCommits(BARRIER_TIMEOUT)))
                    .containsExactly(0L);
        });
    }

    /** The client may have given up long before the commit's deadline. A lease says that it has not. */
    @ParameterizedTest
    @CsvSource({"0, true", "60, false"})
    void barrierCoversAnUnstableCommitWhoseClientMayHaveDisconnected(int leaseSeconds, boolean isCovered) {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            run.waitFor(run.workload.commitRow(run.cluster.getService("worker-0"), run.beginWrite("worker-0"), true));
            long earlierVersion =
                    run.cluster.getService("worker-0").getSnapshot().getVersion();
            run.pauseNodes(PAUSED_WITNESS_NAMES);
            long nowNanos = run.simulator.getNanos();
            CommitClient client = new CommitClient(
                    ClientOrder.getDefaultInstance(),
                    nowNanos + Duration.ofSeconds(leaseSeconds).toNanos(),
                    nowNanos,
                    CompletableFuture::new,
                    () -> {});
            Change change = new Change.CreateSchema(90_000, "abandoned", Role.ADMINISTRATOR_ID);
            run.cluster
                    .getService("worker-0")
                    .submitCommit(List.of(change), List.of(), true, client, MetadataService.TIMEOUT);
            run.simulator.runFor(Duration.ofMillis(500));

            CompletableFuture<Long> overdueVersion =
                    run.cluster.getService("worker-0").waitForOverdueCommits(BARRIER_TIMEOUT);
            run.simulator.runFor(Duration.ofSeconds(4));
            assertThat(overdueVersion.isDone()).isEqualTo(!isCovered);
            run.resumeNodes(PAUSED_WITNESS_NAMES);

            run.waitFor(overdueVersion);
            assertThat(overdueVersion.join() > earlierVersion).isEqualTo(isCovered);
        });
    }

    private static void commitWithUnknownOutcome(RecoveryRun run, long writeId) {
        CompletableFuture<CommitResult> commit =
                run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
        run.waitFor(commit);
        assertThat(NyalaException.from(commit.exceptionNow()).getSqlState())
                .isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
    }

    private static Set<Long> readRowsAfter(RecoveryRun run, CompletableFuture<Long> overdueVersion) {
        CompletableFuture<MetadataSnapshot> read = overdueVersion.thenCompose(
                version -> run.cluster.getService("worker-0").getFencedSnapshot(version, false));
        run.waitFor(read);
        return RecoveryWorkload.listRows(read.join());
    }
}
