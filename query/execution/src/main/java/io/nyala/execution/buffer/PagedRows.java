package io.nyala.execution.buffer;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.batch.BatchBuffer;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;

/**
 * Random access to finished SpillableRows, through a cache of a few of their chunks. A miss waits for the disk, so use
 * it only inside SpillSpace.submitBlockingJob. Confined to one thread at a time.
 */
public final class PagedRows implements IndexedRows {
    /** Enough for the start, the current row and the end of a window frame, each across a page boundary. */
    private static final int CACHED_PAGE_COUNT = 6;

    private final SpillableRows rows;
    private final PlanNodeContext context;
    private final MemoryReservation reservation;

    /** The first row of each page, followed by the row count. */
    private final int[] pageStarts;

    private final Page[] cachedPages = new Page[CACHED_PAGE_COUNT];
    private final long[] lastUseTimes = new long[CACHED_PAGE_COUNT];
    private long useCount;

    /** @param context its reservations are charged for the cache */
    public PagedRows(SpillableRows rows, PlanNodeContext context) {
        checkRowCount(rows.getRowCount(), context);
        this.rows = rows;
        this.context = context;
        reservation = context.createReservation();
        pageStarts = rows.getChunkStarts();
        Arrays.fill(cachedPages, new Page(Batches.EMPTY, 0));
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED unless the indexes of rowCount rows, and of the next batch, fit an int. */
    public static void checkRowCount(long rowCount, PlanNodeContext context) {
        long maxRowCount = Integer.MAX_VALUE - (1 << 24);
        if (rowCount > maxRowCount) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "one group or partition of %s has more than %d rows"
                            .formatted(context.operatorName(), maxRowCount));
        }
    }

    @Override
    public int getRowCount() {
        return pageStarts[pageStarts.length - 1];
    }

    @Override
    public Page getPage(int row) {
        for (int slot = 0; slot < CACHED_PAGE_COUNT; slot++) {
            if (cachedPages[slot].containsRow(row)) {
                lastUseTimes[slot] = ++useCount;
                return cachedPages[slot];
            }
        }
        return loadPage(row);
    }

    /** Reads each page at most once. */
    @Override
    public Vector[] gatherColumns(int[] columnIndexes, int[] selectedRows, int rowCount) {
        boolean isAscending = true;
        for (int index = 1; index < rowCount; index++) {
            isAscending &= selectedRows[index - 1] <= selectedRows[index];
        }
        if (isAscending) {
            return gatherAscendingRows(columnIndexes, selectedRows, rowCount);
        }
        long[] entries = new long[rowCount];
        Arrays.setAll(entries, index -> (long) selectedRows[index] << 32 | index);
        Arrays.sort(entries);
        int[] ascendingRows = new int[rowCount];
        int[] positions = new int[rowCount];
        for (int position = 0; position < rowCount; position++) {
            ascendingRows[position] = (int) (entries[position] >> 32);
            positions[(int) entries[position]] = position;
        }
        return Batches.gatherColumns(gatherAscendingRows(columnIndexes, ascendingRows, rowCount), positions, rowCount);
    }

    private Vector[] gatherAscendingRows(int[] columnIndexes, int[] ascendingRows, int rowCount) {
        BatchBuffer buffer = new BatchBuffer(
                Arrays.stream(columnIndexes).mapToObj(rows.getTypes()::get).toList(), rowCount);
        int[] pageRows = new int[rowCount];
        for (int position = 0; position < rowCount; ) {
            Page page = getPage(ascendingRows[position]);
            int firstRow = page.firstRow();
            int endRow = page.getEndRow();
            int pageRowCount = 0;
            while (position < rowCount && ascendingRows[position] < endRow) {
                pageRows[pageRowCount++] = ascendingRows[position++] - firstRow;
            }
            Vector[] columns = Batches.selectColumns(page.batch(), columnIndexes);
            if (pageRowCount == rowCount) {
                return Batches.gatherColumns(columns, pageRows, rowCount);
            }
            buffer.appendRows(new Batch(columns, page.batch().rowCount()), pageRows, pageRowCount);
        }
        return buffer.build().columns();
    }

    private Batch readPage(int pageIndex) {
        int rowCount = pageStarts[pageIndex + 1] - pageStarts[pageIndex];
        BatchBuffer buffer = new BatchBuffer(rows.getTypes(), rowCount);
        for (Iterator<Batch> batches = rows.readChunk(pageIndex); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (batch.rowCount() == rowCount) {
                return batch;
            }
            buffer.appendRows(batch, RowRanges.getSequence(batch.rowCount()), batch.rowCount());
        }
        return buffer.build();
    }

    private Page loadPage(int row) {
        context.checkCancellation();
        int searchResult = Arrays.binarySearch(pageStarts, Objects.checkIndex(row, getRowCount()));
        int pageIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
        Page page = new Page(readPage(pageIndex), pageStarts[pageIndex]);
        int slot = 0;
        for (int candidate = 1; candidate < CACHED_PAGE_COUNT; candidate++) {
            slot = lastUseTimes[candidate] < lastUseTimes[slot] ? candidate : slot;
        }
        reservation.addBytes(Batches.getOwnedBytes(page.batch()) - Batches.getOwnedBytes(cachedPages[slot].batch()));
        cachedPages[slot] = page;
        lastUseTimes[slot] = ++useCount;
        return page;
    }
}
