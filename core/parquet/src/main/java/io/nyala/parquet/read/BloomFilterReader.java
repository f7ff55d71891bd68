package io.nyala.parquet.read;

import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.encoding.BloomFilter;
import io.nyala.parquet.footer.BloomFilterLocation;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileColumn.ScalarType;
import io.nyala.parquet.footer.PhysicalFormat;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.HexFormat;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Tests values of a table column against the Bloom filters of a file column. Confined to one thread at a time. */
final class BloomFilterReader {
    /** Reading one block of a filter costs about as much as reading this many adjacent bytes. */
    private static final int PROBE_COST_BYTES = 8 * 1024;

    private static final int SEEK_COST_BYTES = 256 * 1024;

    private final ScalarType scalar;
    private final ReadBuffers buffers;
    private final byte[] numberBytes = new byte[Long.BYTES];

    private BloomFilterReader(ScalarType scalar, ReadBuffers buffers) {
        this.scalar = scalar;
        this.buffers = buffers;
    }

    /** Returns null unless equal values of type come from equal physical values, which the type's vectors still hold. */
    static @Nullable BloomFilterReader createReader(FileColumn.Leaf column, DataType type, ReadBuffers buffers) {
        ScalarType scalar = column.scalar();
        DataType source = scalar.type();
        boolean isNumber = scalar.physicalType() == Type.INT32 || scalar.physicalType() == Type.INT64;
        boolean isSameNumber = (source.kind().isInteger() && type.kind().isInteger())
                || (source.kind() == type.kind() && source.scale() == type.scale() && isFixedWidth(type));
        boolean isUsable = switch (scalar.format()) {
            case NATIVE ->
                isNumber
                        ? isSameNumber
                        : type.kind() == TypeKind.TEXT
                                || type.kind() == TypeKind.VARCHAR
                                || type.kind() == TypeKind.BYTEA;
            case UNSIGNED_32, UNSIGNED_64 -> isSameNumber;
            case UUID -> true;
            default -> false;
        };
        return isUsable && scalar.hybridCalendarZone() == null && !scalar.losesUnit(type)
                ? new BloomFilterReader(scalar, buffers)
                : null;
    }

    /**
     * Returns whether the filter's answer for some value that is not NULL is expectedAnswer. A chunk without a usable
     * filter may contain every value.
     */
    boolean findAnswer(ParquetInput input, ColumnChunk chunk, FlatVector values, boolean expectedAnswer) {
        ByteWindow window = buffers.filterWindow;
        BloomFilterLocation location = chunk.bloomFilter();
        if (location != buffers.filterInWindow) {
            window.clearRange();
            buffers.filterInWindow = location;
        }
        BloomFilterLocation.Bits bits = location == null ? null : location.findBits(input, window);
        if (bits == null || bits.sizeBytes() == 0) {
            return expectedAnswer;
        }
        try {
            return testValues(input, bits, values, expectedAnswer);
        } catch (UncachedRangeException e) {
            // One disk read of the whole filter is faster than one for each value.
            throw bits.sizeBytes() <= (values.size() - 1L) * SEEK_COST_BYTES
                    ? new UncachedRangeException(ByteRange.ofLength(bits.position(), bits.sizeBytes()))
                    : e;
        }
    }

    private boolean testValues(
            ParquetInput input, BloomFilterLocation.Bits bits, FlatVector values, boolean expectedAnswer) {
        ByteWindow window = buffers.filterWindow;
        if (bits.sizeBytes() <= (long) values.size() * PROBE_COST_BYTES) {
            loadRange(input, bits.position(), bits.sizeBytes());
        }
        for (int row = 0; row < values.size(); row++) {
            if (!values.isNull(row)) {
                long hash = hashValue(values, row);
                long position = bits.position() + BloomFilter.getBlockOffset(hash, bits.sizeBytes());
                loadRange(input, position, BloomFilter.BLOCK_BYTES);
                if (BloomFilter.testBlock(window.getBytes(), window.getIndex(position), hash) == expectedAnswer) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isFixedWidth(DataType type) {
        return type.kind() != TypeKind.NUMERIC || type.isFixedNumeric();
    }

    private void loadRange(ParquetInput input, long position, int length) {
        if (!buffers.filterWindow.containsRange(position, length)) {
            input.loadWindow(buffers.filterWindow, position, length);
            buffers.readByteCount += length;
        }
    }

    private long hashValue(FlatVector values, int row) {
        if (values instanceof BytesVector text && scalar.format() == PhysicalFormat.UUID) {
            byte[] bytes = HexFormat.of().parseHex(text.getString(row).replace("-", ""));
            return BloomFilter.hashBytes(bytes, 0, bytes.length);
        } else if (values instanceof BytesVector bytes) {
            return BloomFilter.hashBytes(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
        }
        long number = values instanceof Int128Vector wide ? wide.low()[row] : ((LongVector) values).values()[row];
        return BloomFilter.hashNumber(number, scalar.valueBytes(), numberBytes);
    }
}
