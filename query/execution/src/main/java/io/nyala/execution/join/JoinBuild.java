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
import io.nyala.vector.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The right input of a join. It becomes one PackedJoinTable or JoinTable, which all probes share, if the memory for that is granted when the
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
    private final boolean supportsPacking;
    private @Nullable JoinTable table;
    private @Nullable PackedJoinTable packedTable;
    private boolean isPacked;

    /** @param columns the layout of the input's batches */
    public JoinBuild(PlanNode.Join join, List<Column> columns, PlanNodeContext context) {
        this.join = join;
        this.columns = columns;
        this.context = context;
        supportsPacking = PackedJoinBuilder.supportsJoin(join, columns);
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
                        || Math.min(JoinTable.getRequiredBytes(join, firstRows), getPackingBytes())
                                > WorkingSet.getMaxBytes(context),
                side::createSink);
    }

    @Override
    public CompletableFuture<?> finishInput() {
        List<Batch> batches = !side.isPartitioned()
                        && firstRows.getRowCount() >= context.scaleAggregationCount(PackedJoinBuilder.MIN_ROW_COUNT)
                        && workingSet.tryReserve(getPackingBytes(), WorkingSet.getMaxBytes(context))
                ? firstRows.peekBatches()
                : null;
        if (batches == null) {
            workingSet.close();
            return buildGeneralTable();
        }
        PlanNodeContext tableContext = workingSet.getContext();
        BuildScope scope =
                new BuildScope((int) firstRows.getRowCount(), tableContext, tableContext.createReservation());
        return new PackedJoinBuilder(join, columns, batches, scope).buildTable().thenCompose(newTable -> {
            if (newTable == null) {
                workingSet.close();
                return buildGeneralTable().thenApply(_ -> null);
            }
            packedTable = newTable;
            isPacked = true;
            keyFilters.getFirst().adoptBitmap(newTable.bitmap(), newTable.range());
            context.addToCounter("packed tables", 1);
            firstRows.close();
            workingSet.releaseUnusedBytes();
            return Pipeline.READY;
        });
    }

    /** Returns the peak heap bytes of building a PackedJoinTable, or Long.MAX_VALUE if there can be none. */
    private long getPackingBytes() {
        return supportsPacking && firstRows.getRowCount() < PackedJoinBuilder.MAX_ROW_COUNT
                ? firstRows.getFlatBytes() + PackedJoinBuilder.BYTES_PER_ROW * firstRows.getRowCount()
                : Long.MAX_VALUE;
    }

    private CompletableFuture<?> buildGeneralTable() {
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
        packedTable = null;
        firstRows.close();
        side.close();
        workingSet.close();
    }

    /** For use after getReadyFuture has completed, also after close. */
    boolean isPacked() {
        return isPacked;
    }

    @Nullable
    PackedJoinTable findPackedTable() {
        return packedTable;
    }

    /** Returns the table, or null if the rows are packed or partitioned. For use after getReadyFuture has completed. */
    @Nullable
    JoinTable findTable() {
        return table;
    }
}
