package io.nyala.execution.filter;

import io.nyala.execution.hash.LongRange;
import io.nyala.vector.DataType;
import io.nyala.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Boxed bounds of a runtime filter; null if unknown. */
public record ValueBounds(
        @Nullable Object minimum, @Nullable Object maximum) {
    public static final ValueBounds UNKNOWN = new ValueBounds(null, null);

    public static ValueBounds of(LongRange range, DataType type) {
        LongVector values = new LongVector(new long[] {range.minimum(), range.maximum()}, null, 2);
        return range.isEmpty() ? UNKNOWN : new ValueBounds(values.getValue(type, 0), values.getValue(type, 1));
    }
}
