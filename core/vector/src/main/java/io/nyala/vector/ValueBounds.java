package io.nyala.vector;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * What statistics prove about a range of rows of one column. Bounds are inclusive boxed values of the table's type,
 * except that text is a ByteString of UTF-8, since a truncated bound need not be valid text.
 *
 * @param minimum null if unknown
 * @param maximum null if unknown
 */
public record ValueBounds(
        @Nullable Object minimum, @Nullable Object maximum, boolean mayHaveNull, boolean mayHaveValue) {
    public static final ValueBounds UNKNOWN = new ValueBounds(null, null, true, true);
    public static final ValueBounds ONLY_NULL = new ValueBounds(null, null, true, false);

    /** @param minimum a boxed value, or null if there are only NULLs */
    public static ValueBounds ofRange(@Nullable Object minimum, @Nullable Object maximum, boolean mayHaveNull) {
        return minimum == null || maximum == null
                ? ONLY_NULL
                : new ValueBounds(convertToBound(minimum), convertToBound(maximum), mayHaveNull, true);
    }

    /** Returns what a writer's statistics prove. Bounds that are incomplete, inverted or outside the range of type are unknown. */
    public static ValueBounds ofStatistics(
            DataType type, @Nullable Object minimum, @Nullable Object maximum, boolean mayHaveNull) {
        return minimum != null
                        && maximum != null
                        && Values.compareValues(minimum, maximum) <= 0
                        && ValueRanges.containsValue(type, minimum)
                        && ValueRanges.containsValue(type, maximum)
                ? ofRange(minimum, maximum, mayHaveNull)
                : new ValueBounds(null, null, mayHaveNull, true);
    }

    public static ValueBounds ofValue(@Nullable Object value) {
        return ofRange(value, value, false);
    }

    public static Object convertToBound(Object value) {
        return value instanceof String text ? ByteString.copyFromUtf8(text) : value;
    }

    /** Returns bounds of the rows of both. */
    public ValueBounds mergeBounds(ValueBounds other) {
        boolean hasNull = mayHaveNull || other.mayHaveNull;
        if (!mayHaveValue || !other.mayHaveValue) {
            ValueBounds values = mayHaveValue ? this : other;
            return new ValueBounds(values.minimum, values.maximum, hasNull, values.mayHaveValue);
        }
        return new ValueBounds(
                chooseOuterBound(minimum, other.minimum, -1),
                chooseOuterBound(maximum, other.maximum, 1),
                hasNull,
                true);
    }

    private static @Nullable Object chooseOuterBound(@Nullable Object first, @Nullable Object second, int direction) {
        return first == null || second == null
                ? null
                : Integer.signum(Values.compareValues(second, first)) == direction ? second : first;
    }

    /** The bounds of the rows firstRow to endRow - 1 of a row group. */
    public record OfPage(int firstRow, int endRow, ValueBounds bounds) {}
}
