package io.nyala.execution;

import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.compile.FragmentEnvironment;
import io.nyala.execution.compile.PipelineCompiler;
import io.nyala.execution.compile.SharedResults;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.memory.QueryMemory;
import io.nyala.execution.pipeline.InstanceCounts;
import io.nyala.execution.pipeline.NodeStatistics;
import io.nyala.execution.scan.TableAccess;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.execution.task.TaskGroup;
import io.nyala.function.EvaluationContext;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.RowLimit;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The tasks and the statistics of one fragment on this node. */
final class FragmentExecution {
    private final int fragmentId;
    private final TaskGroup group;
    private final long queryStartNanos;
    private final InstanceCounts instanceCounts;
    private final List<PlanNode> nodesInPreOrder;
    private final IdentityHashMap<PlanNode, NodeStatistics> nodeStatistics = new IdentityHashMap<>();
    private volatile long startNanos;
    private volatile long endNanos;

    FragmentExecution(FragmentAssignment assignment, TaskGroup group, long queryStartNanos) {
        this.fragmentId = assignment.fragment().id();
        this.group = group;
        this.queryStartNanos = queryStartNanos;
        this.instanceCounts = new InstanceCounts(assignment.instanceCount());
        for (ExchangeSource source : assignment.sources().values()) {
            AutoCloseable sourceCloser = source::close;
            group.registerResource(sourceCloser);
        }
        nodesInPreOrder = PlanTraversal.listNodes(assignment.fragment().root());
        nodesInPreOrder.forEach(node -> nodeStatistics.put(node, new NodeStatistics()));
        for (int index = 0; index < assignment.rowLimits().size(); index++) {
            RowLimit limit = assignment.rowLimits().get(index);
            if (limit.fragmentId() == fragmentId) {
                getNodeStatistics(nodesInPreOrder.get(limit.nodeIndex())).limitOutput(limit.maxRowCount(), index);
            }
        }
    }

    void startPipelines(
            FragmentAssignment assignment,
            TableAccess tableAccess,
            QueryMemory memory,
            SpillSpace spillSpace,
            SharedResults sharedResults,
            EvaluationContext context) {
        EvaluationContext monitoredContext = context.withMonitor(
                new FragmentMonitor(group, group.registerResource(memory.createReservation("an expression"))));
        CompletableFuture<Void> outputFuture = PipelineCompiler.scheduleFragment(
                new FragmentEnvironment(
                        assignment,
                        tableAccess,
                        memory,
                        spillSpace,
                        sharedResults,
                        monitoredContext,
                        instanceCounts,
                        nodeStatistics),
                group);
        group.submitAction(outputFuture, group::stopTasks);
        startNanos = System.nanoTime() - queryStartNanos;
    }

    void stopTasks() {
        group.stopTasks();
    }

    void recordEnd() {
        endNanos = System.nanoTime() - queryStartNanos;
    }

    long getScannedRowCount() {
        long rowCount = 0;
        for (PlanNode node : nodesInPreOrder) {
            rowCount +=
                    node instanceof PlanNode.TableScan ? getNodeStatistics(node).getOutputRowCount() : 0;
        }
        return rowCount;
    }

    ExecutionStatistics.FragmentStatistics getStatistics() {
        // Read first, so that the counts of a fragment with an end are final.
        long recordedEndNanos = endNanos;
        List<ExecutionStatistics.OperatorStatistics> operators = new ArrayList<>(nodesInPreOrder.size());
        for (PlanNode node : nodesInPreOrder) {
            NodeStatistics totals = getNodeStatistics(node);
            operators.add(new ExecutionStatistics.OperatorStatistics(
                    totals.getOutputRowCount(), totals.getOutputBytes(), totals.getCpuNanos(), totals.getCounters()));
        }
        return new ExecutionStatistics.FragmentStatistics(
                fragmentId,
                instanceCounts.getGreatestCount(),
                instanceCounts.getLastStartNanos().orElse(queryStartNanos + startNanos) - queryStartNanos,
                recordedEndNanos,
                operators);
    }

    private NodeStatistics getNodeStatistics(PlanNode node) {
        return Objects.requireNonNull(nodeStatistics.get(node));
    }
}
