package io.nyala.execution.buffer;

import io.nyala.execution.batch.Batches;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;

/** Rows that are read by their index, from memory or from disk. */
public interface IndexedRows {
    /** Adjacent rows in memory, of which the first has the index firstRow. */
    record Page(Batch batch, int firstRow) {
        public int getEndRow() {
            return firstRow + batch.rowCount();
        }

        boolean containsRow(int row) {
            return row >= firstRow && row - firstRow < batch.rowCount();
        }
    }

    /** Returns the rows of batch. The result is thread-safe. */
    static IndexedRows ofBatch(Batch batch) {
        Page page = new Page(batch, 0);
        return new IndexedRows() {
            @Override
            public int getRowCount() {
                return batch.rowCount();
            }

            @Override
            public Page getPage(int row) {
                return page;
            }

            @Override
            public Vector[] gatherColumns(int[] columnIndexes, int[] rows, int rowCount) {
                return Batches.gatherColumns(Batches.selectColumns(batch, columnIndexes), rows, rowCount);
            }
        };
    }

    int getRowCount();

    /** Returns the page that holds row. */
    Page getPage(int row);

    /** Returns the columns at columnIndexes for rows[0..rowCount). */
    Vector[] gatherColumns(int[] columnIndexes, int[] rows, int rowCount);

    /** Returns the value at row of a column of integers that fit an int and are not NULL. */
    default int getInt(int columnIndex, int row) {
        Page page = getPage(row);
        return (int) ((LongVector) page.batch.getColumn(columnIndex)).values()[row - page.firstRow];
    }
}
