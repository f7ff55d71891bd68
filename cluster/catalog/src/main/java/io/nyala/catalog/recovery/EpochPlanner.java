package io.nyala.catalog.recovery;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.epoch.Lineage;
import io.nyala.metadata.file.FileIds;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Plans the start of an epoch whose write ids, and so its file ids, no other history has used. Two recoveries from one
 * state, such as two restores of a backup, would otherwise count from the same id. No I/O.
 */
final class EpochPlanner {
    /** The write ids that a history may have used beyond the highest one that a running worker knows. */
    private static final long UNSEEN_WRITE_ID_COUNT = Lineage.FORCED_SKIPPED_WRITE_ID_COUNT / 2;

    /** Half of all write ids. A higher one stems from a stray file name, and skipping it would leave too few. */
    private static final long USED_WRITE_ID_LIMIT = FileIds.getWriteId(Long.MAX_VALUE) / 2;

    private EpochPlanner() {}

    /**
     * Returns the changes that start the epoch. The log fixes how many write ids a StartEpoch skips, so a longer skip is a
     * sequence of forced epochs in one version, which every release replays alike.
     *
     * @param usedWriteIds write ids of any history that the workers' disks show
     */
    static List<Change> planEpoch(long nextWriteId, boolean forced, LongStream usedWriteIds, RandomGenerator random) {
        long maxUsedId = usedWriteIds
                .filter(writeId -> writeId < USED_WRITE_ID_LIMIT)
                .max()
                .orElse(0);
        long firstWriteId =
                nextWriteId + (forced ? Lineage.FORCED_SKIPPED_WRITE_ID_COUNT : Lineage.SKIPPED_WRITE_ID_COUNT);
        long minWriteId = forced || maxUsedId >= firstWriteId ? maxUsedId + UNSEEN_WRITE_ID_COUNT : 0;
        List<Change> changes = new ArrayList<>(List.of(createStart(forced, random)));
        for (; firstWriteId < minWriteId; firstWriteId += Lineage.FORCED_SKIPPED_WRITE_ID_COUNT) {
            changes.add(createStart(true, random));
        }
        return changes;
    }

    private static Change createStart(boolean forced, RandomGenerator random) {
        return new Operation.StartEpoch(random.nextLong(1, Long.MAX_VALUE), forced);
    }
}
