package io.nyala.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** All times are in seconds. */
class CommitTimesTest {
    private static final long NOW = 1000;

    private final TestLog log = new TestLog(FeatureLevel.UNRECORDED);
    private final long baseVersion = log.commit(new Operation.RaiseFeatureLevel(Feature.EXACT_COMMIT_TIMES.getLevel()))
            .state()
            .getVersion();

    @Test
    void commitThatWasDelayedCountsFromItsPositionInTheLog() {
        commitAt(100, 210, 200, 300);

        assertThat(countCommits(205)).isEqualTo(1);
        assertThat(countCommits(250)).isEqualTo(3);
    }

    @Test
    void commitFromTheFutureAffectsOnlyTheTimesBetweenItsNeighbors() {
        commitAt(100, 200, 1_000_000, 300, 400);

        assertThat(countCommits(150)).isEqualTo(1);
        assertUnknown(250);
        assertThat(countCommits(350)).isEqualTo(4);
        assertThat(countCommits(NOW)).isEqualTo(5);
    }

    @Test
    void latestCommitFromAClockThatIsAheadIsNotOmitted() {
        commitAt(100, NOW + 2);

        assertUnknown(NOW);
    }

    @Test
    void timeAroundClocksThatDisagreeIsUnknown() {
        commitAt(50, 100, 800, 300, 900, 950);

        assertThat(countCommits(70)).isEqualTo(1);
        // The third commit was before 300, or the fourth after 800.
        assertUnknown(200);
        assertUnknown(500);
        assertUnknown(850);
        assertThat(countCommits(920)).isEqualTo(5);
    }

    @Test
    void anotherCommitOfAClockThatIsOffDecidesNoTimeWithinAnInversion() {
        commitAt(50, 170, 185, 120, 500, 430, 445, 900);

        assertUnknown(121);
        assertUnknown(499);
    }

    @Test
    void latestCommitFromAClockThatIsBehindIsNotDatedBack() {
        commitAt(100, 800, 300);

        assertUnknown(850);
    }

    @Test
    void earlierFeatureLevelKeepsTheMaximumTime() {
        TestLog earlierLog = new TestLog(FeatureLevel.UNRECORDED);
        earlierLog.commit(new Change.RecordTime(20));
        earlierLog.commit(new Change.RecordTime(10));

        assertThat(earlierLog.getState().content.undoLog.commitTimes().findLastKey())
                .hasValue(20);
    }

    @Test
    void timeAtWhichARestoreMayHaveLostCommitsIsRefused() {
        log.commit(new Operation.StartEpoch(7, false));
        commitAt(100, 200);
        log.commit(new Operation.StartEpoch(8, true));
        assertLost(NOW);
        commitAt(300);

        assertThat(countCommits(150)).isEqualTo(2);
        assertLost(250);
        assertThat(countCommits(NOW)).isEqualTo(5);
    }

    @Test
    void timeOfAFailoverOrOfARecoveryFromEmptyDisksIsKnown() {
        log.commit(new Operation.StartEpoch(7, true));
        commitAt(100);
        log.commit(new Operation.StartEpoch(8, false));
        log.commit(new Operation.StartEpoch(9, true), EmptyDiskRecoveries.createChange(log.getState()));

        assertThat(countCommits(NOW)).isEqualTo(4);
    }

    private void assertLost(long time) {
        assertThatThrownBy(() -> countCommits(time)).hasFieldOrPropertyWithValue("sqlState", SqlState.SNAPSHOT_TOO_OLD);
    }

    private void commitAt(long... times) {
        for (long time : times) {
            log.commit(new Change.RecordTime(TimeUnit.SECONDS.toMicros(time)));
        }
    }

    private long countCommits(long time) {
        return log.getState().getHistory().findVersion(TimeUnit.SECONDS.toMicros(time), TimeUnit.SECONDS.toMicros(NOW))
                - baseVersion;
    }

    private void assertUnknown(long time) {
        assertThatThrownBy(() -> countCommits(time))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }
}
