package io.nyala.storage.compaction;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.relation.TableMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The small files that WRITE_COUNT consecutive write ids have appended to one partition. The windows of a partition belong to the
 * table's shards in turn, because one worker cannot merge all that many workers append.
 *
 * @param index the write ids divided by WRITE_COUNT
 */
record WriteWindow(long index, List<DataFile> files) {
    static final int WRITE_COUNT = 128;

    /** Fewer writes are no stream of appends. */
    private static final int MIN_WRITE_COUNT = 16;
    /** The files of older windows are left to the owner of their partition. */
    private static final int RECENT_WINDOW_COUNT = 128;
    /** A window is merged without its open writes after this many later ones. */
    private static final int MAX_AWAITED_WINDOW_COUNT = 3;

    /** Returns the recent windows of table whose merge gives a file that is not small, oldest first. */
    static List<WriteWindow> listWindows(MetadataSnapshot snapshot, TableMetadata table) {
        List<WriteWindow> windows = new ArrayList<>();
        long firstWriteId = (getCurrentIndex(snapshot) - RECENT_WINDOW_COUNT) * WRITE_COUNT;
        for (List<DataFile> partition :
                RecentFiles.groupSmallFiles(table, firstWriteId).values()) {
            if (partition.size() >= MIN_WRITE_COUNT) {
                partition.stream()
                        .filter(file -> file.deletionVector() == null)
                        .collect(Collectors.groupingBy(file -> FileIds.getWriteId(file.fileId()) / WRITE_COUNT))
                        .forEach((index, files) -> windows.add(new WriteWindow(index, files)));
            }
        }
        return windows.stream()
                .filter(WriteWindow::isLarge)
                .sorted(Comparator.comparingLong(WriteWindow::index))
                .toList();
    }

    /** Whether no further file is expected. */
    boolean isComplete(MetadataSnapshot snapshot) {
        long laterCount = getCurrentIndex(snapshot) - index;
        return laterCount > MAX_AWAITED_WINDOW_COUNT
                || (laterCount > 0
                        && snapshot.getOpenWriteIds().stream().noneMatch(writeId -> writeId / WRITE_COUNT == index));
    }

    boolean isInShards(int shardMask) {
        return ShardAssignment.containsPartition(
                shardMask, ShardAssignment.hashPartition(files.getFirst().partitionValues()) + index);
    }

    private boolean isLarge() {
        return RecentFiles.countWrites(files) >= MIN_WRITE_COUNT
                && !CandidateIndex.isSmallFile(
                        files.stream().mapToLong(DataFile::rowCount).sum(),
                        files.stream().mapToLong(DataFile::sizeBytes).sum());
    }

    private static long getCurrentIndex(MetadataSnapshot snapshot) {
        return snapshot.getWriteHorizon().nextWriteId() / WRITE_COUNT;
    }
}
