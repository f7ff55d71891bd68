package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Drops most rows whose keys repeat, in bounded memory: it forgets the keys whenever its table is full. */
final class DuplicateFilter extends MappingOperator {
    private static final long MAX_TABLE_BYTES = 1 << 20;

    private final List<DataType> keyTypes;
    private final int[] keyIndexes;
    private final PlanNodeContext context;
    private MemoryReservation reservation;
    private GroupTable table;

    DuplicateFilter(List<Column> columns, List<Column> keys, PlanNodeContext context) {
        this.context = context;
        keyTypes = Columns.getTypes(keys);
        keyIndexes = Columns.getIndexes(columns, keys);
        reservation = context.createReservation();
        table = GroupTable.create(keyTypes, reservation);
    }

    @Override
    protected Batch mapBatch(Batch batch) {
        if (reservation.getBytes() > MAX_TABLE_BYTES) {
            reservation.close();
            reservation = context.createReservation();
            table = GroupTable.create(keyTypes, reservation);
        }
        int[] newRows = new int[batch.rowCount()];
        return batch.gatherRows(
                newRows, table.selectNewRows(Batches.selectColumns(batch, keyIndexes), batch.rowCount(), newRows));
    }

    @Override
    public void close() {
        reservation.close();
    }
}
