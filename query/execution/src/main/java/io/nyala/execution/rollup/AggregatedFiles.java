package io.nyala.execution.rollup;

import io.nyala.execution.aggregate.AggregateLayout;
import io.nyala.execution.aggregate.PartialAggregateOperator;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.operator.ProjectOperator;
import io.nyala.execution.operator.SelectOperator;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.vector.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a result of RollupLayout.createAggregate within the source of a pipeline, so that stored and computed groups share that pipeline. */
final class AggregatedFiles implements SourceFactory {
    private final Aggregate aggregate;
    private final PlanNode.Project project;
    private final List<Column> outputs;
    private final PlanNodeContext context;
    private final SourceFactory rows;

    AggregatedFiles(
            Aggregate aggregate,
            List<Column> outputs,
            Function<TableScan, SourceFactory> scanOpener,
            PlanNodeContext context) {
        this.aggregate = aggregate;
        this.outputs = outputs;
        this.context = context;
        project = (PlanNode.Project) aggregate.input();
        rows = scanOpener.apply((TableScan) project.input());
    }

    @Override
    public int getUsefulInstanceCount() {
        return rows.getUsefulInstanceCount();
    }

    @Override
    public Source createSource() {
        AggregateLayout layout = new AggregateLayout(aggregate);
        List<Expression> inputs = layout.getInputColumns().stream()
                .map(column -> project.expressions().get(project.outputs().indexOf(column)))
                .toList();
        Operator projection = new ProjectOperator(
                null,
                null,
                ExpressionCompiler.compileProjection(
                        inputs, project.input().getOutputColumns(), context.evaluationContext()),
                ProjectOperator.chooseMaxRowCount(inputs));
        Source groups = new GroupSource(
                Sources.applyOperator(rows.createSource(), projection),
                new PartialAggregateOperator(layout, context, null));
        return Sources.applyOperator(
                groups, new SelectOperator(Columns.getIndexes(aggregate.getOutputColumns(), outputs)));
    }

    @Override
    public void close() {
        rows.close();
    }

    /** Like Sources.applyOperator, for an operator that retains rows. */
    private static final class GroupSource implements Source {
        private final Source input;
        private final Operator operator;
        private boolean isInputFinished;

        GroupSource(Source rows, Operator operator) {
            this.input = Sources.applyOperator(rows, operator);
            this.operator = operator;
        }

        @Override
        public @Nullable Batch pollBatch() {
            if (!isInputFinished) {
                Batch batch = input.pollBatch();
                if (batch != null || !input.isFinished()) {
                    return batch;
                }
                isInputFinished = true;
                operator.finishInput();
            }
            return operator.pollOutput();
        }

        @Override
        public boolean isFinished() {
            return isInputFinished;
        }

        @Override
        public CompletableFuture<?> getReadyFuture() {
            return input.getReadyFuture();
        }

        @Override
        public void close() {
            input.close();
        }
    }
}
