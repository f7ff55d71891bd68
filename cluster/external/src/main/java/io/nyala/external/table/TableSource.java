package io.nyala.external.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current state of an external table's files, for one refresh. Its methods block, and are called in this order. */
public interface TableSource {
    /** @param columns those that the table has keep their ids, and new ones continue from its next column id */
    record Shape(List<Column> columns, List<String> partitionKey) {}

    /**
     * @param addedFiles whose ids are yet to be assigned
     * @param state what the next refresh gets from RefreshState.readState
     */
    record Difference(List<Long> removedFileIds, List<AddedFile> addedFiles, ByteString state) {}

    /** @param table null if it is being created */
    Shape describeShape(@Nullable TableMetadata table);

    /** @param table has the columns of describeShape, or the declared ones */
    Difference compareFiles(TableMetadata table, SourceStatistics statistics);
}
