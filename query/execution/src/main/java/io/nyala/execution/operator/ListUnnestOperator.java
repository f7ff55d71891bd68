package io.nyala.execution.operator;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.Operator;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Projection;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Unnests arrays and maps by gathering their elements, without a step per input row and call. */
public final class ListUnnestOperator implements Operator {
    /** An input batch with up to this many elements gives one output batch, which may share their vectors. */
    private static final int MAX_OUTPUT_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

    private final PlanNode.Unnest node;
    private final int[] passedIndexes;
    private final Projection argumentProjection;
    private final ListVector[] arguments;
    private Batch input = Batches.EMPTY;
    /** The number of output rows of each input row. */
    private int[] maxLengths = new int[0];

    private int inputRow;
    /** The rows already emitted for inputRow. */
    private int emittedRowCount;

    /** Emits the same columns as UnnestOperator. */
    public ListUnnestOperator(
            PlanNode.Unnest node, List<Column> inputColumns, List<Column> passedColumns, EvaluationContext context) {
        this.node = node;
        passedIndexes = Columns.getIndexes(inputColumns, passedColumns);
        argumentProjection = ExpressionCompiler.compileProjection(
                node.calls().stream().map(call -> call.arguments().getFirst()).toList(), inputColumns, context);
        arguments = new ListVector[node.calls().size()];
    }

    public static boolean supportsNode(PlanNode.Unnest node) {
        return node.calls().stream().allMatch(call -> call.name().equals("unnest"));
    }

    @Override
    public void pushBatch(Batch batch) {
        input = batch;
        inputRow = 0;
        maxLengths = new int[batch.rowCount()];
        Batch values = argumentProjection.projectBatch(batch);
        for (int index = 0; index < arguments.length; index++) {
            ListVector lists = (ListVector) values.getColumn(index).toFlat();
            arguments[index] = lists;
            for (int row = 0; row < maxLengths.length; row++) {
                maxLengths[row] = Math.max(maxLengths[row], lists.getLength(row));
            }
        }
    }

    @Override
    public @Nullable Batch pollOutput() {
        if (inputRow == input.rowCount()) {
            return null;
        }
        long remainingCount = -emittedRowCount;
        for (int row = inputRow; row < maxLengths.length && remainingCount <= MAX_OUTPUT_ROW_COUNT; row++) {
            remainingCount += maxLengths[row];
        }
        int rowCount = (int) Math.min(remainingCount, MAX_OUTPUT_ROW_COUNT);
        boolean isWholeBatch = inputRow == 0 && emittedRowCount == 0 && rowCount == remainingCount;
        if (rowCount == 0) {
            inputRow = input.rowCount();
            return null;
        }
        boolean sharesElements = isWholeBatch
                && Arrays.stream(arguments).allMatch(lists -> lists.elements().size() == rowCount && lists.isCompact());
        boolean needsPositions = !sharesElements || passedIndexes.length > 0 || node.ordinality() != null;
        int[] inputRows = new int[needsPositions ? rowCount : 0];
        int[] offsets = new int[inputRows.length];
        if (needsPositions) {
            advanceRows(inputRows, offsets);
        } else {
            inputRow = input.rowCount();
        }
        List<Vector> columns = new ArrayList<>(
                Arrays.asList(Batches.gatherColumns(Batches.selectColumns(input, passedIndexes), inputRows, rowCount)));
        for (int index = 0; index < arguments.length; index++) {
            DataType type = node.calls().get(index).arguments().getFirst().type();
            FlatVector elements = sharesElements
                    ? arguments[index].elements()
                    : gatherElements(arguments[index], type.getElementType(), inputRows, offsets);
            columns.addAll(
                    type.kind() == TypeKind.MAP && elements instanceof StructVector entries
                            ? List.of(entries.getField(0), entries.getField(1))
                            : List.of(elements));
        }
        if (node.ordinality() != null) {
            long[] ordinalities = new long[rowCount];
            Arrays.setAll(ordinalities, row -> offsets[row] + 1L);
            columns.add(new LongVector(ordinalities, null, rowCount));
        }
        return new Batch(columns.toArray(new Vector[0]), rowCount);
    }

    /**
     * Writes the input row, and the offset in its lists, of each next output row. It marks where each input row starts and
     * then fills the gaps, because a loop per list would mispredict a branch for each.
     */
    private void advanceRows(int[] inputRows, int[] offsets) {
        int firstOffset = emittedRowCount;
        int end = -firstOffset;
        for (; end < inputRows.length; inputRow++) {
            inputRows[Math.max(end, 0)] = inputRow;
            offsets[Math.max(end, 0)] = end + firstOffset;
            end += maxLengths[inputRow];
        }
        emittedRowCount = end == inputRows.length ? 0 : maxLengths[--inputRow] - (end - inputRows.length);
        for (int index = 0, row = 0, start = 0; index < inputRows.length; index++) {
            row = Math.max(row, inputRows[index]);
            start = Math.max(start, offsets[index]);
            inputRows[index] = row;
            offsets[index] = index + firstOffset - start;
        }
    }

    private static FlatVector gatherElements(ListVector lists, DataType elementType, int[] inputRows, int[] offsets) {
        int[] indexes = new int[inputRows.length];
        for (int index = 0; index < indexes.length; index++) {
            int row = inputRows[index];
            indexes[index] =
                    (lists.starts()[row] + offsets[index]) | ((lists.getLength(row) - 1 - offsets[index]) >> 31);
        }
        return lists.gatherElements(elementType, indexes, indexes.length);
    }
}
