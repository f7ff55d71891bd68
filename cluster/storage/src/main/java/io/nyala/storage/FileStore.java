package io.nyala.storage;

import io.nyala.metadata.Change;
import io.nyala.metadata.DataFile;
import io.nyala.metadata.TableMetadata;
import io.nyala.parquet.write.WrittenFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A worker's access to data files. Thread-safe. Methods that return a future do not block. */
public interface FileStore {
    /** Returns where this worker keeps its replica of the file, whether or not it has one. */
    Path getLocalPath(long fileId);

    /** Completes once this worker has a replica of file, or a copy from one of workerNames in its bounded cache. */
    CompletableFuture<?> fetchFile(DataFile file, List<String> workerNames);

    /** Returns an unused path for a new file. The caller deletes the file unless it passes it to storeFile. */
    Path createTemporaryPath();

    /**
     * Takes over the complete file at temporaryPath, and returns the names of the workers that have fsynced it. Fails
     * with CONNECTION_FAILURE or DISK_FULL if there are too few of them.
     */
    CompletableFuture<List<String>> storeFile(long fileId, Path temporaryPath, WrittenFile content);

    /**
     * Links the Parquet tree at relativePath under each worker's import directory into the store, and adds missing
     * replicas. The caller commits the result together with writeId, or aborts writeId. Cancelling the future stops
     * the import.
     */
    CompletableFuture<Change.AddFiles> importFiles(TableMetadata table, String relativePath, long writeId);
}
