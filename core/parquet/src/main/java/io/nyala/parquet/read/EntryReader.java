package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.encoding.HybridDecoder;
import io.nyala.parquet.encoding.ValueDecoder;
import io.nyala.parquet.read.PageReader.DataPage;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads consecutive rows of one leaf of a nested column as levels and values. An entry is one pair of levels. The
 * entries of a row may span pages.
 */
final class EntryReader {
    static final int MAX_ENTRY_COUNT = 1 << 25;
    private static final int MIN_BLOCK_ENTRY_COUNT = 16;
    private static final int MAX_BLOCK_ENTRY_COUNT = 1024;

    /** The entries in the blocks of all leaves of one column, unless each has MIN_BLOCK_ENTRY_COUNT. */
    private static final int COLUMN_BLOCK_ENTRY_COUNT = 16 * 1024;

    private static final int[] NO_LEVELS = new int[0];

    final LeafReader leaf;

    /** The entries of the rows that were read last. */
    int[] repetitionLevels = NO_LEVELS;

    int[] definitionLevels = NO_LEVELS;
    int entryCount;
    int minDefinitionLevel;

    private final List<Vector> valueParts = new ArrayList<>();
    private final int[] blockRepetitionLevels;
    private final int[] blockDefinitionLevels;
    private int blockIndex;
    private int blockEnd;
    private @Nullable DataPage page;
    /** The entries of the current page that come after the block. */
    private int undecodedCount;
    /** The values of the consumed entries that the page's decoder has not yet passed. */
    private int pendingValueCount;

    private int nextRow;
    /** Whether the next entries may be the end of the row before nextRow. */
    private boolean mayBeInsideRow;

    /** @param leafCount the number of leaves that are read from the column of leaf */
    EntryReader(LeafReader leaf, int leafCount) {
        this.leaf = leaf;
        int blockEntryCount = chooseBlockEntryCount(leafCount);
        blockRepetitionLevels = new int[blockEntryCount];
        blockDefinitionLevels = new int[blockEntryCount];
    }

    /** Returns getRetainedBytes of a new reader. */
    static long getInitialBytes(int leafCount) {
        return LeafReader.OBJECT_BYTES + 2L * Integer.BYTES * chooseBlockEntryCount(leafCount);
    }

    private static int chooseBlockEntryCount(int leafCount) {
        return Integer.highestOneBit(
                Math.clamp(COLUMN_BLOCK_ENTRY_COUNT / leafCount, MIN_BLOCK_ENTRY_COUNT, MAX_BLOCK_ENTRY_COUNT));
    }

    /** Call when the next page of leaf has been set. firstRow is the number of rows that start before it. */
    void resetPosition(int firstRow) {
        page = null;
        blockIndex = 0;
        blockEnd = 0;
        undecodedCount = 0;
        pendingValueCount = 0;
        nextRow = firstRow;
        mayBeInsideRow = firstRow > 0;
    }

    /** Loads the entries of rowCount rows from firstRow, which is past the rows of earlier calls. */
    void readRows(int firstRow, int rowCount) {
        entryCount = 0;
        minDefinitionLevel = Integer.MAX_VALUE;
        valueParts.clear();
        int soughtRow = leaf.getPages().seekPage(firstRow);
        if (soughtRow >= 0) {
            resetPosition(soughtRow);
        }
        if (leaf.column.repetitionLevel() == 0) {
            skipPages(firstRow);
        } else if (mayBeInsideRow) {
            consumeRows(0, false);
            mayBeInsideRow = false;
        }
        if (firstRow > nextRow) {
            consumeRows(firstRow - nextRow, false);
        }
        consumeRows(rowCount, true);
    }

    /** Returns the values of the loaded entries, without NULLs. */
    Vector takeValues() {
        if (valueParts.size() == 1) {
            return valueParts.removeFirst();
        }
        VectorBuilder builder = VectorBuilder.create(
                leaf.type, valueParts.stream().mapToInt(Vector::size).sum());
        valueParts.forEach(builder::appendVector);
        valueParts.clear();
        return builder.build();
    }

    long getRetainedBytes() {
        return LeafReader.OBJECT_BYTES + 2L * Integer.BYTES * (blockDefinitionLevels.length + repetitionLevels.length);
    }

    /** Where each entry is a row, the pages before targetRow need no decompression. */
    private void skipPages(int targetRow) {
        while (targetRow - nextRow >= undecodedCount + (long) blockEnd - blockIndex) {
            nextRow += undecodedCount + blockEnd - blockIndex;
            blockIndex = blockEnd;
            undecodedCount = leaf.getPages().advancePage(nextRow);
            page = null;
        }
    }

