package io.nyala.function.kernel;

import org.jspecify.annotations.Nullable;

/** A function on boxed values. */
@FunctionalInterface
public interface RowFunction {
    /** Returns the boxed result, or null for NULL. An integer result may be any Number. */
    @Nullable
    Object evaluateRow(Row row);
}
