package io.nyala.execution.compile;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.operator.SelectOperator;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.RowRanges;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The pipelines, not yet connected to a sink, that together produce the rows of a plan node.
 *
 * @param columns the layout of their batches
 * @param isGenerated whether the rows originate from Values, so that one instance produces them
 */
record RowStream(List<Pipeline> pipelines, List<Column> columns, boolean isGenerated) {
    RowStream addOperator(Supplier<Operator> factory, NodeStatistics statistics, List<Column> outputs) {
        Pipeline.addOperator(pipelines, factory, statistics);
        return new RowStream(pipelines, outputs, isGenerated);
    }

    /** Returns a stream with exactly the layout outputs. */
    RowStream selectColumns(List<Column> outputs) {
        int[] columnIndexes = Columns.getIndexes(columns, outputs);
        if (Arrays.equals(columnIndexes, RowRanges.getRange(0, columns.size()))) {
            return this;
        }
        return addOperator(() -> new SelectOperator(columnIndexes), new NodeStatistics(), outputs);
    }

    RowStream retainColumns(Set<Column> required) {
        return selectColumns(Columns.retainColumns(columns, required));
    }

    CompletableFuture<Void> getCompletionFuture() {
        return Pipeline.combineCompletions(pipelines);
    }
}
