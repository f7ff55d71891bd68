package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys with one bit each. The low bits of one integer column select the bit within a page, and a GroupTable numbers
 * the pages by the rest of the key. Confined to one thread at a time. See journal/distinct-bitmaps.md.
 */
public final class BitmapKeySet {
    private static final int PAGE_SHIFT = 12;
    private static final int PAGE_BIT_COUNT = 1 << PAGE_SHIFT;
    private static final int PAGE_WORD_COUNT = PAGE_BIT_COUNT / Long.SIZE;

    /** One key can add at most this many bytes of bits. */
    public static final int PAGE_BYTES = PAGE_BIT_COUNT / Byte.SIZE;

    /** Pages are allocated in chunks, so that growth copies none. */
    private static final int CHUNK_SHIFT = 7;

    private static final int CHUNK_PAGE_COUNT = 1 << CHUNK_SHIFT;
    private static final int CHUNK_WORD_COUNT = CHUNK_PAGE_COUNT * PAGE_WORD_COUNT;
    private static final int CHUNK_BIT_SHIFT = PAGE_SHIFT + CHUNK_SHIFT;

    /** The bits of a batch that spans more pages wait in a queue per chunk, since most would miss the cache. */
    private static final int MAX_CACHED_PAGE_COUNT = 2048;
    /** A full queue has eight bits for each cache line of its chunk. */
    private static final int QUEUE_SIZE = CHUNK_WORD_COUNT;

    private static final int UNCONDITIONAL_VALUE_COUNT = 4;
    private static final int MAX_COLUMN_COUNT = 4;

    /** With fewer keys per page, a sample does not show that the number of pages is bounded. */
    private static final int MIN_SAMPLED_KEYS_PER_PAGE = 3;

    private final int bitColumn;
    private final GroupTable pageTable;
    private final MemoryReservation reservation;
    private long[][] chunks = new long[0][];
    /** For each chunk, bits that are yet to be set in it. */
    private int[][] queues = new int[0][];

    private int[] queueSizes = new int[0];
    /** Counts each bit in queues as a key. */
    private long keyCount;

    private int[] pageIds = new int[0];
    private long[] scratchValues = new long[0];
    private int nextOutputPage;

    private BitmapKeySet(List<DataType> keyTypes, int bitColumn, MemoryReservation reservation) {
        this.bitColumn = bitColumn;
        this.reservation = reservation;
        pageTable = GroupTable.create(keyTypes, reservation.createChild());
    }

    /** Returns a set with the keys of table, charged to a child of parent, or null if they are too sparse or have other types. */
    public static @Nullable BitmapKeySet convertTable(
            GroupTable table, List<DataType> keyTypes, long maxBytes, MemoryReservation parent) {
        if (keyTypes.size() > MAX_COLUMN_COUNT || !keyTypes.stream().allMatch(GroupTable::hasIdenticalKeys)) {
            return null;
        }
        BitmapKeySet best = null;
        for (int column = keyTypes.size() - 1; column >= 0; column--) {
            if (keyTypes.get(column).getPhysicalType() == PhysicalType.LONG) {
                BitmapKeySet candidate = new BitmapKeySet(keyTypes, column, parent.createChild());
                int maxPageCount = best == null
                        ? (int) Math.min(table.getGroupCount() / MIN_SAMPLED_KEYS_PER_PAGE, maxBytes / PAGE_BYTES)
                        : best.pageTable.getGroupCount();
                BitmapKeySet rejected = candidate;
                if (candidate.tryAssignPages(table, maxPageCount)) {
                    rejected = best;
                    best = candidate;
                }
                if (rejected != null) {
                    rejected.reservation.close();
                }
            }
        }
        for (int firstGroup = 0;
                best != null && firstGroup < table.getGroupCount();
                firstGroup += Batch.TARGET_ROW_COUNT) {
            int groupCount = Math.min(Batch.TARGET_ROW_COUNT, table.getGroupCount() - firstGroup);
            best.addKeys(table.getKeys(firstGroup, groupCount), groupCount);
        }
        return best;
    }

    /** Returns an upper bound, which is exact while the set is small. */
    public long getKeyCount() {
        return keyCount;
    }

    public void addKeys(Vector[] keys, int rowCount) {
        LongVector bitKey = assignPages(keys, rowCount);
        allocateChunks();
        long[] values = bitKey.values();
        int[] pages = pageIds;
        long[] bits = scratchValues;
        for (int row = 0; row < rowCount; row++) {
            bits[row] = (long) pages[row] << PAGE_SHIFT | (values[row] & (PAGE_BIT_COUNT - 1));
        }
        boolean[] nulls = bitKey.nulls();
        for (int row = 0; nulls != null && row < rowCount; row++) {
            bits[row] &= nulls[row] ? -PAGE_BIT_COUNT : -1;
        }
        if (spansManyPages(pages, rowCount)) {
            enqueueBits(bits, rowCount);
        } else {
            setBits(bits, rowCount);
        }
    }

