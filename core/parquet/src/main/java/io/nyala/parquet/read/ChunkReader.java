package io.nyala.parquet.read;

import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;

/** Assembles the rows of one column chunk, front to back. */
interface ChunkReader {
    /** See ColumnReader.readRows. */
    Vector readRows(int firstRow, Selection selection);

    /** See ColumnReader.rewindToCheckpoint. */
    void rewindToCheckpoint();
}
