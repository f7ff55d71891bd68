package io.nyala.metadata.format;

/**
 * A behavior that nodes of an earlier release lack, with the FeatureLevel from which it applies. Code that stores, sends
 * or decides something new checks MetadataSnapshot.hasFeature first. A released level never changes its meaning.
 * Up to FeatureLevel.MINIMUM, only the features that decide a replay or a stored format have a constant.
 */
public enum Feature {
    /** A compaction produces Operation.RecordMerge. */
    MERGE_RECORDS(2),
    /** The undo log stores each commit's own time, not the maximum of all times so far. */
    EXACT_COMMIT_TIMES(3),
    /** The undo log stores one definition per table and commit, without comments. */
    COMPACT_UNDO_DEFINITIONS(3),
    /** The file cluster-id has a checksum. */
    CHECKSUMMED_CLUSTER_ID(3),
    /** An import copies its sources by default, so it creates no replica that is a hard link. */
    COPIED_IMPORTS(3),
    /** Load labels are in an index that never drops one. */
    PERMANENT_LABELS(4),
    /** A bpchar partition key is compared without its trailing spaces. */
    UNPADDED_PARTITION_KEYS(4),
    /** Replacing a view may change the scale of a numeric column. */
    VIEW_SCALE_CHANGES(4),
    /** Replacing a view may change the scale of a numeric within a nested column. */
    NESTED_VIEW_SCALE_CHANGES(5),
    /** Commits may record the sequence numbers of producers, and tables may have a retention period. */
    STREAMING_APPENDS(6),
    /** An adoption derives missing column sketches from the published statistics. */
    SEEDED_SKETCHES(6),
    /** A SQL function stores the form of its body and the values of its literals. */
    BOUND_FUNCTION_BODIES(7),
    /** A commit may verify the dependents of a function or relation, and the names of rollups and indexes. */
    DEPENDENT_KEYS(7),
    /** The undo log stores the definition of a materialized view when its populated state changes. */
    MATERIALIZED_STATE_HISTORY(7),
    /** The metadata marks the open writes of temporary tables. */
    TEMPORARY_WRITES(7),
    /** A waiter that changes its queued lock request keeps its position. */
    STABLE_LOCK_QUEUE(7),
    /** A new file is committed without a holder that has been removed, if two others remain. */
    OMITTED_REMOVED_HOLDERS(7),
    /** Queries refuse an external table that a refresh has marked as restricted by its catalog. */
    SOURCE_RESTRICTIONS(8),
    /** An import's listing names the files _SUCCESS, which tell Spark's plain output from a Delta Lake table. */
    SUCCESS_MARKER_LISTINGS(8),
    /** A query holds no memory permit while it waits for another one. */
    DEFERRED_PERMITS(8);

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    public int getLevel() {
        return level;
    }

    public boolean isEnabledAt(int featureLevel) {
        return featureLevel >= level;
    }
}
