package io.nyala.metadata.file;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One manifest entry: an immutable Parquet file of one partition, without the rows of deletionVector.
 *
 * @param rowCount the rows that the file stores
 * @param checksum the CRC32C of the whole file
 * @param replicaSetId an argument for MetadataSnapshot.getReplicaSet
 * @param columnMappingId an argument for TableMetadata.getColumnMapping
 * @param partitionValues nullable boxed values, in partition key order
 * @param externalSource empty for a file that the workers store. Otherwise it locates a file of an external table, whose
 *     replica set is ReplicaSet.NONE, and whose checksum is that of externalSource
 */
public record DataFile(
        long fileId,
        long sizeBytes,
        long rowCount,
        int checksum,
        int replicaSetId,
        int columnMappingId,
        List<Object> partitionValues,
        ByteString externalSource,
        @Nullable DeletionVector deletionVector)
        implements ScanFile {
    public DataFile(
            long fileId,
            long sizeBytes,
            long rowCount,
            int checksum,
            int replicaSetId,
            int columnMappingId,
            List<Object> partitionValues,
            ByteString externalSource) {
        this(
                fileId,
                sizeBytes,
                rowCount,
                checksum,
                replicaSetId,
                columnMappingId,
                partitionValues,
                externalSource,
                null);
    }

    public DataFile(
            long fileId,
            long sizeBytes,
            long rowCount,
            int checksum,
            int replicaSetId,
            int columnMappingId,
            List<Object> partitionValues) {
        this(fileId, sizeBytes, rowCount, checksum, replicaSetId, columnMappingId, partitionValues, ByteString.EMPTY);
    }

    @Override
    public boolean isExternal() {
        return !externalSource.isEmpty();
    }

    @Override
    public long getPhysicalRowCount() {
        return rowCount;
    }

    @Override
    public long getLiveRowCount() {
        return deletionVector == null ? rowCount : rowCount - deletionVector.deletedRowCount();
    }

    @Override
    public long getContentId() {
        return deletionVector == null ? fileId : deletionVector.contentId();
    }

    /** Returns the entry newFileId, which has the same content. */
    public DataFile withDeletionVector(long newFileId, DeletionVector vector) {
        return new DataFile(
                newFileId,
                sizeBytes,
                rowCount,
                checksum,
                replicaSetId,
                columnMappingId,
                partitionValues,
                externalSource,
                vector);
    }

    /** An external file keeps ReplicaSet.NONE. */
    public DataFile withReplicaSetId(int newSetId) {
        return isExternal()
                ? this
                : new DataFile(
                        fileId,
                        sizeBytes,
                        rowCount,
                        checksum,
                        newSetId,
                        columnMappingId,
                        partitionValues,
                        externalSource,
                        deletionVector);
    }
}
