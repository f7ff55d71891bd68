package io.nyala.execution.window;

import io.nyala.execution.buffer.PagedRows;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.sort.KeyChangeDetector;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Builds Segments that can spill from the batches of a sorted input. Confined to one thread at a time. */
final class SegmentWriter implements AutoCloseable {
    private final KeyChangeDetector detector;
    private final SpillableRows ids;
    private final SpillableRows starts;

    /** @param keyIndexes the columns whose change starts a run */
    SegmentWriter(int[] keyIndexes, PlanNodeContext context) {
        detector = new KeyChangeDetector(keyIndexes);
        ids = new SpillableRows(List.of(DataType.INTEGER), context);
        starts = new SpillableRows(List.of(DataType.INTEGER), context);
    }

    /** Returns a batch of the first valueCount values. */
    static Batch createIntegerBatch(long[] values, int valueCount) {
        return new Batch(new Vector[] {new LongVector(values, null, valueCount)}, valueCount);
    }

    /** @param startsRun the rows of batch that start a run whatever their keys; the others that do are added */
    void addBatch(Batch batch, boolean[] startsRun) {
        detector.markChanges(batch, startsRun);
        long[] batchIds = new long[startsRun.length];
        long[] batchStarts = new long[startsRun.length];
        long firstRow = ids.getRowCount();
        long previousId = starts.getRowCount() - 1;
        int startCount = 0;
        for (int row = 0; row < startsRun.length; row++) {
            batchStarts[startCount] = firstRow + row;
            startCount += startsRun[row] ? 1 : 0;
            batchIds[row] = previousId + startCount;
        }
        ids.addBatch(createIntegerBatch(batchIds, batchIds.length));
        starts.addBatch(createIntegerBatch(batchStarts, startCount));
    }

    void finishInput() {
        starts.addBatch(createIntegerBatch(new long[] {ids.getRowCount()}, 1));
    }

    /** Returns a reader with the restrictions of PagedRows, for use after finishInput. */
    Segments openSegments(PlanNodeContext cacheContext) {
        PagedRows pagedIds = new PagedRows(ids, cacheContext);
        PagedRows pagedStarts = new PagedRows(starts, cacheContext);
        return new Segments() {
            @Override
            public int getId(int row) {
                return pagedIds.getInt(0, row);
            }

            @Override
            public int getFirstRow(int id) {
                return pagedStarts.getInt(0, id);
            }
        };
    }

    @Override
    public void close() {
        ids.close();
        starts.close();
    }
}
