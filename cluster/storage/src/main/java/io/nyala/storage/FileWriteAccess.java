package io.nyala.storage;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.DiskCall;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.UploadFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Creates and replicates data files. Thread-safe. Methods that return a future do not block. */
public interface FileWriteAccess {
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

    /** Returns future, which may use any disk that is not offline as blocked now, and fails if one of those is blocked before it completes. */
    default <T> CompletableFuture<T> watchUsableDisks(CompletableFuture<T> future) {
        return future;
    }

    /** Blocks. Runs call on a thread of its own, and throws as watchUsableDisks does. call may then still complete later. */
    default <T> T runUnlessBlocked(DiskCall<T> call) {
        Supplier<T> job = () -> {
            try {
                return call.runCall();
            } catch (IOException e) {
                throw StorageErrors.convertWriteError(e);
            }
        };
        return Futures.awaitResult(watchUsableDisks(new CompletableFuture<T>())
                .completeAsync(job, Thread.ofPlatform().daemon().name("storage-job")::start));
    }

    /** Blocks. Returns an unused path for a new file. The caller deletes the file unless it passes it to storeFile. */
    Path createTemporaryPath();

    /** As createTemporaryPath, for a file that should not share a disk with the previous ones of WriteLayout.getPlacementGroup. */
    default Path createTemporaryPath(int placementGroup) {
        return createTemporaryPath();
    }

    /**
     * Takes over the complete file at temporaryPath, and returns the names of the workers that have fsynced it. Fails
     * with CONNECTION_FAILURE or DISK_FULL if there are too few of them.
     */
    CompletableFuture<List<String>> storeFile(long fileId, Path temporaryPath, WrittenFile content);

    /** As storeFile. The other holders choose their disks by placementGroup. */
    default CompletableFuture<List<String>> storeFile(
            long fileId, Path temporaryPath, WrittenFile content, int placementGroup) {
        return storeFile(fileId, temporaryPath, content);
    }

    /** Blocks. As UploadFiles.spoolFile. */
    default ParquetInput spoolUpload(InputStream source, long maxBytes) throws IOException {
        return UploadFiles.spoolFile(source, maxBytes, createTemporaryPath());
    }

    /** Returns one thread per processor for encoding and verifying files, which takes longer than a time slice. */
    Executor getFileExecutor();

    /** Like getFileExecutor, for writes of a few rows, which must not queue behind the row groups of loads. */
    default Executor getShortWriteExecutor() {
        return getFileExecutor();
    }
}
