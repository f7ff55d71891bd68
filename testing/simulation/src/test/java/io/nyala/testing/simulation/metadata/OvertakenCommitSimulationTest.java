package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.ClientOrder;
import io.nyala.metadata.protocol.MetadataMessages;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit is delayed on its way to the catalog, while another session commits. */
class OvertakenCommitSimulationTest {
    private static final long KEY = 7;
    private static final Duration PROBE_DURATION = Duration.ofMillis(20);

    private final MetadataCluster cluster = new MetadataCluster(1, 3, 3, FenceRule.ALL);
    private int nextSchemaId = MetadataSnapshot.FIRST_OBJECT_ID;
    private int probeCount;
    private boolean haveClientsDisconnected;

    /** If 0, each commit has a session of its own. */
    private long fixedSessionId;

    @ParameterizedTest
    @CsvSource({"true, true, false", "true, false, false", "false, true, false", "true, false, true"})
    void commitOfADisconnectedClientDoesNotFollowAConflictingOne(
            boolean isExclusive, boolean isLaterExclusive, boolean restartsLeader) {
        CompletableFuture<?> delayedCommit = overtakeCommit(isExclusive, isLaterExclusive, false, restartsLeader);

        assertThat(delayedCommit).isCompletedExceptionally();
        assertThat(cluster.getService("worker-1").getSnapshot().findSchema(MetadataSnapshot.FIRST_OBJECT_ID))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitOfAConnectedClientSucceeds(boolean restartsLeader) {
        assertThat(overtakeCommit(true, true, true, restartsLeader)).isCompleted();
    }

    /** The other members of a shared commit still wait, and can commit by themselves only after a definite failure. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedProbeAfterAFailoverGivesTheOutcomeOfTheFirstCopy(boolean isFirstCopyLogged) {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        if (isFirstCopyLogged) {
            for (String witnessName : List.of("worker-1", "worker-2")) {
                cluster.network.getProcess(witnessName).pauseProcess();
                cluster.simulator.schedule(
                        Duration.ofSeconds(1), cluster.network.getProcess(witnessName)::resumeProcess);
            }
        } else {
            delayCommits(Duration.ofSeconds(3));
        }
        CompletableFuture<?> commit = submitCommit("worker-0", false, false, cluster.simulator.getNanos());
        cluster.simulator.runFor(Duration.ofMillis(500));
        delayCommits(Duration.ZERO);
        assertThat(commit).isNotDone();

        cluster.catalog.startReplica(cluster.catalog.findLeaderName().orElseThrow());
        cluster.simulator.runFor(MetadataService.TIMEOUT.multipliedBy(2));

        assertThat(probeCount).isOne();
        assertThat(commit.handle((_, error) ->
                        error == null ? "committed" : NyalaException.from(error).getMessage()))
                .isCompletedWithValue(isFirstCopyLogged ? "committed" : "the client has disconnected");
        assertThat(cluster.getService("worker-1")
                        .getSnapshot()
                        .findSchema(MetadataSnapshot.FIRST_OBJECT_ID)
                        .isPresent())
                .isEqualTo(isFirstCopyLogged);
    }

    @Test
    void sharedKeysNeedNoProbe() {
        assertThat(overtakeCommit(false, false, true, false)).isCompleted();
        assertThat(probeCount).isZero();
    }

    @Test
    void continuousWritesDoNotStarveAnExclusiveCommit() {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        long connectedNanos = cluster.simulator.getNanos();
        CompletableFuture<?> commit = new CompletableFuture<>();
        for (int step = 0; step < 200; step++) {
            submitCommit("worker-1", false, true, cluster.simulator.getNanos());
            if (step == 10) {
                commit = submitCommit("worker-0", true, true, connectedNanos);
            }
            cluster.simulator.runFor(Duration.ofMillis(5));
        }

        assertThat(commit).isCompleted();
    }

    /** The later write may change nothing, or take its snapshot before the commit arrives and commit after it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedCommitFollowsABarrierOnlyIfItsClientIsConnected(boolean isConnected) {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        cluster.network.setMessageDelays(
                (messageType, _) -> messageType == MetadataMessages.COMMIT ? Duration.ofSeconds(3) : Duration.ZERO);
        CompletableFuture<?> commit = submitCommit("worker-0", false, isConnected, cluster.simulator.getNanos());
        cluster.simulator.runFor(Duration.ofSeconds(1));
        cluster.network.setMessageDelays((_, _) -> Duration.ZERO);
        CompletableFuture<?> barrier = cluster.getService("worker-1").waitForOverdueCommits(MetadataService.TIMEOUT);
        cluster.simulator.runFor(Duration.ofSeconds(1));
        assertThat(barrier).isCompleted();

        cluster.simulator.runFor(MetadataService.TIMEOUT);

        assertThat(commit.state()).isEqualTo(isConnected ? Future.State.SUCCESS : Future.State.FAILED);
    }

    @Test
    void continuousBarriersCauseNoProbeOfACommitWithoutDelay() {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        long connectedNanos = cluster.simulator.getNanos();
        CompletableFuture<?> commit = new CompletableFuture<>();
        for (int step = 0; step < 200; step++) {
            cluster.getService("worker-1").waitForOverdueCommits(MetadataService.TIMEOUT);
            if (step == 50) {
                commit = submitCommit("worker-0", true, true, connectedNanos);
            }
            cluster.simulator.runFor(Duration.ofMillis(5));
        }

        assertThat(commit).isCompleted();
        assertThat(probeCount).isZero();
    }

    /** Every message of a commit takes 0.5 s, as under overload. */
    @Test
    void continuousBarriersCauseOneProbeOfADelayedCommit() {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        cluster.network.setMessageDelays(
                (messageType, _) -> messageType == MetadataMessages.COMMIT ? Duration.ofMillis(500) : Duration.ZERO);
        CompletableFuture<?> commit = new CompletableFuture<>();
        for (int step = 0; step < 200; step++) {
            cluster.getService("worker-1").waitForOverdueCommits(MetadataService.TIMEOUT);
            if (step == 10) {
                commit = submitCommit("worker-0", false, true, cluster.simulator.getNanos());
            }
            cluster.simulator.runFor(Duration.ofMillis(100));
        }

        assertThat(commit).isCompleted();
        assertThat(probeCount).isOne();
    }

    /** The first copy is refused at second 4, and the second copy reaches the leader at second 6. */
    @Test
    void commitThatIsDelayedAgainFollowsABarrierOnlyIfItsClientIsConnected() {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        delayCommits(Duration.ofSeconds(2));
        CompletableFuture<?> commit = submitCommit("worker-0", false, true, cluster.simulator.getNanos());
        cluster.simulator.runFor(Duration.ofSeconds(1));
        passBarrier();
        delayCommits(Duration.ofSeconds(2));
        cluster.simulator.runFor(Duration.ofMillis(4200));
        assertThat(probeCount).isOne();
        assertThat(commit).isNotDone();

        haveClientsDisconnected = true;
        passBarrier();
        cluster.simulator.runFor(MetadataService.TIMEOUT);

        assertThat(commit.state())
                .as("the commit whose client disconnected after its probe")
                .isEqualTo(Future.State.FAILED);
    }

    /** On the leader's clock the commit is within its deadline and its lease when it arrives. */
    @Test
    void commitDoesNotFollowItsUnknownOutcomeAndALaterWriteAfterTheLeadersClockHasStopped() {
        MetadataCluster single = new MetadataCluster(1, 1, 3, FenceRule.ALL);
        single.simulator.runFor(Duration.ofSeconds(2));
        single.getService("worker-0").waitForOverdueCommits(MetadataService.TIMEOUT);
        single.simulator.runFor(Duration.ofMillis(100));
        single.network.setMessageDelays(
                (messageType, _) -> messageType == MetadataMessages.COMMIT ? Duration.ofSeconds(25) : Duration.ZERO);
        long nowNanos = single.simulator.getNanos();
        CommitClient client = new CommitClient(
                ClientOrder.getDefaultInstance(),
                nowNanos + Duration.ofSeconds(8).toNanos(),
                nowNanos,
                CompletableFuture::new,
                () -> {});
        Change change = new Change.CreateSchema(nextSchemaId, "delayed", Role.ADMINISTRATOR_ID);
        CompletableFuture<?> commit = single.getService("worker-0")
                .submitCommit(List.of(change), List.of(), true, client, MetadataService.TIMEOUT);
        single.simulator.runFor(Duration.ofMillis(100));
        single.network.setMessageDelays((_, _) -> Duration.ZERO);
        single.network.getProcess(single.catalog.findLeaderName().orElseThrow()).suspendMachine(Duration.ofSeconds(20));
        single.simulator.runFor(Duration.ofSeconds(20));
        assertThat(commit.exceptionNow())
                .hasFieldOrPropertyWithValue("sqlState", SqlState.STATEMENT_COMPLETION_UNKNOWN);

        CompletableFuture<?> barrier = single.getService("worker-1").waitForOverdueCommits(MetadataService.TIMEOUT);
        single.simulator.runFor(Duration.ofSeconds(4));
        assertThat(barrier).isCompleted();
        single.simulator.runFor(MetadataService.TIMEOUT);

        assertThat(single.getService("worker-1").getSnapshot().findSchema(nextSchemaId))
                .isEmpty();
    }

    /** The session has pipelined an append and an exclusive commit, and has closed its connection. */
    @Test
    void ownAppendDoesNotHideTheLaterWriteOfAnotherSession() {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        long connectedNanos = cluster.simulator.getNanos();
        cluster.simulator.runFor(Duration.ofSeconds(1));
        submitCommit("worker-1", false, true, cluster.simulator.getNanos());
        cluster.simulator.runFor(Duration.ofSeconds(1));
        fixedSessionId = 1;
        CompletableFuture<?> append = submitCommit("worker-0", false, false, connectedNanos);
        cluster.simulator.runFor(Duration.ofSeconds(1));

        CompletableFuture<?> removal = submitCommit("worker-0", true, false, connectedNanos);
        cluster.simulator.runFor(Duration.ofSeconds(1));

        assertThat(append).isCompleted();
        assertThat(removal).isCompletedExceptionally();
    }

    private void delayCommits(Duration delay) {
        cluster.network.setMessageDelays(
                (messageType, _) -> messageType == MetadataMessages.COMMIT ? delay : Duration.ZERO);
    }

    /** Ends the delay of further commits, and takes 200 ms. */
    private void passBarrier() {
        delayCommits(Duration.ZERO);
        CompletableFuture<?> barrier = cluster.getService("worker-1").waitForOverdueCommits(MetadataService.TIMEOUT);
        cluster.simulator.runFor(Duration.ofMillis(200));
        assertThat(barrier).isCompleted();
    }

    private CompletableFuture<?> overtakeCommit(
            boolean isExclusive, boolean isLaterExclusive, boolean isConnected, boolean restartsLeader) {
        cluster.simulator.runFor(Duration.ofSeconds(2));
        cluster.network.setMessageDelays(
                (messageType, _) -> messageType == MetadataMessages.COMMIT ? Duration.ofSeconds(3) : Duration.ZERO);
        CompletableFuture<?> delayedCommit =
                submitCommit("worker-0", isExclusive, isConnected, cluster.simulator.getNanos());
        cluster.simulator.runFor(Duration.ofSeconds(1));
        cluster.network.setMessageDelays((_, _) -> Duration.ZERO);
        CompletableFuture<?> laterCommit =
                submitCommit("worker-1", isLaterExclusive, true, cluster.simulator.getNanos());
        cluster.simulator.runFor(Duration.ofSeconds(1));
        assertThat(laterCommit).isCompleted();
        if (restartsLeader) {
            cluster.catalog.startReplica(cluster.catalog.findLeaderName().orElseThrow());
        }
        cluster.simulator.runFor(MetadataService.TIMEOUT);
        return delayedCommit;
    }

    private CompletableFuture<?> submitCommit(
            String workerName, boolean isExclusive, boolean isConnected, long connectedNanos) {
        int schemaId = nextSchemaId++;
        ClientOrder.Builder order =
                ClientOrder.newBuilder().setSessionId(fixedSessionId == 0 ? schemaId : fixedSessionId);
        CommitClient client = new CommitClient(
                (isExclusive ? order.addExclusiveKeys(KEY) : order.addSharedKeys(KEY)).build(),
                connectedNanos,
                cluster.simulator.getNanos(),
                () -> probeClient(isConnected),
                () -> {});
        Change change = new Change.CreateSchema(schemaId, "s" + schemaId, Role.ADMINISTRATOR_ID);
        return cluster.getService(workerName)
                .submitCommit(List.of(change), List.of(), true, client, MetadataService.TIMEOUT);
    }

    private CompletableFuture<?> probeClient(boolean isConnected) {
        probeCount++;
        CompletableFuture<Boolean> probe = new CompletableFuture<>();
        cluster.simulator.schedule(PROBE_DURATION, () -> probe.complete(true));
        return isConnected && !haveClientsDisconnected
                ? probe
                : CompletableFuture.failedFuture(
                        new NyalaException(SqlState.CONNECTION_FAILURE, "the client has disconnected"));
    }
}
