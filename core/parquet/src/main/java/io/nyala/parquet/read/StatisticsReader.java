package io.nyala.parquet.read;

import com.google.protobuf.ByteString;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.encoding.ByteCursor;
import io.nyala.parquet.encoding.ValueDecoders;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.parquet.footer.PhysicalFormat;
import io.nyala.parquet.footer.ThriftReader;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;

/** Interprets the statistics of one column. Whatever is ambiguous or inconsistent counts as unknown. */
final class StatisticsReader {
    /** The other formats have no defined order, or one that some writers implemented wrongly. */
    private static final Set<PhysicalFormat> ORDERED_FORMATS = EnumSet.of(
            PhysicalFormat.NATIVE,
            PhysicalFormat.UNSIGNED_8,
            PhysicalFormat.UNSIGNED_16,
            PhysicalFormat.MASKED_UNSIGNED,
            PhysicalFormat.UNSIGNED_32,
            PhysicalFormat.UNSIGNED_64,
            PhysicalFormat.MILLISECONDS,
            PhysicalFormat.NANOSECONDS);

    private static final int NANOS_PER_MICRO = 1000;

    private final FileColumn.Leaf column;
    private final DataType type;
    private final ValueConverter converter;

    StatisticsReader(FileColumn.Leaf column, DataType type, ValueConverter converter) {
        this.column = column;
        this.type = type;
        this.converter = converter;
    }

    ValueBounds getChunkBounds(ColumnChunk chunk, int rowCount) {

        if (chunk.nullCount() == rowCount && chunk.minimum() == null) {
            return ValueBounds.ONLY_NULL;
        }
        return createBounds(chunk, chunk.minimum(), chunk.maximum(), chunk.nullCount());
    }

    /** Returns an empty list if the chunk has no consistent page index. */
    List<ValueBounds.OfPage> readPageBounds(ParquetInput input, ColumnChunk chunk, int rowCount, ByteWindow window) {
        if (chunk.columnIndexLength() == 0) {
            return List.of();
        }
        List<PageLocation> locations = PageLocations.readOffsetIndex(input, chunk, window);
        if (!window.containsRange(chunk.columnIndexPosition(), chunk.columnIndexLength())) {
            input.loadWindow(window, chunk.columnIndexPosition(), chunk.columnIndexLength());
        }
        ColumnIndex index = new ColumnIndex();
        ThriftReader.parseStructure(
                index, window.getBytes(), window.getIndex(chunk.columnIndexPosition()), chunk.columnIndexLength());
        return combineIndexes(chunk, index, locations, rowCount);
    }

    private List<ValueBounds.OfPage> combineIndexes(
            ColumnChunk chunk, ColumnIndex index, List<PageLocation> locations, int rowCount) {
        int pageCount = locations.size();
        if (index.getNull_pagesSize() != pageCount
                || index.getMin_valuesSize() != pageCount
                || index.getMax_valuesSize() != pageCount) {
            return List.of();
        }
        List<ValueBounds.OfPage> pages = new ArrayList<>();
        for (int page = 0; page < pageCount; page++) {
            long firstRow = locations.get(page).getFirst_row_index();
            long endRow = page + 1 < pageCount ? locations.get(page + 1).getFirst_row_index() : rowCount;
            if ((page == 0 && firstRow != 0) || endRow < firstRow || endRow > rowCount) {
                return List.of();
            }
            long nullCount = index.getNull_countsSize() == pageCount && chunk.nullCount() >= 0
                    ? index.getNull_counts().get(page)
                    : -1;
            ValueBounds bounds;
            if (index.getNull_pages().get(page)) {
                // parquet-java also sets this flag, with a negative count, on pages for which it has no statistics.
                bounds = nullCount == endRow - firstRow ? ValueBounds.ONLY_NULL : ValueBounds.UNKNOWN;
            } else {
                bounds = createBounds(
                        chunk,
                        copyBytes(index.getMin_values().get(page)),
                        copyBytes(index.getMax_values().get(page)),
                        nullCount);
            }
            pages.add(new ValueBounds.OfPage((int) firstRow, (int) endRow, bounds));
        }
        return pages;
    }

    private ValueBounds createBounds(
            ColumnChunk chunk, byte @Nullable [] minimumBytes, byte @Nullable [] maximumBytes, long nullCount) {
        ValueBounds bounds = ValueBounds.ofStatistics(
                type, decodeBound(minimumBytes, false), decodeBound(maximumBytes, true), nullCount != 0);
        Object minimum = bounds.minimum();
        if (minimum != null && isReordered(minimum)) {
            return new ValueBounds(null, null, nullCount != 0, true);
        }
        // Float bounds may leave out NaN, which SQL orders above every number.
        boolean mayOmitNaN = column.scalar().type().kind().isFloatingPoint() && !chunk.boundsExcludeNaN();
        return mayOmitNaN ? new ValueBounds(minimum, null, nullCount != 0, true) : bounds;
    }

    /** Rebasing timestamps from the hybrid calendar does not keep their order where the offsets or leap days differ. */
    private boolean isReordered(Object minimum) {
        return column.scalar().hybridCalendarZone() != null
                && column.scalar().type().kind() != TypeKind.DATE
                && (Long) minimum < HybridCalendar.FIRST_COMMON_MICROS;
    }

    private @Nullable Object decodeBound(byte @Nullable [] bytes, boolean isMaximum) {
        ScalarType scalar = column.scalar();
        if (bytes == null
                || !ORDERED_FORMATS.contains(scalar.format())
                || type.kind() == TypeKind.CHAR
                || scalar.losesUnit(type)) {
            return null;
        } else if (type.getPhysicalType() == PhysicalType.BYTES) {
            return ByteString.copyFrom(bytes);
        } else if (bytes.length != Math.max(1, scalar.valueBytes())) {
            return null;
        }
        ByteCursor input =
                new ByteCursor(Arrays.copyOf(bytes, bytes.length + ByteCursor.PADDING_BYTES), 0, bytes.length);
        FlatVector physical = ValueDecoders.createDecoder(Encoding.PLAIN, scalar.physicalType(), bytes.length, input, 1)
                .readValues(1)
                .toFlat();
        try {
            long unsignedMaximum = LogicalValues.getUnsignedMaximum(scalar);
            if (physical instanceof LongVector longs
                    && unsignedMaximum > 0
                    && (longs.values()[0] & ~unsignedMaximum) != 0) {
                return null;
            } else if (physical instanceof LongVector longs
                    && (scalar.format() == PhysicalFormat.NANOSECONDS
                            || scalar.durationUnit() == TimeUnit.NANOSECONDS)) {
                // A truncated bound would decide the conditions for a value that the type cannot hold.
                long nanos = longs.values()[0];
                longs.values()[0] = Math.multiplyExact(
                        isMaximum ? Math.ceilDiv(nanos, NANOS_PER_MICRO) : Math.floorDiv(nanos, NANOS_PER_MICRO),
                        NANOS_PER_MICRO);
            }
            Object value = converter.convertValues(physical).getValue(type, 0);
            return value instanceof Double number && number.isNaN() ? null : value;
        } catch (ArithmeticException e) {
            // A bound need not be a value of the column, so it may overflow the table's type.
            return null;
        }
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        return ByteString.copyFrom(buffer.duplicate()).toByteArray();
    }
}
