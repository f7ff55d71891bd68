package io.nyala.metadata.statistics;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import org.apache.datasketches.common.Util;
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
    private static final long SEED_AND_LENGTH = Util.DEFAULT_UPDATE_SEED ^ Long.BYTES;

    private final HllSketch sketch = new HllSketch(ColumnSketch.LOG_BUCKET_COUNT);

    /** A direct-mapped cache, which omits repeated values until the sketch has buckets. */
    private long[] recentEntries = new long[0];

    /** Lower bounds of the sketch's buckets. */
    private byte @Nullable [] ranks;

    private long[] firstHashes = new long[0];
    private long[] secondHashes = new long[0];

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
        hashValues(values, valueCount);
        for (int index = firstIndex; index < valueCount; index++) {
            long hash = firstHashes[index] + secondHashes[index];
            int bucket = (int) hash & (BUCKET_COUNT - 1);
            int rank = Long.numberOfLeadingZeros(hash + secondHashes[index]) + 1;
            if (rank > knownRanks[bucket] && (nulls == null || !nulls[index])) {
                knownRanks[bucket] = (byte) rank;
                sketch.update(values[index]);
            }
        }
    }

    /** Computes both halves of the sketch's MurmurHash3_x64_128 up to its last two additions, in loops that the compiler vectorizes. */
    private void hashValues(long[] values, int valueCount) {
        if (firstHashes.length < valueCount) {
            firstHashes = new long[valueCount];
            secondHashes = new long[valueCount];
        }
        long[] first = firstHashes;
        for (int index = 0; index < valueCount; index++) {
            first[index] =
                    Long.rotateLeft(values[index] * 0x87c37b91114253d5L, 31) * 0x4cf5ad432745937fL ^ SEED_AND_LENGTH;
        }
        finalizeHashes(first, 2 * SEED_AND_LENGTH, secondHashes, valueCount);
        finalizeHashes(first, SEED_AND_LENGTH, first, valueCount);
    }

    private static void finalizeHashes(long[] states, long addend, long[] hashes, int valueCount) {
        for (int index = 0; index < valueCount; index++) {
            hashes[index] = HashCommon.murmurHash3(states[index] + addend);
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
