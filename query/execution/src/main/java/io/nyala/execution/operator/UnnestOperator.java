package io.nyala.execution.operator;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.Operator;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Projection;
import io.nyala.function.SetFunction;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVectorBuilder;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams the rows of set-returning calls, one batch at a time however many rows one call has. */
public final class UnnestOperator implements Operator {
    private static final int INITIAL_CAPACITY = 16;

    private final PlanNode.Unnest node;
    private final EvaluationContext context;
    private final int[] passedIndexes;
    private final SetFunction[] functions;
    private final Projection[] argumentProjections;
    private final Vector[][] arguments;
    private final SetFunction.Cursor[] cursors;
    private Batch input = Batches.EMPTY;
    private int inputRow;

    /** The rows emitted for inputRow. Its cursors are open if this is positive. */
    private long emittedRowCount;

    private int builderCapacity = INITIAL_CAPACITY;

    /** Emits passedColumns, the outputs of the calls, and the ordinality. */
    public UnnestOperator(
            PlanNode.Unnest node, List<Column> inputColumns, List<Column> passedColumns, EvaluationContext context) {
        this.node = node;
        this.context = context;
        passedIndexes = Columns.getIndexes(inputColumns, passedColumns);
        int callCount = node.calls().size();
        functions = new SetFunction[callCount];
        argumentProjections = new Projection[callCount];
        arguments = new Vector[callCount][];
        cursors = new SetFunction.Cursor[callCount];
        for (int index = 0; index < callCount; index++) {
            PlanNode.SetCall call = node.calls().get(index);
            List<DataType> argumentTypes =
                    call.arguments().stream().map(Expression::type).toList();
            functions[index] = FunctionRegistry.getSetFunction(call.name(), argumentTypes);
            argumentProjections[index] = ExpressionCompiler.compileProjection(call.arguments(), inputColumns, context);
        }
    }

    @Override
    public void pushBatch(Batch batch) {
        input = batch;
        inputRow = 0;
        for (int index = 0; index < arguments.length; index++) {
            arguments[index] = argumentProjections[index].projectBatch(batch).columns();
        }
    }

    @Override
    public @Nullable Batch pollOutput() {
        if (inputRow == input.rowCount()) {
            return null;
        }
        VectorBuilder[][] builders = createBuilders();
        LongVectorBuilder ordinality = new LongVectorBuilder(DataType.BIGINT, 0);
        int[] inputRows = new int[Batch.TARGET_ROW_COUNT];
        int rowCount = 0;
        while (rowCount < inputRows.length && inputRow < input.rowCount()) {
            int appendedCount = appendCallRows(builders, rowCount, inputRows.length - rowCount);
            Arrays.fill(inputRows, rowCount, rowCount + appendedCount, inputRow);
            for (int index = 1; node.ordinality() != null && index <= appendedCount; index++) {
                ordinality.appendLong(emittedRowCount + index);
            }
            rowCount += appendedCount;
            emittedRowCount += appendedCount;
            if (rowCount < inputRows.length) {
                inputRow++;
                emittedRowCount = 0;
            }
        }
        builderCapacity = Math.max(builderCapacity, rowCount);
        List<Vector> columns = new ArrayList<>();
        Collections.addAll(
                columns, Batches.gatherColumns(Batches.selectColumns(input, passedIndexes), inputRows, rowCount));
        for (VectorBuilder[] callBuilders : builders) {
            for (VectorBuilder builder : callBuilders) {
                columns.add(builder.build());
            }
        }
        if (node.ordinality() != null) {
            columns.add(ordinality.build());
        }
        return new Batch(columns.toArray(new Vector[0]), rowCount);
    }

    private VectorBuilder[][] createBuilders() {
        VectorBuilder[][] builders = new VectorBuilder[functions.length][];
        for (int index = 0; index < builders.length; index++) {
            builders[index] = functions[index].getOutputTypes().stream()
                    .map(type -> VectorBuilder.create(type, builderCapacity))
                    .toArray(VectorBuilder[]::new);
        }
        return builders;
    }

    /** Appends up to maxRowCount rows of each call of inputRow, pads the shorter calls, and returns the row count. */
    private int appendCallRows(VectorBuilder[][] builders, int firstRow, int maxRowCount) {
        int rowCount = 0;
        for (int index = 0; index < cursors.length; index++) {
            if (emittedRowCount == 0) {
                cursors[index] = functions[index].openCursor(arguments[index], inputRow, context);
            }
            rowCount = Math.max(rowCount, cursors[index].appendRows(builders[index], maxRowCount));
        }
        for (VectorBuilder[] callBuilders : builders) {
            for (VectorBuilder builder : callBuilders) {
                while (builder.size() < firstRow + rowCount) {
                    builder.appendNull();
                }
            }
        }
        return rowCount;
    }
}
