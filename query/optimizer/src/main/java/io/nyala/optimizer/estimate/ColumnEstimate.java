package io.nyala.optimizer.estimate;

import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import org.jspecify.annotations.Nullable;

/**
 * The estimated values of one column.
 *
 * @param domainSize the number of values that the column could hold. Conditions on other columns do not reduce it
 * @param isMeasured false if domainSize is only an upper bound
 * @param minimum NaN, as is maximum, if unknown or if the type is not numeric or temporal
 */
record ColumnEstimate(
        double domainSize,
        boolean isMeasured,
        double nullFraction,
        double minimum,
        double maximum,
        ColumnSource source) {
    /** Columns without statistics are assumed to have this many values in equality filters. */
    private static final double DEFAULT_FILTER_DOMAIN_SIZE = 20;

    /**
     * A value with up to this many rows is assumed to have them all in one partition, as an order's lines do. Two tables
     * that are pruned to the same days are then expected to match, not to be independent samples.
     */
    private static final double MAX_IDENTIFIER_ROW_COUNT = 20;

    ColumnEstimate {
        domainSize = Math.max(1, domainSize);
    }

    static ColumnEstimate createUnknown(ColumnSource source) {
        return new ColumnEstimate(source.totalRowCount, false, 0, Double.NaN, Double.NaN, source);
    }

    static ColumnEstimate createConstant(@Nullable Object value) {
        double position = toPosition(value);
        return new ColumnEstimate(1, true, value == null ? 1 : 0, position, position, new ColumnSource(1));
    }

    /** @param source the partitions that are read, of a table with tableRowCount rows */
    static ColumnEstimate fromStatistics(
            DataType type, @Nullable ColumnStatistics statistics, ColumnSource source, double tableRowCount) {
        double minimum = statistics == null ? Double.NaN : toPosition(statistics.minimum());
        double maximum = statistics == null ? Double.NaN : toPosition(statistics.maximum());
        double nullFraction = statistics == null ? 0 : statistics.nullFraction();
        double domainSize = source.totalRowCount;
        boolean isMeasured = statistics != null && statistics.distinctCount() > 0;
        if (statistics != null && isMeasured) {
            double distinctCount = (double) statistics.distinctCount();
            boolean isIdentifier = tableRowCount <= distinctCount * MAX_IDENTIFIER_ROW_COUNT;
            domainSize = Math.min(
                    domainSize,
                    isIdentifier ? distinctCount * source.totalRowCount / Math.max(1, tableRowCount) : distinctCount);
        }
        if (type.kind() == TypeKind.BOOLEAN) {
            return new ColumnEstimate(2, true, nullFraction, Double.NaN, Double.NaN, source);
        }
        if (isDiscrete(type) && maximum >= minimum) {
            domainSize = Math.min(domainSize, maximum - minimum + 1);
            isMeasured = true;
        }
        return new ColumnEstimate(domainSize, isMeasured, nullFraction, minimum, maximum, source);
    }

    static boolean isDiscrete(DataType type) {
        return type.kind().isInteger() || type.kind() == TypeKind.DATE;
    }

    /** Maps a boxed value to the number line, or to NaN. */
    static double toPosition(@Nullable Object value) {
        return value instanceof Number number && Double.isFinite(number.doubleValue())
                ? number.doubleValue()
                : Double.NaN;
    }

    boolean hasRange() {
        return maximum >= minimum;
    }

    /** Returns the share of non-NULL rows that equal one value. */
    double getValueShare() {
        return 1 / (isMeasured ? domainSize : Math.min(domainSize, DEFAULT_FILTER_DOMAIN_SIZE));
    }

    /** Returns the estimate after a filter that keeps at most newDomainSize values and no NULL. */
    ColumnEstimate restrictDomain(double newDomainSize) {
        return new ColumnEstimate(Math.min(domainSize, newDomainSize), true, 0, minimum, maximum, source);
    }

    /** Applies an upper bound, which may be NaN, to the domain. */
    ColumnEstimate limitDomain(double maxDomainSize) {
        return maxDomainSize < domainSize
                ? new ColumnEstimate(maxDomainSize, isMeasured, nullFraction, minimum, maximum, source)
                : this;
    }

    ColumnEstimate withRange(double newMinimum, double newMaximum) {
        return new ColumnEstimate(domainSize, isMeasured, nullFraction, newMinimum, newMaximum, source);
    }

    ColumnEstimate withNullFraction(double newNullFraction) {
        return new ColumnEstimate(domainSize, isMeasured, newNullFraction, minimum, maximum, source);
    }
}
