package io.nyala.execution.topgroup;

import io.nyala.execution.hash.KeyHasher;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** For each hash bucket of keys, bounds of the scores of its groups over the rows so far. Confined to one thread at a time. */
final class BucketBounds {
    static final int BUCKET_COUNT = 1 << 16;
    static final long MAX_RETAINED_BYTES = 2L * Double.BYTES * BUCKET_COUNT;

    private final GroupScores scores;
    private final double[] upperBounds;
    /** The sum of the negative scores of each bucket, once there is one. */
    private double @Nullable [] negativeSums;

    private double[] rowScores = new double[0];

    BucketBounds(GroupScores scores) {
        this.scores = scores;
        upperBounds = scores.createIdentityArray(BUCKET_COUNT);
    }

    static int getBucket(long keyHash) {
        return KeyHasher.reduceHash(keyHash, BUCKET_COUNT);
    }

    /** Returns false if a row has no bound, after which this object is invalid. */
    boolean tryAddRows(long[] keyHashes, Vector[] states, int rowCount) {
        rowScores = rowScores.length < rowCount ? new double[rowCount] : rowScores;
        if (!scores.tryComputeScores(states, rowCount, rowScores)) {
            return false;
        }
        if (!scores.isAdditive()) {
            for (int row = 0; row < rowCount; row++) {
                int bucket = getBucket(keyHashes[row]);
                upperBounds[bucket] = Math.max(upperBounds[bucket], rowScores[row]);
            }
            return true;
        }
        if (hasNegativeScore(rowCount)) {
            removeNegativeScores(keyHashes, rowCount);
        }
        for (int row = 0; row < rowCount; row++) {
            upperBounds[getBucket(keyHashes[row])] += rowScores[row];
        }
        return true;
    }

    void mergeBounds(BucketBounds other) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            upperBounds[bucket] = scores.combineScores(upperBounds[bucket], other.upperBounds[bucket]);
            if (other.negativeSums != null) {
                getOrCreateNegativeSums()[bucket] += other.negativeSums[bucket];
            }
        }
    }

    double getUpperBound(int bucket) {
        return upperBounds[bucket];
    }

    /** Returns the least upper bound that at most bucketCount buckets exceed. */
    double findCutoff(int bucketCount) {
        return GroupScores.findScoreOfRank(upperBounds, BUCKET_COUNT, bucketCount + 1);
    }

    /** Returns a lower bound of the score of any group, including one without rows. */
    double getCommonLowerBound() {
        return negativeSums == null
                ? scores.getIdentity()
                : Arrays.stream(negativeSums).min().orElseThrow();
    }

    private boolean hasNegativeScore(int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (rowScores[row] < 0) {
                return true;
            }
        }
        return false;
    }

    private void removeNegativeScores(long[] keyHashes, int rowCount) {
        double[] sums = getOrCreateNegativeSums();
        for (int row = 0; row < rowCount; row++) {
            sums[getBucket(keyHashes[row])] += Math.min(rowScores[row], 0);
            rowScores[row] = Math.max(rowScores[row], 0);
        }
    }

    private double[] getOrCreateNegativeSums() {
        if (negativeSums == null) {
            negativeSums = new double[BUCKET_COUNT];
        }
        return negativeSums;
    }
}
