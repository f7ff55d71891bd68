package io.nyala.parquet.encoding;

import io.nyala.vector.ArrayPool;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LittleEndian;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import org.apache.parquet.format.Type;

/** PLAIN values of INT32, INT64, FLOAT and DOUBLE, which allow random access. */
final class PlainNumberDecoder implements ValueDecoder {
    private final ByteCursor input;
    private final Type type;
    private final int valueBytes;
    private final ArrayPool pool;

    PlainNumberDecoder(ByteCursor input, Type type, ArrayPool pool) {
        this.pool = pool;
        this.input = input;
        this.type = type;
        this.valueBytes = type == Type.INT32 || type == Type.FLOAT ? Integer.BYTES : Long.BYTES;
    }

    @Override
    public FlatVector readValues(int count) {
        if (type == Type.FLOAT) {
            return readSelectedValues(count, RowRanges.getSequence(count), count);
        }
        int start = input.skipBytes((long) count * valueBytes);
        if (type == Type.DOUBLE) {
            double[] values = pool.takeDoubles(count);
            LittleEndian.wrapBytes(input.bytes, start, count * valueBytes)
                    .asDoubleBuffer()
                    .get(values, 0, count);
            return new DoubleVector(values, null, count);
        }
        long[] values = pool.takeLongs(count);
        if (type == Type.INT64) {
            LittleEndian.wrapBytes(input.bytes, start, count * valueBytes)
                    .asLongBuffer()
                    .get(values, 0, count);
        } else {
            widenInts(input.bytes, start, values, count);
        }
        return new LongVector(values, null, count);
    }

    @Override
    public FlatVector readSelectedValues(int count, int[] indexes, int selectedCount) {
        int start = input.skipBytes((long) count * valueBytes);
        byte[] bytes = input.bytes;
        if (type == Type.INT32 || type == Type.INT64) {
            long[] values = pool.takeLongs(selectedCount);
            for (int index = 0; index < selectedCount; index++) {
                values[index] = valueBytes == Long.BYTES
                        ? LittleEndian.getLong(bytes, start + indexes[index] * Long.BYTES)
                        : LittleEndian.getInt(bytes, start + indexes[index] * Integer.BYTES);
            }
            return new LongVector(values, null, selectedCount);
        }
        double[] values = pool.takeDoubles(selectedCount);
        for (int index = 0; index < selectedCount; index++) {
            values[index] = valueBytes == Long.BYTES
                    ? Double.longBitsToDouble(LittleEndian.getLong(bytes, start + indexes[index] * Long.BYTES))
                    : Float.intBitsToFloat(LittleEndian.getInt(bytes, start + indexes[index] * Integer.BYTES));
        }
        return new DoubleVector(values, null, selectedCount);
    }

    @Override
    public void skipValues(int count) {
        input.skipBytes((long) count * valueBytes);
    }

    private static void widenInts(byte[] bytes, int start, long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = LittleEndian.getInt(bytes, start + index * Integer.BYTES);
        }
    }
}
