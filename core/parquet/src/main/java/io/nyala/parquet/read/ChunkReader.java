package io.nyala.parquet.read;

import io.nyala.vector.Vector;

/** Assembles the rows of one column chunk, front to back. */
interface ChunkReader {
    /** See ColumnReader.readRows. */
    Vector readRows(int firstRow, int[] selectedRows, int selectedCount);

    /** See ColumnReader.rewindToCheckpoint. */
    void rewindToCheckpoint();
}
