package io.nyala.function.kernel;

import static io.nyala.common.SqlState.PROGRAM_LIMIT_EXCEEDED;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.vector.FlatVector;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds on the values that functions build, so that no call exhausts the heap. */
public final class ValueLimits {
    public static final int MAX_TEXT_LENGTH = 32 << 20;
    public static final int MAX_ARRAY_LENGTH = 4 << 20;
    /** The bytes by which the results of one call for one batch may exceed its arguments. */
    public static final long MAX_BATCH_GROWTH_BYTES = 64 << 20;

    private static final int BOXED_VALUE_BYTES = 24;

    private ValueLimits() {}

    /** Checks the length of a text or bytea result before it is built. */
    public static int checkTextLength(long length) {
        if (length > MAX_TEXT_LENGTH) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED,
                    "requested length " + length + " exceeds the maximum of " + MAX_TEXT_LENGTH);
        }
        return (int) length;
    }

    public static int checkArrayLength(long length) {
        if (length > MAX_ARRAY_LENGTH) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED, "array size exceeds the maximum allowed (" + MAX_ARRAY_LENGTH + ")");
        }
        return (int) length;
    }

    /** Checks the size of the results of one batch, and returns its limit. */
    public static long checkBatchBytes(long resultBytes, FlatVector[] arguments) {
        long maxBytes = MAX_BATCH_GROWTH_BYTES;
        for (FlatVector argument : arguments) {
            maxBytes += argument.getRetainedBytes();
        }
        if (resultBytes > maxBytes) {
            throw new NyalaException(
                    PROGRAM_LIMIT_EXCEEDED,
                    "the results of one function call for one batch of rows exceed " + maxBytes + " bytes");
        }
        return maxBytes;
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
