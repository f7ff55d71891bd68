package io.nyala.execution.compile;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.operator.ExpandOperator;
import io.nyala.execution.operator.ListUnnestOperator;
import io.nyala.execution.operator.ProjectOperator;
import io.nyala.execution.operator.SelectOperator;
import io.nyala.execution.operator.SharedLimit;
import io.nyala.execution.operator.UnnestOperator;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.sort.DenseRankThreshold;
import io.nyala.execution.sort.RankFilterOperator;
import io.nyala.function.EvaluationContext;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Compiles the plan nodes that extend the pipelines of their input. */
final class StreamingCompiler {
    private StreamingCompiler() {}

    static RowStream compileFilter(PipelineCompiler compiler, PlanNode.Filter node, InputRequirements demand) {
        List<Column> outputs = Columns.retainColumns(node.getOutputColumns(), demand.columns());
        return compileProjection(compiler, node, node, outputs, outputs, demand);
    }

    static RowStream compileProject(PipelineCompiler compiler, PlanNode.Project node, InputRequirements demand) {
        List<Column> outputs = new ArrayList<>();
        List<Expression> expressions = new ArrayList<>();
        for (int index = 0; index < node.outputs().size(); index++) {
            if (demand.columns().contains(node.outputs().get(index))) {
                outputs.add(node.outputs().get(index));
                expressions.add(node.expressions().get(index));
            }
        }
        InputRequirements inputDemand = demand.withFilters(
                node.input() instanceof PlanNode.TableScan
                        ? demand.translateScanFilters(outputs, expressions)
                        : demand.translateFilters(outputs, expressions));
        return compileProjection(compiler, node, node.input(), outputs, expressions, inputDemand);
    }

    static RowStream compileUnnest(PipelineCompiler compiler, PlanNode.Unnest node, InputRequirements demand) {
        Set<Column> argumentColumns = new HashSet<>();
        for (PlanNode.SetCall call : node.calls()) {
            call.arguments().forEach(argument -> Expressions.collectColumns(argument, argumentColumns));
        }
        RowStream input = compiler.compileNode(node.input(), demand.addColumns(argumentColumns));
        List<Column> passedColumns = Columns.retainColumns(input.columns(), demand.columns());
        List<Column> allOutputs = node.getOutputColumns();
        List<Column> outputs = new ArrayList<>(passedColumns);
        outputs.addAll(allOutputs.subList(node.input().getOutputColumns().size(), allOutputs.size()));
        EvaluationContext context = compiler.environment.evaluationContext();
        RowStream stream = input.addOperator(
                () -> ListUnnestOperator.supportsNode(node)
                        ? new ListUnnestOperator(node, input.columns(), passedColumns, context)
                        : new UnnestOperator(node, input.columns(), passedColumns, context),
                compiler.getStatistics(node),
                outputs);
        return compiler.parallelizeStream(stream, demand);
    }

    static RowStream compileExpand(PipelineCompiler compiler, PlanNode.Expand node) {
        RowStream input = compiler.compileAllColumns(node.input(), false);
        EvaluationContext context = compiler.environment.evaluationContext();
        return input.addOperator(
                () -> new ExpandOperator(node, input.columns(), context), compiler.getStatistics(node), node.outputs());
    }

    static RowStream compileRankFilter(PipelineCompiler compiler, PlanNode.RankFilter node, InputRequirements demand) {
        if (node.isDense()) {
            return compileDenseRankFilter(compiler, node, demand);
        }
        InputRequirements inputDemand = InputRequirements.of(demand.columns(), false)
                .addColumns(node.partitionBy())
                .addColumns(List.of(node.key().column()));
        RowStream input = compiler.compileNode(node.input(), inputDemand);
        PlanNodeContext context = compiler.createContext(node);
        return input.addOperator(
                () -> new RankFilterOperator(node, input.columns(), context), context.statistics(), input.columns());
    }

    static RowStream compileLimit(PipelineCompiler compiler, PlanNode.Limit node, InputRequirements demand) {
        RowStream input = compiler.compileNode(node.input(), InputRequirements.of(demand.columns(), true));
        SharedLimit limit = new SharedLimit(node.offset(), node.rowCount());
        input.pipelines().forEach(pipeline -> pipeline.addStopCondition(limit::isReached));
        return input.addOperator(limit::createOperator, compiler.getStatistics(node), input.columns());
    }

