package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.proto.ReplicaStatus;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VotingBarrierTest {
    private static final long UNUSED_TERM = 1000;
    private static final TermIndex OLD_ENTRY = TermIndex.valueOf(2, 10);
    private static final TermIndex NEW_ENTRY = TermIndex.valueOf(5, 30);

    private final VotingBarrier barrier = new VotingBarrier(3);

    @Test
    void restartedReplicaTakesNoPartUntilItHasComparedLogs() {
        barrier.recordStatuses(OLD_ENTRY, List.of(createStatus(2, OLD_ENTRY)), false, UNUSED_TERM);

        assertThat(barrier.mayFollow(9)).isFalse();
        assertThat(barrier.mayVote(true, 9, NEW_ENTRY)).isFalse();
    }

    @Test
    void replicaActsAsIfItHadTheMostAdvancedLogAndTerm() {
        barrier.recordStatuses(
                OLD_ENTRY, List.of(createStatus(2, OLD_ENTRY), createStatus(6, NEW_ENTRY)), false, UNUSED_TERM);

        assertThat(barrier.mayFollow(5)).as("a deposed leader").isFalse();
        assertThat(barrier.mayFollow(6)).isTrue();
        assertThat(barrier.mayVote(false, 6, NEW_ENTRY))
                .as("a term in which it may have voted")
                .isFalse();
        assertThat(barrier.mayVote(false, 7, OLD_ENTRY))
                .as("a log that lacks what it may have acknowledged")
                .isFalse();
        assertThat(barrier.mayVote(false, 7, NEW_ENTRY)).isTrue();
        assertThat(barrier.isTrusted()).isFalse();
    }

    @Test
    void majorityWithoutThirdReplicaMovesToUnusedTermAndIsNotTrusted() {
        barrier.recordStatuses(OLD_ENTRY, List.of(createStatus(2, OLD_ENTRY)), true, UNUSED_TERM);

        assertThat(barrier.mayVote(false, 3, OLD_ENTRY)).isFalse();
        assertThat(barrier.mayVote(false, UNUSED_TERM + 1, OLD_ENTRY)).isTrue();
        assertThat(barrier.isTrusted()).isFalse();
    }

    private static ReplicaStatus createStatus(long term, TermIndex lastEntry) {
        return ReplicaStatus.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
    }
}
