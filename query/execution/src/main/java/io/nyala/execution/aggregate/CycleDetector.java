package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.vector.Batch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;

/**
 * Recognizes keys that recur in a cycle, as those of devices that report in turn do. They look unique to a table that is
 * smaller than the cycle, until some batch repeats the keys of an earlier one.
 */
final class CycleDetector {
    private static final int SAMPLE_ROW_COUNT = 64;

    /** Of the two batches that overlap the first one in the next cycle, one does so with half of its rows. */
    private static final int MIN_MATCH_COUNT = 28;

    private final int keyCount;
    private final LongOpenHashSet firstHashes = new LongOpenHashSet();

    CycleDetector(int keyCount) {
        this.keyCount = keyCount;
    }

    /** Returns whether many different keys of batch, whose first columns are the keys, were among the first ones added. */
    boolean addBatch(Batch batch) {
        boolean isCollecting = firstHashes.size() < Batch.TARGET_ROW_COUNT;
        int[] rows = new int[Math.min(batch.rowCount(), isCollecting ? Batch.TARGET_ROW_COUNT : SAMPLE_ROW_COUNT)];
        Arrays.setAll(rows, index -> (int) ((long) index * batch.rowCount() / rows.length));
        long[] hashes = new long[rows.length];
        KeyHasher.hashRows(
                Batches.gatherColumns(Arrays.copyOf(batch.columns(), keyCount), rows, rows.length),
                rows.length,
                KeyHasher.TABLE_SEED,
                hashes);
        LongOpenHashSet addedHashes = isCollecting ? firstHashes : new LongOpenHashSet();
        for (long hash : hashes) {
            if (isCollecting || firstHashes.contains(hash)) {
                addedHashes.add(hash);
            }
        }
        return !isCollecting && addedHashes.size() >= MIN_MATCH_COUNT;
    }
}
