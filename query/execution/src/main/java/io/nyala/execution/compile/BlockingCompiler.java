package io.nyala.execution.compile;

import io.nyala.execution.aggregate.AggregateLayout;
import io.nyala.execution.aggregate.Aggregation;
import io.nyala.execution.aggregate.PartialAggregateOperator;
import io.nyala.execution.aggregate.PartialTables;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.execution.sort.SortedRows;
import io.nyala.execution.sort.TopNOperator;
import io.nyala.execution.sort.TopNThreshold;
import io.nyala.execution.window.WindowExecution;
import io.nyala.execution.window.WindowLayout;
import io.nyala.execution.write.TableWrites;
import io.nyala.execution.write.WriteContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.RankBounds;
import io.nyala.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Compiles the plan nodes that consume all their input before they emit a row. */
final class BlockingCompiler {
    private BlockingCompiler() {}

    static RowStream compileAggregate(PipelineCompiler compiler, PlanNode.Aggregate node, InputRequirements demand) {
        PlanNodeContext context = compiler.createContext(node);
        AggregateLayout layout = new AggregateLayout(node);
        boolean keepsOrder = false;
        for (AggregateCall call : node.calls()) {
            keepsOrder |=
                    AggregateLayout.isOrderSensitive(call) && call.orderBy().isEmpty();
        }
        InputRequirements inputDemand = InputRequirements.of(layout.getInputColumns(), keepsOrder)
                .withFilters(demand.translateFilters(node.keys(), node.keys()));
        RowStream input = compiler.compileNode(node.input(), inputDemand).selectColumns(layout.getInputColumns());
        if (node.step() == AggregateStep.PARTIAL || node.step() == AggregateStep.MERGE) {
            PartialTables sharedTables = compiler.environment.assignment().instanceCount() > context.getThreadCount()
                    ? context.group().registerResource(new PartialTables(layout, context))
                    : null;
            return input.addOperator(
                    () -> new PartialAggregateOperator(layout, context, sharedTables),
                    context.statistics(),
                    node.getOutputColumns());
        }
        Aggregation aggregation = new Aggregation(layout, context);
        return compiler.openStreamAfter(
                Pipeline.schedulePipelines(input.pipelines(), aggregation, context),
                aggregation::createSourceFactory,
                context,
                node.getOutputColumns());
    }

    static RowStream compileSort(
            PipelineCompiler compiler,
            PlanNode.Unary node,
            List<SortKey> keys,
            long rowLimit,
            InputRequirements demand) {
        PlanNodeContext context = compiler.createContext(node);
        InputRequirements inputDemand =
                InputRequirements.of(demand.columns(), false).addColumns(getKeyColumns(keys));
        boolean isTopN = rowLimit > 0 && rowLimit <= TopNOperator.MAX_ROW_LIMIT && !keys.isEmpty();
        TopNThreshold threshold = isTopN ? new TopNThreshold(keys.getFirst()) : null;
        if (threshold != null) {
            inputDemand = inputDemand.withFilters(
                    List.of(new InputRequirements.PendingFilter(keys.getFirst().column(), threshold)));
        }
        RowStream input = compiler.compileNode(node.input(), inputDemand).retainColumns(inputDemand.columns());
        if (threshold != null) {
            input.addOperator(
                    () -> new TopNOperator(input.columns(), keys, (int) rowLimit, threshold, context),
                    context.statistics().createTimeOnlyView(),
                    input.columns());
        }
        SortedRows sortedRows = new SortedRows(input.columns(), keys, rowLimit, context);
        List<Column> outputs = Columns.retainColumns(input.columns(), demand.columns());
        return compiler.openStreamAfter(
                Pipeline.schedulePipelines(input.pipelines(), sortedRows, context),
                () -> sortedRows.createSourceFactory(outputs),
                context,
                outputs);
    }

    static RowStream compileWindow(PipelineCompiler compiler, PlanNode.Window node, InputRequirements demand) {
        PlanNodeContext context = compiler.createContext(node);
        InputRequirements inputDemand = InputRequirements.of(
                        demand.columns(), node.orderBy().isEmpty())
                .addColumns(WindowLayout.getUsedColumns(node))
                .withFilters(demand.translateFilters(node.partitionBy(), node.partitionBy()));
        RowStream input = compiler.compileNode(node.input(), inputDemand).retainColumns(inputDemand.columns());
        WindowLayout layout =
                new WindowLayout(node, input.columns(), Columns.retainColumns(input.columns(), demand.columns()));
        WindowExecution window = new WindowExecution(
                layout,
                compiler.environment.assignment().fragment().estimatedInputBytes(),
                RankBounds.findMaxRank(node, compiler.windowConditions.getOrDefault(node, Literal.TRUE)),
                context);
        RowStream output = compiler.openStreamAfter(
                Pipeline.schedulePipelines(input.pipelines(), window, context),
                window::createSourceFactory,
                context,
                layout.getOutputColumns());
        output.getCompletionFuture().thenRun(window::close);
        return output;
    }

    static RowStream compileTableWrite(PipelineCompiler compiler, PlanNode.TableWrite node) {
        PlanNodeContext context = compiler.createContext(node);
        FragmentEnvironment environment = compiler.environment;
        WriteContext writeContext =
                Objects.requireNonNull(environment.assignment().writeContext(), "a TableWrite has no WriteContext");
        List<SortKey> keys = TableWrites.getSortKeys(node);
        List<Column> columns = node.input().getOutputColumns();
        RowStream input = keys.isEmpty()
                ? compiler.compileAllColumns(node.input(), false)
                : compileSort(compiler, node, keys, Long.MAX_VALUE, InputRequirements.of(columns, true))
                        .selectColumns(columns);
        WriteSinkFactory sink = environment.tableAccess().createWrite(node, writeContext, context);
        return compiler.openStreamAfter(
                Pipeline.schedulePipelines(input.pipelines(), sink, context),
                () -> RangeSourceFactory.ofBatch(sink.getOutputBatch()),
                context,
                node.getOutputColumns());
    }

    private static List<Column> getKeyColumns(List<SortKey> keys) {
        List<Column> columns = new ArrayList<>(keys.size());
        keys.forEach(key -> columns.add(key.column()));
        return columns;
    }
}
