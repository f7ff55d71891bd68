package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.vector.type.DataType;

/**
 * An estimate of the distinct values of an expression in one group. What the statistics lack counts as large.
 *
 * @param range for an integer, the distance from the least value of its table to the greatest
 */
record ValueSet(double valueCount, double range) {
    /** @param value in the source columns of path */
    static ValueSet estimateSet(FactPath path, PlanningState state, Expression value, double groupRowCount) {
        TableScan scan =
                RollupDefinitions.usesJoinedTable(value) ? path.listScans().getLast() : path.scan;
        TableStatistics table = state.pruner().getStatistics(scan);
        ColumnStatistics column = scan.columns().stream()
                .filter(source -> path.inlineExpression(source.column()).equals(value))
                .findFirst()
                .map(source -> table.columnsById().get(source.tableColumnId()))
                .orElse(null);
        return new ValueSet(
                column == null || column.distinctCount() == 0
                        ? groupRowCount
                        : Math.min(groupRowCount, (double) column.distinctCount()),
                column != null && column.minimum() instanceof Long minimum && column.maximum() instanceof Long maximum
                        ? (double) maximum - minimum + 1
                        : Math.scalb(1.0, value.type().equals(DataType.BIGINT) ? Long.SIZE : Integer.SIZE));
    }

    /** @param containerBytes the overhead of each range of 2^16 integers that has a value */
    double estimateBitmapBytes(int containerBytes) {
        return Math.min(Short.BYTES * valueCount, range / Byte.SIZE) + containerBytes * estimateContainerCount();
    }

    double estimateContainerCount() {
        return Math.min(valueCount, Math.scalb(range, -Short.SIZE));
    }
}
