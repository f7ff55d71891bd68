package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a probe reads and emits.
 *
 * @param probeColumns the layout of the probe side's batches
 * @param probeOutputs the emitted probe columns, which are followed by buildOutputs and then the mark
 */
public record JoinLayout(
        PlanNode.Join join, List<Column> probeColumns, List<Column> probeOutputs, List<Column> buildOutputs) {
    public List<Column> getOutputColumns() {
        List<Column> columns = new ArrayList<>(probeOutputs);
        columns.addAll(buildOutputs);
        if (join.mark() != null) {
            columns.add(join.mark());
        }
        return columns;
    }

    /** @param matches null if table holds all build rows that the probe rows can match */
    Operator createProbe(JoinTable table, @Nullable ProbeMatches matches, PlanNodeContext context) {
        PairFinder finder = new PairFinder(this, table, context.evaluationContext());
        return join.kind().emitsLeftColumns() && join.kind().emitsRightColumns()
                ? new PairJoinOperator(this, table, finder, matches)
                : new ExistenceJoinOperator(this, table, finder, matches);
    }

    /** Returns the build rows that the join emits after the probe has ended. */
    SourceFactory createBuildOutput(JoinTable table) {
        int[] columnIndexes = Columns.getIndexes(table.getColumns(), buildOutputs);
        return new RangeSourceFactory(table.getRowCount(), false, (firstRow, rowCount) -> {
            boolean[] isMatched = table.getPairedRows(JoinTable.MATCH_PASS);
            boolean keepsMatched = join.kind() == JoinKind.RIGHT_SEMI || join.kind() == JoinKind.RIGHT_MARK;
            boolean keepsUnmatched = join.kind() != JoinKind.RIGHT_SEMI;
            int[] rows = new int[rowCount];
            int selectedCount = 0;
            for (int row = firstRow; row < firstRow + rowCount; row++) {
                rows[selectedCount] = row;
                selectedCount += (isMatched[row] ? keepsMatched : keepsUnmatched) ? 1 : 0;
            }
            Vector[] columns = Batches.joinColumns(
                    Batches.createNullColumns(probeOutputs, selectedCount),
                    table.referenceRows(columnIndexes, rows, selectedCount));
            if (join.mark() != null) {
                columns = Batches.joinColumns(columns, new Vector[] {createBuildMarks(table, firstRow, rowCount)});
            }
            return new Batch(columns, selectedCount);
        });
    }

    private static LongVector createBuildMarks(JoinTable table, int firstRow, int rowCount) {
        boolean[] isPaired = new boolean[rowCount];
        for (int pass = 0; pass < table.getPassCount(); pass++) {
            for (int index = 0; index < rowCount; index++) {
                isPaired[index] |= table.getPairedRows(pass)[firstRow + index];
            }
        }
        boolean[] isMatched =
                Arrays.copyOfRange(table.getPairedRows(JoinTable.MATCH_PASS), firstRow, firstRow + rowCount);
        return ExistenceJoinOperator.createMarks(isMatched, isPaired);
    }
}
