package io.nyala.external.table;

import com.google.protobuf.ByteString;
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
