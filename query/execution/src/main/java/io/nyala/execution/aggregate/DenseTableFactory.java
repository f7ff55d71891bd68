package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.Batch;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Converts the tables of one aggregation to DenseTables, with one key layout if possible, so that they can be merged. Thread-safe. */
final class DenseTableFactory {
    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final AtomicReference<@Nullable DenseKeyLayout> sharedLayout = new AtomicReference<>();

    DenseTableFactory(AggregateLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
    }

    /** Returns a table with the groups of source and closes source, or returns null if they have no dense form. */
    @Nullable
    DenseTable tryConvertTable(GroupAggregator source) {
        if (layout.findStateFolds(context.evaluationContext()).isEmpty()) {
            return null;
        }
        DenseKeyLayout triedLayout = sharedLayout.get();
        DenseTable table = tryConvertTable(source, triedLayout);
        if (table != null) {
            return table;
        }
        DenseKeyLayout newLayout =
                DenseKeyLayout.fitSample(source.getKeys(), Columns.getTypes(layout.node.keys()), context);
        if (newLayout != null && !sharedLayout.compareAndSet(triedLayout, newLayout)) {
            table = tryConvertToSharedLayout(source);
        }
        return table != null ? table : tryConvertTable(source, newLayout);
    }

    /** Like tryConvertTable, but only with the layout of the latest table. */
    @Nullable
    DenseTable tryConvertToSharedLayout(GroupAggregator source) {
        return tryConvertTable(source, sharedLayout.get());
    }

    private @Nullable DenseTable tryConvertTable(GroupAggregator source, @Nullable DenseKeyLayout keyLayout) {
        if (keyLayout == null) {
            return null;
        }
        DenseTable table = new DenseTable(layout, keyLayout, context);
        for (int group = 0; group < source.getGroupCount(); group += Batch.TARGET_ROW_COUNT) {
            if (!table.tryMergeStates(source.readGroups(group, true))) {
                table.close();
                return null;
            }
        }
        source.close();
        context.addToCounter("dense tables", 1);
        return table;
    }
}
