package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;

/**
 * The bits that one integer column occupies in a packed key. A value's code is its offset from base, in wrapping
 * arithmetic. If isNullable, the highest code stands for NULL.
 */
record KeyField(long base, int bitCount, boolean isNullable) {
    /** Returns a field of at least minBitCount bits that holds range, with its unused codes on both sides. */
    static KeyField fitRange(LongRange range, boolean isNullable, int minBitCount) {
        long maxCode = Math.max(0, range.getSize() - (isNullable ? 0 : 1));
        int bitCount = Math.max(minBitCount, Long.SIZE - Long.numberOfLeadingZeros(maxCode));
        KeyField zeroBased = new KeyField(0, bitCount, isNullable);
        return zeroBased.covers(range, isNullable)
                ? zeroBased
                : new KeyField(range.minimum() - (zeroBased.getMaxCode() - maxCode) / 2, bitCount, isNullable);
    }

    boolean covers(LongRange range, boolean hasNulls) {
        long offset = range.minimum() - base;
        long codeCount = getMaxCode() + (isNullable ? 0 : 1);
        return (isNullable || !hasNulls)
                && (range.isEmpty() || (offset >= 0 && offset < codeCount && range.getSize() <= codeCount - offset));
    }

    /** Returns the range of the codes of the values in range, and of NULL. */
    LongRange getCodeRange(LongRange range) {
        return new LongRange(
                range.isEmpty() ? getMaxCode() : range.minimum() - base,
                range.isEmpty() || isNullable ? getMaxCode() : range.maximum() - base);
    }

    /** Shifts each of rowCount packedKeys left by bitCount, and inserts the code of its row of key, which has no NULL. */
    void appendCodes(Vector key, int rowCount, long[] packedKeys) {
        LongVector vector = (LongVector) Batches.getValues(key);
        long[] codes = vector.values();
        int shift = bitCount;
        long offset = base;
        if (key == vector) {
            for (int row = 0; row < rowCount; row++) {
                packedKeys[row] = (packedKeys[row] << shift) + (codes[row] - offset);
            }
            return;
        }
        int[] ids = Batches.getValueIndexes(key);
        for (int row = 0; row < rowCount; row++) {
            packedKeys[row] = (packedKeys[row] << shift) + (codes[ids[row]] - offset);
        }
    }

    /** Returns the values of this field, which starts at bit shift of packedKeys[firstIndex] and the following keys. */
    LongVector extractValues(long[] packedKeys, int firstIndex, int rowCount, int shift) {
        long maxCode = getMaxCode();
        long[] values = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            values[row] = base + (packedKeys[firstIndex + row] >>> shift & maxCode);
        }
        boolean[] nulls = null;
        for (int row = 0; isNullable && row < rowCount; row++) {
            if (values[row] == base + maxCode) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                nulls[row] = true;
                values[row] = 0;
            }
        }
        return new LongVector(values, nulls, rowCount);
    }

    private long getMaxCode() {
        return (1L << bitCount) - 1;
    }

    /** Gives each NULL the value whose code stands for NULL. */
    FlatVector replaceNulls(FlatVector vector) {
        long[] values = new long[vector.size()];
        long nullValue = base + getMaxCode();
        for (int row = 0; row < values.length; row++) {
            values[row] = vector.isNull(row) ? nullValue : ((LongVector) vector).values()[row];
        }
        return new LongVector(values, null, values.length);
    }
}
