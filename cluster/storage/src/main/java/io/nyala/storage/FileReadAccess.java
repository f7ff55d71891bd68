package io.nyala.storage;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.read.ReadAccount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Opens data files. Thread-safe. Methods that return a future do not block. */
public interface FileReadAccess {
    /**
     * Opens this worker's replica. Opening it and reading from it throw ReplicaFailureException, and start a repair,
     * if the replica is missing or does not match file.
     */
    OpenFile openLocalFile(DataFile file);

    /** Like openLocalFile, for a query thread. See FileOpener.openNonblocking. */
    CompletableFuture<OpenFile> openNonblocking(DataFile file, ReadAccount account);

    /** Opens a copy from one of workerNames, which stays in this worker's bounded cache. */
    CompletableFuture<OpenFile> openRemoteFile(DataFile file, List<String> workerNames);

    /** Like openRemoteFile, for a query thread. See FileOpener.openNonblocking. */
    default CompletableFuture<OpenFile> openRemoteNonblocking(
            DataFile file, List<String> workerNames, ReadAccount account) {
        return openRemoteFile(file, workerNames);
    }

    /** Starts the download that openRemoteFile would need. */
    void prefetchFile(DataFile file, List<String> workerNames);

    /**
     * Returns the indexes of the deleted rows. The bitmap is shared, so the caller must not modify it.
     *
     * @param workerNames the holders of the vector file. May be empty if this worker's metadata has the file
     */
    CompletableFuture<RoaringBitmap> readDeletedRows(DeletionVector vector, List<String> workerNames);
}