    private void consumeRows(int rowCount, boolean keepsEntries) {
        boolean isRepeated = leaf.column.repetitionLevel() > 0;
        int remainingRowCount = rowCount;
        while ((remainingRowCount > 0 || isRepeated)
                && loadBlock(keepsEntries, nextRow + rowCount - remainingRowCount)) {
            checkFormat(
                    rowCount == 0 || remainingRowCount < rowCount || blockRepetitionLevels[blockIndex] == 0,
                    "a row starts inside a list");
            int end = blockIndex;
            if (isRepeated) {
                for (int[] levels = blockRepetitionLevels; end < blockEnd; end++) {
                    int rowStartCount = (levels[end] - 1) >>> 31;
                    if (rowStartCount > remainingRowCount) {
                        break;
                    }
                    remainingRowCount -= rowStartCount;
                }
            } else {
                end += Math.min(blockEnd - blockIndex, remainingRowCount);
                remainingRowCount -= end - blockIndex;
            }
            consumeEntries(end, keepsEntries);
            if (end < blockEnd
                    || (remainingRowCount == 0
                            && undecodedCount == 0
                            && leaf.getPages().hasAlignedPages())) {
                break;
            }
        }
        checkFormat(remainingRowCount == 0, "a column has fewer rows than its row group");
        consumeValues(keepsEntries);
        nextRow += rowCount;
    }

    private void consumeEntries(int end, boolean keepsEntries) {
        int valueLevel = leaf.column.valueLevel();
        int valueCount = 0;
        int minLevel = valueLevel;
        for (int index = blockIndex; index < end; index++) {
            valueCount += ((blockDefinitionLevels[index] ^ valueLevel) - 1) >>> 31;
            minLevel = Math.min(minLevel, blockDefinitionLevels[index]);
        }
        pendingValueCount += valueCount;
        if (keepsEntries) {
            reserveEntries(entryCount + end - blockIndex);
            System.arraycopy(blockRepetitionLevels, blockIndex, repetitionLevels, entryCount, end - blockIndex);
            System.arraycopy(blockDefinitionLevels, blockIndex, definitionLevels, entryCount, end - blockIndex);
            entryCount += end - blockIndex;
            minDefinitionLevel = Math.min(minDefinitionLevel, minLevel);
        }
        blockIndex = end;
    }

    private void reserveEntries(int requiredCount) {
        checkFormat(
                requiredCount <= MAX_ENTRY_COUNT, "the lists in one batch of rows have more than 33,554,432 elements");
        if (requiredCount > repetitionLevels.length) {
            int capacity = Math.clamp(2L * repetitionLevels.length, requiredCount, MAX_ENTRY_COUNT);
            repetitionLevels = Arrays.copyOf(repetitionLevels, capacity);
            definitionLevels = Arrays.copyOf(definitionLevels, capacity);
        }
    }

    private void consumeValues(boolean keepsValues) {
        if (pendingValueCount > 0) {
            ValueDecoder decoder = Objects.requireNonNull(page).values();
            if (keepsValues) {
                valueParts.add(decoder.readValues(pendingValueCount));
            } else {
                decoder.skipValues(pendingValueCount);
            }
            pendingValueCount = 0;
        }
    }

    /** Returns false at the end of the chunk, and otherwise leaves an entry at blockIndex. */
    private boolean loadBlock(boolean keepsValues, int startedRowCount) {
        if (blockIndex < blockEnd) {
            return true;
        }
        PageReader pages = leaf.getPages();
        while (undecodedCount == 0) {
            consumeValues(keepsValues);
            if (!pages.hasNextPage()) {
                return false;
            }
            undecodedCount = pages.advancePage(startedRowCount);
            page = null;
        }
        page = page == null ? pages.loadPage() : page;
        blockIndex = 0;
        blockEnd = Math.min(undecodedCount, blockDefinitionLevels.length);
        undecodedCount -= blockEnd;
        decodeLevels(page.repetitionLevels(), blockRepetitionLevels, leaf.column.repetitionLevel());
        decodeLevels(page.definitionLevels(), blockDefinitionLevels, leaf.column.valueLevel());
        return true;
    }

    private void decodeLevels(HybridDecoder decoder, int[] levels, int maxLevel) {
        if (maxLevel > 0) {
            decoder.readValues(levels, blockEnd);
            int signs = 0;
            for (int index = 0; index < blockEnd; index++) {
                signs |= maxLevel - levels[index];
            }
            checkFormat(signs >= 0, "a level exceeds the maximum of its column");
        }
    }
}
