package io.nyala.execution.join;

import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.execution.sort.ExternalSorter;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.AsofKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Joins the hash partitions of two inputs, one pair per instance at a time. A build partition that does not fit its working
 * set is partitioned again. If one key makes it that large, it is loaded in blocks, and the probe partition is read once
 * for each.
 */
record PartitionedJoin(
        JoinLayout layout, List<Column> buildColumns, JoinSide buildSide, JoinSide probeSide, PlanNodeContext context) {
    /** @param parentRowCount the number of build rows before the last partitioning */
    private record Partition(
            SpillableRows build, SpillableRows probe, int level, long parentRowCount, boolean ownsBuild) {
        void releaseRows() {
            probe.close();
            if (ownsBuild) {
                build.close();
            }
        }
    }

    SourceFactory createOutput(boolean ownsBuild) {
        return Sources.shareItems(
                pairPartitions(buildSide.getPartitions(), probeSide.getPartitions(), 1, ownsBuild),
                this::joinPartition);
    }

    /** Returns the pairs with the most rows first, so that a skewed one does not start last. */
    private static List<Partition> pairPartitions(
            List<SpillableRows> builds, List<SpillableRows> probes, int level, boolean ownsBuild) {
        long rowCount = builds.stream().mapToLong(SpillableRows::getRowCount).sum();
        return IntStream.range(0, builds.size())
                .mapToObj(index -> new Partition(builds.get(index), probes.get(index), level, rowCount, ownsBuild))
                .sorted(Comparator.comparingLong(pair -> -pair.build.getRowCount() - pair.probe.getRowCount()))
                .toList();
    }

    private Source joinPartition(Partition partition) {
        JoinKind kind = layout.join().kind();
        if ((buildSide.countRows(partition.build) == 0 && !kind.keepsUnmatchedLeftRows())
                || (probeSide.countRows(partition.probe) == 0 && !JoinTable.hasBuildOutput(kind))) {
            partition.releaseRows();
            return Sources.EMPTY;
        }
        long requiredBytes = JoinTable.getRequiredBytes(layout.join(), partition.build);
        boolean canSplit = buildSide.hasKeys()
                && PartitionedRows.canSplit(partition.build, partition.parentRowCount, partition.level);
        WorkingSet workingSet = new WorkingSet(context);
        long maxBytes = canSplit ? WorkingSet.getMaxSharedBytes(context) : WorkingSet.getMaxBytes(context) / 2;
        Source output;
        if (workingSet.tryReserve(requiredBytes, maxBytes)) {
            output = joinBlocks(partition, Long.MAX_VALUE, workingSet.getContext());
        } else if (canSplit) {
            output = splitPartition(partition, PartitionedRows.choosePartitionCount(requiredBytes));
        } else {
            output = joinSkewedPartition(partition, workingSet, maxBytes);
        }
        return Sources.runOnClose(output, () -> {
            workingSet.close();
            partition.releaseRows();
        });
    }

    private Source splitPartition(Partition partition, int partCount) {
        context.addToCounter("repartitioned inputs", 1);
        PartitionedRows builds = buildSide.createPartitions(partCount, partition.level);
        PartitionedRows probes = probeSide.createPartitions(partCount, partition.level);
        Source split = Sources.continueWith(
                builds.addRows(partition.ownsBuild ? partition.build.openDrain() : partition.build.openReader()),
                () -> probes.addRows(partition.probe.openDrain()));
        return Sources.continueWith(
                split,
                () -> Sources.concatenateSources(
                        pairPartitions(builds.getPartitions(), probes.getPartitions(), partition.level + 1, true),
                        this::joinPartition));
    }

    /** A join without a condition needs only the distinct keys of a side that it does not emit. */
    private Source joinSkewedPartition(Partition partition, WorkingSet workingSet, long maxBytes) {
        PlanNode.Join join = layout.join();
        Function<Partition, Source> blockJoin = rows -> joinBlocks(
                rows, Math.min(workingSet.reserveUpTo(maxBytes), RowStore.MAX_BYTES), workingSet.getContext());
        if (PairFinder.hasCondition(join)
                || join.keys().isEmpty()
                || (join.kind().emitsLeftColumns() && join.kind().emitsRightColumns())) {
            return blockJoin.apply(partition);
        }
        boolean reducesBuild = join.kind().emitsLeftColumns();
        SpillableRows rows = reducesBuild ? partition.build : partition.probe;
        List<Column> keys = join.keys().stream()
                .map(key -> reducesBuild ? key.right() : key.left())
                .toList();
        SpillableRows reducedRows = new SpillableRows(rows.getTypes(), context);
        Source reduction = Sources.consumeBatches(
                Sources.applyOperator(
                        rows.openReader(),
                        new DuplicateFilter(reducesBuild ? buildColumns : layout.probeColumns(), keys, context)),
                reducedRows::addBatch);
        Partition reducedPartition = new Partition(
                reducesBuild ? reducedRows : partition.build,
                reducesBuild ? partition.probe : reducedRows,
                partition.level,
                partition.parentRowCount,
                false);
        return Sources.runOnClose(
                Sources.continueWith(reduction, () -> blockJoin.apply(reducedPartition)), reducedRows::close);
    }

    /** @param blockBytes the size of the table at which a block ends */
    private Source joinBlocks(Partition partition, long blockBytes, PlanNodeContext tableContext) {
        AsofKey asofKey = layout.join().asofKey();
        Source buildRows = asofKey == null || blockBytes == Long.MAX_VALUE
                ? buildSide.openRows(partition.build)
                : ExternalSorter.sortRows(
                        buildSide.openRows(partition.build),
                        buildColumns,
                        List.of(asofKey.getNearestFirstOrder()),
                        context);
        AtomicLong remainingRowCount = new AtomicLong(buildSide.countRows(partition.build));
        ProbeMatches matches = new ProbeMatches(tableContext.createReservation());
        Source blocks = Sources.concatenateSources(() -> {
            if (matches.isLastBlock()) {
                return null;
            }
            JoinTable table = new JoinTable(layout.join(), buildColumns, List.of(), tableContext);
            Source output = Sources.continueAfter(table.loadRows(Sources.keepOpen(buildRows), blockBytes), _ -> {
                matches.startBlock(remainingRowCount.addAndGet(-table.getRowCount()) == 0);
                return probeTable(table, partition.probe, matches);
            });
            return Sources.runOnClose(output, table::close);
        });
        return Sources.runOnClose(blocks, buildRows::close);
    }

    private Source probeTable(JoinTable table, SpillableRows probeRows, ProbeMatches matches) {
        Source output = Sources.applyOperator(
                probeSide.openRows(probeRows),
                layout.createProbe(table, matches.isOnlyBlock() ? null : matches, context));
        return JoinTable.hasBuildOutput(layout.join().kind())
                ? Sources.continueWith(
                        output, () -> layout.createBuildOutput(table).createSource())
                : output;
    }
}
