package io.nyala.metadata.fence;

/** What the answer of a catalog replica or a witness proves about the commits that it has acknowledged, weakest first. */
public enum RecoveryState {
    /** It has not answered, or has answered with a history that the asking node does not contain. */
    SILENT,
    /** It has not caught up since it started on an empty disk. */
    EMPTY,
    /** It has not caught up since it started on a disk that may be an older copy. */
    RESTARTED,
    /** It has not restarted since it last caught up, so it still has every commit that it has acknowledged. */
    CONTINUOUS;

    public static RecoveryState fromAnswer(boolean caughtUp, boolean emptyDisk) {
        return caughtUp ? CONTINUOUS : emptyDisk ? EMPTY : RESTARTED;
    }
}
