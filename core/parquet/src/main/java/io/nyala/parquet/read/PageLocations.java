package io.nyala.parquet.read;

import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.ThriftReader;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;

/** The position and first row of each data page of a column chunk, from its offset index. Immutable. */
final class PageLocations {
    /** Both arrays are strictly ascending, and have a last element for the end of the chunk. */
    private final long[] positions;

    private final int[] firstRows;

    private PageLocations(long[] positions, int[] firstRows) {
        this.positions = positions;
        this.firstRows = firstRows;
    }

    /** Returns null unless the index lists adjacent pages that end with chunk, and divides rowCount rows among them. */
    static @Nullable PageLocations readLocations(
            ParquetInput input, ColumnChunk chunk, int rowCount, ByteWindow window) {
        List<PageLocation> pages;
        try {
            pages = readOffsetIndex(input, chunk, window);
        } catch (ParquetFormatException _) {
            return null;
        }
        long[] positions = new long[pages.size() + 1];
        int[] firstRows = new int[positions.length];
        positions[pages.size()] = chunk.position() + chunk.length();
        firstRows[pages.size()] = rowCount;
        for (int index = pages.size() - 1; index >= 0; index--) {
            PageLocation page = pages.get(index);
            if (page.getCompressed_page_size() <= 0
                    || page.getOffset() != positions[index + 1] - page.getCompressed_page_size()
                    || page.getFirst_row_index() < 0
                    || page.getFirst_row_index() >= firstRows[index + 1]) {
                return null;
            }
            positions[index] = page.getOffset();
            firstRows[index] = (int) page.getFirst_row_index();
        }
        return firstRows[0] == 0 && positions[0] >= chunk.position() ? new PageLocations(positions, firstRows) : null;
    }

    static List<PageLocation> readOffsetIndex(ParquetInput input, ColumnChunk chunk, ByteWindow window) {
        OffsetIndex index = new OffsetIndex();
        input.loadWindow(window, chunk.offsetIndexPosition(), chunk.offsetIndexLength());
        ThriftReader.parseStructure(
                index, window.getBytes(), window.getIndex(chunk.offsetIndexPosition()), chunk.offsetIndexLength());
        return index.getPage_locations();
    }

    int getPageCount() {
        return positions.length - 1;
    }

    long getPosition(int pageIndex) {
        return positions[pageIndex];
    }

    int getFirstRow(int pageIndex) {
        return firstRows[pageIndex];
    }

    int findPageIndex(int row) {
        int searchResult = Arrays.binarySearch(firstRows, row);
        return searchResult >= 0 ? searchResult : -searchResult - 2;
    }

    /** Returns the end of the data or dictionary page that contains position. */
    long findPageEnd(long position) {
        int searchResult = Arrays.binarySearch(positions, position);
        return positions[searchResult >= 0 ? searchResult + 1 : -searchResult - 1];
    }

    /** Adds the pages that contain a selected row from firstRow on, until they have maxBytes. */
    void addPageRanges(RowSelection rows, int firstRow, long maxBytes, List<ByteRange> ranges) {
        long byteCount = 0;
        for (int row = rows.findNextRow(firstRow); row != RowSelection.NO_ROW && byteCount < maxBytes; ) {
            int pageIndex = findPageIndex(row);
            ranges.add(new ByteRange(positions[pageIndex], positions[pageIndex + 1]));
            byteCount += ranges.getLast().getLength();
            row = rows.findNextRow(firstRows[pageIndex + 1]);
        }
    }
}
