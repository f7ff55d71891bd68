package io.nyala.metadata.history;

import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.index.KeyLog;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.state.EmptyDiskRecoveries;
import io.nyala.metadata.state.MetadataState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Compares metadata histories. Only containment proves anything; a higher position may be of another history. */
public final class Histories {
    /** The order within one history. */
    public static final Comparator<LogPosition> ORDER =
            Comparator.comparingLong(LogPosition::getEpoch).thenComparingLong(LogPosition::getVersion);

    private Histories() {}

    /** Whether state is at position or has passed through it. */
    public static boolean containsPosition(MetadataState state, LogPosition position) {
        return position.getVersion() == state.getVersion()
                ? position.getChainHash() == state.getChainHash()
                : position.getVersion() < state.getVersion()
                        && state.getLineage().containsVersion(position.getEpochId(), position.getVersion());
    }

    /** Returns the version of the last commit of state, or 0. Later versions hold only bookkeeping. */
    public static long getLastCommitVersion(MetadataState state) {
        OptionalLong lastCommitId = state.getCommitIds().findLastKey();
        return lastCommitId.isEmpty()
                ? 0
                : state.findCommitVersion(lastCommitId.getAsLong(), 0).orElseThrow();
    }

    /** Whether state is other or a successor of it. The commits decide for versions that precede the epoch ids. */
    public static boolean containsState(MetadataState state, MetadataState other) {
        try {
            return containsPosition(state, other.getPosition()) && containsCommits(state, other);
        } catch (CorruptBlobException e) {
            // The positions match. No other node has the last chunk of commit ids of other, so only state can replace
            // it.
            if (other.getLineage().epochs().isEmpty()) {
                throw e;
            }
            return true;
        }
    }

    /**
     * Whether other has commits that state lacks, all of them in an epoch that a recovery in the history of state has
     * ended. That recovery had evidence that they were not acknowledged, or an operator's command.
     */
    public static boolean supersedesState(MetadataState state, MetadataState other) {
        long epochId = other.getLineage().getEpochId();
        return epochId != state.getLineage().getEpochId()
                && state.getLineage().epochs().stream().anyMatch(epoch -> epoch.id() == epochId)
                && !containsCommits(state, other);
    }

    /**
     * As supersedesState, but other may have gone on through epochs that state lacks, if they have no commit. The lineages do not
     * show which branch is the later one then, so state must be that of a serving leader.
     */
    public static boolean supersedesCommits(MetadataState state, MetadataState other) {
        return state.getLineage().findSuccessor(findLastCommitEpochId(other)).isPresent()
                && !containsCommits(state, other);
    }

    /**
     * As supersedesCommits, if that recovery needed neither an operator nor a backup, and knew the witnesses of other. Within
     * the fault budget, the commits were then never acknowledged or read.
     */
    public static boolean supersedesWithEvidence(MetadataState state, MetadataState other) {
        long epochId = findLastCommitEpochId(other);
        return supersedesCommits(state, other)
                && state.getLineage()
                        .findSuccessor(epochId)
                        .filter(epoch -> (!epoch.isForced()
                                        || EmptyDiskRecoveries.readEpochIds(state)
                                                .contains(epochId))
                                && (other.getWitnesses().sinceVersion() < epoch.startVersion()
                                        || !other.getWitnesses().previousNames().isEmpty()))
                        .isPresent();
    }

    /**
     * Whether state has every commit of other. other may still have later bookkeeping of its own, such as the start of
     * an epoch in which nothing was committed, or ProvisionalCommits.
     */
    public static boolean containsCommits(MetadataState state, MetadataState other) {
        long clusterId = other.getLineage().getClusterId();
        if (clusterId != 0 && clusterId != state.getLineage().getClusterId()) {
            return false;
        }
        KeyLog.Entry commit = findLastRequiredCommit(other).orElse(null);
        if (commit == null) {
            return true;
        }
        long previousVersion = commit.version() - 1;
        if (state.remembersCommitsAfter(previousVersion)) {
            return state.findCommitVersion(commit.key(), previousVersion).isPresent();
        }
        long epochId = other.getLineage().findEpochId(commit.version());
        return epochId == 0
                ? containsPosition(state, other.getPosition())
                : state.getLineage().containsVersion(epochId, commit.version());
    }

    private static long findLastCommitEpochId(MetadataState state) {
        return findLastRequiredCommit(state)
                .map(commit -> state.getLineage().findEpochId(commit.version()))
                .orElse(0L);
    }

    /** Skips the ProvisionalCommits, also rejected ones, whose ids are negated. */
    private static Optional<KeyLog.Entry> findLastRequiredCommit(MetadataState state) {
        List<Long> provisionalIds = ProvisionalCommits.readFrom(state).commitIds();
        return state.getCommitIds()
                .streamNewestFirst()
                .filter(commit -> !provisionalIds.contains(Math.abs(commit.key())))
                .findFirst();
    }
}
