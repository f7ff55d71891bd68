package io.nyala.storage.maintenance;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.Column;
import io.nyala.metadata.ColumnMapping;
import io.nyala.metadata.DataFile;
import io.nyala.metadata.FileIds;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.NewFile;
import io.nyala.metadata.TableMetadata;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.FileStore;
import io.nyala.storage.StorageErrors;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.maintenance.CompactionPlanner.Merge;
import io.nyala.storage.transfer.Peers;
import io.nyala.storage.write.PendingFile;
import io.nyala.storage.write.WriteLayout;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the small files of a partition into one. Each table belongs to one running worker, chosen by its id. */
final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

    private final Peers peers;
    private final LongAdder mergedFileCount;
    private final FileStore store;
    private final CompactionPlanner planner = new CompactionPlanner();

    Compactor(Peers peers, FileStore store, LongAdder mergedFileCount) {
        this.mergedFileCount = mergedFileCount;
        this.peers = peers;
        this.store = store;
    }

    void runRound() {
        List<WorkerInfo> workers = peers.membership().getView().getAvailableWorkers();
        List<TableMetadata> tables = peers.metadata()
                .getSnapshot()
                .getTables()
                .filter(table -> !workers.isEmpty()
                        && workers.get(table.getId() % workers.size()).name().equals(peers.getLocalName()))
                .toList();
        for (Merge merge : planner.planRound(tables)) {
            MetadataSnapshot snapshot = peers.metadata().getSnapshot();
            try {
                snapshot.findTable(merge.tableId()).ifPresent(table -> mergeFiles(snapshot, table, merge.files()));
            } catch (NyalaException e) {
                LOG.info(
                        "Could not merge {} files of table {}: {}",
                        merge.files().size(),
                        merge.tableId(),
                        e.getMessage());
            }
        }
    }

    /** The commit is refused if one of files has left the table meanwhile. */
    private void mergeFiles(MetadataSnapshot snapshot, TableMetadata table, List<DataFile> files) {
        long writeId = peers.metadata().beginWrite();
        NewFile merged;
        try {
            merged = writeMergedFile(snapshot, table, files, FileIds.createFileId(writeId, 0));
        } catch (IOException | RuntimeException e) {
            peers.metadata().abortWrite(writeId);
            throw StorageErrors.convertWriteError(e);
        }
        List<Long> fileIds = files.stream().map(DataFile::fileId).toList();
        peers.metadata()
                .commitChanges(
                        List.of(new Change.ReplaceFiles(table.getId(), fileIds, List.of(merged))),
                        List.of(writeId),
                        true);
        mergedFileCount.add(files.size());
    }

    private NewFile writeMergedFile(MetadataSnapshot snapshot, TableMetadata table, List<DataFile> files, long fileId)
            throws IOException {
        WriteLayout layout = WriteLayout.of(table);
        List<Column> columns = layout.getStoredColumns();
        PendingFile output = new PendingFile(store.createTemporaryPath(), columns);
        try {
            for (DataFile file : files) {
                List<String> holderNames =
                        snapshot.getReplicaSet(file.replicaSetId()).workerNames();
                try (OpenFile input = holderNames.contains(peers.getLocalName())
                        ? store.openLocalFile(file)
                        : Futures.awaitResult(store.openRemoteFile(file, holderNames))) {
                    ColumnMapping mapping = table.getColumnMapping(file.columnMappingId());
                    Futures.awaitResult(CompletableFuture.runAsync(
                            () -> copyRows(input, mapping, columns, output), store.getFileExecutor()));
                }
            }
            WrittenFile content = output.finishFile();
            List<String> workerNames = Futures.awaitResult(store.storeFile(fileId, output.getPath(), content));
            return new NewFile(
                    fileId,
                    content.sizeBytes(),
                    content.rowCount(),
                    content.checksum(),
                    workerNames,
                    layout.getMapping(),
                    files.getFirst().partitionValues());
        } finally {
            output.discardFile();
        }
    }

    private static void copyRows(OpenFile input, ColumnMapping mapping, List<Column> columns, PendingFile output) {
        List<ColumnReader> readers = new ArrayList<>();
        for (Column column : columns) {
            String name = mapping.findName(column.id());
            if (name != null) {
                FileColumn source =
                        Objects.requireNonNull(input.footer().schema().findColumn(name));
                readers.add(new ColumnReader((FileColumn.Supported) source, column.type()));
            }
        }
        BatchFileReader batches =
                new BatchFileReader(input.input(), input.footer().rowGroups(), readers);
        for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
            Vector[] vectors = new Vector[columns.size()];
            for (int index = 0, readerIndex = 0; index < vectors.length; index++) {
                vectors[index] = mapping.findName(columns.get(index).id()) == null
                        ? ConstantVector.of(columns.get(index).type(), null, batch.rowCount())
                        : batch.getColumn(readerIndex++);
            }
            try {
                output.writeBatch(new Batch(vectors, batch.rowCount()));
            } catch (IOException e) {
                throw StorageErrors.createWriteError(e);
            }
        }
    }
}
