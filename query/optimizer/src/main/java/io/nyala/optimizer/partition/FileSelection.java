package io.nyala.optimizer.partition;

import io.nyala.metadata.file.Manifest;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some files of one manifest.
 *
 * @param fileIndexes null selects every file; otherwise its first fileCount entries count
 * @param isMatching tells by file index whether every row of the file is known to satisfy the scan's filter
 */
record FileSelection(Manifest manifest, int @Nullable [] fileIndexes, int fileCount, IntPredicate isMatching) {
    static final IntPredicate ALL_MATCH = _ -> true;

    static FileSelection ofManifest(Manifest manifest) {
        return new FileSelection(manifest, null, manifest.getFileCount(), ALL_MATCH);
    }

    /** Returns the index in the manifest of the selected file at index. */
    int getFileIndex(int index) {
        return fileIndexes == null ? index : fileIndexes[index];
    }

    boolean isWholeManifest() {
        return fileCount == manifest.getFileCount();
    }
}
