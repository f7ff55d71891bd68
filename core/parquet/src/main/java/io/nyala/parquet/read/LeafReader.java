package io.nyala.parquet.read;

import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn.Leaf;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.vector.type.DataType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The converter, buffers and open pages of one leaf of a column. */
final class LeafReader {
    /** The objects that read one leaf, without their arrays: readers, decoders, a page header and a vector. */
    static final long OBJECT_BYTES = 1536;

    final Leaf column;
    final DataType type;
    final ReadBuffers buffers = new ReadBuffers();
    private final ValueConverter converter;
    private @Nullable PageReader pages;

    /** type must hold every value of column. */
    LeafReader(Leaf column, DataType type, boolean requiresExactValues) {
        this.column = column;
        this.type = type;
        ValueConverter found = Objects.requireNonNull(ValueConverter.findConverter(column.scalar(), type));
        converter = requiresExactValues ? found.requireExactValues() : found;
    }

    /** @param seeksPages whether to find pages by the offset index, if canSeek */
    PageReader openPages(ParquetInput input, RowGroup rowGroup, boolean verifiesCrc, boolean seeksPages) {
        PageReader previous = pages;
        pages = new PageReader(column, converter, buffers, input, rowGroup, verifiesCrc);
        if (seeksPages && canSeek(rowGroup)) {
            pages.enableSeeks(previous);
        }
        return pages;
    }

    /** The page headers of a repeated leaf have no row counts, so they cannot confirm another writer's offset index. */
    boolean canSeek(RowGroup rowGroup) {
        return getChunk(rowGroup).offsetIndexLength() > 0
                && (column.repetitionLevel() == 0 || rowGroup.isWrittenByNyala());
    }

    boolean verifyOffsetIndex(ParquetInput input, RowGroup rowGroup) {
        return !canSeek(rowGroup)
                || new PageReader(column, converter, new ReadBuffers(), input, rowGroup, false).verifyLocations();
    }

    PageReader getPages() {
        return Objects.requireNonNull(pages);
    }

    ColumnChunk getChunk(RowGroup rowGroup) {
        return rowGroup.chunks().get(column.chunkIndex());
    }
}
