package io.nyala.external.table;

import com.google.protobuf.ByteString;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.external.store.ObjectInfo;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.NewFile;
import io.nyala.storage.local.BlockChecksums;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** A file that a refresh adds to a table. */
public record AddedFile(
        ByteString source,
        long sizeBytes,
        long rowCount,
        ColumnMapping mapping,
        List<Object> partitionValues,
        FileAttributes bounds,
        RoaringBitmap deletedRows) {
    /** The heap that a refresh and its commit need for one file. */
    private static final int HEAP_BYTES = 1300;

    /** Throws if one refresh cannot add that many files. */
    public static void checkCount(long fileCount) {
        long maxCount = HeapBudget.EXTERNAL_ADDED_FILES.getLimitBytes() / HEAP_BYTES;
        if (fileCount > maxCount) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the refresh adds more than " + maxCount
                                    + " files, which do not fit the heap of this worker")
                    .withHint("Compact the files, or give the workers a larger heap.");
        }
    }

    public AddedFile withBounds(FileAttributes newBounds) {
        return new AddedFile(source, sizeBytes, rowCount, mapping, partitionValues, newBounds, deletedRows);
    }

    public ObjectInfo getObject() {
        return ExternalFiles.describeObject(source, sizeBytes);
    }

    public NewFile toNewFile(long fileId) {
        int checksum = BlockChecksums.computeChecksum(source.toByteArray(), 0, source.size());
        return new NewFile(fileId, sizeBytes, rowCount, checksum, List.of(), mapping, partitionValues, bounds, source);
    }
}
