package io.nyala.metadata.format;

/**
 * A behavior that nodes of an earlier release lack, with the FeatureLevel from which it applies. Code that stores, sends
 * or decides something new checks MetadataSnapshot.hasFeature first. A released level never gains or loses a feature.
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
    /** The changes and the keys of CatalogObject. */
    CATALOG_OBJECTS(6),
    /** A commit may verify DefinitionKey.Aspect.MEMBERSHIP. */
    MEMBERSHIP_KEYS(6),
    /** Workers load the durable system logs into Schema.LOGS. */
    SYSTEM_LOGS(6),
    /** Plans may call the aggregates $wide_sum and $wide_avg. */
    WIDE_SUMS(6),
    /** Compaction is assigned to workers by shards of partitions, not by tables. */
    SHARDED_COMPACTION(6),
    /** Plans may contain a TopGroupFilter. */
    TOP_GROUP_FILTERS(6),
    /** An import may record the time zone of a file's writer in its column mapping. */
    WRITER_ZONES(6),
    /** The file lists of start messages have tagged fields. */
    TAGGED_SCAN_FILES(6);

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
