package io.nyala.optimizer.scan;

import io.nyala.metadata.file.Manifest;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some files of one manifest.
 *
 * @param fileIndexes null selects every file; otherwise its first fileCount entries count
 * @param isMatching tells by file index whether every row of the file is known to satisfy the scan's filter
 */
public record FileSelection(Manifest manifest, int @Nullable [] fileIndexes, int fileCount, IntPredicate isMatching) {
    public static final IntPredicate ALL_MATCH = _ -> true;

    public static FileSelection ofManifest(Manifest manifest) {
        return new FileSelection(manifest, null, manifest.getFileCount(), ALL_MATCH);
    }

    /** Returns the index in the manifest of the selected file at index. */
    public int getFileIndex(int index) {
        return fileIndexes == null ? index : fileIndexes[index];
    }

    public boolean isWholeManifest() {
        return fileCount == manifest.getFileCount();
    }
}
