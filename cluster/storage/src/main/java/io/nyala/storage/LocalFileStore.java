package io.nyala.storage;

import io.nyala.common.DurableFiles;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.ImportOptions;
import io.nyala.storage.importing.ImportResult;
import io.nyala.storage.importing.PartitionPath.ValueParser;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.FileOpener;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.local.VectorFileFormat;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongPredicate;
import org.roaringbitmap.RoaringBitmap;

/** A store with one replica of each file and no peers, for running the executor outside a cluster. */
public final class LocalFileStore implements FileStore {
    private final ReplicaDirectory directory;
    private final String workerName;
    private final FileOpener opener = new FileOpener();
    private final DiskQueue diskQueue = new DiskQueue();

    public LocalFileStore(Path root, String workerName) throws IOException {
        this.directory = ReplicaDirectory.openDirectory(root);
        this.workerName = workerName;
    }

    public Path getLocalPath(long fileId) {
        return directory.getPath(fileId);
    }

    @Override
    public LongPredicate getConfirmations(WorkerInfo worker) {
        return _ -> true;
    }

    @Override
    public OpenFile openLocalFile(DataFile file) {
        return opener.openFile(
                getLocalPath(file.getContentId()),
                FileIdentity.of(file),
                error -> new ReplicaFailureException(workerName, file.getContentId(), error));
    }

    @Override
    public CompletableFuture<OpenFile> openNonblocking(DataFile file, ReadAccount account) {
        return opener.openNonblocking(
                getLocalPath(file.getContentId()),
                FileIdentity.of(file),
                diskQueue,
                account,
                error -> new ReplicaFailureException(workerName, file.getContentId(), error));
    }

    @Override
    public CompletableFuture<OpenFile> openRemoteFile(DataFile file, List<String> workerNames) {
        return CompletableFuture.supplyAsync(() -> openLocalFile(file), getFileExecutor());
    }

    @Override
    public void prefetchFile(DataFile file, List<String> workerNames) {}

    @Override
    public CompletableFuture<RoaringBitmap> readDeletedRows(DeletionVector vector, List<String> workerNames) {
        try {
            return CompletableFuture.completedFuture(VectorFileFormat.decodeBitmap(
                    vector.file().fileId(),
                    Files.readAllBytes(getLocalPath(vector.file().fileId())),
                    vector.offset()));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(
                    new ReplicaFailureException(workerName, vector.file().fileId(), e));
        }
    }

    @Override
    public Path createTemporaryPath() {
        return directory.createTemporaryPath();
    }

    @Override
    public CompletableFuture<List<String>> storeFile(long fileId, Path temporaryPath, WrittenFile content) {
        try {
            DurableFiles.syncPath(temporaryPath);
            directory.installFile(fileId, temporaryPath);
            directory.syncDirectory();
            return CompletableFuture.completedFuture(List.of(workerName));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(StorageErrors.createWriteError(e));
        }
    }

    @Override
    public CompletableFuture<ImportResult> importFiles(
            TableMetadata table, ImportOptions options, long writeId, ValueParser parser) {
        return refuseImport();
    }

    @Override
    public CompletableFuture<TreeDescription> describeTree(ImportOptions options) {
        return refuseImport();
    }

    private static <T> CompletableFuture<T> refuseImport() {
        return CompletableFuture.failedFuture(
                new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "importing files requires a cluster"));
    }

    @Override
    public HandoverEstimate estimateHandover(String workerName, Runnable cancellationCheck) {
        throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "a handover requires a cluster");
    }

    @Override
    public Executor getFileExecutor() {
        return ForkJoinPool.commonPool();
    }
}