    private static boolean spansManyPages(int[] pages, int rowCount) {
        int minPage = Integer.MAX_VALUE;
        int maxPage = 0;
        for (int row = 0; row < rowCount; row++) {
            minPage = Math.min(minPage, pages[row]);
            maxPage = Math.max(maxPage, pages[row]);
        }
        return maxPage - minPage > MAX_CACHED_PAGE_COUNT;
    }

    private void enqueueBits(long[] bits, int bitCount) {
        while (queues.length < chunks.length) {
            reservation.addBytes((long) QUEUE_SIZE * Integer.BYTES);
            queues = Arrays.copyOf(queues, queues.length + 1);
            queues[queues.length - 1] = new int[QUEUE_SIZE];
            queueSizes = Arrays.copyOf(queueSizes, queues.length);
        }
        keyCount += bitCount;
        for (int index = 0; (index = fillQueues(bits, index, bitCount)) < bitCount; ) {
            drainQueue((int) (bits[index] >>> CHUNK_BIT_SHIFT));
        }
    }

    /** Returns the first index whose queue is full, or endIndex. */
    private int fillQueues(long[] bits, int firstIndex, int endIndex) {
        int[][] chunkQueues = queues;
        int[] sizes = queueSizes;
        for (int index = firstIndex; index < endIndex; index++) {
            int chunk = (int) (bits[index] >>> CHUNK_BIT_SHIFT);
            int size = sizes[chunk];
            if (size == QUEUE_SIZE) {
                return index;
            }
            sizes[chunk] = size + 1;
            chunkQueues[chunk][size] = (int) bits[index];
        }
        return endIndex;
    }

    private void drainQueue(int chunk) {
        int size = chunk < queues.length ? queueSizes[chunk] : 0;
        if (size == 0) {
            return;
        }
        long[] words = chunks[chunk];
        int[] queue = queues[chunk];
        // The first count also loads the chunk in order, which the processor prefetches.
        long oldCount = countBits(words);
        for (int index = 0; index < size; index++) {
            words[(queue[index] >>> 6) & (CHUNK_WORD_COUNT - 1)] |= 1L << queue[index];
        }
        keyCount += countBits(words) - oldCount - size;
        queueSizes[chunk] = 0;
    }

    private static long countBits(long[] words) {
        long bitCount = 0;
        for (long word : words) {
            bitCount += Long.bitCount(word);
        }
        return bitCount;
    }

    private void setBits(long[] bits, int bitCount) {
        long addedCount = 0;
        for (int index = 0; index < bitCount; index++) {
            long bit = bits[index];
            long[] words = chunks[(int) (bit >>> CHUNK_BIT_SHIFT)];
            int wordIndex = (int) (bit >>> 6) & (CHUNK_WORD_COUNT - 1);
            addedCount += (~words[wordIndex] >>> bit) & 1;
            words[wordIndex] |= 1L << bit;
        }
        keyCount += addedCount;
    }

    /** Adds the keys of other, which has the same types. Returns false, having added none, if its pages have another layout. */
    public boolean tryAddSet(BitmapKeySet other) {
        if (other.bitColumn != bitColumn) {
            return false;
        }
        int[] pages = new int[other.pageTable.getGroupCount()];
        pageTable.assignGroups(other.pageTable.getKeys(0, pages.length), pages.length, pages);
        allocateChunks();
        for (int otherPage = 0; otherPage < pages.length; otherPage++) {
            other.drainQueue(otherPage >>> CHUNK_SHIFT);
            long[] words = chunks[pages[otherPage] >>> CHUNK_SHIFT];
            for (int offset = 0, firstIndex = getFirstWordIndex(pages[otherPage]); offset < PAGE_WORD_COUNT; offset++) {
                long addedBits = other.getWord(otherPage, offset) & ~words[firstIndex + offset];
                words[firstIndex + offset] |= addedBits;
                keyCount += Long.bitCount(addedBits);
            }
        }
        return true;
    }

    /** Returns the next keys, or null after the last. No key may be added after the first call. */
    public @Nullable Batch readNextKeys() {
        int firstPage = nextOutputPage;
        int rowCount = 0;
        for (; nextOutputPage < pageTable.getGroupCount(); nextOutputPage++) {
            drainQueue(nextOutputPage >>> CHUNK_SHIFT);
            int pageKeyCount = countKeys(nextOutputPage);
            if (rowCount > 0 && rowCount + pageKeyCount > Batch.TARGET_ROW_COUNT) {
                break;
            }
            rowCount += pageKeyCount;
        }
        return rowCount == 0 ? null : readKeys(firstPage, nextOutputPage - firstPage, rowCount);
    }

