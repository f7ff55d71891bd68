package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.PlanNodeContext;

/** The input rows and the partial states of some groups, which have not been aggregated. */
record GroupInput(SpillableRows rows, SpillableRows states) implements AutoCloseable {
    static GroupInput createEmpty(AggregateLayout layout, PlanNodeContext context) {
        return new GroupInput(
                new SpillableRows(Columns.getTypes(layout.getInputColumns()), context),
                new SpillableRows(layout.getStateTypes(), context));
    }

    long getRowCount() {
        return rows.getRowCount() + states.getRowCount();
    }

    long getFlatBytes() {
        return rows.getFlatBytes() + states.getFlatBytes();
    }

    boolean isSpilled() {
        return rows.isSpilled() || states.isSpilled();
    }

    @Override
    public void close() {
        rows.close();
        states.close();
    }
}
