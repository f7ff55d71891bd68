package io.nyala.metadata.relation;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.statistics.TableStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An immutable version of one table. Snapshots share the instance until the table changes. */
public non-sealed interface TableMetadata extends Relation {
    /** Returns an empty list for an unpartitioned table. */
    List<Column> getPartitionKey();

    int getNextColumnId();

    /** Whether another system owns the table's files. */
    default boolean isExternal() {
        return !getExtensions().getValue(Extension.TABLE_EXTERNAL_DEFINITION).isEmpty();
    }

    default boolean isRestrictedAtSource() {
        return !getExtensions().getValue(Extension.TABLE_EXTERNAL_RESTRICTION).isEmpty();
    }

    default void checkNotExternal() {
        if (isExternal()) {
            throw new NyalaException(
                            SqlState.WRONG_OBJECT_TYPE,
                            "cannot change the rows or columns of external table \"" + getName() + "\"")
                    .withHint("Change its files, and run REFRESH TABLE.");
        }
    }

    TableStatistics getStatistics();

    ColumnMapping getColumnMapping(int columnMappingId);

    /** The ids of the column mappings range from 0 to this count, exclusive. */
    int getColumnMappingCount();

    List<Manifest> getManifests();

    default Stream<DataFile> streamFiles() {
        return getManifests().stream().flatMap(manifest -> manifest.getFiles().stream());
    }

    /** Returns the files whose partition values equal valuesByColumnId, where NULL equals NULL. */
    List<DataFile> findFiles(Map<Integer, Object> valuesByColumnId);

    /** Returns those of fileIds that are in the table. */
    List<DataFile> findFilesById(List<Long> fileIds);

    boolean hasFiles(PartitionSelection selection);

    /** @param featureLevel that of the snapshot, by whose rules the catalog selects the partitions */
    long countRows(PartitionSelection selection, int featureLevel);

    List<DataFile> findPartitionFiles(PartitionSelection selection);
}
