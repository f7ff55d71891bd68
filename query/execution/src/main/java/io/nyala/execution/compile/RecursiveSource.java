package io.nyala.execution.compile;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.join.JoinBuild;
import io.nyala.execution.join.JoinTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.task.TaskGroup;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Emits the rows of a RecursiveUnion. Each iteration compiles the step into a TaskGroup of its own, and starts only when
 * the previous one has been read, so that a LIMIT ends an unbounded recursion.
 */
final class RecursiveSource {
    private final PipelineCompiler compiler;
    private final PlanNode.RecursiveUnion node;
    private final PlanNodeContext context;
    private final List<DataType> types;
    private final RecursionScope scope;
    private final SpillableRows anchorRows;

    private RecursiveSource(PipelineCompiler compiler, PlanNode.RecursiveUnion node) {
        this.compiler = compiler;
        this.node = node;
        context = compiler.createContext(node);
        types = Columns.getTypes(node.outputs());
        scope = compiler.recursionScope.copyScope();
        anchorRows = new SpillableRows(types, context);
    }

    static RowStream compileRecursiveUnion(PipelineCompiler compiler, PlanNode.RecursiveUnion node) {
        RecursiveSource source = new RecursiveSource(compiler, node);
        RowStream stream = compiler.openStream(
                SourceFactory.createOrdered(() -> source.new IterationReader()), source.context, node.outputs());
        Pipeline pipeline = stream.pipelines().getFirst();
        pipeline.addDependency(storeRows(compiler, node.anchor(), source.anchorRows));
        source.storeInvariants(node.step(), pipeline);
        return stream;
    }

    /** Schedules the pipelines that add the rows of plan to store, which the caller closes. */
    private static CompletableFuture<Void> storeRows(PipelineCompiler compiler, PlanNode plan, SpillableRows store) {
        return Pipeline.schedulePipelines(
                compiler.compileAllColumns(plan, true).pipelines(),
                store.createSinkFactory(),
                compiler.createUnreportedContext());
    }

    /** Whether plan reads only work tables that are its own or belong to an enclosing recursion. */
    private boolean isInvariant(PlanNode plan) {
        Set<Integer> knownIds =
                new HashSet<>(compiler.recursionScope.workTables().keySet());
        for (PlanNode descendant : PlanTraversal.listNodes(plan)) {
            if (descendant instanceof PlanNode.RecursiveUnion union) {
                knownIds.add(union.workTableId());
            } else if (descendant instanceof PlanNode.WorkTableScan scan && !knownIds.contains(scan.workTableId())) {
                return false;
            }
        }
        return true;
    }

    /** Computes the invariant parts of plan once, before pipeline starts. An exchange could not be read again. */
    private void storeInvariants(PlanNode plan, Pipeline pipeline) {
        if (scope.findRows(plan) != null) {
            return;
        }
        if (scope.findJoinBuild(plan) != null) {
            storeInvariants(plan.getInputs().getFirst(), pipeline);
        } else if (isInvariant(plan)) {
            SpillableRows store = new SpillableRows(Columns.getTypes(plan.getOutputColumns()), context);
            pipeline.addDependency(storeRows(compiler, plan, compiler.group.registerResource(store)));
            scope.storedRows().put(plan, store);
        } else if (plan instanceof PlanNode.Join join
                && !JoinTable.hasBuildOutput(join.kind())
                && isInvariant(join.right())) {
            RowStream build = compiler.compileAllColumns(join.right(), false);
            JoinBuild table = new JoinBuild(join, build.columns(), compiler.createContext(join));
            table.scheduleBuild(build.pipelines());
            pipeline.addDependency(table.getReadyFuture());
            scope.joinBuilds().put(join, table);
            storeInvariants(join.left(), pipeline);
        } else {
            plan.getInputs().forEach(input -> storeInvariants(input, pipeline));
        }
    }

    private final class IterationReader implements Source {
        private final MemoryReservation reservation = context.createReservation();
        private final @Nullable GroupTable seenRows = node.isDistinct() ? GroupTable.create(types, reservation) : null;

        /** The output of the current iteration, and the part of it that has been emitted: the next work table. */
        private SpillableRows producedRows = anchorRows;

        private SpillableRows emittedRows = new SpillableRows(types, context);
        private @Nullable Source producedReader;
        private @Nullable TaskGroup iteration;
        private boolean isFinished;

        @Override
        public @Nullable Batch pollBatch() {
            if (iteration != null && !iteration.getTerminationFuture().isDone()) {
                return null;
            }
            // An iteration that was stopped by an error or a cancellation has incomplete rows.
            context.checkCancellation();
            if (producedReader == null) {
                producedReader = producedRows.openDrain();
            }
            Batch batch = producedReader.pollBatch();
            if (batch != null) {
                batch = removeDuplicates(batch);
                emittedRows.addBatch(batch);
                return batch;
            }
            if (!producedReader.isFinished()) {
                return null;
            }
            producedRows.close();
            isFinished = emittedRows.getRowCount() == 0;
            if (!isFinished) {
                startIteration();
            }
            return null;
        }

        @Override
        public boolean isFinished() {
            return isFinished;
        }

        @Override
        public CompletableFuture<?> getReadyFuture() {
            if (producedReader != null) {
                return producedReader.getReadyFuture();
            }
            return iteration == null ? Pipeline.READY : iteration.getTerminationFuture();
        }

        @Override
        public void close() {
            if (iteration != null) {
                iteration.stopTasks();
            }
            reservation.close();
            producedRows.close();
            emittedRows.close();
        }

        private Batch removeDuplicates(Batch batch) {
            if (seenRows == null) {
                return batch;
            }
            int[] newRows = new int[batch.rowCount()];
            return batch.gatherRows(newRows, seenRows.selectNewRows(batch.columns(), batch.rowCount(), newRows));
        }

        private void startIteration() {
            TaskGroup group = compiler.group.createChild();
            iteration = group;
            RecursionScope iterationScope = scope.copyScope();
            iterationScope.workTables().put(node.workTableId(), group.registerResource(emittedRows));
            emittedRows = new SpillableRows(types, context);
            producedRows = new SpillableRows(types, context);
            producedReader = null;
            PipelineCompiler stepCompiler = new PipelineCompiler(compiler.environment, group, iterationScope);
            group.submitAction(storeRows(stepCompiler, node.step(), producedRows), group::stopTasks);
        }
    }
}
