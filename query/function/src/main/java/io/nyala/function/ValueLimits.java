package io.nyala.function;

import static io.nyala.common.SqlState.OUT_OF_MEMORY;
import static io.nyala.common.SqlState.PROGRAM_LIMIT_EXCEEDED;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds on the values that functions build. The checks of boxed values also reserve the memory to build them. */
public final class ValueLimits {
    public static final int MAX_TEXT_LENGTH = 32 << 20;
    public static final int MAX_ARRAY_LENGTH = 4 << 20;
    private static final int MAX_COLUMN_BYTES = Integer.MAX_VALUE - 16;

    /** A text is built in a buffer that doubles, copied to a String and encoded. */
    private static final int SCRATCH_BYTES_PER_CHARACTER = 4;

    private static final int SCRATCH_BYTES_PER_ELEMENT = 64;

    private static final int BOXED_VALUE_BYTES = 24;

    private ValueLimits() {}

    /** Checks the length of a text or bytea result before it is built as a boxed value. */
    public static int checkTextLength(long length) {
        EvaluationBudget.reserveScratchBytes((long) SCRATCH_BYTES_PER_CHARACTER * checkByteLength(length));
        return (int) length;
    }

    /** Checks the length of a text or bytea result that is written directly to a column. */
    public static int checkByteLength(long length) {
        if (length > MAX_TEXT_LENGTH) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED,
                    "requested length " + length + " exceeds the maximum of " + MAX_TEXT_LENGTH);
        }
        return (int) length;
    }

    /** Checks the length of an array before it is built as a boxed value. */
    public static int checkArrayLength(long length) {
        EvaluationBudget.reserveScratchBytes((long) SCRATCH_BYTES_PER_ELEMENT * checkElementCount(length));
        return (int) length;
    }

    /** Checks the length of an array that is written directly to a column. */
    public static int checkElementCount(long length) {
        if (length > MAX_ARRAY_LENGTH) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED, "array size exceeds the maximum allowed (" + MAX_ARRAY_LENGTH + ")");
        }
        return (int) length;
    }

    /** Returns a copy of data that holds requiredLength bytes or more, and charges the growth to the evaluation. */
    public static byte[] growColumnData(byte[] data, long requiredLength) {
        if (requiredLength > MAX_COLUMN_BYTES) {
            throw new NyalaException(
                    OUT_OF_MEMORY,
                    "out of memory: the results of one function call for one batch of rows exceed 2 GiB");
        }
        int length = Math.clamp(2L * data.length, (int) requiredLength, MAX_COLUMN_BYTES);
        // A collector needs contiguous free space for the new array while the old one is live.
        EvaluationBudget.reserveScratchBytes(data.length == 0 ? 0 : length);
        EvaluationBudget.addResultBytes(length - data.length);
        return Arrays.copyOf(data, length);
    }

    /** Estimates the heap bytes of a boxed value. */
    public static long estimateBytes(@Nullable Object value) {
        long byteCount = BOXED_VALUE_BYTES;
        if (value instanceof String text) {
            byteCount += text.length();
        } else if (value instanceof ByteString bytes) {
            byteCount += bytes.size();
        } else if (value instanceof BigDecimal number) {
            byteCount += number.precision() / 2;
        } else if (value instanceof List<?> list) {
            for (Object element : list) {
                byteCount += estimateBytes(element);
            }
        }
        return byteCount;
    }
}
