package io.nyala.execution.compile;

import io.nyala.execution.buffer.Columns;
import io.nyala.execution.join.JoinLayout;
import io.nyala.execution.join.JoinTable;
import io.nyala.execution.pipeline.NodeContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Compiles a Join: pipelines that fill a JoinTable, a probe in each pipeline of the left input, and runtime filters. */
final class JoinCompiler {
    private JoinCompiler() {}

    static RowStream compileJoin(PipelineCompiler compiler, PlanNode.Join node, Demand demand) {
        NodeContext context = compiler.createContext(node);
        Demand inputDemand = demand.addColumns(getInputColumns(node)).withFilters(addEquivalentFilters(node, demand));
        JoinTable storedTable = compiler.recursionScope.findJoinTable(node);
        RowStream build = storedTable == null ? compileBuild(compiler, node, inputDemand) : null;
        JoinTable table =
                build == null ? Objects.requireNonNull(storedTable) : new JoinTable(node, build.columns(), context);

        List<Demand.PendingFilter> probeFilters = new ArrayList<>(inputDemand.filters());
        boolean dropsUnmatchedRows = !JoinTable.keepsUnmatchedProbeRows(node.kind());
        for (int index = 0;
                build != null && dropsUnmatchedRows && index < node.keys().size();
                index++) {
            JoinKey key = node.keys().get(index);
            if (key.nullMatching() == NullMatching.NEVER) {
                probeFilters.add(new Demand.PendingFilter(key.left(), table.getKeyFilter(index)));
            }
        }
        RowStream probe = compiler.compileNode(node.left(), inputDemand.withFilters(probeFilters));
        if (build != null) {
            table.scheduleBuild(build.pipelines());
        }
        for (Pipeline pipeline : probe.pipelines()) {
            pipeline.addDependency(table.getReadyFuture());
            pipeline.addStopCondition(() -> dropsUnmatchedRows && table.getRowCount() == 0);
        }

        JoinLayout layout = new JoinLayout(
                node,
                probe.columns(),
                node.kind().emitsLeftColumns() ? Columns.retainColumns(probe.columns(), demand.columns()) : List.of(),
                node.kind().emitsRightColumns()
                        ? Columns.retainColumns(table.getColumns(), demand.columns())
                        : List.of());
        RowStream stream = probe.addOperator(
                () -> layout.createProbe(table, context), context.statistics(), layout.getOutputColumns());
        if (JoinTable.hasBuildOutput(node.kind())) {
            stream = addBuildOutput(compiler, stream, () -> layout.createBuildOutput(table), context);
        }
        if (build != null) {
            stream.getCompletionFuture().thenRun(table::close);
        }
        return node.keys().isEmpty() && node.kind() == JoinKind.INNER
                ? compiler.parallelizeStream(stream, demand)
                : stream;
    }

    private static RowStream compileBuild(PipelineCompiler compiler, PlanNode.Join node, Demand demand) {
        Demand buildDemand = new Demand(demand.columns(), demand.filters(), false);
        return compiler.compileNode(node.right(), buildDemand).retainColumns(demand.columns());
    }

    /** Adds the pipeline that emits build rows once every probe has ended. */
    private static RowStream addBuildOutput(
            PipelineCompiler compiler, RowStream probe, Supplier<SourceFactory> source, NodeContext context) {
        List<Pipeline> pipelines = new ArrayList<>(probe.pipelines());
        pipelines.addAll(compiler.openStreamAfter(probe.getCompletionFuture(), source, context, probe.columns())
                .pipelines());
        return new RowStream(pipelines, probe.columns(), false);
    }

    private static Set<Column> getInputColumns(PlanNode.Join node) {
        Set<Column> columns = Expressions.getColumns(node.condition());
        for (JoinKey key : node.keys()) {
            columns.add(key.left());
            columns.add(key.right());
        }
        return columns;
    }

    /**
     * Returns the filters on the outputs of node, and a copy of each filter on a key for the other side of that key. This
     * is valid for outer joins too: a row that loses its partner is padded with NULL, which the filter rejects. A
     * filter that accepts NULL goes only to a probe side whose rows cannot affect other output rows.
     */
    private static List<Demand.PendingFilter> addEquivalentFilters(PlanNode.Join node, Demand demand) {
        if (demand.filters().isEmpty()) {
            return List.of();
        }
        List<Column> outputs = node.getOutputColumns();
        List<Demand.PendingFilter> outputFilters = demand.translateFilters(outputs, outputs);
        List<Demand.PendingFilter> filters = new ArrayList<>();
        for (Demand.PendingFilter filter : outputFilters) {
            if (!filter.filter().rejectsNull()) {
                if (!JoinTable.hasBuildOutput(node.kind())
                        && node.left().getOutputColumns().contains(filter.column())) {
                    filters.add(filter);
                }
                continue;
            }
            filters.add(filter);
            for (JoinKey key : node.keys()) {
                boolean isLeft = key.left().equals(filter.column());
                if (key.nullMatching() == NullMatching.NEVER
                        && (isLeft || key.right().equals(filter.column()))) {
                    filters.add(new Demand.PendingFilter(isLeft ? key.right() : key.left(), filter.filter()));
                }
            }
        }
        return filters;
    }
}
