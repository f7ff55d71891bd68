package io.nyala.catalog.witness;

import io.nyala.metadata.fence.StablePositions;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's latest state whose commits are all stable. Queries read it while lost witnesses keep later commits from
 * becoming stable. Confined to the control loop.
 */
final class StableStates {
    private final StablePositions positions = new StablePositions();
    /** For each commit that is not known to be stable, the last state before the next commit. */
    private final Deque<MetadataState> pendingStates = new ArrayDeque<>();

    private final Set<Long> exemptVersions = new HashSet<>();
    private volatile @Nullable MetadataState stableState;
    private long lastVersion;

    /** Call for every version. */
    void recordState(MetadataState state) {
        if (state.getVersion() <= lastVersion) {
            return;
        }
        lastVersion = state.getVersion();
        if (!pendingStates.isEmpty()
                && Histories.getLastCommitVersion(pendingStates.getLast()) == Histories.getLastCommitVersion(state)) {
            pendingStates.removeLast();
        }
        pendingStates.add(state);
    }

    /** Takes a worker's knowledge, without which a new leader would need the witnesses for the commits of earlier ones. */
    void recordStablePosition(LogPosition position) {
        positions.recordPosition(position);
    }

    /** Lets the commit of version count as stable once its predecessor is. It must change nothing but the lifecycle of workers. */
    void exemptCommit(long version) {
        exemptVersions.add(version);
    }

    /** @param visibleVersion the highest version that a majority of the witnesses has */
    void advance(long visibleVersion) {
        while (!pendingStates.isEmpty()) {
            long commitVersion = Histories.getLastCommitVersion(pendingStates.getFirst());
            if (commitVersion > visibleVersion
                    && !positions.isStable(pendingStates.getFirst())
                    && !exemptVersions.contains(commitVersion)) {
                return;
            }
            MetadataState state = pendingStates.removeFirst();
            exemptVersions.removeIf(version -> version <= commitVersion);
            positions.recordPosition(state.getPosition());
            stableState = state;
        }
    }

    /** Whether a commit is not known to be stable yet. */
    boolean hasPendingCommit() {
        return !pendingStates.isEmpty();
    }

    /** Returns null until the commits of earlier leaders are known to be stable. Thread-safe. */
    @Nullable
    MetadataState findStableState() {
        return stableState;
    }
}
