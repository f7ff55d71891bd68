package io.nyala.metadata.relation;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.column.Column;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The earlier versions of tables that one snapshot can still read. They expire with the deletion of their files. */
public interface TableHistory {
    /** Throws SNAPSHOT_TOO_OLD if version has expired. */
    void checkRetained(long version);

    /**
     * Returns the last version before the first commit that is later than timeMicros. Throws if it is not known.
     *
     * @param nowMicros a time after this snapshot was obtained, which exposes commits from a clock that is ahead
     */
    long findVersion(long timeMicros, long nowMicros);

    /** Returns an existing table with the columns and files that it had at version. Throws if it had none. */
    TableMetadata getTable(int tableId, long version);

    /**
     * Returns the columns that an existing or restorable table had at a retained version, even if it was dropped at that time.
     *
     * @param version Long.MAX_VALUE for its latest columns
     */
    Optional<List<Column>> findColumns(int tableId, long version);

    /** Returns the tables that Change.UndropTable can restore, the most recently dropped first. */
    List<DroppedTable> listDroppedTables();

    /** Returns those of listDroppedTables that had name, in any schema. */
    List<DroppedTable> listDroppedTables(String name);

    Optional<DroppedTable> findDroppedTable(int tableId);

    /** Follows the rows of fileIds through the retained compactions after baseVersion. */
    CompactionTrace traceCompactions(int tableId, long baseVersion, Set<Long> fileIds);

    /**
     * @param currentFileIds hold exactly the rows of the traced files and of otherSourceIds. Another commit may have removed them
     * @param sourceManifests list every file that those compactions removed
     */
    record CompactionTrace(Set<Long> currentFileIds, List<Long> otherSourceIds, List<Blob> sourceManifests) {}

    /** @param version the version that dropped the table */
    record DroppedTable(RelationHeader header, String schemaName, long version) {}
}
