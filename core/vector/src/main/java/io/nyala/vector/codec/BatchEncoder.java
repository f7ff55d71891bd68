package io.nyala.vector.codec;

import com.google.protobuf.ByteString;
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
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes one batch in the format of BatchCodec. */
final class BatchEncoder {
    private final Batch batch;
    private ByteBuffer output;

    BatchEncoder(Batch batch) {
        this.batch = batch;
        long estimatedBytes = IntegerBlockWriter.getMaxBytes(batch.rowCount());
        for (Vector column : batch.columns()) {
            estimatedBytes += 32 + estimateBytes(column, batch.rowCount());
        }
        int initialBytes = Math.clamp(estimatedBytes, 16, 1 << 22);
        output = ByteBuffer.allocate(initialBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    ByteString encodeBatch() {
        output.putInt(batch.rowCount()).putInt(batch.columns().length);
        for (Vector column : batch.columns()) {
            switch (column) {
                case ObjectVector vector
                when hasOneValue(vector, batch.rowCount()) ->
                    writeDictionary(vector.truncateRows(1), new int[batch.rowCount()], batch.rowCount());
                case FlatVector vector -> writeFlatVector(vector, batch.rowCount());
                case DictionaryVector vector -> writeDictionaryVector(vector, batch.rowCount());
                case ConstantVector vector -> {
                    reserveBytes(1).put(BatchCodec.CONSTANT_TAG);
                    writeFlatVector(vector.value(), 1);
                }
            }
        }
        return UnsafeByteOperations.unsafeWrap(output.array(), 0, output.position());
    }

    /** Growing the output costs more than this estimate, which judges integers by a few of them. */
    private static long estimateBytes(Vector column, int rowCount) {
        long byteCount = 2L * rowCount;
        if (column instanceof BytesVector strings) {
            for (int row = 0; row < rowCount; row++) {
                byteCount += strings.lengths()[row];
            }
        } else if (column instanceof LongVector integers) {
            long distances = 0;
            for (int row = 1; row < rowCount; row += 1 + rowCount / 8) {
                long difference = integers.values()[row] - integers.values()[row - 1];
                distances |= difference ^ (difference >> 63);
            }
            byteCount = (long) rowCount * (Long.SIZE + 3 - Long.numberOfLeadingZeros(distances)) / Byte.SIZE;
        }
        return column instanceof DoubleVector ? 9L * rowCount : byteCount;
    }

    /** The states of a variance usually have two such columns, of zeros. */
    private static boolean hasOneValue(ObjectVector vector, int rowCount) {
        Object[] values = vector.values();
        return rowCount > 1 && vector.nulls() == null && Arrays.equals(values, 0, rowCount - 1, values, 1, rowCount);
    }

    private void writeDictionaryVector(DictionaryVector vector, int rowCount) {
        FlatVector dictionary = vector.dictionary();
        boolean hasWideValues = dictionary instanceof BytesVector
                || dictionary instanceof ObjectVector
                || dictionary instanceof NestedVector;
        if (!hasWideValues || dictionary.size() > 4L * rowCount) {
            writeFlatVector(vector.toFlat(), rowCount);
            return;
        }
        if (dictionary.size() <= rowCount / 8 && dictionary.getRetainedBytes() <= rowCount) {
            writeDictionary(dictionary, vector.ids(), rowCount);
            return;
        }
        int[] newIdsPlusOne = new int[dictionary.size()];
        int[] usedIds = new int[Math.min(rowCount, dictionary.size())];
        int usedCount = 0;
        int[] newIds = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int id = vector.ids()[row];
            if (newIdsPlusOne[id] == 0) {
                usedIds[usedCount++] = id;
                newIdsPlusOne[id] = usedCount;
            }
            newIds[row] = newIdsPlusOne[id] - 1;
        }
        if (usedCount > rowCount - rowCount / 4) {
            writeFlatVector(vector.toFlat(), rowCount);
            return;
        }
        writeDictionary(dictionary.gatherRows(usedIds, usedCount), newIds, rowCount);
    }

    private void writeDictionary(FlatVector dictionary, int[] ids, int rowCount) {
        reserveBytes(5).put(BatchCodec.DICTIONARY_TAG).putInt(dictionary.size());
        writeFlatVector(dictionary, dictionary.size());
        writeInts(ids, rowCount);
    }

    private void writeFlatVector(FlatVector flatVector, int rowCount) {
        switch (flatVector) {
            case LongVector vector -> {
                writeHeader(BatchCodec.LONG_TAG, vector.nulls(), rowCount);
                writeLongs(vector.values(), rowCount);
            }
            case DoubleVector vector -> {
                writeHeader(BatchCodec.DOUBLE_TAG, vector.nulls(), rowCount);
                advanceOutput(rowCount * 8L).asDoubleBuffer().put(vector.values(), 0, rowCount);
            }
            case Int128Vector vector -> {
                writeHeader(BatchCodec.INT128_TAG, vector.nulls(), rowCount);
                writeLongs(vector.low(), rowCount);
                long[] high = vector.high();
                reserveBytes(1).put((byte) (high == null ? 0 : 1));
                if (high != null) {
                    writeLongs(high, rowCount);
                }
            }
            case BytesVector vector -> {
                writeHeader(BatchCodec.BYTES_TAG, vector.nulls(), rowCount);
                writeStrings(vector, rowCount);
            }
            case ObjectVector vector -> {
                writeHeader(BatchCodec.OBJECT_TAG, vector.nulls(), rowCount);
                Object[] values = new Object[rowCount];
                Arrays.setAll(values, row -> vector.isNull(row) ? null : vector.values()[row]);
                ByteString bytes = ValueCodec.encodeValue(Arrays.asList(values));
                bytes.copyTo(reserveBytes(4L + bytes.size()).putInt(bytes.size()));
            }
            case ListVector vector -> {
                ListVector lists = vector.compactElements(rowCount);
                writeHeader(BatchCodec.LIST_TAG, lists.nulls(), rowCount);
                writeInts(lists.lengths(), rowCount);
                writeFlatVector(lists.elements(), lists.elements().size());
            }
            case StructVector vector -> {
                writeHeader(BatchCodec.STRUCT_TAG, vector.nulls(), rowCount);
                reserveBytes(Integer.BYTES).putInt(vector.fields().length);
                for (FlatVector field : vector.fields()) {
                    writeFlatVector(field, rowCount);
                }
            }
        }
    }

    private void writeHeader(byte tag, boolean @Nullable [] nulls, int rowCount) {
        reserveBytes(2).put(tag).put((byte) (nulls == null ? 0 : 1));
        if (nulls != null) {
            byte[] bitmap = new byte[Math.ceilDiv(rowCount, 8)];
            for (int row = 0; row < rowCount; row++) {
                bitmap[row >> 3] = (byte) (bitmap[row >> 3] | (nulls[row] ? 1 : 0) << (row & 7));
            }
            reserveBytes(bitmap.length).put(bitmap);
        }
    }

    private void writeStrings(BytesVector vector, int rowCount) {
        int[] lengths = new int[rowCount];
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            lengths[row] = vector.isNull(row) ? 0 : vector.lengths()[row];
            byteCount += lengths[row];
        }
        writeInts(lengths, rowCount);
        byte[] target = reserveBytes(byteCount).array();
        int position = output.position();
        int[] starts = vector.starts();
        for (int row = 0; row < rowCount; ) {
            // Adjacent values, such as those of a builder, are copied together.
            int start = starts[row];
            int end = start;
            while (row < rowCount && starts[row] == end) {
                end += lengths[row++];
            }
            System.arraycopy(vector.data(), start, target, position, end - start);
            position += end - start;
        }
        output.position(position);
    }

