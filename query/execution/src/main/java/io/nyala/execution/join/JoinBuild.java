package io.nyala.execution.join;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The right input of a join. It becomes one JoinTable, which all probes share, if the memory for that is granted when the
 * input ends. Otherwise it becomes hash partitions that can spill. Thread-safe.
 */
public final class JoinBuild implements SinkFactory {
    final JoinPartitioning partitioning;
    final JoinSide side;
    private final PlanNode.Join join;
    private final List<Column> columns;
    private final PlanNodeContext context;
    private final SpillableRows firstRows;
    private final WorkingSet workingSet;
    private final CompletableFuture<Void> readyFuture = new CompletableFuture<>();
    private final List<KeyFilter> keyFilters;
    private final List<InequalityFilter> inequalityFilters;
    private @Nullable JoinTable table;

    /** @param columns the layout of the input's batches */
    public JoinBuild(PlanNode.Join join, List<Column> columns, PlanNodeContext context) {
        this.join = join;
        this.columns = columns;
        this.context = context;
        partitioning = new JoinPartitioning(join);
        side = partitioning.createBuildSide(columns, context);
        firstRows = new SpillableRows(Columns.getTypes(columns), context);
        workingSet = new WorkingSet(context);
        inequalityFilters = join.kind().keepsUnmatchedLeftRows()
                ? List.of()
                : InequalityFilter.findFilters(join, columns, readyFuture);
        keyFilters = join.keys().stream().map(_ -> new KeyFilter(readyFuture)).toList();
    }

    /** Schedules the pipelines that supply the rows. Scans must have subscribed to the key filters before. */
    public void scheduleBuild(List<Pipeline> pipelines) {
        context.group()
                .submitAction(Pipeline.schedulePipelines(pipelines, this, context), () -> readyFuture.complete(null));
    }

    public CompletableFuture<Void> getReadyFuture() {
        return readyFuture;
    }

    /** A build side that is partitioned offers no filter. */
    public KeyFilter getKeyFilter(int keyIndex) {
        return keyFilters.get(keyIndex);
    }

    public List<InequalityFilter> getInequalityFilters() {
        return inequalityFilters;
    }

    public List<Column> getColumns() {
        return columns;
    }

    /** For use after getReadyFuture has completed. */
    public boolean isEmpty() {
        return table != null && table.getRowCount() == 0;
    }

    @Override
    public Sink createSink() {
        return Sink.switchSink(
                firstRows.createSink(),
                () -> firstRows.isSpilled()
                        || JoinTable.getRequiredBytes(join, firstRows) > WorkingSet.getMaxBytes(context),
                side::createSink);
    }

    @Override
    public CompletableFuture<?> finishInput() {
        if (side.isPartitioned()
                || !workingSet.tryReserve(
                        JoinTable.getRequiredBytes(join, firstRows), WorkingSet.getMaxBytes(context))) {
            return context.runSources(
                    firstRows.createDrainFactory(), rows -> Sources.drainToSink(rows, side.createSink()));
        }
        JoinTable newTable = new JoinTable(join, columns, keyFilters, workingSet.getContext());
        table = newTable;
        return newTable.loadRows(firstRows.openDrain(), Long.MAX_VALUE).thenRun(() -> {
            inequalityFilters.forEach(filter -> filter.computeBound(newTable));
            workingSet.releaseUnusedBytes();
        });
    }

    /** Drops the rows and indexes. Runtime filters stay usable. */
    @Override
    public void close() {
        if (table != null) {
            table.close();
        }
        firstRows.close();
        side.close();
        workingSet.close();
    }

    /** Returns the table, or null if the rows are partitioned. For use after getReadyFuture has completed. */
    @Nullable
    JoinTable findTable() {
        return table;
    }
}
