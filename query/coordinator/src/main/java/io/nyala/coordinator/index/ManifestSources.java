package io.nyala.coordinator.index;

import io.nyala.execution.index.IndexSource;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sources of one index in the files of one manifest. */
record ManifestSources(List<List<IndexSource>> sourcesByFile, Map<IndexSource, Integer> fileIndexesBySource) {
    static ManifestSources indexSources(List<List<IndexSource>> sourcesByFile) {
        Map<IndexSource, Integer> fileIndexes = new Object2IntOpenHashMap<>(sourcesByFile.size());
        for (int fileIndex = 0; fileIndex < sourcesByFile.size(); fileIndex++) {
            for (IndexSource source : sourcesByFile.get(fileIndex)) {
                if (fileIndexes.put(source, fileIndex) != null) {
                    throw new IllegalStateException("two files of a manifest have " + source);
                }
            }
        }
        return new ManifestSources(sourcesByFile, fileIndexes);
    }

    BitSet findUncoveredFiles(Set<IndexSource> coveredSources) {
        BitSet files = new BitSet();
        for (int fileIndex = 0; fileIndex < sourcesByFile.size(); fileIndex++) {
            files.set(fileIndex, !coveredSources.containsAll(sourcesByFile.get(fileIndex)));
        }
        return files;
    }
}
