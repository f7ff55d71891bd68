package io.nyala.metadata.statistics;

import org.jspecify.annotations.Nullable;

/**
 * Estimates for one column.
 *
 * @param distinctCount 0 if unknown
 * @param nullFraction the share of NULL rows, from 0 to 1
 * @param minimum a boxed value of the column's type, or null if unknown
 */
public record ColumnStatistics(
        long distinctCount,
        double nullFraction,
        @Nullable Object minimum,
        @Nullable Object maximum) {}
