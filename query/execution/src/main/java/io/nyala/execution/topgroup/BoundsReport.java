package io.nyala.execution.topgroup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.plan.GroupRanking;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** Computes one node's rows of a GroupBounds, from a second pass over its partial states. Thread-safe. */
final class BoundsReport implements AutoCloseable {
    private final List<DataType> keyTypes;
    private final GroupScores scores;
    private final BucketBounds bounds;
    private final double cutoff;
    private final BucketSet reportedBuckets = new BucketSet();
    private final MemoryReservation reservation;
    private final MemoryReservation scoreReservation;

    @GuardedBy("this")
    private final GroupTable table;

    @GuardedBy("this")
    private final DoubleArrayList groupScores = new DoubleArrayList();

    @GuardedBy("this")
    private int[] groupBuckets = new int[0];

    /** @param bounds those of all the node's rows */
    BoundsReport(GroupRanking ranking, BucketBounds bounds, MemoryReservation reservation) {
        this.bounds = bounds;
        this.reservation = reservation;
        scoreReservation = reservation.createChild();
        keyTypes = Columns.getTypes(ranking.keys());
        scores = new GroupScores(ranking);
        table = GroupTable.create(keyTypes, reservation.createChild());
        cutoff = bounds.findCutoff(ranking.reportedBucketCount());
        for (int bucket = 0; bucket < BucketBounds.BUCKET_COUNT; bucket++) {
            if (bounds.getUpperBound(bucket) > cutoff) {
                reportedBuckets.addBucket(bucket);
            }
        }
    }

    /** Returns the report of a node that knows no bounds. */
    static List<Batch> createUnboundedReport(GroupRanking ranking) {
        return List.of(
                createCommonRow(Columns.getTypes(ranking.keys()), Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
    }

    BucketSet getReportedBuckets() {
        return reportedBuckets;
    }

    /** Adds rows of getReportedBuckets. */
    synchronized void addRows(Vector[] keys, long[] keyHashes, Vector[] states, int rowCount) {
        int[] groupIds = new int[rowCount];
        double[] rowScores = new double[rowCount];
        table.assignGroups(keys, rowCount, groupIds);
        scores.tryComputeScores(states, rowCount, rowScores);
        scores.combineByGroup(rowScores, groupIds, table.getGroupCount(), groupScores);
        groupBuckets = IntArrays.grow(groupBuckets, table.getGroupCount());
        for (int row = 0; row < rowCount; row++) {
            groupBuckets[groupIds[row]] = BucketBounds.getBucket(keyHashes[row]);
        }
        scoreReservation.setBytes(2L * (Double.BYTES + Integer.BYTES) * table.getGroupCount());
    }

    /** Whether the bounds of this node alone would exclude the unreported buckets from the first groupLimit groups. */
    synchronized boolean isSelective(int groupLimit) {
        return GroupScores.findScoreOfRank(groupScores.elements(), groupScores.size(), groupLimit) > cutoff;
    }

    /** Among many uniform groups, individual bounds would only cost the coordinator time. */
    synchronized List<Batch> buildReport(int groupLimit) {
        if (cutoff > scores.getIdentity() && !isSelective(groupLimit)) {
            return List.of(createCommonRow(keyTypes, bounds.getCommonLowerBound(), bounds.findCutoff(0)));
        }
        Int2IntMap bestGroupsByBucket = new Int2IntOpenHashMap();
        for (int group = 0; group < groupScores.size(); group++) {
            int bestGroup = bestGroupsByBucket.getOrDefault(groupBuckets[group], group);
            if (groupScores.getDouble(group) >= groupScores.getDouble(bestGroup)) {
                bestGroup = group;
            }
            bestGroupsByBucket.put(groupBuckets[group], bestGroup);
        }
        int[] groups = bestGroupsByBucket.values().toIntArray();
        Batch commonRow = createCommonRow(keyTypes, bounds.getCommonLowerBound(), cutoff);
        if (groups.length == 0) {
            return List.of(commonRow);
        }
        long[] buckets = new long[groups.length];
        double[] lowerBounds = new double[groups.length];
        double[] upperBounds = new double[groups.length];
        for (int row = 0; row < groups.length; row++) {
            buckets[row] = groupBuckets[groups[row]];
            lowerBounds[row] = groupScores.getDouble(groups[row]);
            upperBounds[row] = bounds.getUpperBound((int) buckets[row]) - (scores.isAdditive() ? cutoff : 0);
        }
        Vector[] keys = Batches.gatherColumns(table.getKeys(0, table.getGroupCount()), groups, groups.length);
        return List.of(
                commonRow, createRows(keys, new LongVector(buckets, null, groups.length), lowerBounds, upperBounds));
    }

    @Override
    public void close() {
        reservation.close();
    }

    private static Batch createCommonRow(List<DataType> keyTypes, double lowerBound, double upperBound) {
        return createRows(
                keyTypes.stream().map(type -> ConstantVector.of(type, null, 1)).toArray(Vector[]::new),
                ConstantVector.of(DataType.INTEGER, null, 1),
                new double[] {lowerBound},
                new double[] {upperBound});
    }

    private static Batch createRows(Vector[] keys, Vector buckets, double[] lowerBounds, double[] upperBounds) {
        int rowCount = buckets.size();
        Vector[] bounds = {
            buckets, new DoubleVector(lowerBounds, null, rowCount), new DoubleVector(upperBounds, null, rowCount)
        };
        return new Batch(Batches.joinColumns(keys, bounds), rowCount);
    }
}
