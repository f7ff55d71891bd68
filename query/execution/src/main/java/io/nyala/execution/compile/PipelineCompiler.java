package io.nyala.execution.compile;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.exchange.ExchangeInput;
import io.nyala.execution.exchange.ExchangeOutput;
import io.nyala.execution.exchange.LocalExchange;
import io.nyala.execution.pipeline.DeferredSourceFactory;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.task.TaskGroup;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Turns a plan into pipelines and schedules them in one TaskGroup. Required columns and runtime filters travel down the
 * plan in a InputRequirements, and open pipelines travel up in a RowStream until a sink closes them.
 */
public final class PipelineCompiler {
    final FragmentEnvironment environment;
    final TaskGroup group;
    final RecursionScope recursionScope;
    final Map<Integer, CachedAggregateCompiler> cachedAggregatesByScanId = new HashMap<>();

    /** The condition of the Filter above a Window, by the identity of the latter. */
    final IdentityHashMap<PlanNode.Window, Expression> windowConditions = new IdentityHashMap<>(0);

    PipelineCompiler(FragmentEnvironment environment, TaskGroup group, RecursionScope recursionScope) {
        this.environment = environment;
        this.group = group;
        this.recursionScope = recursionScope;
    }

    /** Starts the fragment. The future completes when its last row has been given to the exchange sink. */
    public static CompletableFuture<Void> scheduleFragment(FragmentEnvironment environment, TaskGroup group) {
        PipelineCompiler compiler = new PipelineCompiler(environment, group, RecursionScope.NONE);
        Fragment fragment = environment.assignment().fragment();
        RowStream stream = compiler.compileAllColumns(fragment.root(), fragment.output() == Fragment.Output.RESULT);
        PlanNodeContext context = compiler.createContext(fragment.root());
        if (fragment.output() == Fragment.Output.LOCAL) {
            SpillableRows rows = new SpillableRows(Columns.getTypes(stream.columns()), context);
            return Pipeline.schedulePipelines(stream.pipelines(), rows.createSinkFactory(), context)
                    .thenRun(() -> environment
                            .sharedResults()
                            .getRowsFuture(fragment.id())
                            .complete(rows));
        }
        return Pipeline.schedulePipelines(
                stream.pipelines(),
                new ExchangeOutput(fragment, environment.assignment().sink(), context),
                context);
    }

    RowStream compileAllColumns(PlanNode node, boolean keepsOrder) {
        List<Column> columns = node.getOutputColumns();
        return compileNode(node, InputRequirements.of(columns, keepsOrder)).selectColumns(columns);
    }

    /** Returns a stream with at least the demanded columns of node, in any order. */
    RowStream compileNode(PlanNode planNode, InputRequirements demand) {
        SpillableRows storedRows = recursionScope.findRows(planNode);
        if (storedRows != null) {
            return openStream(storedRows.createSourceFactory(), createUnreportedContext(), planNode.getOutputColumns());
        }
        return switch (planNode) {
            case PlanNode.TableScan node -> SourceCompiler.compileTableScan(this, node, demand);
            case PlanNode.Values node -> SourceCompiler.compileValues(this, node);
            case PlanNode.RemoteSource node -> SourceCompiler.compileRemoteSource(this, node);
            case PlanNode.SharedScan node -> SourceCompiler.compileSharedScan(this, node);
            case PlanNode.VirtualScan node -> SourceCompiler.compileVirtualScan(this, node, demand);
            case PlanNode.Filter node -> StreamingCompiler.compileFilter(this, node, demand);
            case PlanNode.Project node -> StreamingCompiler.compileProject(this, node, demand);
            case PlanNode.Unnest node -> StreamingCompiler.compileUnnest(this, node, demand);
            case PlanNode.Expand node -> StreamingCompiler.compileExpand(this, node);
            case PlanNode.RankFilter node -> StreamingCompiler.compileRankFilter(this, node, demand);
            case PlanNode.Limit node -> StreamingCompiler.compileLimit(this, node, demand);
            case PlanNode.UnionAll node -> StreamingCompiler.compileUnionAll(this, node, demand);
            case PlanNode.Join node -> JoinCompiler.compileJoin(this, node, demand);
            case PlanNode.Aggregate node -> CachedAggregateCompiler.compileAggregate(this, node, demand);
            case PlanNode.Sort node -> BlockingCompiler.compileSort(this, node, node.keys(), Long.MAX_VALUE, demand);
            case PlanNode.TopN node -> BlockingCompiler.compileSort(this, node, node.keys(), node.rowCount(), demand);
            case PlanNode.TopGroupStep node -> TopGroupCompiler.compileStep(this, node);
            case PlanNode.Window node -> BlockingCompiler.compileWindow(this, node, demand);
            case PlanNode.TableWrite node -> BlockingCompiler.compileTableWrite(this, node);
            case PlanNode.RecursiveUnion node -> RecursiveSource.compileRecursiveUnion(this, node);
            case PlanNode.WorkTableScan node ->
                openStream(
                        recursionScope.getWorkTable(node.workTableId()).createSourceFactory(),
                        createContext(node),
                        node.outputs());
            case PlanNode.DependentJoin _, PlanNode.SecurityBarrier _ ->
                throw new IllegalArgumentException("a " + planNode.getClass().getSimpleName() + " cannot be executed");
        };
    }

    PlanNodeContext createContext(PlanNode node) {
        return createContext(node.getClass().getSimpleName(), getStatistics(node));
    }

    /** Returns the context of a step that is not a plan node, and so has no place in the statistics. */
    PlanNodeContext createUnreportedContext() {
        return createContext("a row buffer", new NodeStatistics());
    }

    private PlanNodeContext createContext(String operatorName, NodeStatistics statistics) {
        return new PlanNodeContext(
                operatorName,
                group,
                environment.memory(),
                environment.spillSpace(),
                environment.evaluationContext(),
                statistics,
                null);
    }

    NodeStatistics getStatistics(PlanNode node) {
        return Objects.requireNonNull(environment.statistics().get(node));
    }

    RowStream openStream(SourceFactory source, PlanNodeContext context, List<Column> columns) {
        return new RowStream(List.of(new Pipeline(source, context, environment.instanceCounts())), columns, false);
    }

    /** Opens a stream whose source is created once dependency has completed. */
    RowStream openStreamAfter(
            CompletableFuture<?> dependency,
            Supplier<SourceFactory> source,
            PlanNodeContext context,
            List<Column> columns) {
        RowStream stream = openStream(new DeferredSourceFactory(source), context, columns);
        stream.pipelines().getFirst().addDependency(dependency);
        return stream;
    }

    /** Lets several instances consume a generated stream, whose operators may have multiplied its rows. */
    RowStream parallelizeStream(RowStream stream, InputRequirements demand) {
        if (!stream.isGenerated() || demand.keepsOrder() || group.getThreadCount() == 1) {
            return stream;
        }
        return exchangeLocally(stream);
    }

    /** Closes the pipelines of stream, and returns one pipeline that reads all their rows. */
    RowStream exchangeLocally(RowStream stream) {
        LocalExchange exchange = new LocalExchange();
        PlanNodeContext context = createUnreportedContext();
        group.submitAction(
                Pipeline.schedulePipelines(stream.pipelines(), exchange.createSinkFactory(), context), () -> {});
        return new RowStream(
                openStream(new ExchangeInput(exchange), context, stream.columns())
                        .pipelines(),
                stream.columns(),
                stream.isGenerated());
    }
}
