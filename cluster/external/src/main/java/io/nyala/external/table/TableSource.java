package io.nyala.external.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current state of an external table's files, for one refresh. Its methods block, and are called in this order. */
public interface TableSource {
    /** Increases when a release derives other entries from the same files. The next refresh then verifies all entries. */
    int DERIVATION_VERSION = 1;

    static Stream<ManifestEntry> streamEntries(TableMetadata table) {
        return table.getManifests().stream()
                .flatMap(manifest -> IntStream.range(0, manifest.getFileCount())
                        .mapToObj(index -> new ManifestEntry(manifest.getFile(index), manifest.getAttributes(index))));
    }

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
