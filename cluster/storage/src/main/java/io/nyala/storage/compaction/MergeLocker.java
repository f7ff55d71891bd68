package io.nyala.storage.compaction;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.compaction.CompactionPlanner.Merge;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Locks the files of a merge that competes with row changes. Each of those replaces the entries that it touches, so under a
 * steady stream of them no merge without locks would commit. Its methods block.
 */
record MergeLocker(MetadataService metadata) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    /** Returns merge with the entries that now have the content of its files. It omits the files that have left table. */
    static Merge resolveEntries(TableMetadata table, Merge merge) {
        Map<Long, DataFile> filesByContentId = new HashMap<>();
        List<Long> contentIds =
                merge.listFiles().stream().map(DataFile::getContentId).toList();
        table.findFilesById(contentIds).forEach(file -> filesByContentId.put(file.fileId(), file));
        LongSet contentIdSet = new LongOpenHashSet(contentIds);
        for (Manifest manifest : table.getManifests()) {
            for (int index = 0; manifest.hasDeletionVectors() && index < manifest.getFileCount(); index++) {
                if (contentIdSet.contains(manifest.getContentId(index))) {
                    filesByContentId.put(manifest.getContentId(index), manifest.getFile(index));
                }
            }
        }
        return merge.withGroups(merge.groups().stream()
                .map(group -> group.stream()
                        .flatMap(file -> Stream.ofNullable(filesByContentId.get(file.getContentId())))
                        .toList())
                .filter(group -> !group.isEmpty())
                .toList());
    }

    /** Waits until some groups of merge have no locked file, locks them for writeId, and returns them. Returns none at deadlineNanos. */
    Merge lockFreeGroups(Merge merge, long writeId, long deadlineNanos) {
        for (long checkedVersion = -1; deadlineNanos - System.nanoTime() > 0; Throttle.sleepFor(POLL_INTERVAL)) {
            MetadataSnapshot snapshot = metadata.getSnapshot();
            if (snapshot.getVersion() == checkedVersion) {
                continue;
            }
            checkedVersion = snapshot.getVersion();
            List<List<DataFile>> groups = snapshot.findTable(merge.tableId())
                    .map(table -> resolveEntries(table, merge).groups())
                    .orElse(List.of());
            Merge free = merge.withGroups(groups.stream()
                    .filter(group -> snapshot.getFileLocks()
                            .findBlocker(createLock(writeId, merge.tableId(), group))
                            .isEmpty())
                    .toList());
            if (groups.isEmpty()
                    || (!free.groups().isEmpty() && tryLock(createLock(writeId, merge.tableId(), free.listFiles())))) {
                return free;
            }
        }
        return merge.withGroups(List.of());
    }

    private static Change.LockFiles createLock(long writeId, int tableId, List<DataFile> files) {
        return new Change.LockFiles(
                writeId, tableId, files.stream().map(DataFile::fileId).toList());
    }

    private boolean tryLock(Change.LockFiles lock) {
        try {
            metadata.commitChanges(List.of(lock), List.of(), false);
            return true;
        } catch (NyalaException e) {
            if (e.hasKind(ErrorKind.CONFLICT)) {
                return false;
            }
            throw e;
        }
    }
}
