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

class VotingGuardTest {
    private static final long UNUSED_TERM = 100_000;
    private static final TermIndex OLD_ENTRY = TermIndex.valueOf(2, 10);
    private static final TermIndex NEW_ENTRY = TermIndex.valueOf(5, 30);
    private static final Map<String, ReplicaStatus> ONE_PEER = Map.of("b", createStatus(2, OLD_ENTRY));
    private static final Map<String, ReplicaStatus> BOTH_PEERS =
            Map.of("b", createStatus(2, OLD_ENTRY), "c", createStatus(6, NEW_ENTRY));

    private final VotingGuard guard = new VotingGuard(List.of("a", "b", "c"), "a", RecoveryState.RESTARTED);

    @Test
    void restartedReplicaTakesNoPartUntilItHasComparedLogs() {
        guard.recordStatuses(OLD_ENTRY, ONE_PEER, false, _ -> false, UNUSED_TERM);
        assertThat(guard.mayFollow(9)).isFalse();
        assertThat(guard.mayVote(true, 9, NEW_ENTRY)).isFalse();
    }

    @Test
    void replicaActsAsIfItHadTheMostAdvancedLogAndTerm() {
        guard.recordStatuses(OLD_ENTRY, BOTH_PEERS, false, _ -> false, UNUSED_TERM);
        assertThat(guard.mayFollow(5)).as("a deposed leader").isFalse();
        assertThat(guard.mayFollow(6)).isTrue();
        assertThat(guard.mayVote(false, 6, NEW_ENTRY))
                .as("a term in which it may have voted")
                .isFalse();
        assertThat(guard.mayVote(false, 7, OLD_ENTRY))
                .as("a log that lacks what it may have acknowledged")
                .isFalse();
        assertThat(guard.mayVote(false, 7, NEW_ENTRY)).isTrue();
        assertThat(guard.isCaughtUp()).isFalse();
    }

    @Test
    void restartedMajorityDeposesTheRemainingLeader() {
        ReplicaStatus restarted = createStatus(2, OLD_ENTRY).toBuilder()
                .setCaughtUp(false)
                .setVoting(false)
                .build();
        ReplicaStatus leader =
                createStatus(2, OLD_ENTRY).toBuilder().setServing(true).build();
        guard.recordStatuses(OLD_ENTRY, Map.of("b", restarted, "c", leader), false, _ -> false, UNUSED_TERM);
        assertThat(guard.mayFollow(leader.getTerm())).isFalse();
        assertThat(guard.isCaughtUp()).isFalse();
    }

    @Test
    void lateReplicaJoinsAMajorityThatVotesWithoutDeposingItsLeader() {
        ReplicaStatus voting =
                createStatus(2, OLD_ENTRY).toBuilder().setCaughtUp(false).build();
        guard.recordStatuses(OLD_ENTRY, Map.of("b", voting, "c", voting), false, _ -> false, UNUSED_TERM);
        assertThat(guard.mayFollow(voting.getTerm())).isTrue();
    }

    @Test
    void replicaThatHasJumpedLetsRaftDeposeTheEarlierLeader() {
        guard.recordStatuses(OLD_ENTRY, ONE_PEER, false, _ -> true, UNUSED_TERM);
        assertThat(guard.mayHandleAppend(2, 2))
                .as("before Raft has the new term")
                .isFalse();
        assertThat(guard.mayHandleAppend(2, UNUSED_TERM)).isTrue();
    }

