package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.vector.RowRanges;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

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

    /**
     * Moves remainingRows, which come from rows, and the states to partCount hash partitions. Then returns the rows that
     * aggregator returns for each of them in turn.
     */
    Source splitInput(
            Source remainingRows,
            int keyCount,
            int partCount,
            int level,
            PlanNodeContext context,
            Function<GroupInput, Source> aggregator) {
        int[] keyIndexes = RowRanges.getRange(0, keyCount);
        PartitionedRows rowParts = new PartitionedRows(rows.getTypes(), keyIndexes, partCount, level, context);
        PartitionedRows stateParts = new PartitionedRows(states.getTypes(), keyIndexes, partCount, level, context);
        List<GroupInput> parts = IntStream.range(0, rowParts.getPartitions().size())
                .mapToObj(index -> new GroupInput(
                        rowParts.getPartitions().get(index),
                        stateParts.getPartitions().get(index)))
                .toList();
        Source split =
                Sources.continueWith(rowParts.addRows(remainingRows), () -> stateParts.addRows(states.openDrain()));
        return Sources.continueWith(split, () -> Sources.concatenateSources(parts, aggregator));
    }

    @Override
    public void close() {
        rows.close();
        states.close();
    }
}
