package io.nyala.coordinator.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.execution.index.IndexLayout;
import io.nyala.metadata.blob.BlobId;
import java.util.List;
import java.util.Map;

/**
 * One immutable state of a shard on its owner. Thread-safe.
 *
 * @param coverageByManifest for the manifests that the table had at the time
 */
record ShardContent(
        IndexLayout layout,
        List<Run> runs,
        Map<BlobId, Coverage> coverageByManifest,
        Cache<ManifestSources, Coverage> otherCoverage) {
    private static final int MAX_CACHED_COUNT = 64;

    ShardContent(IndexLayout layout, List<Run> runs, Map<BlobId, Coverage> coverageByManifest) {
        this(
                layout,
                List.copyOf(runs),
                Map.copyOf(coverageByManifest),
                Caffeine.newBuilder()
                        .maximumSize(MAX_CACHED_COUNT)
                        .executor(Runnable::run)
                        .build());
    }

    /** For a manifest of another version of the table. */
    Coverage computeCoverage(ManifestSources manifest) {
        return otherCoverage.get(manifest, _ -> Coverage.computeCoverage(manifest, runs));
    }
}
