package io.nyala.vector.codec;

import com.google.protobuf.UnsafeByteOperations;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one batch in the format of BatchCodec. Malformed input throws an unchecked exception. */
final class BatchDecoder {
    /** Bounds the allocation for a column, which precedes the reading of its values. */
    private static final int MAX_ROW_COUNT = 1 << 24;

    private static final int MAX_ELEMENT_COUNT = Integer.MAX_VALUE / Long.BYTES;

    private final ByteBuffer input;
    private byte[] blockBytes = new byte[0];

    BatchDecoder(ByteBuffer bytes) {
        input = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    Batch decodeBatch() {
        int rowCount = Objects.checkIndex(input.getInt(), MAX_ROW_COUNT + 1);
        blockBytes = new byte[IntegerBlockWriter.getMaxBytes(Math.max(1, rowCount))];
        Vector[] columns = new Vector[Objects.checkIndex(input.getInt(), input.remaining() + 1)];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            byte tag = input.get();
            columns[columnIndex] = switch (tag) {
                case BatchCodec.CONSTANT_TAG -> new ConstantVector(readFlatVector(input.get(), 1), rowCount);
                case BatchCodec.DICTIONARY_TAG -> readDictionaryVector(rowCount);
                default -> readFlatVector(tag, rowCount);
            };
        }
        return new Batch(columns, rowCount);
    }

    private DictionaryVector readDictionaryVector(int rowCount) {
        int entryCount = Objects.checkIndex(input.getInt(), rowCount + 1);
        FlatVector dictionary = readFlatVector(input.get(), entryCount);
        return new DictionaryVector(dictionary, readIndexes(rowCount, entryCount), rowCount);
    }

    private FlatVector readFlatVector(byte tag, int rowCount) {
        boolean[] nulls = input.get() == 0 ? null : readNulls(rowCount);
        return switch (tag) {
            case BatchCodec.LONG_TAG -> new LongVector(readLongs(rowCount), nulls, rowCount);
            case BatchCodec.DOUBLE_TAG -> {
                ByteBuffer source = advanceInput(rowCount * 8);
                double[] values = new double[rowCount];
                source.asDoubleBuffer().get(values);
                yield new DoubleVector(values, nulls, rowCount);
            }
            case BatchCodec.INT128_TAG ->
                new Int128Vector(readLongs(rowCount), input.get() == 0 ? null : readLongs(rowCount), nulls, rowCount);
            case BatchCodec.BYTES_TAG -> readStrings(nulls, rowCount);
            case BatchCodec.OBJECT_TAG -> {
                Object decoded = ValueCodec.decodeValue(UnsafeByteOperations.unsafeWrap(readBytes(input.getInt())));
                if (!(decoded instanceof List<?> values) || values.size() != rowCount) {
                    throw new IllegalArgumentException("expected a list of " + rowCount + " values");
                }
                yield new ObjectVector(values.toArray(), nulls, rowCount);
            }
            case BatchCodec.LIST_TAG -> readLists(nulls, rowCount);
            case BatchCodec.STRUCT_TAG -> {
                FlatVector[] fields = new FlatVector[Objects.checkIndex(input.getInt(), input.remaining() + 1)];
                Arrays.setAll(fields, _ -> readFlatVector(input.get(), rowCount));
                yield new StructVector(fields, nulls, rowCount);
            }
            default -> throw new IllegalArgumentException("unknown vector tag " + tag);
        };
    }

    private ListVector readLists(boolean @Nullable [] nulls, int rowCount) {
        int[] lengths = readIndexes(rowCount, MAX_ELEMENT_COUNT);
        long maxElementCount =
                Math.clamp((long) input.remaining() * IntegerBlockWriter.BLOCK_SIZE, MAX_ROW_COUNT, MAX_ELEMENT_COUNT);
        int elementCount =
                (int) Objects.checkIndex(Arrays.stream(lengths).asLongStream().sum(), maxElementCount + 1);
        if (blockBytes.length < IntegerBlockWriter.getMaxBytes(elementCount)) {
            blockBytes = new byte[IntegerBlockWriter.getMaxBytes(elementCount)];
        }
        return ListVector.ofLengths(readFlatVector(input.get(), elementCount), lengths, nulls, rowCount);
    }

    private boolean[] readNulls(int rowCount) {
        byte[] bitmap = readBytes(Math.ceilDiv(rowCount, 8));
        boolean[] nulls = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            nulls[row] = (bitmap[row >> 3] >> (row & 7) & 1) != 0;
        }
        return nulls;
    }

    private BytesVector readStrings(boolean @Nullable [] nulls, int rowCount) {
        int[] lengths = readIndexes(rowCount, input.remaining() + 1);
        int[] starts = new int[rowCount];
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            starts[row] = (int) byteCount;
            byteCount += lengths[row];
        }
        return new BytesVector(
                readBytes(Math.clamp(byteCount, 0, Integer.MAX_VALUE)), starts, lengths, nulls, rowCount);
    }

    private int[] readIndexes(int count, int bound) {
        IntegerBlockReader blocks = new IntegerBlockReader(input, blockBytes);
        long[] block = new long[Math.min(count, IntegerBlockWriter.BLOCK_SIZE)];
        int[] indexes = new int[count];
        for (int start = 0; start < count; start += block.length) {
            int blockCount = Math.min(block.length, count - start);
            blocks.readBlock(block, 0, blockCount);
            for (int index = 0; index < blockCount; index++) {
                indexes[start + index] = (int) block[index];
            }
        }
        int signs = 0;
        for (int index : indexes) {
            signs |= index | (bound - 1 - index);
        }
        if (signs < 0) {
            throw new IllegalArgumentException("an index is outside the range from 0 to " + (bound - 1));
        }
        return indexes;
    }

    private long[] readLongs(int count) {
        IntegerBlockReader blocks = new IntegerBlockReader(input, blockBytes);
        long[] values = new long[count];
        for (int start = 0; start < count; start += IntegerBlockWriter.BLOCK_SIZE) {
            blocks.readBlock(values, start, Math.min(count, start + IntegerBlockWriter.BLOCK_SIZE));
        }
        return values;
    }

    private byte[] readBytes(int byteCount) {
        ByteBuffer source = advanceInput(byteCount);
        byte[] bytes = new byte[byteCount];
        source.get(bytes);
        return bytes;
    }

    /** Returns a view of the next byteCount bytes and moves past them. */
    private ByteBuffer advanceInput(int byteCount) {
        ByteBuffer view = input.slice(input.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN);
        input.position(input.position() + byteCount);
        return view;
    }
}
