package io.nyala.metadata.state;

import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.proto.LogPosition;
import java.util.Comparator;
import java.util.OptionalLong;

/** Compares metadata histories. Only containment proves anything; a higher position may be of another history. */
public final class Histories {
    /** The order within one history. */
    public static final Comparator<LogPosition> ORDER =
            Comparator.comparingLong(LogPosition::getEpoch).thenComparingLong(LogPosition::getVersion);

    private Histories() {}

    /** Whether state is at position or has passed through it. */
    public static boolean containsPosition(MetadataState state, LogPosition position) {
        return position.getVersion() == state.version
                ? position.getChainHash() == state.chainHash
                : position.getVersion() < state.version
                        && state.lineage.containsVersion(position.getEpochId(), position.getVersion());
    }

    /** Returns the version of the last commit of state, or 0. Later versions hold only bookkeeping. */
    public static long getLastCommitVersion(MetadataState state) {
        OptionalLong lastCommitId = state.commitIds.findLastKey();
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
            if (other.lineage.epochs().isEmpty()) {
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
        long epochId = other.lineage.getEpochId();
        return epochId != state.lineage.getEpochId()
                && state.lineage.epochs().stream().anyMatch(epoch -> epoch.id() == epochId)
                && !containsCommits(state, other);
    }

    /**
     * As supersedesState, if that recovery needed neither an operator nor a backup, and knew the witnesses of other. Within
     * the fault budget, the commits were then never acknowledged or read.
     */
    public static boolean supersedesWithEvidence(MetadataState state, MetadataState other) {
        return supersedesState(state, other)
                && state.lineage
                        .findSuccessor(other.lineage.getEpochId())
                        .filter(epoch -> (!epoch.isForced()
                                        || EmptyDiskRecoveries.readEpochIds(state)
                                                .contains(other.lineage.getEpochId()))
                                && (other.witnesses.sinceVersion() < epoch.startVersion()
                                        || !other.witnesses.previousNames().isEmpty()))
                        .isPresent();
    }

    /**
     * Whether state has every commit of other. other may still have later bookkeeping of its own, such as the start of
     * an epoch in which nothing was committed.
     */
    public static boolean containsCommits(MetadataState state, MetadataState other) {
        long clusterId = other.lineage.getClusterId();
        if (clusterId != 0 && clusterId != state.lineage.getClusterId()) {
            return false;
        }
        OptionalLong lastCommitId = other.commitIds.findLastKey();
        if (lastCommitId.isEmpty()) {
            return true;
        }
        long previousVersion = getLastCommitVersion(other) - 1;
        return state.remembersCommitsAfter(previousVersion)
                ? state.findCommitVersion(lastCommitId.getAsLong(), previousVersion)
                        .isPresent()
                : containsPosition(state, other.getPosition());
    }
}
