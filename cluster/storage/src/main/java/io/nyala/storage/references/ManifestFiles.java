package io.nyala.storage.references;

import io.nyala.metadata.file.Manifest;
import io.nyala.storage.local.FileIdentity;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The stored files that the entries of one manifest reference. Repair, deletion, removal and backup read manifests only
 * through this class, so they cover every file that it lists, and touch no other (journal/file-references.md).
 */
record ManifestFiles(Manifest manifest, FileState state) {
    int getFileCount() {
        return manifest.isExternal() ? 0 : manifest.getFileCount();
    }

    long getFileId(int index) {
        return manifest.getFileId(index);
    }

    int getReplicaSetId(int index) {
        return manifest.getReplicaSetId(index);
    }

    long getSizeBytes(int index) {
        return manifest.getSizeBytes(index);
    }

    StoredFile getFile(int index) {
        return new StoredFile(FileIdentity.of(manifest.getFile(index)), getReplicaSetId(index), state);
    }

    /** Returns the files that the purge of manifest frees. A file that has passed to a later entry must not be among them. */
    LongStream streamFreedFileIds() {
        return IntStream.range(0, getFileCount()).mapToLong(this::getFileId);
    }
}
