package io.nyala.metadata.file;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit that a plan lists, the scheduler assigns to a worker, and a scan reads: immutable rows of one Parquet file.
 * Code that depends on where or how they are stored switches over the variants without a default, so the compiler lists
 * what a new variant must define: its encoding, cache key, holders and input.
 */
public sealed interface ScanFile permits DataFile, FilePart, JoinedFile {
    /** Identifies the rows within a snapshot. */
    long fileId();

    /** Identifies the stored Parquet file. Unlike fileId, it stays the same when rows are deleted. */
    long getContentId();

    /** Returns null if no row is deleted. */
    @Nullable
    DeletionVector deletionVector();

    long sizeBytes();

    /** Whether any worker can read the file from an external store. */
    boolean isExternal();

    /** An argument for TableMetadata.getColumnMapping. */
    int columnMappingId();

    /** Nullable boxed values, in partition key order. */
    List<Object> partitionValues();

    /** Returns the encoded size of the fields without a fixed size: the partition values and the external source. */
    default long countVariableBytes() {
        long byteCount = getDataFile().externalSource().size();
        for (Object value : partitionValues()) {
            byteCount += countValueBytes(value);
        }
        return byteCount;
    }

    /** Returns the part of countVariableBytes for one partition value. */
    static long countValueBytes(@Nullable Object value) {
        return switch (value) {
            case String text -> CodedOutputStream.computeStringSizeNoTag(text);
            case ByteString bytes -> bytes.size();
            case List<?> elements ->
                elements.stream()
                        .mapToLong(element -> Long.BYTES + countValueBytes(element))
                        .sum();
            case null, default -> 0;
        };
    }

    /** The index of the first row in the Parquet file. */
    default long firstRow() {
        return 0;
    }

    /** Returns the number of stored rows, deleted ones included. Row indexes and the cost of a scan refer to these. */
    long getPhysicalRowCount();

    /** Returns the number of rows that a scan without a filter returns. Results and row estimates refer to these. */
    long getLiveRowCount();

    /** Returns the entry of the file in its table. */
    default DataFile getDataFile() {
        return switch (this) {
            case DataFile data -> data;
            case FilePart part -> part.file();
            case JoinedFile joined -> joined.file();
        };
    }
}
