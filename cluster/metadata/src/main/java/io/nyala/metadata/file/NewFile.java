package io.nyala.metadata.file;

import com.google.protobuf.ByteString;
import io.nyala.metadata.column.ColumnMapping;
import java.util.List;

/**
 * A file that is durable on its workers and not yet committed. FileCodec encodes lists of them.
 *
 * @param workerNames the replica holders, in any order; each distinct combination becomes a replica set, so writers
 *     must choose from few combinations
 * @param partitionValues nullable boxed values, in partition key order
 * @param externalSource as in DataFile. Exactly one of it and workerNames is empty
 */
public record NewFile(
        long fileId,
        long sizeBytes,
        long rowCount,
        int checksum,
        List<String> workerNames,
        ColumnMapping columnMapping,
        List<Object> partitionValues,
        FileAttributes attributes,
        ByteString externalSource) {
    /** Creates a file that the workers store. */
    public NewFile(
            long fileId,
            long sizeBytes,
            long rowCount,
            int checksum,
            List<String> workerNames,
            ColumnMapping columnMapping,
            List<Object> partitionValues,
            FileAttributes attributes) {
        this(
                fileId,
                sizeBytes,
                rowCount,
                checksum,
                workerNames,
                columnMapping,
                partitionValues,
                attributes,
                ByteString.EMPTY);
    }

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

    public boolean isExternal() {
        return !externalSource.isEmpty();
    }

    public NewFile withWorkerNames(List<String> newNames) {
        return new NewFile(
                fileId,
                sizeBytes,
                rowCount,
                checksum,
                newNames,
                columnMapping,
                partitionValues,
                attributes,
                externalSource);
    }

    public NewFile withAttributes(FileAttributes newAttributes) {
        return new NewFile(
                fileId,
                sizeBytes,
                rowCount,
                checksum,
                workerNames,
                columnMapping,
                partitionValues,
                newAttributes,
                externalSource);
    }
}
