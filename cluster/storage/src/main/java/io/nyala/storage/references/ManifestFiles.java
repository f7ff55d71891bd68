package io.nyala.storage.references;

import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.Manifest;
import io.nyala.storage.local.FileIdentity;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The stored files that the entries of one manifest reference: their contents, and then their vector files. Repair, deletion,
 * removal and backup read manifests only through this class, so they cover every file that it lists, and touch no other
 * (journal/file-references.md).
 */
record ManifestFiles(
        Manifest manifest, FileState state, int contentCount, List<DeletionVector.VectorFile> vectorFiles) {
    ManifestFiles(Manifest manifest, FileState state) {
        this(manifest, state, manifest.isExternal() ? 0 : manifest.getFileCount(), manifest.listVectorFiles());
    }

    int getFileCount() {
        return contentCount + vectorFiles.size();
    }

    long getFileId(int index) {
        return index < contentCount
                ? manifest.getContentId(index)
                : getVectorFile(index).fileId();
    }

    int getReplicaSetId(int index) {
        return index < contentCount
                ? manifest.getReplicaSetId(index)
                : getVectorFile(index).replicaSetId();
    }

    long getSizeBytes(int index) {
        return index < contentCount
                ? manifest.getSizeBytes(index)
                : getVectorFile(index).sizeBytes();
    }

    StoredFile getFile(int index) {
        return new StoredFile(
                index < contentCount ? FileIdentity.of(manifest.getFile(index)) : FileIdentity.of(getVectorFile(index)),
                getReplicaSetId(index),
                state);
    }

    /** Returns the files that the purge of manifest frees, unless IndexedFiles.removeSharedIds finds another reference. */
    LongStream streamFreedFileIds() {
        return IntStream.range(0, getFileCount()).mapToLong(this::getFileId);
    }

    private DeletionVector.VectorFile getVectorFile(int index) {
        return vectorFiles.get(index - contentCount);
    }
}
