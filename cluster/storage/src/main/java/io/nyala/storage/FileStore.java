package io.nyala.storage;

import io.nyala.common.NyalaException;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.rpc.Registration;
import io.nyala.storage.importing.ImportOptions;
import io.nyala.storage.importing.ImportResult;
import io.nyala.storage.importing.PartitionPath.ValueParser;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.storage.local.OpenFile;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A worker's access to data files. Thread-safe. Methods that return a future do not block. */
public interface FileStore {
    /** Returns where this worker keeps its replica of the file, whether or not it has one. */
    Path getLocalPath(long fileId);

    /**
     * Whether this incarnation of worker, a member of the file's replica set, has confirmed that it holds the file. It has
     * not while it is starting or restoring, or if its replica is damaged. Takes no lock, and costs two hash lookups.
     */
    boolean isReplicaConfirmed(WorkerInfo worker, DataFile file);

    /**
     * Opens this worker's replica. Opening it and reading from it throw ReplicaFailureException, and start a repair,
     * if the replica is missing or does not match file.
     */
    OpenFile openLocalFile(DataFile file);

    /** Like openLocalFile, for a query thread. See FileOpener.openNonblocking. */
    CompletableFuture<OpenFile> openNonblocking(DataFile file);

    /** Opens a copy from one of workerNames, which stays in this worker's bounded cache. */
    CompletableFuture<OpenFile> openRemoteFile(DataFile file, List<String> workerNames);

    /** Starts the download that openRemoteFile would need. */
    void prefetchFile(DataFile file, List<String> workerNames);

    /** Until the result is closed, the files of writeId wait only briefly for workerNames, which may be silent. */
    default Registration addSuspectTargets(long writeId, Collection<String> workerNames) {
        return () -> {};
    }

    /** Calls failureListener if the disk is blocked now, or becomes so before the result is closed. */
    default Registration watchDisk(Consumer<NyalaException> failureListener) {
        return () -> {};
    }

    /** Returns future, which waits for temporary files to be written, and fails if such writes block before it completes. */
    default <T> CompletableFuture<T> watchBufferedWrites(CompletableFuture<T> future) {
        return future;
    }

    /** Returns future, which writes to temporaryPath, and fails if the disk of that path is blocked before it completes. */
    default <T> CompletableFuture<T> watchTemporaryFile(Path temporaryPath, CompletableFuture<T> future) {
        return future;
    }

    /** Blocks. Returns an unused path for a new file. The caller deletes the file unless it passes it to storeFile. */
    Path createTemporaryPath();

    /**
     * Takes over the complete file at temporaryPath, and returns the names of the workers that have fsynced it. Fails
     * with CONNECTION_FAILURE or DISK_FULL if there are too few of them.
     */
    CompletableFuture<List<String>> storeFile(long fileId, Path temporaryPath, WrittenFile content);

    /**
     * Links or copies a Parquet tree of each worker's import directory into the store, and adds missing
     * replicas. The caller commits the result together with writeId, or aborts writeId. Cancelling the future stops
     * the import.
     *
     * @param parser parses the values of column=value directories
     */
    CompletableFuture<ImportResult> importFiles(
            TableMetadata table, ImportOptions options, long writeId, ValueParser parser);

    /** Reads the footers of the tree that importFiles would import. */
    CompletableFuture<TreeDescription> describeTree(ImportOptions options);

    /** Blocks while it asks the other workers. */
    HandoverEstimate estimateHandover(String workerName, Runnable cancellationCheck);

    /** Returns one thread per processor for encoding and verifying files, which takes longer than a time slice. */
    Executor getFileExecutor();

    /** Like getFileExecutor, for writes of a few rows, which must not queue behind the row groups of loads. */
    default Executor getShortWriteExecutor() {
        return getFileExecutor();
    }
}
