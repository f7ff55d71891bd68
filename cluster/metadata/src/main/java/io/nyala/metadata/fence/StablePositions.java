package io.nyala.metadata.fence;

import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.state.MetadataState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What a node knows about stable commits. A commit is stable once a majority of the witnesses has fsynced it, because the
 * RecoveryRule then finds it. That never changes, so the knowledge may come from any node. Confined to the control loop.
 */
public final class StablePositions {
    private static final int MAX_EPOCH_COUNT = 8;

    private final SequencedMap<Long, LogPosition> positionsByEpochId = new LinkedHashMap<>();

    /** Records that every commit up to position is stable. */
    public void recordPosition(LogPosition position) {
        LogPosition known = positionsByEpochId.getOrDefault(position.getEpochId(), LogPosition.getDefaultInstance());
        if (position.getVersion() > known.getVersion()) {
            positionsByEpochId.putLast(position.getEpochId(), position);
            if (positionsByEpochId.size() > MAX_EPOCH_COUNT) {
                positionsByEpochId.pollFirstEntry();
            }
        }
    }

    /** Returns the default instance if no position is known. */
    public LogPosition getLatestPosition() {
        return positionsByEpochId.values().stream().max(Histories.ORDER).orElse(LogPosition.getDefaultInstance());
    }

    /** Whether every commit of state is known to be stable. */
    public boolean isStable(MetadataState state) {
        long commitVersion = Histories.getLastCommitVersion(state);
        return commitVersion == 0
                || positionsByEpochId.values().stream()
                        .anyMatch(position -> position.getVersion() >= commitVersion
                                && state.getLineage().containsVersion(position.getEpochId(), commitVersion));
    }
}
