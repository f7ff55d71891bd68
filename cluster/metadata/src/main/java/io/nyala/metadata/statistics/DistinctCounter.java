package io.nyala.metadata.statistics;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import org.apache.datasketches.common.Util;
import org.apache.datasketches.hash.MurmurHash3FFM;
import org.apache.datasketches.hll.HllSketch;
import org.jspecify.annotations.Nullable;

/**
 * Builds the HllSketch of a ColumnSketch. An update of the sketch allocates, and few change it. So this keeps a copy of the
 * buckets, and passes on only the values that raise one. Confined to one thread.
 */
final class DistinctCounter {
    private static final int BUCKET_COUNT = 1 << ColumnSketch.LOG_BUCKET_COUNT;

    /** From this estimate on, the sketch has only buckets. Before, it has an entry for each distinct value. */
    private static final int MIN_BUCKET_MODE_COUNT = BUCKET_COUNT / 4;

    private static final int MAX_RECENT_COUNT = 4096;

    private final HllSketch sketch = new HllSketch(ColumnSketch.LOG_BUCKET_COUNT);

    /** A direct-mapped cache, which omits repeated values until the sketch has buckets. */
    private long[] recentEntries = new long[0];

    /** Lower bounds of the sketch's buckets. */
    private byte @Nullable [] ranks;

    void addValues(long[] values, boolean @Nullable [] nulls, int valueCount) {
        if (ranks == null && recentEntries.length < Math.min(valueCount, MAX_RECENT_COUNT)) {
            recentEntries = new long[HashCommon.nextPowerOfTwo(Math.min(valueCount, MAX_RECENT_COUNT))];
        }
        int index = 0;
        for (; ranks == null && index < valueCount; index++) {
            if ((nulls == null || !nulls[index]) && !isRecentValue(values[index])) {
                sketch.update(values[index]);
                ranks = sketch.getEstimate() >= MIN_BUCKET_MODE_COUNT ? new byte[BUCKET_COUNT] : null;
            }
        }
        if (ranks != null) {
            raiseBuckets(values, nulls, index, valueCount, ranks);
        }
    }

    ByteString encodeSketch() {
        return ByteString.copyFrom(sketch.toCompactByteArray());
    }

    private void raiseBuckets(
            long[] values, boolean @Nullable [] nulls, int firstIndex, int valueCount, byte[] knownRanks) {
        long[] hash = new long[2];
        for (int index = firstIndex; index < valueCount; index++) {
            MurmurHash3FFM.hash(values[index], Util.DEFAULT_UPDATE_SEED, hash);
            int bucket = (int) hash[0] & (BUCKET_COUNT - 1);
            int rank = Long.numberOfLeadingZeros(hash[1]) + 1;
            if (rank > knownRanks[bucket] && (nulls == null || !nulls[index])) {
                knownRanks[bucket] = (byte) rank;
                sketch.update(values[index]);
            }
        }
    }

    private boolean isRecentValue(long value) {
        long entry = HashCommon.mix(value + 1);
        int index = (int) entry & (recentEntries.length - 1);
        boolean isRecent = recentEntries[index] == entry && entry != 0;
        recentEntries[index] = entry;
        return isRecent;
    }
}
