package io.nyala.metadata.file;

/**
 * The deleted rows of a DataFile: a bitmap of row indexes in a vector file, which may also hold the bitmaps of other entries.
 *
 * @param contentId the id under which the Parquet file is stored
 * @param offset the position of the bitmap in file
 */
public record DeletionVector(long contentId, long deletedRowCount, VectorFile file, int offset) {
    /** @param checksum the CRC32C of the whole file */
    public record VectorFile(long fileId, int sizeBytes, int checksum, int replicaSetId) {}

    public DeletionVector withReplicaSetId(int newSetId) {
        return new DeletionVector(
                contentId,
                deletedRowCount,
                new VectorFile(file.fileId, file.sizeBytes, file.checksum, newSetId),
                offset);
    }
}
