package io.nyala.parquet.read;

import io.nyala.parquet.encoding.DictionaryIdDecoder;
import io.nyala.parquet.read.PageReader.DataPage;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.kernel.Selection;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a column that has one value or NULL per row. A page without a selected row is never decompressed. */
final class ScalarChunkReader implements ChunkReader {
    /** If at most one in this many rows is selected, copying their text costs less than a new array for the page. */
    private static final int MIN_ROWS_PER_COPIED_TEXT = 8;

    private final PageReader pages;
    private final DataType type;
    private final int valueLevel;
    private final NullMerger nullMerger;
    private final ArrayPool pool;
    private final boolean allowsTransientVectors;
    private @Nullable DataPage page;
    private long pageEndRow;

    /** The row at which the decoders of the current page stand. */
    private int decoderRow;

    /** Copies of the decoders of the current page for matchRows, which stand at matchRow. */
    private @Nullable DataPage matchPage;

    private @Nullable DictionaryIdDecoder matchIds;
    private int matchRow;

    ScalarChunkReader(PageReader pages, DataType type, int valueLevel, NullMerger nullMerger, ReadBuffers buffers) {
        pool = buffers.pool;
        allowsTransientVectors = buffers.allowsTransientVectors;
        this.pages = pages;
        this.type = type;
        this.valueLevel = valueLevel;
        this.nullMerger = nullMerger;
    }

    @Override
    public Vector readRows(int firstRow, Selection selection) {
        pages.setRetryRow(firstRow);
        seekPage(firstRow + selection.getFirstRow());
        loadPage(selection);
        if (decoderRow <= firstRow && (long) firstRow + selection.getRowCount() <= pageEndRow && selection.isDense()) {
            return copyText(readFromPage(firstRow, selection), allowsTransientVectors);
        }
        int[] selectedRows = selection.getRows();
        int selectedCount = selection.getSize();
        if (decoderRow <= firstRow && firstRow + selectedRows[selectedCount - 1] < pageEndRow) {
            return copyText(
                    readFromPage(firstRow, Selection.ofRows(selectedRows, selectedCount)), allowsTransientVectors);
        }
        List<Vector> parts = new ArrayList<>();
        for (int index = 0; index < selectedCount; ) {
            int partOffset = selectedRows[index];
            seekPage(firstRow + partOffset);
            loadPage(selection);
            int[] partRows = new int[(int) Math.min(selectedCount - index, pageEndRow - firstRow - partOffset)];
            int partCount = 0;
            for (; index < selectedCount && firstRow + selectedRows[index] < pageEndRow; index++) {
                partRows[partCount++] = selectedRows[index] - partOffset;
            }
            parts.add(copyText(readFromPage(firstRow + partOffset, Selection.ofRows(partRows, partCount)), false));
        }
        return parts.size() == 1 ? parts.getFirst() : concatenateParts(parts, selectedCount);
    }

    @Override
    public void rewindToCheckpoint() {
        pageEndRow = pages.rewindToCheckpoint();
    }

    /** See ColumnReader.countEncodedRows. */
    int countEncodedRows(int firstRow) {
        pages.setRetryRow(firstRow);
        seekPage(firstRow);
        return loadPage().values() instanceof DictionaryIdDecoder ids && ids.canMatchIds()
                ? Math.clamp(pageEndRow - firstRow, 0, Integer.MAX_VALUE)
                : 0;
    }

    FlatVector getPageDictionary() {
        FlatVector dictionary = ((DictionaryIdDecoder) loadPage().values()).getDictionary();
        return valueLevel > 0 ? nullMerger.getNullableDictionary(dictionary) : dictionary;
    }

    /** See ColumnReader.matchRows. */
    void matchRows(int firstRow, int rowCount, byte[] entryFlags, long[] bits) {
        if (matchPage == null) {
            DataPage current = loadPage();
            matchIds = ((DictionaryIdDecoder) current.values()).copyDecoder(matchIds);
            matchPage = new DataPage(
                    current.repetitionLevels(), current.definitionLevels().copyDecoder(), matchIds);
            matchRow = decoderRow;
        }
        DictionaryIdDecoder ids = Objects.requireNonNull(matchIds);
        if (firstRow < matchRow) {
            throw new IllegalArgumentException("firstRow " + firstRow + " has already been read or matched");
        }
        skipRows(matchPage, firstRow - matchRow);
        matchRow = firstRow + rowCount;
        if (valueLevel > 0 && !matchPage.definitionLevels().skipRepeatedValue(valueLevel, rowCount)) {
            nullMerger.matchNullableIds(matchPage.definitionLevels(), ids, valueLevel, rowCount, entryFlags, bits);
        } else {
            ids.readMatches(entryFlags, bits, rowCount);
        }
    }

    private DataPage loadPage() {
        page = page == null ? pages.loadPage(allowsTransientVectors) : page;
        return page;
    }

    /** @param selection the first one that is read from the page */
    private void loadPage(Selection selection) {
        if (page == null) {
            page = pages.loadPage(allowsTransientVectors
                    || selection.getSize() <= selection.getRowCount() / MIN_ROWS_PER_COPIED_TEXT);
        }
    }

    /** Returns values, which come from the current page, or a copy if they are transient and may not be. */
    private Vector copyText(Vector values, boolean mayBeTransient) {
        if (mayBeTransient || !pages.hasTransientText()) {
            return values;
        }
        VectorBuilder builder = VectorBuilder.create(type, values.size());
        builder.appendVector(values);
        return builder.build();
    }

    private void skipRows(DataPage decoders, int rowCount) {
        if (rowCount > 0) {
            decoders.values()
                    .skipValues(
                            valueLevel > 0
                                    ? decoders.definitionLevels().skipAndCountValue(valueLevel, rowCount)
                                    : rowCount);
        }
    }

    private void seekPage(int row) {
        int soughtRow = row >= pageEndRow ? pages.seekPage(row) : -1;
        pageEndRow = soughtRow < 0 ? pageEndRow : soughtRow;
        while (row >= pageEndRow) {
            decoderRow = (int) pageEndRow;
            pageEndRow += pages.advancePage(decoderRow);
            page = null;
            matchPage = null;
        }
    }

    /** All rows of selection are in the current page. */
    private Vector readFromPage(int firstRow, Selection selection) {
        DataPage current = loadPage();
        skipRows(current, firstRow - decoderRow);
        decoderRow = firstRow + selection.getRowCount();
        if (valueLevel > 0 && !current.definitionLevels().skipRepeatedValue(valueLevel, selection.getRowCount())) {
            return nullMerger.readNullableValues(current, valueLevel, selection, pool);
        }
        return nullMerger.shareDictionary(current.values().readSelection(selection));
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