    private Batch readKeys(int firstPage, int pageCount, int rowCount) {
        Vector[] pageKeys = pageTable.getKeys(firstPage, pageCount);
        LongVector pageValues = (LongVector) pageKeys[bitColumn].toFlat();
        long[] values = new long[rowCount + UNCONDITIONAL_VALUE_COUNT];
        int[] rowPages = new int[rowCount];
        for (int page = 0, row = 0; page < pageCount; page++) {
            int endRow = readValues(firstPage + page, pageValues.values()[page] << PAGE_SHIFT, values, row);
            Arrays.fill(rowPages, row, endRow, page);
            row = endRow;
        }
        Vector[] keys = new Vector[pageKeys.length];
        for (int column = 0; column < keys.length; column++) {
            keys[column] = column == bitColumn
                    ? new LongVector(values, ArrayGather.gatherNulls(pageValues.nulls(), rowPages, rowCount), rowCount)
                    : Batches.referenceRows(pageKeys[column], rowPages, rowCount);
        }
        return new Batch(keys, rowCount);
    }

    /** Writes the values of page to values from firstRow, and returns the row after the last. */
    private int readValues(int page, long firstValue, long[] values, int firstRow) {
        int row = firstRow;
        for (int offset = 0; offset < PAGE_WORD_COUNT; offset++) {
            long word = getWord(page, offset);
            long base = firstValue + (long) offset * Long.SIZE;
            int endRow = row + Long.bitCount(word);
            // Later words overwrite the excess. A constant count needs no branch.
            for (int index = 0; index < UNCONDITIONAL_VALUE_COUNT; index++) {
                values[row + index] = base + Long.numberOfTrailingZeros(word);
                word &= word - 1;
            }
            for (row += UNCONDITIONAL_VALUE_COUNT; word != 0; word &= word - 1) {
                values[row++] = base + Long.numberOfTrailingZeros(word);
            }
            row = endRow;
        }
        return row;
    }

    private int countKeys(int page) {
        int pageKeyCount = 0;
        for (int offset = 0; offset < PAGE_WORD_COUNT; offset++) {
            pageKeyCount += Long.bitCount(getWord(page, offset));
        }
        return pageKeyCount;
    }

    private boolean tryAssignPages(GroupTable table, int maxPageCount) {
        for (int firstGroup = 0; firstGroup < table.getGroupCount(); firstGroup += Batch.TARGET_ROW_COUNT) {
            int groupCount = Math.min(Batch.TARGET_ROW_COUNT, table.getGroupCount() - firstGroup);
            assignPages(table.getKeys(firstGroup, groupCount), groupCount);
            if (pageTable.getGroupCount() > maxPageCount) {
                return false;
            }
        }
        return true;
    }

    /** Fills pageIds, and returns the column that selects the bits. */
    private LongVector assignPages(Vector[] keys, int rowCount) {
        if (pageIds.length < rowCount) {
            pageIds = new int[Math.max(rowCount, Batch.TARGET_ROW_COUNT)];
            scratchValues = new long[pageIds.length];
        }
        LongVector bitKey = (LongVector) keys[bitColumn].toFlat();
        long[] values = bitKey.values();
        long[] pageValues = scratchValues;
        for (int row = 0; row < rowCount; row++) {
            pageValues[row] = values[row] >> PAGE_SHIFT;
        }
        Vector[] pageKeys = Arrays.copyOf(keys, keys.length, Vector[].class);
        pageKeys[bitColumn] = new LongVector(pageValues, bitKey.nulls(), rowCount);
        pageTable.assignGroups(pageKeys, rowCount, pageIds);
        return bitKey;
    }

    private void allocateChunks() {
        while (chunks.length * CHUNK_PAGE_COUNT < pageTable.getGroupCount()) {
            reservation.addBytes((long) CHUNK_WORD_COUNT * Long.BYTES);
            chunks = Arrays.copyOf(chunks, chunks.length + 1);
            chunks[chunks.length - 1] = new long[CHUNK_WORD_COUNT];
        }
    }

    private long getWord(int page, int offset) {
        return chunks[page >>> CHUNK_SHIFT][getFirstWordIndex(page) + offset];
    }

    /** Returns the index of the first word of page within its chunk. */
    private static int getFirstWordIndex(int page) {
        return (page & (CHUNK_PAGE_COUNT - 1)) * PAGE_WORD_COUNT;
    }
}
