package io.nyala.execution.aggregate;

import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The PARTIAL and MERGE steps, which may emit a group several times and so need only bounded memory. */
public final class PartialAggregateOperator implements Operator {
    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final PartialTables tables;
    private final boolean ownsTables;
    private final Deque<PreAggregator> finishedTables = new ArrayDeque<>();
    private InputUse inputUse = InputUse.RETAINED;
    private @Nullable Batch bypassedBatch;
    private SupplierSource.@Nullable BatchSupplier states;

    /** @param sharedTables null if this instance has a table of its own */
    public PartialAggregateOperator(
            AggregateLayout layout, PlanNodeContext context, @Nullable PartialTables sharedTables) {
        this.layout = layout;
        this.context = context;
        ownsTables = sharedTables == null;
        tables = sharedTables == null ? new PartialTables(layout, context) : sharedTables;
        tables.addUser();
    }

    @Override
    public void pushBatch(Batch batch) {
        PreAggregator table = tables.borrowTable();
        try {
            Batch bypassedRows = table.addInput(batch);
            inputUse = layout.getInputUse(batch, bypassedRows);
            if (bypassedRows.rowCount() > 0) {
                bypassedBatch = GroupAggregator.convertToStates(bypassedRows, layout, context);
            }
            states = table.drainFullTable();
        } finally {
            tables.returnTable(table);
        }
    }

    @Override
    public InputUse getInputUse() {
        return inputUse;
    }

    @Override
    public void finishInput() {
        finishedTables.addAll(tables.removeUser());
    }

    @Override
    public @Nullable Batch pollOutput() {
        Batch batch = bypassedBatch != null || states == null ? bypassedBatch : states.getNextBatch();
        bypassedBatch = null;
        while (batch == null && !finishedTables.isEmpty()) {
            states = finishedTables.remove().drainTable();
            batch = states == null ? null : states.getNextBatch();
        }
        states = batch == null ? null : states;
        return batch;
    }

    @Override
    public void close() {
        finishedTables.forEach(PreAggregator::close);
        if (ownsTables) {
            tables.close();
        }
    }
}
