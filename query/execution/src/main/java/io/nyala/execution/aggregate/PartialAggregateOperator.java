package io.nyala.execution.aggregate;

import io.nyala.execution.pipeline.NodeContext;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.Batch;
import org.jspecify.annotations.Nullable;

/** The PARTIAL and MERGE steps, which may emit a group several times and so need only bounded memory. */
public final class PartialAggregateOperator implements Operator {
    private final AggregateLayout layout;
    private final NodeContext context;
    private final PreAggregator preAggregator;
    private @Nullable Batch bypassedBatch;
    private SupplierSource.@Nullable BatchSupplier states;

    public PartialAggregateOperator(AggregateLayout layout, NodeContext context) {
        this.layout = layout;
        this.context = context;
        preAggregator = new PreAggregator(layout, context);
    }

    @Override
    public void pushBatch(Batch batch) {
        if (preAggregator.tryAddInput(batch)) {
            startDraining(preAggregator.takeFullTable());
        } else {
            bypassedBatch = GroupAggregator.convertToStates(batch, layout, context);
        }
    }

    @Override
    public void finishInput() {
        startDraining(preAggregator.takeTable());
    }

    @Override
    public @Nullable Batch pollOutput() {
        Batch batch = states == null ? bypassedBatch : states.getNextBatch();
        bypassedBatch = null;
        states = batch == null ? null : states;
        return batch;
    }

    @Override
    public void close() {
        preAggregator.close();
    }

    private void startDraining(@Nullable GroupAggregator table) {
        states = table == null ? null : table.drainStates();
    }
}
