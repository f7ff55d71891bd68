package io.nyala.execution.compile;

import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.topgroup.CandidateSelector;
import io.nyala.execution.topgroup.StateFilter;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Compiles the plan nodes that drop partial states which a top-N of groups does not need. */
final class TopGroupCompiler {
    private TopGroupCompiler() {}

    static RowStream compileStep(PipelineCompiler compiler, PlanNode.TopGroupStep step) {
        return switch (step) {
            case PlanNode.TopGroupFilter node -> compileFilter(compiler, node);
            case PlanNode.GroupBounds node -> compileBounds(compiler, node);
            case PlanNode.CandidateBuckets node -> compileCandidates(compiler, node);
        };
    }

    private static RowStream compileFilter(PipelineCompiler compiler, PlanNode.TopGroupFilter node) {
        FragmentAssignment assignment = compiler.environment.assignment();
        RowStream input = compiler.compileAllColumns(node.input(), false);
        if (!assignment.sources().containsKey(node.candidates().fragmentId())) {
            // A backup scan receives no rows.
            return input;
        }
        PlanNodeContext context = compiler.createContext(node);
        StateFilter filter = compiler.group.registerResource(new StateFilter(
                node.ranking(),
                input.columns(),
                compiler.environment
                        .sharedResults()
                        .getBoundsFuture(assignment.fragment().id()),
                context));
        input.addOperator(filter::createOperator, context.statistics(), input.columns());
        RowStream candidates = compiler.compileAllColumns(node.candidates(), false);
        compiler.group.submitAction(
                Pipeline.schedulePipelines(candidates.pipelines(), filter.createCandidateSink(), context), () -> {});
        RowStream retainedRows = compiler.openStreamAfter(
                input.getCompletionFuture().thenCompose(_ -> filter.finishInput()),
                filter::createSourceFactory,
                context,
                input.columns());
        List<Pipeline> pipelines = new ArrayList<>(input.pipelines());
        pipelines.addAll(retainedRows.pipelines());
        return new RowStream(pipelines, input.columns(), false);
    }

    private static RowStream compileBounds(PipelineCompiler compiler, PlanNode.GroupBounds node) {
        CompletableFuture<List<Batch>> report =
                compiler.environment.sharedResults().getBoundsFuture(node.fragmentId());
        return compiler.openStreamAfter(
                report,
                () -> SourceFactory.createOrdered(
                        () -> Sources.concatenateSources(report.resultNow(), Sources::createBatchSource)),
                compiler.createContext(node),
                node.outputs());
    }

    private static RowStream compileCandidates(PipelineCompiler compiler, PlanNode.CandidateBuckets node) {
        PlanNodeContext context = compiler.createContext(node);
        CandidateSelector selector = new CandidateSelector(node.ranking(), context);
        return compiler.openStreamAfter(
                Pipeline.schedulePipelines(
                        compiler.compileAllColumns(node.input(), false).pipelines(), selector, context),
                () -> RangeSourceFactory.ofBatch(selector.selectBuckets()),
                context,
                node.getOutputColumns());
    }
}
