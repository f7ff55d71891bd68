package io.nyala.execution.operator;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.pipeline.Operator;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Projection;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Emits each input batch once per projection. */
public final class ExpandOperator implements Operator {
    private final List<Projection> projections = new ArrayList<>();
    private Batch input = Batches.EMPTY;
    private Iterator<Projection> remainingProjections = Collections.emptyIterator();

    public ExpandOperator(PlanNode.Expand node, List<Column> inputColumns, EvaluationContext context) {
        for (List<Expression> expressions : node.projections()) {
            projections.add(ExpressionCompiler.compileProjection(expressions, inputColumns, context));
        }
    }

    @Override
    public void pushBatch(Batch batch) {
        input = batch;
        remainingProjections = projections.iterator();
    }

    @Override
    public @Nullable Batch pollOutput() {
        return remainingProjections.hasNext() ? remainingProjections.next().projectBatch(input) : null;
    }
}
