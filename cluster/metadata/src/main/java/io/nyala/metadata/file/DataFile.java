package io.nyala.metadata.file;

import java.util.List;

/**
 * One manifest entry: an immutable Parquet file of one partition.
 *
 * @param rowCount the rows that the file stores
 * @param checksum the CRC32C of the whole file
 * @param replicaSetId an argument for MetadataSnapshot.getReplicaSet
 * @param columnMappingId an argument for TableMetadata.getColumnMapping
 * @param partitionValues nullable boxed values, in partition key order
 */
public record DataFile(
        long fileId,
        long sizeBytes,
        long rowCount,
        int checksum,
        int replicaSetId,
        int columnMappingId,
        List<Object> partitionValues)
        implements ScanFile {
    @Override
    public long getPhysicalRowCount() {
        return rowCount;
    }

    @Override
    public long getLiveRowCount() {
        return rowCount;
    }

    public DataFile withReplicaSetId(int newSetId) {
        return new DataFile(fileId, sizeBytes, rowCount, checksum, newSetId, columnMappingId, partitionValues);
    }
}