    private void writeLongs(long[] values, int count) {
        IntegerBlockWriter blocks = new IntegerBlockWriter(count);
        for (int start = 0; start < count; start += IntegerBlockWriter.BLOCK_SIZE) {
            writeBlock(blocks, values, start, Math.min(count, start + IntegerBlockWriter.BLOCK_SIZE));
        }
    }

    private void writeInts(int[] values, int count) {
        IntegerBlockWriter blocks = new IntegerBlockWriter(count);
        long[] block = new long[Math.min(count, IntegerBlockWriter.BLOCK_SIZE)];
        for (int start = 0; start < count; start += block.length) {
            int blockCount = Math.min(block.length, count - start);
            for (int index = 0; index < blockCount; index++) {
                block[index] = values[start + index];
            }
            writeBlock(blocks, block, 0, blockCount);
        }
    }

    private void writeBlock(IntegerBlockWriter blocks, long[] values, int start, int end) {
        byte[] target =
                reserveBytes(IntegerBlockWriter.getMaxBytes(end - start)).array();
        output.position(blocks.writeBlock(values, start, end - start, target, output.position()));
    }

    /** Returns a view of the next byteCount bytes and moves past them. */
    private ByteBuffer advanceOutput(long byteCount) {
        ByteBuffer view = reserveBytes(byteCount).slice().order(ByteOrder.LITTLE_ENDIAN);
        output.position(output.position() + (int) byteCount);
        return view;
    }

    private ByteBuffer reserveBytes(long byteCount) {
        if (byteCount > output.remaining()) {
            int capacity = VectorBuilder.getGrownCapacity(output.capacity(), output.position() + byteCount);
            output =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(output.flip());
        }
        return output;
    }
}
