package io.nyala.storage.compaction;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.WideLoads;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.FileStore;
import io.nyala.storage.compaction.CompactionPlanner.Merge;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import io.nyala.storage.write.PendingFile;
import io.nyala.storage.write.SortingWriter;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the small files of a partition into one, and rewrites files in their table's SORT BY order.
 * ShardAssignment decides which partitions are this worker's. runRound and runEarlyMerges may run concurrently. */
public final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

    /** Every worker receives an entry for each added file, so rounds add at most 500 files a second to one table. */
    private static final Duration PAUSE_PER_FILE = Duration.ofMillis(2);

    /** Multiplied by the number of workers, so that the rounds of a whole cluster make at most 50 commits a second. */
    private static final Duration PAUSE_PER_COMMIT = Duration.ofMillis(20);

    /** A merge leaves the files that row changes keep locked for this long. */
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(2);

    /** The number of files by which the downloads of small files run ahead of a merge. */
    private static final int PREFETCH_FILE_COUNT = 4;

    private final ClusterServices services;
    private final LongAdder mergedFileCount;
    private final FileStore store;
    private final SortingWriter sortingWriter;
    private final CompactionPlanner planner = new CompactionPlanner();

    public Compactor(
            ClusterServices services, FileStore store, SortingWriter sortingWriter, LongAdder mergedFileCount) {
        this.sortingWriter = sortingWriter;
        this.mergedFileCount = mergedFileCount;
        this.services = services;
        this.store = store;
    }

    /** Merges the candidates that the previous round saw too. */
    public void runRound() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        for (Merge merge : planner.planRound(snapshot, ShardAssignment.of(services, store::getMaintenanceView))) {
            runMerge(merge, true);
        }
    }

    /**
     * Follows the changes since the last call, and merges the partitions to which many writes have added small files. These
     * commits need no pause, because each follows many other writes.
     *
     * @param isEnabled if false, only follows the changes, which releases the manifests of earlier versions
     */
    public void runEarlyMerges(boolean isEnabled) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        List<Merge> merges = planner.planEarlyMerges(snapshot, ShardAssignment.of(services, store::getMaintenanceView));
        if (isEnabled) {
            merges.forEach(merge -> runMerge(merge, false));
        }
    }

    /** A batch that fails is repeated in halves, so that one changing or damaged partition does not block the others. */
    private void runMerge(Merge planned, boolean isPaced) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        TableMetadata table = snapshot.findTable(planned.tableId()).orElse(null);
        if (table == null || !SortOrder.getEffectiveOrder(table).equals(planned.order())) {
            return;
        }
        boolean isContended = MergeLocker.resolveEntries(table, planned).listFiles().stream()
                .anyMatch(file -> file.deletionVector() != null);
        Merge merge = isContended ? planned : removeConflictingGroups(snapshot, table, planned);
        int groupCount = merge.groups().size();
        try {
            if (groupCount > 0) {
                int addedFileCount = isContended
                        ? mergeUnderLocks(merge)
                        : mergeFiles(snapshot, table, merge, services.metadata().beginWrite());
                if (isPaced) {
                    pauseAfterCommit(addedFileCount);
                }
            }
        } catch (NyalaException e) {
            LOG.info(
                    "Could not merge {} files of table {}: {}",
                    merge.listFiles().size(),
                    table.getId(),
                    e.getMessage());
            if (groupCount > 1 && !e.hasKind(ErrorKind.OUTAGE)) {
                runMerge(merge.withGroups(merge.groups().subList(0, groupCount / 2)), isPaced);
                runMerge(merge.withGroups(merge.groups().subList(groupCount / 2, groupCount)), isPaced);
            } else if (e.hasKind(ErrorKind.SIZE_LIMIT)) {
                planner.excludeFiles(merge.listFiles());
            } else if (e.hasKind(ErrorKind.NO_DISK_SPACE) && !merge.order().equals(SortOrder.NONE)) {
                planner.halveGroup(merge.listFiles());
                planner.deferFiles(merge.listFiles());
            } else if (!e.hasKind(ErrorKind.CONFLICT) && !e.hasKind(ErrorKind.OUTAGE)) {
                planner.deferFiles(merge.listFiles());
            }
        }
    }

    /** Merges the groups as they become free, and returns the number of added files. */
    private int mergeUnderLocks(Merge merge) {
        MergeLocker locker = new MergeLocker(services.metadata());
        long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
        int addedFileCount = 0;
        for (Merge remaining = merge; !remaining.groups().isEmpty(); ) {
            long writeId = services.metadata().beginWrite();
            Merge locked = merge.withGroups(List.of());
            try {
                locked = locker.lockFreeGroups(remaining, writeId, deadlineNanos);
            } finally {
                if (locked.groups().isEmpty()) {
                    services.metadata().abortWrite(writeId);
                }
            }
            MetadataSnapshot snapshot = services.metadata().getSnapshot();
            TableMetadata table = snapshot.findTable(merge.tableId()).orElse(null);
            if (locked.groups().isEmpty()) {
                break;
            } else if (table == null) {
                services.metadata().abortWrite(writeId);
                break;
            }
            addedFileCount += mergeFiles(snapshot, table, locked, writeId);
            Set<Long> mergedIds =
                    locked.listFiles().stream().map(DataFile::getContentId).collect(Collectors.toSet());
            remaining = remaining.withGroups(remaining.groups().stream()
                    .filter(group -> group.stream().map(DataFile::getContentId).noneMatch(mergedIds::contains))
                    .toList());
        }
        return addedFileCount;
    }

    private void pauseAfterCommit(int addedFileCount) {
        long workerCount = services.membership().getView().getAvailableWorkers().size();
        Throttle.sleepFor(PAUSE_PER_COMMIT
                .multipliedBy(workerCount)
                .plus(PAUSE_PER_FILE.multipliedBy(
                        addedFileCount * Math.min(workerCount, ShardAssignment.SHARD_COUNT))));
    }

    /** Omits each group with a file that is locked or has left the table. */
    private static Merge removeConflictingGroups(MetadataSnapshot snapshot, TableMetadata table, Merge merge) {
        Set<Long> presentIds = Set.copyOf(listFileIds(table.findFilesById(listFileIds(merge.listFiles()))));
        return merge.withGroups(merge.groups().stream()
                .filter(group -> presentIds.containsAll(listFileIds(group))
                        && !snapshot.getFileLocks().isAnyLocked(table.getId(), listFileIds(group)))
                .toList());
    }

    private static List<Long> listFileIds(List<DataFile> files) {
        return files.stream().map(DataFile::fileId).toList();
    }

    /** Returns the number of added files. The commit is refused if one of the files has been locked or has left the table meanwhile. */
    private int mergeFiles(MetadataSnapshot snapshot, TableMetadata table, Merge merge, long writeId) {
        List<DataFile> files = merge.listFiles();
        boolean isSorted = !merge.order().equals(SortOrder.NONE);

        Change.ReplaceFiles change;
        try {
            change = store.runUnlessBlocked(() -> isSorted
                    ? new Change.ReplaceFiles(
                            table.getId(), listFileIds(files), writeSortedFiles(snapshot, table, files, writeId))
                    : writeMergedFiles(snapshot, table, merge.groups(), writeId));
        } catch (RuntimeException e) {
            services.metadata().abortWrite(writeId);
            throw StorageErrors.convertWriteError(e);
        }
        services.metadata().commitChanges(List.of(change), List.of(writeId), true);
        mergedFileCount.add(change.removedFileIds().size());
        return change.addedFiles().size();
    }

    private Change.ReplaceFiles writeMergedFiles(
            MetadataSnapshot snapshot, TableMetadata table, List<List<DataFile>> groups, long writeId)
            throws IOException {
        List<Long> removedIds = new ArrayList<>();
        List<NewFile> addedFiles = new ArrayList<>();
        long leafBytes = WideLoads.estimateBytes(table.getColumns().stream().map(Column::type));
        for (List<DataFile> group : groups) {
            try (WideLoads.Permit _ = WideLoads.acquirePermit(leafBytes, () -> {})) {
                Change.ReplaceFiles change =
                        writeMergedFile(snapshot, table, group, FileIds.createFileId(writeId, addedFiles.size()));
                removedIds.addAll(change.removedFileIds());
                addedFiles.addAll(change.addedFiles());
            }
        }
        return new Change.ReplaceFiles(table.getId(), removedIds, addedFiles);
    }

    /** Merges as many of the first files as one footer can describe. */
    private Change.ReplaceFiles writeMergedFile(
            MetadataSnapshot snapshot, TableMetadata table, List<DataFile> files, long fileId) throws IOException {
        WriteLayout layout = WriteLayout.of(table);
        List<Column> columns = layout.getStoredColumns();
        PendingFile output = new PendingFile(store.createTemporaryPath(layout.getPlacementGroup()), layout);
        try (MergedRows rows =
                new MergedRows(table, columns, files, createOpener(snapshot, files), this::readDeletedRows)) {
            // Opening a file may wait for its download, so it happens on this thread.
            while (!output.isFooterFull() && rows.hasNext()) {
                Futures.awaitResult(CompletableFuture.runAsync(() -> copyRows(rows, output), store.getFileExecutor()));
            }
            if (rows.getOpenedFileCount() == 1 && files.size() > 1) {
                throw new NyalaException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "the rows of one file fill the footer of the merged file");
            }
            WrittenFile content = output.finishFile();
            List<String> workerNames =
                    Futures.awaitResult(store.storeFile(fileId, output.getPath(), content, layout.getPlacementGroup()));
            NewFile merged = new NewFile(
                    fileId,
                    content.sizeBytes(),
                    content.rowCount(),
                    content.checksum(),
                    workerNames,
                    layout.getMapping(),
                    files.getFirst().partitionValues(),
                    output.getBounds());
            return new Change.ReplaceFiles(
                    table.getId(),
                    files.stream()
                            .limit(rows.getOpenedFileCount())
                            .map(DataFile::fileId)
                            .toList(),
                    List.of(merged));
        } finally {
            output.discardFile();
        }
    }

    private List<NewFile> writeSortedFiles(
            MetadataSnapshot snapshot, TableMetadata table, List<DataFile> files, long writeId) {
        try (MergedRows rows = new MergedRows(
                table, table.getColumns(), files, createOpener(snapshot, files), this::readDeletedRows)) {
            return sortingWriter.writeRows(table, () -> rows, writeId);
        }
    }

    /** Returns a function that must be called with each of files in turn. */
    private Function<DataFile, OpenFile> createOpener(MetadataSnapshot snapshot, List<DataFile> files) {
        Iterator<DataFile> upcomingFiles = files.iterator();
        prefetchFiles(snapshot, upcomingFiles, PREFETCH_FILE_COUNT);
        return file -> {
            prefetchFiles(snapshot, upcomingFiles, 1);
            return openFile(snapshot, file);
        };
    }

    private void prefetchFiles(MetadataSnapshot snapshot, Iterator<DataFile> files, int fileCount) {
        for (int index = 0; index < fileCount && files.hasNext(); index++) {
            DataFile file = files.next();
            List<String> holderNames =
                    snapshot.getReplicaSet(file.replicaSetId()).workerNames();
            if (CandidateIndex.isSmallFile(file.rowCount(), file.sizeBytes())
                    && !holderNames.contains(services.getLocalName())) {
                store.prefetchFile(file, holderNames);
            }
        }
    }

    private OpenFile openFile(MetadataSnapshot snapshot, DataFile file) {
        List<String> holderNames = snapshot.getReplicaSet(file.replicaSetId()).workerNames();
        List<String> peerNames = holderNames.stream()
                .filter(name -> !name.equals(services.getLocalName()))
                .toList();
        if (peerNames.size() < holderNames.size()) {
            try {
                return store.openLocalFile(file);
            } catch (ReplicaFailureException e) {
                if (peerNames.isEmpty()) {
                    throw e;
                }
            }
        }
        return Futures.awaitResult(store.openRemoteFile(file, peerNames));
    }

    private RoaringBitmap readDeletedRows(DeletionVector vector) {
        return Futures.awaitResult(store.readDeletedRows(vector, List.of()));
    }

    /** Copies the rest of the current file. */
    private static void copyRows(MergedRows rows, PendingFile output) {
        try {
            for (Batch batch = rows.pollBatch(); batch != null; batch = rows.pollBatch()) {
                output.writeBatch(batch);
            }
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }
}
