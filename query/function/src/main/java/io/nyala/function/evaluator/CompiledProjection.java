package io.nyala.function.evaluator;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.Projection;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.kernel.CallSite;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;

/** The entry point of compiled expressions. */
public final class CompiledProjection implements Projection, Evaluator {
    private final EvaluationBudget budget;
    private final List<DataType> types;
    private final List<ValueNode> nodes = new ArrayList<>();

    public CompiledProjection(
            List<? extends Expression> expressions, List<Column> inputColumns, EvaluationContext context) {
        budget = new EvaluationBudget(context);
        types = CallSite.getTypes(expressions);
        NodeCompiler compiler = new NodeCompiler(inputColumns, context);
        for (Expression expression : expressions) {
            nodes.add(compiler.compileValue(expression));
        }
    }

    @Override
    public Vector evaluateBatch(Batch input) {
        return projectBatch(input).getColumn(0);
    }

    @Override
    public Batch projectBatch(Batch input) {
        return projectRows(input, RowRanges.getSequence(input.rowCount()), input.rowCount());
    }

    @Override
    public Batch projectRows(Batch input, int[] rows, int rowCount) {
        return budget.runEvaluation(() -> projectFrame(new Frame(input, rows, rowCount)), Batch::getRetainedBytes);
    }

    private Batch projectFrame(Frame frame) {
        int rowCount = frame.getRowCount();
        Vector[] columns = new Vector[nodes.size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = rowCount == 0
                    ? VectorBuilder.create(types.get(index), 0).build()
                    : nodes.get(index).evaluateFrame(frame);
        }
        return new Batch(columns, rowCount);
    }
}
