package io.nyala.vector;

import com.google.protobuf.ByteString;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** SQL ordering of boxed values, whose classes TypeKind lists. */
public final class Values {
    private Values() {}

    /** Orders two values of one type. NULL sorts last, NaN above every number, and text by code point. */
    public static int compareValues(@Nullable Object left, @Nullable Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        return switch (left) {
            case Long value -> Long.compare(value, (Long) right);
            case String value -> compareCodePoints(value, (String) right);
            case Double value -> compareDoubles(value, (Double) right);
            case BigDecimal value -> value.compareTo((BigDecimal) right);
            case Boolean value -> Boolean.compare(value, (Boolean) right);
            case Interval value -> value.compareTo((Interval) right);
            case ByteString value ->
                ByteString.unsignedLexicographicalComparator().compare(value, (ByteString) right);
            case List<?> value -> compareLists(value, (List<?>) right);
            default -> throw new IllegalArgumentException("unexpected value class " + left.getClass());
        };
    }

    /** Treats -0 as equal to 0, and NaN as equal to itself and greater than every other value. */
    public static int compareDoubles(double left, double right) {
        return Double.compare(left + 0.0, right + 0.0);
    }

    /** Orders two entries of vectors of one type, whether or not they are NULL. NULL elements and fields sort last. */
    public static int compareRows(FlatVector left, int leftRow, FlatVector right, int rightRow) {
        if (left instanceof LongVector longs) {
            return Long.compare(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
        } else if (left instanceof DoubleVector doubles) {
            return compareDoubles(doubles.values()[leftRow], ((DoubleVector) right).values()[rightRow]);
        }
        if (left instanceof BytesVector bytes && right instanceof BytesVector other) {
            int start = bytes.starts()[leftRow];
            int otherStart = other.starts()[rightRow];
            return Arrays.compareUnsigned(
                    bytes.data(),
                    start,
                    start + bytes.lengths()[leftRow],
                    other.data(),
                    otherStart,
                    otherStart + other.lengths()[rightRow]);
        } else if (left instanceof Int128Vector wide && right instanceof Int128Vector other) {
            int order = Long.compare(wide.getHigh(leftRow), other.getHigh(rightRow));
            return order != 0 ? order : Long.compareUnsigned(wide.low()[leftRow], other.low()[rightRow]);
        } else if (left instanceof ObjectVector objects) {
            return objects.compareRows(leftRow, (ObjectVector) right, rightRow);
        }
        return NestedValues.compareRows((NestedVector) left, leftRow, (NestedVector) right, rightRow);
    }

    public static int compareLists(List<?> left, List<?> right) {
        for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
            int order = compareValues(left.get(index), right.get(index));
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(left.size(), right.size());
    }

    /** Returns an unmixed hash that is the same in every process, and equal for values that compare as equal. */
    public static long hashValue(@Nullable Object value) {
        return switch (value) {
            case null -> 0x9E3779B97F4A7C15L;
            case Long number -> number;
            case Double number -> Double.doubleToLongBits(number + 0.0);
            case BigDecimal number -> number.stripTrailingZeros().hashCode();
            case Interval interval -> interval.getComparisonHash();
            case List<?> list ->
                list.stream().mapToLong(Values::hashValue).reduce(1, (hash, next) -> hash * 1_000_003 + next);
            default -> value.hashCode();
        };
    }

    private static int compareCodePoints(String left, String right) {
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
