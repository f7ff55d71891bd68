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
    /** Every worker lists the empty base directories of a transactional Hive table. */
    HIVE_BASE_LISTINGS(6),
    /** The file lists of start messages have tagged fields. */
    TAGGED_SCAN_FILES(6),
    /** Tables may have rollups. */
    ROLLUPS(6),
    /** Tables may have secondary indexes. */
    INDEXES(6),
    /** The catalog may hold materialized views. */
    MATERIALIZED_VIEWS(6),
    /** Queries are admitted and scheduled by resource group. */
    RESOURCE_GROUPS(6),
    /** Tables may list files that are stored outside the cluster. */
    EXTERNAL_TABLES(6),
    /** Tables may have row policies and column grants. */
    ROW_POLICIES(6),
    /** Coordinators write the audit log. */
    AUDIT_LOG(6),
    /** Roles may have the attributes that are stored as extensions. */
    ROLE_ATTRIBUTES(6),
    /** Exchanges may merge their small streams through relays. */
    EXCHANGE_RELAYS(6),
    /** Plans may contain joins that choose their method at run time. */
    ADAPTIVE_JOINS(6),
    /** A file entry may have a deletion vector. */
    DELETION_VECTORS(6),
    /** Tables may have an enforced primary key. */
    PRIMARY_KEYS(6),
    /** Commits may record the sequence numbers of producers, and tables may have a retention period. */
    STREAMING_APPENDS(6),
    /** An adoption derives missing column sketches from the published statistics. */
    SEEDED_SKETCHES(6),
    /** A SQL function stores the form of its body and the values of its literals. */
    BOUND_FUNCTION_BODIES(7),
    /** A commit may verify the dependents of a function or relation, and the names of rollups and indexes. */
    DEPENDENT_KEYS(7),
    /** A rollup without keys stores no group for a file without matching rows. Coordinators use such rollups only then. */
    EMPTY_ROLLUP_ENTRIES(7),
    /** The undo log stores the definition of a materialized view when its populated state changes. */
    MATERIALIZED_STATE_HISTORY(7),
    /** The metadata marks the open writes of temporary tables. */
    TEMPORARY_WRITES(7),
    /** Every worker leaves out an excluded column of an import that the table has. */
    EXCLUDED_TABLE_COLUMNS(7),
    /** A waiter that changes its queued lock request keeps its position. */
    STABLE_LOCK_QUEUE(7),
    /** A new file is committed without a holder that has been removed, if two others remain. */
    OMITTED_REMOVED_HOLDERS(7);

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
