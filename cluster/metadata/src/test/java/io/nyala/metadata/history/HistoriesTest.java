package io.nyala.metadata.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import org.junit.jupiter.api.Test;

class HistoriesTest {
    private static final MetadataState BASE =
            applyChanges(MetadataState.INITIAL, new Operation.StartEpoch(1, false), new Operation.RecordCommitId(10));
    private static final MetadataState LOST_EPOCH = applyChanges(BASE, new Operation.StartEpoch(2, false));
    private static final MetadataState SERVING = applyChanges(BASE, new Operation.StartEpoch(3, false));

    @Test
    void onlyProvisionalCommitsCountAsBookkeeping() {
        MetadataState provisional = applyChanges(
                LOST_EPOCH,
                ProvisionalCommits.readFrom(BASE).withCommit(11).withCommit(12).createChange(),
                new Operation.RecordCommitId(11),
                new Operation.RecordCommitId(-12));
        assertThat(Histories.containsCommits(SERVING, provisional)).isTrue();

        MetadataState confirmed = applyChanges(provisional, new Operation.RecordCommitId(13));
        assertThat(Histories.containsCommits(SERVING, confirmed)).isFalse();
        assertThat(Histories.supersedesWithEvidence(SERVING, confirmed)).isFalse();
    }

    @Test
    void lostEpochWithoutCommitsIsNoForkAfterTheCommitIdsHaveExpired() {
        MetadataState state = SERVING;
        for (long commitId = 100; state.remembersCommitsAfter(BASE.getVersion()); commitId++) {
            state = applyChanges(state, new Operation.RecordCommitId(commitId));
        }
        assertThat(Histories.containsCommits(state, LOST_EPOCH)).isTrue();
        assertThat(Histories.containsCommits(state, applyChanges(BASE, new Operation.RecordCommitId(11))))
                .isFalse();
        assertThat(Histories.containsCommits(state, applyChanges(LOST_EPOCH, new Operation.RecordCommitId(11))))
                .isFalse();
    }

    @Test
    void commitBeforeALostEpochIsSupersededWithEvidenceUnlessAnOperatorForcedTheRecovery() {
        MetadataState other = applyChanges(BASE, new Operation.RecordCommitId(11), new Operation.StartEpoch(2, false));
        assertThat(Histories.supersedesWithEvidence(SERVING, other)).isTrue();
        assertThat(Histories.supersedesWithEvidence(applyChanges(BASE, new Operation.StartEpoch(3, true)), other))
                .isFalse();
        assertThat(Histories.supersedesWithEvidence(BASE, other)).isFalse();
    }

    /** Applies each change as one version. */
    private static MetadataState applyChanges(MetadataState base, Change... changes) {
        MetadataState state = base;
        for (Change change : changes) {
            MetadataEditor editor = new MetadataEditor(state);
            editor.applyChange(change);
            state = editor.finish().state();
        }
        return state;
    }
}
