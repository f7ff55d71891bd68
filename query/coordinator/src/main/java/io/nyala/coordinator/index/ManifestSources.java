package io.nyala.coordinator.index;

import io.nyala.execution.index.IndexSource;
import java.util.List;

/** The sources of one index in the files of one manifest. Immutable. */
final class ManifestSources {
    final SourceSet sources;
    private final int[] fileIndexesByOrdinal;

    ManifestSources(List<List<IndexSource>> sourcesByFile) {
        sources = new SourceSet(sourcesByFile.stream().flatMap(List::stream));
        if (sources.getCount() != sourcesByFile.stream().mapToInt(List::size).sum()) {
            throw new IllegalStateException("two files of a manifest have the same content");
        }
        fileIndexesByOrdinal = new int[sources.getCount()];
        for (int fileIndex = 0; fileIndex < sourcesByFile.size(); fileIndex++) {
            for (IndexSource source : sourcesByFile.get(fileIndex)) {
                fileIndexesByOrdinal[sources.findOrdinal(source)] = fileIndex;
            }
        }
    }

    int getFileIndex(int ordinal) {
        return fileIndexesByOrdinal[ordinal];
    }
}
