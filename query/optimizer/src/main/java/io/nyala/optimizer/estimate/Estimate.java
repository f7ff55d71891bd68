package io.nyala.optimizer.estimate;

import io.nyala.function.expression.Expression.Column;
import java.util.List;

/**
 * The estimated output of a plan node.
 *
 * @param rowBytes the width of one row in memory and on the network
 * @param nodeCount the number of workers that are expected to produce the rows
 */
public record Estimate(double rowCount, double rowBytes, int nodeCount, ColumnEstimates columns) {
    private static final int DEFAULT_TEXT_BYTES = 20;
    private static final int OBJECT_BYTES = 32;
    /** Keeps products of row counts finite. */
    private static final double MAX_ROW_COUNT = 1e100;

    public Estimate {
        rowCount = Math.clamp(rowCount, 1, MAX_ROW_COUNT);
    }

    public Estimate withRows(double newRowCount, double newRowBytes) {
        return new Estimate(newRowCount, newRowBytes, nodeCount, columns);
    }

    public double getTotalBytes() {
        return rowCount * rowBytes;
    }

    public static double estimateRowBytes(List<Column> columns) {
        double rowBytes = 1;
        for (Column column : columns) {
            int maxLength = column.type().precision();
            rowBytes += switch (column.type().getPhysicalType()) {
                case LONG, DOUBLE -> Long.BYTES;
                case INT128 -> 2 * Long.BYTES;
                case BYTES -> Integer.BYTES + (maxLength == 0 ? DEFAULT_TEXT_BYTES : Math.min(maxLength, 100) * 0.6);
                case OBJECT, LIST, STRUCT -> OBJECT_BYTES;
            };
        }
        return rowBytes;
    }
}
