package io.nyala.execution.compile;

import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.exchange.ExchangeInput;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.exchange.MergingInput;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.filter.RuntimeFilter;
import io.nyala.execution.operator.SelectOperator;
import io.nyala.execution.operator.VirtualTableSource;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.rollup.RollupScan;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Compiles the plan nodes without inputs. */
final class SourceCompiler {
    private SourceCompiler() {}

    static RowStream compileTableScan(PipelineCompiler compiler, PlanNode.TableScan node, InputRequirements demand) {
        FragmentEnvironment environment = compiler.environment;
        PlanNodeContext context = compiler.createContext(node);
        Function<List<ScanSplit>, RowStream> scanOpener = splits -> openFilteredStream(
                compiler,
                context,
                node.outputs(),
                demand,
                filters -> node.rollup() == null
                        ? environment.tableAccess().createScan(node, splits, filters, context)
                        : new RollupScan(environment.tableAccess(), node, splits, filters, context));
        CachedAggregateCompiler cachedAggregate = compiler.cachedAggregatesByScanId.remove(node.scanId());
        return cachedAggregate == null
                ? scanOpener.apply(environment.assignment().splits().getOrDefault(node.scanId(), List.of()))
                : cachedAggregate.openFactScan(scanOpener);
    }

    /** The bounds of runtime filters extend the filter hint, so that a join with pg_class reads few catalog rows. */
    static RowStream compileVirtualScan(
            PipelineCompiler compiler, PlanNode.VirtualScan node, InputRequirements demand) {
        return openFilteredStream(compiler, compiler.createContext(node), node.outputs(), demand, filters -> {
            List<Expression> hints = new ArrayList<>(Expressions.splitConjuncts(node.filterHint()));
            for (ColumnFilter filter : filters) {
                hints.addAll(Expressions.splitConjuncts(filter.getCondition()));
            }
            return VirtualTableSource.createFactory(new PlanNode.VirtualScan(
                    node.table(), node.outputs(), node.columnIndexes(), Expressions.combineConjuncts(hints)));
        });
    }

    /** Creates the source once the runtime filters on outputs are complete. */
    private static RowStream openFilteredStream(
            PipelineCompiler compiler,
            PlanNodeContext context,
            List<Expression.Column> outputs,
            InputRequirements demand,
            Function<List<ColumnFilter>, SourceFactory> sourceCreator) {
        List<InputRequirements.PendingFilter> pendingFilters = demand.translateFilters(outputs, outputs);
        CompletableFuture<?>[] filterFutures = new CompletableFuture<?>[pendingFilters.size()];
        for (int index = 0; index < filterFutures.length; index++) {
            filterFutures[index] = pendingFilters.get(index).filter().subscribe();
        }
        Supplier<SourceFactory> source = () -> {
            List<ColumnFilter> filters = new ArrayList<>();
            for (InputRequirements.PendingFilter pending : pendingFilters) {
                RuntimeFilter filter = pending.filter().getFilter();
                if (filter != null) {
                    filters.add(new ColumnFilter(pending.value(), filter));
                }
            }
            return sourceCreator.apply(filters);
        };
        return compiler.openStreamAfter(CompletableFuture.allOf(filterFutures), source, context, outputs);
    }

    static RowStream compileValues(PipelineCompiler compiler, PlanNode.Values node) {
        PlanNodeContext context = compiler.createContext(node);
        SourceFactory source = new RangeSourceFactory(node.rows().size(), true, (firstRow, rowCount) -> {
            Vector[] columns = new Vector[node.outputs().size()];
            for (int column = 0; column < columns.length; column++) {
                VectorBuilder builder =
                        VectorBuilder.create(node.outputs().get(column).type(), rowCount);
                for (List<Expression> row : node.rows().subList(firstRow, firstRow + rowCount)) {
                    builder.appendValue(
                            row.get(column) instanceof Literal literal
                                    ? literal.value()
                                    : ConstantFolder.evaluateConstant(row.get(column), context.evaluationContext()));
                }
                columns[column] = builder.build();
            }
            return new Batch(columns, rowCount);
        });
        return new RowStream(
                compiler.openStream(source, context, node.outputs()).pipelines(), node.outputs(), true);
    }

    static RowStream compileSharedScan(PipelineCompiler compiler, PlanNode.SharedScan node) {
        CompletableFuture<SpillableRows> rows =
                compiler.environment.sharedResults().getRowsFuture(node.sharedId());
        int[] columnIndexes =
                node.columnIndexes().stream().mapToInt(Integer::intValue).toArray();
        return compiler.openStreamAfter(
                        rows,
                        () -> rows.resultNow().createSourceFactory(),
                        compiler.createContext(node),
                        node.outputs())
                .addOperator(() -> new SelectOperator(columnIndexes), new NodeStatistics(), node.outputs());
    }

    static RowStream compileRemoteSource(PipelineCompiler compiler, PlanNode.RemoteSource node) {
        ExchangeSource exchange = Objects.requireNonNull(
                compiler.environment.assignment().sources().get(node.fragmentId()),
                "a RemoteSource has no ExchangeSource");
        PlanNodeContext context = compiler.createContext(node);
        SourceFactory input =
                node.mergeKeys().isEmpty() ? new ExchangeInput(exchange) : new MergingInput(exchange, node, context);
        return compiler.openStream(input, context, node.outputs());
    }
}
