package io.nyala.execution.topgroup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.function.column.Vectors;
import io.nyala.plan.GroupRanking;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Executes a CandidateBuckets node. Its sinks receive the rows of GroupBounds. Thread-safe. */
public final class CandidateSelector implements SinkFactory {
    /** Beyond this, the list of buckets would cost more to send than it saves. */
    private static final int MAX_CANDIDATE_COUNT = BucketBounds.BUCKET_COUNT / 4;

    private final GroupRanking ranking;
    private final GroupScores scores;
    private final MemoryReservation reservation;

    @GuardedBy("this")
    private final GroupTable table;

    /** The combined scores of each group on the nodes that have reported it. */
    @GuardedBy("this")
    private final DoubleArrayList reportedScores = new DoubleArrayList();

    /** For each reported bucket, the score that gives its upper bound when combined with commonUpperBound. */
    @GuardedBy("this")
    private final Int2DoubleMap excessByBucket = new Int2DoubleOpenHashMap();

    @GuardedBy("this")
    private double commonLowerBound;

    @GuardedBy("this")
    private double commonUpperBound;

    public CandidateSelector(GroupRanking ranking, PlanNodeContext context) {
        this.ranking = ranking;
        scores = new GroupScores(ranking);
        reservation = context.createReservation();
        table = GroupTable.create(Columns.getTypes(ranking.keys()), reservation);
        commonLowerBound = scores.getIdentity();
        commonUpperBound = scores.getIdentity();
    }

    @Override
    public Sink createSink() {
        return Sink.createSink(this::addBounds, () -> {}, () -> {});
    }

    @Override
    public CompletableFuture<?> finishInput() {
        return Pipeline.READY;
    }

    /** Returns the output of the node, for use after finishInput. */
    public synchronized Batch selectBuckets() {
        double lastScore =
                GroupScores.findScoreOfRank(reportedScores.elements(), reportedScores.size(), ranking.groupLimit());
        double magnitude = Math.abs(lastScore) + (scores.isAdditive() ? 3 * Math.abs(commonLowerBound) : 0);
        double threshold = scores.combineScores(lastScore, commonLowerBound) - scores.getTolerance(magnitude);
        LongArrayList buckets = new LongArrayList();
        // The comparison is also false if an infinite bound has made threshold NaN.
        if (commonUpperBound < threshold) {
            for (Int2DoubleMap.Entry entry : excessByBucket.int2DoubleEntrySet()) {
                if (scores.combineScores(entry.getDoubleValue(), commonUpperBound) >= threshold) {
                    buckets.add(entry.getIntKey());
                }
            }
        }
        buckets.sort(null);
        int bucketCount = buckets.size() > MAX_CANDIDATE_COUNT ? 0 : buckets.size();
        return new Batch(new Vector[] {new LongVector(buckets.elements(), null, bucketCount)}, bucketCount);
    }

    @Override
    public void close() {
        reservation.close();
    }

    private synchronized void addBounds(Batch batch) {
        int keyCount = ranking.keys().size();
        FlatVector buckets = batch.getColumn(keyCount).toFlat();
        double[] lowerBounds = Vectors.getDoubles(batch.getColumn(keyCount + 1).toFlat());
        double[] upperBounds = Vectors.getDoubles(batch.getColumn(keyCount + 2).toFlat());
        int[] groupRows = new int[batch.rowCount()];
        double[] groupScores = new double[batch.rowCount()];
        int groupCount = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (buckets.isNull(row)) {
                commonLowerBound = scores.combineScores(commonLowerBound, lowerBounds[row]);
                commonUpperBound = scores.combineScores(commonUpperBound, upperBounds[row]);
            } else {
                excessByBucket.mergeDouble(
                        (int) Vectors.getLongs(buckets)[row], upperBounds[row], scores::combineScores);
                groupScores[groupCount] = lowerBounds[row];
                groupRows[groupCount++] = row;
            }
        }
        if (groupCount > 0) {
            int[] groupIds = new int[groupCount];
            Vector[] keys = Batches.gatherColumns(Arrays.copyOf(batch.columns(), keyCount), groupRows, groupCount);
            table.assignGroups(keys, groupCount, groupIds);
            scores.combineByGroup(groupScores, groupIds, table.getGroupCount(), reportedScores);
        }
    }
}