    @Test
    void majorityWithEvidenceMovesToUnusedTerm() {
        guard.recordStatuses(
                OLD_ENTRY, ONE_PEER, false, states -> states.get("c") == RecoveryState.SILENT, UNUSED_TERM);
        assertThat(guard.mayVote(false, 3, OLD_ENTRY)).isFalse();
        assertThat(guard.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isTrue();
        assertThat(guard.isCaughtUp()).isFalse();
    }

    @Test
    void stalledElectionGivesUpTheMostAdvancedLogOnlyWithEvidence() {
        guard.recordStatuses(OLD_ENTRY, BOTH_PEERS, true, _ -> false, UNUSED_TERM);
        assertThat(guard.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isFalse();
        guard.recordStatuses(OLD_ENTRY, BOTH_PEERS, true, _ -> true, UNUSED_TERM);
        assertThat(guard.mayVote(false, 7, OLD_ENTRY))
                .as("a term that the absent log may have used")
                .isFalse();
        assertThat(guard.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isTrue();
    }

    @Test
    void replicaCatchesUpOnlyWithTheLogOfAServingLeader() {
        guard.recordStatuses(NEW_ENTRY, BOTH_PEERS, false, _ -> false, UNUSED_TERM);
        assertThat(guard.isCaughtUp()).isFalse();
        TermIndex leaderEntry = TermIndex.valueOf(7, 32);
        Map<String, ReplicaStatus> statuses = Map.of(
                "b",
                createStatus(2, OLD_ENTRY),
                "c",
                createStatus(7, leaderEntry).toBuilder().setServing(true).build());
        guard.recordStatuses(NEW_ENTRY, statuses, false, _ -> false, UNUSED_TERM);
        assertThat(guard.isCaughtUp()).isFalse();
        guard.recordStatuses(leaderEntry, statuses, false, _ -> false, UNUSED_TERM);
        assertThat(guard.isCaughtUp()).isTrue();
    }

    @Test
    void jumpsFromTheSameOldDisksGiveDifferentTermsIfTheClockIsBehind() {
        long oldTerm = UNUSED_TERM + Duration.ofHours(1).toMillis();
        TermIndex oldEntry = TermIndex.valueOf(oldTerm, 10);
        List<Long> terms = Stream.of(UNUSED_TERM, UNUSED_TERM + 20_000)
                .map(nowMillis -> {
                    VotingGuard restarted = new VotingGuard(List.of("a", "b", "c"), "a", RecoveryState.RESTARTED);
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
        guard.recordStatuses(OLD_ENTRY, Map.of("b", follower, "c", leader), false, _ -> false, UNUSED_TERM);
        ReplicaStatus leaderWithPendingEntry =
                leader.toBuilder().setLastEntryIndex(NEW_ENTRY.getIndex() + 1).build();
        guard.recordStatuses(
                NEW_ENTRY, Map.of("b", follower, "c", leaderWithPendingEntry), false, _ -> false, UNUSED_TERM);
        assertThat(guard.isCaughtUp()).isTrue();

        guard.recordStatuses(NEW_ENTRY, Map.of("b", follower), false, _ -> true, UNUSED_TERM);

        assertThat(guard.mayVote(false, 6, NEW_ENTRY)).isTrue();
    }

    @Test
    void leaderCountsOnlyItsFollowers() {
        guard.recordStatuses(NEW_ENTRY, BOTH_PEERS, false, _ -> false, UNUSED_TERM);
        assertThat(guard.getReplicaStates(NEW_ENTRY.getTerm()))
                .containsEntry("b", RecoveryState.SILENT)
                .containsEntry("c", RecoveryState.CONTINUOUS);
    }

    @Test
    void replicaBelowTheFeatureLevelOfTheClusterRaisesAnAlert() {
        ReplicaStatus.Builder status = createStatus(2, OLD_ENTRY).toBuilder();
        guard.recordStatuses(
                OLD_ENTRY,
                Map.of(
                        "b",
                        status.setSupportedFeatureLevel(2).build(),
                        "c",
                        status.setSupportedFeatureLevel(7).build()),
                false,
                _ -> false,
                UNUSED_TERM);
        guard.recordStatuses(OLD_ENTRY, Map.of(), false, _ -> false, UNUSED_TERM);

        assertThat(guard.listLevelAlerts(2))
                .as("during an upgrade")
                .singleElement()
                .asString()
                .contains("replica b", "stop all nodes");
        assertThat(guard.listLevelAlerts(7))
                .containsExactly(
                        "the catalog replica b last reported feature level 2, but the cluster has level 7; upgrade it");

        guard.recordStatuses(OLD_ENTRY, Map.of("b", status.build()), false, _ -> false, UNUSED_TERM);
        assertThat(guard.listLevelAlerts(7)).as("after its upgrade").isEmpty();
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
