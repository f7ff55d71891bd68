package io.nyala.storage.local;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.storage.proto.FileCopy;

/**
 * What the metadata says about the content of a file.
 *
 * @param checksum the CRC32C of the whole file
 */
public record FileIdentity(long fileId, long sizeBytes, int checksum) {
    public static FileIdentity of(DataFile file) {
        return new FileIdentity(file.getContentId(), file.sizeBytes(), file.checksum());
    }

    public static FileIdentity of(DeletionVector.VectorFile file) {
        return new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum());
    }

    public static FileIdentity decode(FileCopy file) {
        return new FileIdentity(file.getFileId(), file.getSizeBytes(), file.getChecksum());
    }

    public FileCopy encode() {
        return FileCopy.newBuilder()
                .setFileId(fileId)
                .setSizeBytes(sizeBytes)
                .setChecksum(checksum)
                .build();
    }
}
