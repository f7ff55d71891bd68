package io.nyala.metadata.file;

import io.nyala.metadata.column.ColumnMapping;
import java.util.List;

/**
 * A file that is durable on its workers and not yet committed. FileCodec encodes lists of them.
 *
 * @param workerNames the replica holders, in any order; each distinct combination becomes a replica set, so writers
 *     must choose from few combinations
 * @param partitionValues nullable boxed values, in partition key order
 */
public record NewFile(
        long fileId,
        long sizeBytes,
        long rowCount,
        int checksum,
        List<String> workerNames,
        ColumnMapping columnMapping,
        List<Object> partitionValues,
        FileAttributes attributes) {
    /** Creates a file without attributes. */
    public NewFile(
            long fileId,
            long sizeBytes,
            long rowCount,
            int checksum,
            List<String> workerNames,
            ColumnMapping columnMapping,
            List<Object> partitionValues) {
        this(fileId, sizeBytes, rowCount, checksum, workerNames, columnMapping, partitionValues, FileAttributes.EMPTY);
    }

    public NewFile withWorkerNames(List<String> newNames) {
        return new NewFile(fileId, sizeBytes, rowCount, checksum, newNames, columnMapping, partitionValues, attributes);
    }

    public NewFile withAttributes(FileAttributes newAttributes) {
        return new NewFile(
                fileId, sizeBytes, rowCount, checksum, workerNames, columnMapping, partitionValues, newAttributes);
    }
}
