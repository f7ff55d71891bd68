package io.nyala.parquet.read;

import static io.nyala.parquet.ParquetFormatException.checkFormat;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.read.PageReader.DataPage;
import io.nyala.vector.Batch;
import io.nyala.vector.DataType;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a list of scalars as boxed arrays. An entry is one pair of levels; a row's entries may span pages. */
final class ListChunkReader implements ChunkReader {
    private static final int MAX_ELEMENT_COUNT = 1 << 24;

    private final PageReader pages;
    private final FileColumn.Supported column;
    private final DataType type;
    private final int[] repetitionLevels = new int[Batch.TARGET_ROW_COUNT];
    private final int[] definitionLevels = new int[Batch.TARGET_ROW_COUNT];
    private @Nullable DataPage page;
    private @Nullable Vector values;
    private int unreadEntryCount;
    private int entryCount;
    private int entryIndex;
    private int valueIndex;
    private int nextRow;

    ListChunkReader(PageReader pages, FileColumn.Supported column, DataType type) {
        this.pages = pages;
        this.column = column;
        this.type = type;
    }

    @Override
    public Vector readRows(int firstRow, int[] selectedRows, int selectedCount) {
        VectorBuilder builder = VectorBuilder.create(type, selectedCount);
        for (int index = 0; index < selectedCount; index++) {
            while (nextRow < firstRow + selectedRows[index]) {
                readList();
            }
            builder.appendValue(readList());
        }
        return builder.build();
    }

    private @Nullable List<Object> readList() {
        checkFormat(hasEntry() && repetitionLevels[entryIndex] == 0, "a list column has fewer rows than its row group");
        nextRow++;
        if (definitionLevels[entryIndex] < column.elementLevel()) {
            return definitionLevels[entryIndex++] == column.elementLevel() - 1 ? List.of() : null;
        }
        List<Object> elements = new ArrayList<>();
        do {
            checkFormat(elements.size() < MAX_ELEMENT_COUNT, "a list has more than 16,777,216 elements");
            elements.add(
                    definitionLevels[entryIndex++] == column.valueLevel()
                            ? Objects.requireNonNull(values).getValue(type.getElementType(), valueIndex++)
                            : null);
        } while (hasEntry() && repetitionLevels[entryIndex] != 0);
        return Collections.unmodifiableList(elements);
    }

    private boolean hasEntry() {
        while (entryIndex == entryCount) {
            if (unreadEntryCount > 0) {
                decodeEntries(Objects.requireNonNull(page));
            } else if (pages.hasNextPage()) {
                unreadEntryCount = pages.advancePage();
                page = unreadEntryCount == 0 ? null : pages.loadPage();
            } else {
                return false;
            }
        }
        return true;
    }

    private void decodeEntries(DataPage current) {
        entryCount = Math.min(unreadEntryCount, repetitionLevels.length);
        unreadEntryCount -= entryCount;
        current.repetitionLevels().readValues(repetitionLevels, entryCount);
        current.definitionLevels().readValues(definitionLevels, entryCount);
        int valueCount = 0;
        for (int index = 0; index < entryCount; index++) {
            valueCount += definitionLevels[index] == column.valueLevel() ? 1 : 0;
        }
        values = current.values().readValues(valueCount);
        entryIndex = 0;
        valueIndex = 0;
    }
}
