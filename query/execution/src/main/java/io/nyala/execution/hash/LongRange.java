package io.nyala.execution.hash;

import io.nyala.vector.LongVector;

/** The least and the greatest non-NULL value of a vector. It is empty if minimum exceeds maximum. */
public record LongRange(long minimum, long maximum) {
    public static final LongRange EMPTY = new LongRange(Long.MAX_VALUE, Long.MIN_VALUE);

    public static LongRange of(LongVector vector, int rowCount) {
        long[] values = vector.values();
        boolean[] nulls = vector.nulls();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        if (nulls == null) {
            for (int row = 0; row < rowCount; row++) {
                minimum = Math.min(minimum, values[row]);
                maximum = Math.max(maximum, values[row]);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                minimum = Math.min(minimum, nulls[row] ? Long.MAX_VALUE : values[row]);
                maximum = Math.max(maximum, nulls[row] ? Long.MIN_VALUE : values[row]);
            }
        }
        return new LongRange(minimum, maximum);
    }

    /** Returns the union with the range of vector. Unlike a minimum of longs, the test for containment is fast without AVX-512. */
    public LongRange includeValues(LongVector vector) {
        long[] values = vector.values();
        long span = maximum - minimum;
        long signs = isEmpty() ? -1 : span;
        for (int row = 0, rowCount = signs < 0 ? 0 : vector.size(); row < rowCount; row++) {
            long distance = values[row] - minimum;
            signs |= distance | (span - distance);
        }
        return signs < 0 ? union(of(vector, vector.size())) : this;
    }

    public boolean isEmpty() {
        return minimum > maximum;
    }

    /** Returns the number of integers in the range, saturated at Long.MAX_VALUE. */
    public long getSize() {
        long size = maximum - minimum + 1;
        return isEmpty() ? 0 : size > 0 ? size : Long.MAX_VALUE;
    }

    public LongRange union(LongRange other) {
        return new LongRange(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
    }
}
