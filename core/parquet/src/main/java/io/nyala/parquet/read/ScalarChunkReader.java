package io.nyala.parquet.read;

import io.nyala.parquet.read.PageReader.DataPage;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a column that has one value or NULL per row. A page without a selected row is never decompressed. */
final class ScalarChunkReader implements ChunkReader {
    private final PageReader pages;
    private final DataType type;
    private final int valueLevel;
    private final NullMerger nullMerger;
    private @Nullable DataPage page;
    private long pageEndRow;

    /** The row at which the decoders of the current page stand. */
    private int decoderRow;

    ScalarChunkReader(PageReader pages, DataType type, int valueLevel, NullMerger nullMerger) {
        this.pages = pages;
        this.type = type;
        this.valueLevel = valueLevel;
        this.nullMerger = nullMerger;
    }

    @Override
    public Vector readRows(int firstRow, int[] selectedRows, int selectedCount) {
        pages.setRetryRow(firstRow);
        seekPage(firstRow + selectedRows[0]);
        if (decoderRow <= firstRow && firstRow + selectedRows[selectedCount - 1] < pageEndRow) {
            return readFromPage(firstRow, selectedRows, selectedCount);
        }
        List<Vector> parts = new ArrayList<>();
        for (int index = 0; index < selectedCount; ) {
            int partOffset = selectedRows[index];
            seekPage(firstRow + partOffset);
            int[] partRows = new int[(int) Math.min(selectedCount - index, pageEndRow - firstRow - partOffset)];
            int partCount = 0;
            for (; index < selectedCount && firstRow + selectedRows[index] < pageEndRow; index++) {
                partRows[partCount++] = selectedRows[index] - partOffset;
            }
            parts.add(readFromPage(firstRow + partOffset, partRows, partCount));
        }
        return parts.size() == 1 ? parts.getFirst() : concatenateParts(parts, selectedCount);
    }

    @Override
    public void rewindToCheckpoint() {
        pageEndRow = pages.rewindToCheckpoint();
    }

    private void seekPage(int row) {
        int soughtRow = row >= pageEndRow ? pages.seekPage(row) : -1;
        pageEndRow = soughtRow < 0 ? pageEndRow : soughtRow;
        while (row >= pageEndRow) {
            decoderRow = (int) pageEndRow;
            pageEndRow += pages.advancePage(decoderRow);
            page = null;
        }
    }

    /** Reads up to the last selected row, which is in the current page. */
    private Vector readFromPage(int firstRow, int[] selectedRows, int selectedCount) {
        DataPage current = page == null ? pages.loadPage() : page;
        page = current;
        int skippedCount = firstRow - decoderRow;
        if (skippedCount > 0) {
            current.values()
                    .skipValues(
                            valueLevel > 0
                                    ? current.definitionLevels().skipAndCountValue(valueLevel, skippedCount)
                                    : skippedCount);
        }
        int rowCount = selectedRows[selectedCount - 1] + 1;
        decoderRow = firstRow + rowCount;
        if (valueLevel > 0 && !current.definitionLevels().skipRepeatedValue(valueLevel, rowCount)) {
            return nullMerger.readNullableValues(current, valueLevel, rowCount, selectedRows, selectedCount);
        }
        return nullMerger.shareDictionary(
                selectedCount == rowCount
                        ? current.values().readValues(rowCount)
                        : current.values().readSelectedValues(rowCount, selectedRows, selectedCount));
    }

    private Vector concatenateParts(List<Vector> parts, int rowCount) {
        FlatVector dictionary = findSharedDictionary(parts);
        if (dictionary == null) {
            VectorBuilder builder = VectorBuilder.create(type, rowCount);
            parts.forEach(builder::appendVector);
            return builder.build();
        }
        int[] ids = new int[rowCount];
        int row = 0;
        for (Vector part : parts) {
            System.arraycopy(((DictionaryVector) part).ids(), 0, ids, row, part.size());
            row += part.size();
        }
        return new DictionaryVector(dictionary, ids, rowCount);
    }

    /** A chunk has one dictionary, with or without a final NULL entry, so the largest fits all ids. */
    private static @Nullable FlatVector findSharedDictionary(List<Vector> parts) {
        FlatVector dictionary = null;
        for (Vector part : parts) {
            if (!(part instanceof DictionaryVector vector)) {
                return null;
            }
            if (dictionary == null || vector.dictionary().size() > dictionary.size()) {
                dictionary = vector.dictionary();
            }
        }
        return dictionary;
    }
}
