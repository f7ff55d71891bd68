package io.nyala.storage.compaction;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.FileStore;
import io.nyala.storage.compaction.CompactionPlanner.Merge;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import io.nyala.storage.write.PendingFile;
import io.nyala.storage.write.SortingWriter;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the small files of a partition into one, and rewrites files in their table's SORT BY order.
 * Each table belongs to one running worker, chosen by its id. */
public final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

    /** Every worker receives an entry for each sorted file, so one worker commits at most 500 of them a second. */
    private static final Duration PAUSE_PER_SORTED_FILE = Duration.ofMillis(2);

    /** Without the catalog, or on a stopping worker, a smaller batch would fail too. */
    private static final Set<SqlState> OUTAGE_STATES = Set.of(SqlState.CANNOT_CONNECT_NOW, SqlState.ADMIN_SHUTDOWN);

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

    public void runRound() {
        planner.planRound(services.listMaintainedTables()).forEach(this::runMerge);
    }

    /** A batch that fails is repeated in halves, so that one changing or damaged partition does not block the others. */
    private void runMerge(Merge planned) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        TableMetadata table = snapshot.findTable(planned.tableId()).orElse(null);
        if (table == null || !SortOrder.getEffectiveOrder(table).equals(planned.order())) {
            return;
        }
        Merge merge = removeConflictingGroups(snapshot, table, planned);
        int groupCount = merge.groups().size();
        try {
            if (groupCount > 0) {
                mergeFiles(snapshot, table, merge);
            }
        } catch (NyalaException e) {
            LOG.info(
                    "Could not merge {} files of table {}: {}",
                    merge.listFiles().size(),
                    table.getId(),
                    e.getMessage());
            if (groupCount > 1 && !OUTAGE_STATES.contains(e.getSqlState())) {
                runMerge(merge.withGroups(merge.groups().subList(0, groupCount / 2)));
                runMerge(merge.withGroups(merge.groups().subList(groupCount / 2, groupCount)));
            } else if (e.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
                planner.excludeFiles(merge.listFiles());
            } else if (e.getSqlState() == SqlState.DISK_FULL && !merge.order().equals(SortOrder.NONE)) {
                planner.halveGroup(merge.listFiles());
            }
        }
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

    /** The commit is refused if one of the files has been locked or has left the table meanwhile. */
    private void mergeFiles(MetadataSnapshot snapshot, TableMetadata table, Merge merge) {
        List<DataFile> files = merge.listFiles();
        boolean isSorted = !merge.order().equals(SortOrder.NONE);
        long writeId = services.metadata().beginWrite();
        Change.ReplaceFiles change;
        try {
            change = store.runUnlessBlocked(() -> isSorted
                    ? new Change.ReplaceFiles(
                            table.getId(), listFileIds(files), writeSortedFiles(snapshot, table, files, writeId))
                    : writeMergedFile(snapshot, table, files, FileIds.createFileId(writeId, 0)));
        } catch (RuntimeException e) {
            services.metadata().abortWrite(writeId);
            throw StorageErrors.convertWriteError(e);
        }
        services.metadata().commitChanges(List.of(change), List.of(writeId), true);
        mergedFileCount.add(change.removedFileIds().size());
        if (isSorted) {
            Throttle.sleepFor(
                    PAUSE_PER_SORTED_FILE.multipliedBy(change.addedFiles().size()));
        }
    }

    /** Merges as many of the first files as one footer can describe. */
    private Change.ReplaceFiles writeMergedFile(
            MetadataSnapshot snapshot, TableMetadata table, List<DataFile> files, long fileId) throws IOException {
        WriteLayout layout = WriteLayout.of(table);
        List<Column> columns = layout.getStoredColumns();
        PendingFile output = new PendingFile(store.createTemporaryPath(), layout);
        try (MergedRows rows = new MergedRows(table, columns, files, file -> openFile(snapshot, file))) {
            // Opening a file may wait for its download, so it happens on this thread.
            while (!output.isFooterFull() && rows.hasNext()) {
                Futures.awaitResult(CompletableFuture.runAsync(() -> copyRows(rows, output), store.getFileExecutor()));
            }
            if (rows.getOpenedFileCount() == 1) {
                throw new NyalaException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "the rows of one file fill the footer of the merged file");
            }
            WrittenFile content = output.finishFile();
            List<String> workerNames = Futures.awaitResult(store.storeFile(fileId, output.getPath(), content));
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
        try (MergedRows rows = new MergedRows(table, table.getColumns(), files, file -> openFile(snapshot, file))) {
            return sortingWriter.writeRows(table, () -> rows, writeId);
        }
    }

    private OpenFile openFile(MetadataSnapshot snapshot, DataFile file) {
        List<String> holderNames = snapshot.getReplicaSet(file.replicaSetId()).workerNames();
        return holderNames.contains(services.getLocalName())
                ? store.openLocalFile(file)
                : Futures.awaitResult(store.openRemoteFile(file, holderNames));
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
