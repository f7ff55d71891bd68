package io.nyala.parquet.footer;

import java.util.List;

/** The parts of a file's metadata that reading needs. Immutable. Row groups without rows are left out. */
public record ParquetFooter(FileSchema schema, List<RowGroup> rowGroups, boolean isWrittenByNyala, FileOrigin origin) {
    /** A ColumnChunk with two short bounds, and its share of the Bloom filter locations. */
    private static final int CHUNK_BYTES = 148;

    public long getRowCount() {
        long rowCount = 0;
        for (RowGroup rowGroup : rowGroups) {
            rowCount += rowGroup.rowCount();
        }
        return rowCount;
    }

    public long getRetainedBytes() {
        return 64 + rowGroups.size() * (64 + (long) schema.chunkCount() * CHUNK_BYTES);
    }
}
