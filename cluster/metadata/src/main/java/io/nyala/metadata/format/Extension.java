package io.nyala.metadata.format;

/**
 * An optional field of a table, view or role, or of the cluster. The class that uses the field encodes its bytes, which
 * must be equal for equal values. Negative tags hold comments.
 */
public enum Extension implements Tagged {
    VIEW_RESOLVED_QUERY(1),
    ROLE_SETTINGS(2),
    ROLE_LIMITS(3),
    TABLE_SORT_KEY(4),

    CLUSTER_IDENTITY(6),
    TABLE_BOUND_COLUMNS(7),
    ROLE_DEFAULT_PRIVILEGES(20),
    TABLE_ROW_SECURITY(90),
    RELATION_COLUMN_GRANTS(91),
    ROLE_ATTRIBUTES(92),
    CLUSTER_AUDIT_LOG_WATERMARKS(93),
    ROLE_EXTERNAL_IDENTITY(94),
    CLUSTER_STANDBYS(30),
    /** See EmptyDiskRecoveries. */
    CLUSTER_EMPTY_DISK_RECOVERIES(31),
    /** See ProvisionalCommits. */
    CLUSTER_PROVISIONAL_COMMITS(32),
    /** See ForkHolds. */
    CLUSTER_FORK_HOLDS(22),
    /** See RestoredState.isCopyWithSourceId. */
    CLUSTER_RESTORED_WITH_OWN_ID(23),
    /** Written only below feature level 4. */
    CLUSTER_LAST_REMOVAL(24),
    /** See TransferCounts. */
    CLUSTER_TRANSFER_COUNTS(25),
    /** The last segment of each worker that system.query_history has. */
    CLUSTER_QUERY_HISTORY_WATERMARKS(50),
    /** The id of the role's resource group. An id that names no group stands for none. */
    ROLE_RESOURCE_GROUP(51),
    /** Like ROLE_RESOURCE_GROUP: the group of the role's creator, unless that was a superuser. */
    ROLE_CREATOR_RESOURCE_GROUP(52),

    /** The number of transactions that read the table's rows and renamed it, or renamed or dropped one of its columns. */
    TABLE_MIGRATION_COUNT(21),

    /** See MaterializedViews. */
    TABLE_MATERIALIZED_STATE(60),
    /** The number of refreshes of a materialized view. */
    TABLE_REFRESH_COUNT(61),
    /** See PrimaryKey. */
    TABLE_PRIMARY_KEY(70),
    /** See Retention. */
    TABLE_RETENTION(71),
    /** Where the files of an external table are. */
    TABLE_EXTERNAL_DEFINITION(80),
    /** What the last refresh of an external table has seen. */
    TABLE_EXTERNAL_STATE(81),
    /** Present while an Iceberg catalog hides rows or values of the table. */
    TABLE_EXTERNAL_RESTRICTION(82),
    /** Present while the table may have rows of imports that are missing from its ImportedFiles. */
    TABLE_UNRECORDED_IMPORTS(12);

    private final int tag;

    Extension(int tag) {
        this.tag = tag;
    }

    @Override
    public int getTag() {
        return tag;
    }
}
