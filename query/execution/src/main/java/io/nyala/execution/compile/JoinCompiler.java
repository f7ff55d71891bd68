package io.nyala.execution.compile;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.join.JoinBuild;
import io.nyala.execution.join.JoinLayout;
import io.nyala.execution.join.JoinProbe;
import io.nyala.execution.join.JoinTable;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.AsofKey;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Compiles a Join: pipelines that fill a JoinBuild, a probe in each pipeline of the left input, and runtime filters. */
final class JoinCompiler {
    private JoinCompiler() {}

    static RowStream compileJoin(PipelineCompiler compiler, PlanNode.Join node, InputRequirements demand) {
        PlanNodeContext context = compiler.createContext(node);
        InputRequirements inputDemand =
                demand.addColumns(getInputColumns(node)).withFilters(addEquivalentFilters(node, demand));
        JoinBuild storedBuild = compiler.recursionScope.findJoinBuild(node);
        RowStream buildInput = storedBuild == null ? compileBuild(compiler, node, inputDemand) : null;
        JoinBuild build = buildInput == null
                ? Objects.requireNonNull(storedBuild)
                : new JoinBuild(node, buildInput.columns(), context);

        List<InputRequirements.PendingFilter> probeFilters = new ArrayList<>(inputDemand.filters());
        boolean dropsUnmatchedRows = !node.kind().keepsUnmatchedLeftRows();
        for (int index = 0;
                buildInput != null && dropsUnmatchedRows && index < node.keys().size();
                index++) {
            JoinKey key = node.keys().get(index);
            if (key.nullMatching() == NullMatching.NEVER) {
                probeFilters.add(new InputRequirements.PendingFilter(key.left(), build.getKeyFilter(index)));
            }
        }
        if (buildInput != null) {
            build.getInequalityFilters()
                    .forEach(filter ->
                            probeFilters.add(new InputRequirements.PendingFilter(filter.getProbeColumn(), filter)));
        }
        RowStream probe = compiler.compileNode(node.left(), inputDemand.withFilters(probeFilters));
        if (buildInput != null) {
            build.scheduleBuild(buildInput.pipelines());
        }
        context.checkCancellation();
        Pipeline.addDependency(probe.pipelines(), build.getReadyFuture());
        if (dropsUnmatchedRows) {
            BooleanSupplier isBuildEmpty = build::isEmpty;
            probe.pipelines().forEach(pipeline -> pipeline.addStopCondition(isBuildEmpty));
        }

        JoinLayout layout = new JoinLayout(
                node,
                probe.columns(),
                node.kind().emitsLeftColumns() ? Columns.retainColumns(probe.columns(), demand.columns()) : List.of(),
                node.kind().emitsRightColumns()
                        ? Columns.retainColumns(build.getColumns(), demand.columns())
                        : List.of());
        JoinProbe joinProbe =
                compiler.group.registerResource(new JoinProbe(layout, build, buildInput != null, context));
        BooleanSupplier hasFinalOutput = joinProbe::hasFinalOutput;
        probe.pipelines().forEach(pipeline -> pipeline.addOmissionCondition(hasFinalOutput));
        RowStream stream = addFinalOutput(
                compiler,
                probe.addOperator(joinProbe::createOperator, context.statistics(), layout.getOutputColumns()),
                joinProbe,
                JoinTable.hasBuildOutput(node.kind()),
                context);
        stream.getCompletionFuture().thenRun(joinProbe::close);
        return node.keys().isEmpty() && node.kind() == JoinKind.INNER
                ? compiler.parallelizeStream(stream, demand)
                : stream;
    }

    private static RowStream compileBuild(PipelineCompiler compiler, PlanNode.Join node, InputRequirements demand) {
        InputRequirements buildDemand = new InputRequirements(
                demand.columns(),
                demand.filters().stream()
                        .filter(filter -> node.canFilterRightBy(filter.column()))
                        .toList(),
                false);
        return compiler.compileNode(node.right(), buildDemand).retainColumns(demand.columns());
    }

    /** Adds the pipeline that emits build rows, or joins partitions, once every pipeline of stream has ended. */
    private static RowStream addFinalOutput(
            PipelineCompiler compiler,
            RowStream stream,
            JoinProbe probe,
            boolean hasBuildOutput,
            PlanNodeContext context) {
        Pipeline finalPipeline = compiler.openStreamAfter(
                        Pipeline.READY, probe::createFinalOutput, context, stream.columns())
                .pipelines()
                .getFirst();
        finalPipeline.followPipelines(stream.pipelines());
        finalPipeline.addStopCondition(() -> !probe.hasFinalOutput());
        List<Pipeline> pipelines = new ArrayList<>(stream.pipelines());
        pipelines.add(finalPipeline);
        return new RowStream(pipelines, stream.columns(), stream.isGenerated() && !hasBuildOutput);
    }

    private static Set<Column> getInputColumns(PlanNode.Join node) {
        Set<Column> columns = Expressions.getColumns(node.condition());
        for (JoinKey key : node.keys()) {
            columns.add(key.left());
            columns.add(key.right());
        }
        AsofKey asofKey = node.asofKey();
        if (asofKey != null) {
            columns.add(asofKey.left());
            columns.add(asofKey.right());
        }
        return columns;
    }

    /**
     * Returns the filters on the outputs of node, and a copy of each filter on a key for the other side of that key. This
     * is valid for outer joins too: a row that loses its partner is padded with NULL, which the filter rejects. A
     * filter that accepts NULL goes only to a probe side whose rows cannot affect other output rows.
     */
    private static List<InputRequirements.PendingFilter> addEquivalentFilters(
            PlanNode.Join node, InputRequirements demand) {
        if (demand.filters().isEmpty()) {
            return List.of();
        }
        List<Column> outputs = node.getOutputColumns();
        List<InputRequirements.PendingFilter> outputFilters = demand.translateFilters(outputs, outputs);
        List<InputRequirements.PendingFilter> filters = new ArrayList<>();
        for (InputRequirements.PendingFilter filter : outputFilters) {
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
                    filters.add(
                            new InputRequirements.PendingFilter(isLeft ? key.right() : key.left(), filter.filter()));
                }
            }
        }
        return filters;
    }
}
