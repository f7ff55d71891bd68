package io.nyala.storage.compaction;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Delays the acknowledgement of appends to the partitions in which compaction has fallen behind. Only recent writes count, so
 * files that can never be merged slow nobody down for long. Thread-safe, but measureBacklog is for one thread.
 */
public final class CompactionBacklog {
    /** The unmerged writes of one partition that cause no delay. Each further one adds DELAY_PER_WRITE. */
    static final int MAX_FREE_WRITE_COUNT = 1000;

    /** The number of calls of measureBacklog for which a write is recent. */
    static final int WINDOW_ROUND_COUNT = 120;

    private static final Duration DELAY_PER_WRITE = Duration.ofMillis(1);
    private static final int MAX_DELAYING_WRITE_COUNT = 1000;

    private final Set<Integer> writtenTableIds = ConcurrentHashMap.newKeySet();
    private final Deque<Long> nextWriteIds = new ArrayDeque<>();
    private volatile Map<Integer, Map<List<Object>, Integer>> writeCountsByTableId = Map.of();

    /** Returns for how long the session that has committed changes should wait. */
    public Duration recordCommit(List<? extends Change> changes) {
        int maxWriteCount = 0;
        for (Change change : changes) {
            if (change instanceof Change.AddFiles add) {
                writtenTableIds.add(add.tableId());
                Map<List<Object>, Integer> writeCounts = writeCountsByTableId.getOrDefault(add.tableId(), Map.of());
                for (NewFile file : add.files()) {
                    maxWriteCount = Math.max(maxWriteCount, writeCounts.getOrDefault(file.partitionValues(), 0));
                }
            }
        }
        return DELAY_PER_WRITE.multipliedBy(
                Math.clamp((long) maxWriteCount - MAX_FREE_WRITE_COUNT, 0, MAX_DELAYING_WRITE_COUNT));
    }

    /** Covers the tables that have a backlog, or to which this worker has committed since the last call. */
    public void measureBacklog(MetadataSnapshot snapshot) {
        nextWriteIds.add(snapshot.getWriteHorizon().nextWriteId());
        long firstWriteId =
                nextWriteIds.size() > WINDOW_ROUND_COUNT ? nextWriteIds.removeFirst() : nextWriteIds.getFirst();
        Set<Integer> tableIds = new HashSet<>(writtenTableIds);
        writtenTableIds.removeAll(tableIds);
        tableIds.addAll(writeCountsByTableId.keySet());
        Map<Integer, Map<List<Object>, Integer>> measured = new HashMap<>();
        for (int tableId : tableIds) {
            snapshot.findTable(tableId)
                    .filter(table -> table.getStatistics().fileCount() > MAX_FREE_WRITE_COUNT)
                    .map(table -> countWrites(table, firstWriteId))
                    .filter(counts -> !counts.isEmpty())
                    .ifPresent(counts -> measured.put(tableId, counts));
        }
        writeCountsByTableId = measured;
    }

    /** Returns the partitions above MAX_FREE_WRITE_COUNT.  */
    private static Map<List<Object>, Integer> countWrites(TableMetadata table, long firstWriteId) {
        Map<List<Object>, Integer> writeCounts = new HashMap<>();
        RecentFiles.groupSmallFiles(table, firstWriteId).forEach((partition, files) -> {
            if (files.size() > MAX_FREE_WRITE_COUNT) {
                writeCounts.put(partition, RecentFiles.countWrites(files));
            }
        });
        writeCounts.values().removeIf(count -> count <= MAX_FREE_WRITE_COUNT);
        return writeCounts;
    }
}
