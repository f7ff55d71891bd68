package io.nyala.execution.scan;

import io.nyala.common.NyalaException;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.manifest.ExternalSource;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.read.InexactValueException;
import io.nyala.storage.FileReadAccess;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.read.ReadAccount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A file of a scan, or a part of one. The scan divides a large split among its instances.
 *
 * @param mapping splits with equal mappings should share one instance
 * @param remoteWorkerNames the workers to fetch the file from, or empty if this worker holds a replica
 * @param vectorWorkerNames an argument for FileReadAccess.readDeletedRows
 */
public record ScanSplit(
        ScanFile file, ColumnMapping mapping, List<String> remoteWorkerNames, List<String> vectorWorkerNames) {
    /** For a file that has no deletion vector, or that is in this worker's metadata. */
    public ScanSplit(ScanFile file, ColumnMapping mapping, List<String> remoteWorkerNames) {
        this(file, mapping, remoteWorkerNames, List.of());
    }

    /** @param holderLookup returns the workers of a replica set */
    public ScanSplit withVectorHolders(IntFunction<List<String>> holderLookup) {
        DeletionVector vector = file.deletionVector();
        return vector != null
                ? new ScanSplit(
                        file,
                        mapping,
                        remoteWorkerNames,
                        holderLookup.apply(vector.file().replicaSetId()))
                : this;
    }

    /** Returns null if the file has no deletion vector. */
    @Nullable
    CompletableFuture<RoaringBitmap> readDeletedRows(FileReadAccess store) {
        DeletionVector vector = file.deletionVector();
        return vector != null ? store.readDeletedRows(vector, vectorWorkerNames) : null;
    }

    CompletableFuture<OpenFile> openFile(FileReadAccess store, ReadAccount account) {
        return switch (file) {
            case JoinedFile _ -> throw new IllegalStateException("a scan cannot open the JoinedFile " + file.fileId());
            case DataFile _, FilePart _ ->
                remoteWorkerNames.isEmpty()
                        ? store.openNonblocking(file.getDataFile(), account)
                        : store.openRemoteNonblocking(file.getDataFile(), remoteWorkerNames, account);
        };
    }

    void prefetchRemoteFile(FileReadAccess store) {
        if (file instanceof DataFile data && !remoteWorkerNames.isEmpty()) {
            store.prefetchFile(data, remoteWorkerNames);
        }
    }

    /** Returns error, which a read of the file has thrown, with the URL of an external file. */
    NyalaException describeError(NyalaException error) {
        if (!file.isExternal()) {
            return error;
        } else if (error instanceof InexactValueException) {
            return addUrl(error)
                    .withHint("To accept the loss, run ALTER EXTERNAL TABLE ... SET (allow_rounding = true).");
        }
        return error instanceof ParquetFormatException ? addUrl(error) : error;
    }

    /** The file must be external. */
    NyalaException addUrl(NyalaException error) {
        return StorageErrors.addFileName(
                ExternalSource.decodeSource(file.getDataFile().externalSource()).url(), error);
    }
}
