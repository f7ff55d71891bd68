package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.metadata.fence.RecoveryState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VotingBarrierTest {
    private static final long UNUSED_TERM = 100_000;
    private static final TermIndex OLD_ENTRY = TermIndex.valueOf(2, 10);
    private static final TermIndex NEW_ENTRY = TermIndex.valueOf(5, 30);
    private static final Map<String, ReplicaStatus> ONE_PEER = Map.of("b", createStatus(2, OLD_ENTRY));
    private static final Map<String, ReplicaStatus> BOTH_PEERS =
            Map.of("b", createStatus(2, OLD_ENTRY), "c", createStatus(6, NEW_ENTRY));

    private final VotingBarrier barrier = new VotingBarrier(List.of("a", "b", "c"), "a", RecoveryState.RESTARTED);

    @Test
    void restartedReplicaTakesNoPartUntilItHasComparedLogs() {
        barrier.recordStatuses(OLD_ENTRY, ONE_PEER, false, _ -> false, UNUSED_TERM);
        assertThat(barrier.mayFollow(9)).isFalse();
        assertThat(barrier.mayVote(true, 9, NEW_ENTRY)).isFalse();
    }

    @Test
    void replicaActsAsIfItHadTheMostAdvancedLogAndTerm() {
        barrier.recordStatuses(OLD_ENTRY, BOTH_PEERS, false, _ -> false, UNUSED_TERM);
        assertThat(barrier.mayFollow(5)).as("a deposed leader").isFalse();
        assertThat(barrier.mayFollow(6)).isTrue();
        assertThat(barrier.mayVote(false, 6, NEW_ENTRY))
                .as("a term in which it may have voted")
                .isFalse();
        assertThat(barrier.mayVote(false, 7, OLD_ENTRY))
                .as("a log that lacks what it may have acknowledged")
                .isFalse();
        assertThat(barrier.mayVote(false, 7, NEW_ENTRY)).isTrue();
        assertThat(barrier.isCaughtUp()).isFalse();
    }

    @Test
    void restartedMajorityDeposesTheRemainingLeader() {
        ReplicaStatus restarted = createStatus(2, OLD_ENTRY).toBuilder()
                .setCaughtUp(false)
                .setVoting(false)
                .build();
        ReplicaStatus leader =
                createStatus(2, OLD_ENTRY).toBuilder().setServing(true).build();
        barrier.recordStatuses(OLD_ENTRY, Map.of("b", restarted, "c", leader), false, _ -> false, UNUSED_TERM);
        assertThat(barrier.mayFollow(leader.getTerm())).isFalse();
        assertThat(barrier.isCaughtUp()).isFalse();
    }

    @Test
    void lateReplicaJoinsAMajorityThatVotesWithoutDeposingItsLeader() {
        ReplicaStatus voting =
                createStatus(2, OLD_ENTRY).toBuilder().setCaughtUp(false).build();
        barrier.recordStatuses(OLD_ENTRY, Map.of("b", voting, "c", voting), false, _ -> false, UNUSED_TERM);
        assertThat(barrier.mayFollow(voting.getTerm())).isTrue();
    }

    @Test
    void replicaThatHasJumpedLetsRaftDeposeTheEarlierLeader() {
        barrier.recordStatuses(OLD_ENTRY, ONE_PEER, false, _ -> true, UNUSED_TERM);
        assertThat(barrier.mayHandleAppend(2, 2))
                .as("before Raft has the new term")
                .isFalse();
        assertThat(barrier.mayHandleAppend(2, UNUSED_TERM)).isTrue();
    }

    @Test
    void majorityWithEvidenceMovesToUnusedTerm() {
        barrier.recordStatuses(
                OLD_ENTRY, ONE_PEER, false, states -> states.get("c") == RecoveryState.SILENT, UNUSED_TERM);
        assertThat(barrier.mayVote(false, 3, OLD_ENTRY)).isFalse();
        assertThat(barrier.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isTrue();
        assertThat(barrier.isCaughtUp()).isFalse();
    }

    @Test
    void stalledElectionGivesUpTheMostAdvancedLogOnlyWithEvidence() {
        barrier.recordStatuses(OLD_ENTRY, BOTH_PEERS, true, _ -> false, UNUSED_TERM);
        assertThat(barrier.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isFalse();
        barrier.recordStatuses(OLD_ENTRY, BOTH_PEERS, true, _ -> true, UNUSED_TERM);
        assertThat(barrier.mayVote(false, 7, OLD_ENTRY))
                .as("a term that the absent log may have used")
                .isFalse();
        assertThat(barrier.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isTrue();
    }

    @Test
    void replicaCatchesUpOnlyWithTheLogOfAServingLeader() {
        barrier.recordStatuses(NEW_ENTRY, BOTH_PEERS, false, _ -> false, UNUSED_TERM);
        assertThat(barrier.isCaughtUp()).isFalse();
        TermIndex leaderEntry = TermIndex.valueOf(7, 32);
        Map<String, ReplicaStatus> statuses = Map.of(
                "b",
                createStatus(2, OLD_ENTRY),
                "c",
                createStatus(7, leaderEntry).toBuilder().setServing(true).build());
        barrier.recordStatuses(NEW_ENTRY, statuses, false, _ -> false, UNUSED_TERM);
        assertThat(barrier.isCaughtUp()).isFalse();
        barrier.recordStatuses(leaderEntry, statuses, false, _ -> false, UNUSED_TERM);
        assertThat(barrier.isCaughtUp()).isTrue();
    }

    @Test
    void jumpsFromTheSameOldDisksGiveDifferentTermsIfTheClockIsBehind() {
        long oldTerm = UNUSED_TERM + Duration.ofHours(1).toMillis();
        TermIndex oldEntry = TermIndex.valueOf(oldTerm, 10);
        List<Long> terms = Stream.of(UNUSED_TERM, UNUSED_TERM + 20_000)
                .map(nowMillis -> {
                    VotingBarrier restarted = new VotingBarrier(List.of("a", "b", "c"), "a", RecoveryState.RESTARTED);
                    restarted.recordStatuses(
                            oldEntry, Map.of("b", createStatus(oldTerm, oldEntry)), false, _ -> true, nowMillis);
                    return restarted.getTerm();
                })
                .toList();

        assertThat(terms).doesNotHaveDuplicates().allMatch(term -> term > oldTerm);
    }

    @Test
    void caughtUpReplicaDoesNotRequireAnEntryThatOnlyTheLeaderHad() {
        ReplicaStatus follower = createStatus(5, NEW_ENTRY);
        ReplicaStatus leader = follower.toBuilder().setServing(true).build();
        barrier.recordStatuses(OLD_ENTRY, Map.of("b", follower, "c", leader), false, _ -> false, UNUSED_TERM);
        ReplicaStatus leaderWithPendingEntry =
                leader.toBuilder().setLastEntryIndex(NEW_ENTRY.getIndex() + 1).build();
        barrier.recordStatuses(
                NEW_ENTRY, Map.of("b", follower, "c", leaderWithPendingEntry), false, _ -> false, UNUSED_TERM);
        assertThat(barrier.isCaughtUp()).isTrue();

        barrier.recordStatuses(NEW_ENTRY, Map.of("b", follower), false, _ -> true, UNUSED_TERM);

        assertThat(barrier.mayVote(false, 6, NEW_ENTRY)).isTrue();
    }

    @Test
    void leaderCountsOnlyItsFollowers() {
        barrier.recordStatuses(NEW_ENTRY, BOTH_PEERS, false, _ -> false, UNUSED_TERM);
        assertThat(barrier.getReplicaStates(NEW_ENTRY.getTerm()))
                .containsEntry("b", RecoveryState.SILENT)
                .containsEntry("c", RecoveryState.CONTINUOUS);
    }

    @Test
    void replicaBelowTheFeatureLevelOfTheClusterRaisesAnAlert() {
        ReplicaStatus.Builder status = createStatus(2, OLD_ENTRY).toBuilder();
        barrier.recordStatuses(
                OLD_ENTRY,
                Map.of(
                        "b",
                        status.setSupportedFeatureLevel(2).build(),
                        "c",
                        status.setSupportedFeatureLevel(5).build()),
                false,
                _ -> false,
                UNUSED_TERM);
        barrier.recordStatuses(OLD_ENTRY, Map.of(), false, _ -> false, UNUSED_TERM);

        assertThat(barrier.listLevelAlerts(2))
                .as("during an upgrade")
                .singleElement()
                .asString()
                .contains("replica b", "stop all nodes");
        assertThat(barrier.listLevelAlerts(5))
                .containsExactly(
                        "the catalog replica b last reported feature level 2, but the cluster has level 5; upgrade it");

        barrier.recordStatuses(OLD_ENTRY, Map.of("b", status.build()), false, _ -> false, UNUSED_TERM);
        assertThat(barrier.listLevelAlerts(5)).as("after its upgrade").isEmpty();
    }

    private static ReplicaStatus createStatus(long term, TermIndex lastEntry) {
        return ReplicaStatus.newBuilder()
                .setCaughtUp(true)
                .setVoting(true)
                .setTerm(term)
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
    }
}