    /** Inputs run concurrently, except that generated ones keep their order, as they would in PostgreSQL. */
    static RowStream compileUnionAll(PipelineCompiler compiler, PlanNode.UnionAll node, InputRequirements demand) {
        List<Column> outputs = Columns.retainColumns(node.outputs(), demand.columns());
        int[] outputIndexes = Columns.getIndexes(node.outputs(), outputs);
        List<Pipeline> pipelines = new ArrayList<>();
        boolean isGenerated = true;
        for (int inputIndex = 0; inputIndex < node.inputs().size(); inputIndex++) {
            List<Column> inputColumns = Arrays.stream(outputIndexes)
                    .mapToObj(node.inputColumns().get(inputIndex)::get)
                    .toList();
            InputRequirements inputDemand = InputRequirements.of(inputColumns, demand.keepsOrder())
                    .withFilters(demand.translateFilters(outputs, inputColumns));
            RowStream input = compiler.compileNode(node.inputs().get(inputIndex), inputDemand);
            int[] columnIndexes = Columns.getIndexes(input.columns(), inputColumns);
            input.addOperator(() -> new SelectOperator(columnIndexes), compiler.getStatistics(node), outputs);
            isGenerated &= input.isGenerated();
            for (Pipeline pipeline : input.pipelines()) {
                if (isGenerated && !pipelines.isEmpty()) {
                    pipeline.addDependency(pipelines.getLast().getCompletionFuture());
                }
                pipelines.add(pipeline);
            }
        }
        return new RowStream(pipelines, outputs, isGenerated);
    }

    /** The scan drops the rows. States that are cached must cover all rows of their files. */
    private static RowStream compileDenseRankFilter(
            PipelineCompiler compiler, PlanNode.RankFilter node, InputRequirements demand) {
        Column key = node.key().column();
        DenseRankThreshold threshold = new DenseRankThreshold(node.key(), node.maxRank());
        InputRequirements inputDemand = demand.addColumns(List.of(key))
                .withFilters(
                        compiler.cachedAggregatesByScanId.isEmpty()
                                ? List.of(new InputRequirements.PendingFilter(key, threshold))
                                : List.of());
        RowStream input = compiler.compileNode(node.input(), inputDemand);
        int keyIndex = Columns.getIndex(input.columns(), key);
        return input.addOperator(
                () -> threshold.createSampler(keyIndex), compiler.getStatistics(node), input.columns());
    }

    /** Compiles expressions over source as one operator of node. If source is a Filter, it joins that operator. */
    private static RowStream compileProjection(
            PipelineCompiler compiler,
            PlanNode node,
            PlanNode source,
            List<Column> outputs,
            List<? extends Expression> expressions,
            InputRequirements demand) {
        PlanNode.Filter filter =
                source instanceof PlanNode.Filter candidate && compiler.recursionScope.findRows(source) == null
                        ? candidate
                        : null;
        Set<Column> usedColumns = new HashSet<>();
        List<Column> selectedColumns = new ArrayList<>();
        for (Expression expression : expressions) {
            Expressions.collectColumns(expression, usedColumns);
            if (expression instanceof Column column) {
                selectedColumns.add(column);
            }
        }
        if (filter != null) {
            Expressions.collectColumns(filter.condition(), usedColumns);
            if (PlanTraversal.skipProjections(filter.input()) instanceof PlanNode.Window window) {
                compiler.windowConditions.put(window, filter.condition());
            }
        }
        RowStream input = compiler.compileNode(
                filter == null ? source : filter.input(),
                new InputRequirements(usedColumns, demand.filters(), demand.keepsOrder()));
        if (filter == null && selectedColumns.size() == expressions.size()) {
            int[] columnIndexes = Columns.getIndexes(input.columns(), selectedColumns);
            return input.addOperator(() -> new SelectOperator(columnIndexes), compiler.getStatistics(node), outputs);
        }
        EvaluationContext context = compiler.environment.evaluationContext();
        NodeStatistics filterStatistics = filter == null || filter == node ? null : compiler.getStatistics(filter);
        int maxRowCount = ProjectOperator.chooseMaxRowCount(expressions);
        Supplier<Operator> factory = () -> new ProjectOperator(
                filter == null ? null : ExpressionCompiler.compileFilter(filter.condition(), input.columns(), context),
                filterStatistics,
                ExpressionCompiler.compileProjection(expressions, input.columns(), context),
                maxRowCount);
        return input.addOperator(factory, compiler.getStatistics(node), outputs);
    }
}
