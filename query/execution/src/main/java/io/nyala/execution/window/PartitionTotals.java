package io.nyala.execution.window;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.function.Accumulator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.WindowCall;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates aggregates whose frame is the whole partition by grouping, without a sort. Rows keep their input order. */
final class PartitionTotals implements SupplierSource.BatchSupplier {
    private final WindowLayout layout;
    private final List<Batch> batches;
    private final List<int[]> partitionIds = new ArrayList<>();
    private final List<Vector> totals = new ArrayList<>();
    private int nextBatchIndex;

    /** Aggregates batches, which hold whole partitions, on the calling thread. */
    PartitionTotals(WindowLayout layout, List<Batch> batches, PlanNodeContext context, MemoryReservation reservation) {
        this.layout = layout;
        this.batches = batches;
        List<Column> keys = layout.node().partitionBy();
        GroupTable partitions = GroupTable.create(Columns.getTypes(keys), reservation.createChild());
        for (Batch batch : batches) {
            context.checkCancellation();
            reservation.addBytes(batch.rowCount() * 4L);
            partitionIds.add(new int[batch.rowCount()]);
            partitions.assignGroups(selectColumns(batch, keys), batch.rowCount(), partitionIds.getLast());
        }
        for (WindowCall call : layout.node().calls()) {
            totals.add(aggregateCall(call, partitions.getGroupCount(), context, reservation.createChild()));
        }
    }

    @Override
    public @Nullable Batch getNextBatch() {
        if (nextBatchIndex == batches.size()) {
            return null;
        }
        Batch batch = batches.get(nextBatchIndex);
        int[] ids = partitionIds.get(nextBatchIndex++);
        Vector[] results = totals.stream()
                .map(total -> Batches.referenceRows(total, ids, ids.length))
                .toArray(Vector[]::new);
        return new Batch(Batches.joinColumns(selectColumns(batch, layout.passedColumns()), results), ids.length);
    }

    private Vector aggregateCall(
            WindowCall call, int partitionCount, PlanNodeContext context, MemoryReservation reservation) {
        Accumulator accumulator = FunctionRegistry.getAggregate(call.name(), Columns.getTypes(call.arguments()))
                .createAccumulator(context.evaluationContext());
        for (int index = 0; index < batches.size(); index++) {
            context.checkCancellation();
            Batch batch = batches.get(index);
            accumulator.addRows(
                    partitionIds.get(index), partitionCount, selectColumns(batch, call.arguments()), batch.rowCount());
            reservation.setBytes(accumulator.getRetainedBytes());
        }
        Vector results = accumulator.getResults(0, partitionCount);
        reservation.setBytes(results.getRetainedBytes());
        return results;
    }

    private Vector[] selectColumns(Batch batch, List<Column> columns) {
        return Batches.selectColumns(batch, Columns.getIndexes(layout.inputColumns(), columns));
    }
}
