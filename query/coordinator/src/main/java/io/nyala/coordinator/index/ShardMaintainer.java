package io.nyala.coordinator.index;

import io.nyala.common.HeapBudget;
import io.nyala.execution.index.IndexLayout;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.IndexShardId;
import io.nyala.storage.derived.DerivedSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills one shard with the postings of all files of its table. A round passes over the manifests, and over the files of only the
 * changed ones. Confined to one thread.
 */
final class ShardMaintainer {
    static final int MAX_SEGMENT_POSTING_COUNT = (int) (HeapBudget.INDEX_RUN.getLimitBytes() / Long.BYTES);

    /** Missing sources count as pending until no holder has supplied or built any for this long. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration RETRY_DELAY = Duration.ofMillis(30);

    /** While sources are still being fetched, fewer runs are not merged. */
    private static final int MIN_BACKLOG_INPUT_COUNT = 16;

    /** Runs are searched for removed sources once manifests with this share of all sources have been replaced. */
    private static final double CLEANUP_SHARE = 0.25;

    private final IndexServer server;
    private final IndexLayout layout;
    private final IndexShardId shard;
    private final DerivedSet set;
    private final List<Run> runs;
    private Map<BlobId, Coverage> coverageByManifest = new HashMap<>();

    /** Each merge, with the manifests whose sources it retains. */
    private final Map<RunMerge, Set<BlobId>> manifestsByMerge = new HashMap<>();

    /** The inputs of the running merges, and of failed ones. */
    private final Set<Run> reservedRuns = new HashSet<>();

    /** The sources of the first round, until none is missing. Under steady loads, some later ones always are. */
    private @Nullable Set<SourceSet> initialSources;

    private long replacedSourceCount;
    private long lossCount;
    private final SupplierHealth suppliers = new SupplierHealth();
    private long progressNanos = System.nanoTime();
    private boolean hasFetchBacklog;
    /** The first cleanup of a process leaves no removed source, so a restart erases the hashes of deleted rows. */
    private boolean isFirstCleanup = true;

    ShardMaintainer(IndexServer server, IndexLayout layout, IndexShardId shard, DerivedSet set) {
        this.server = server;
        this.layout = layout;
        this.shard = shard;
        this.set = set;
        runs = Run.loadRuns(set, IndexCluster.getHashBits(shard));
    }

    /** Whether the last round has left work that the next one can do at once. */
    boolean hasBacklog() {
        return hasFetchBacklog || !manifestsByMerge.isEmpty();
    }

    /** Adds at most one run, and writes one segment of each merge. */
    DerivedStatus updateShard(MetadataSnapshot snapshot, TableMetadata table) throws IOException {
        hasFetchBacklog = false;
        boolean hasChanged = dropLostRuns() || isFirstCleanup;
        hasChanged |= updateManifests(table);
        hasChanged |= fetchRun(snapshot, table);
        if (hasChanged || !manifestsByMerge.isEmpty()) {
            try {
                startMerges();
                advanceMerges();
                startMerges();
            } finally {
                server.contentsByShard.put(shard, new ShardContent(layout, runs, coverageByManifest));
            }
            set.retainEntries(Stream.concat(
                            runs.stream(), manifestsByMerge.keySet().stream().map(merge -> merge.output))
                    .flatMap(Run::streamEntryKeys)
                    .collect(Collectors.toSet()));
        }
        return describeShard();
    }

    private DerivedStatus describeShard() {
        long missingCount = countMissingSources();
        progressNanos = missingCount == 0 ? System.nanoTime() : progressNanos;
        Set<SourceSet> initial = Objects.requireNonNullElseGet(initialSources, () -> Set.copyOf(listLiveSources()));
        long pendingCount = 0;
        for (Coverage coverage : coverageByManifest.values()) {
            SourceSet sources = coverage.manifest().sources;
            if (!coverage.missingOrdinals().isEmpty()
                    && (initial.contains(sources)
                            || sources.findCommonOrdinals(initial).intersects(coverage.missingOrdinals()))) {
                pendingCount += coverage.missingOrdinals().cardinality();
            }
        }
        initialSources = pendingCount == 0 ? Set.of() : initial;
        return DerivedStatus.newBuilder()
                .setFileCount(countSources())
                .setCoveredFileCount(countSources() - missingCount)
                .setPendingFileCount(System.nanoTime() - progressNanos < PROGRESS_TIMEOUT.toNanos() ? pendingCount : 0)
                .setSizeBytes(set.getSizeBytes())
                .build();
    }

    private boolean dropLostRuns() {
        if (set.getLossCount() == lossCount) {
            return false;
        }
        lossCount = set.getLossCount();
        manifestsByMerge.clear();
        reservedRuns.clear();
        removeRuns(runs.stream().filter(run -> !run.isComplete()).toList(), Set.of());
        return true;
    }

    private boolean updateManifests(TableMetadata table) {
        Map<BlobId, Coverage> current = new HashMap<>();
        for (Manifest manifest : table.getManifests()) {
            BlobId manifestId = IndexCatalog.getManifestId(manifest);
            current.put(
                    manifestId,
                    Objects.requireNonNullElseGet(
                            coverageByManifest.get(manifestId),
                            () -> Coverage.computeCoverage(server.catalog.getSources(layout, table, manifest), runs)));
        }
        boolean hasChanged = !current.keySet().equals(coverageByManifest.keySet());
        coverageByManifest.keySet().removeIf(current::containsKey);
        replacedSourceCount += countSources();
        coverageByManifest = current;
        return hasChanged;
    }

    /** Returns whether any holder had the postings of a missing source. */
    private boolean fetchRun(MetadataSnapshot snapshot, TableMetadata table) throws IOException {
        List<Manifest> manifests = new ArrayList<>(table.getManifests());
        manifests.removeIf(manifest -> getCoverage(manifest).missingOrdinals().isEmpty());
        Collections.shuffle(manifests);
        RunFetcher fetcher = new RunFetcher(server, shard, snapshot, suppliers);
        int manifestCount = 0;
        for (; manifestCount < manifests.size() && !fetcher.isFull(); manifestCount++) {
            fetcher.addSources(manifests.get(manifestCount), getCoverage(manifests.get(manifestCount)));
        }
        Run run = fetcher.fetchRun(set);
        if (run == null) {
            hasFetchBacklog = !manifests.isEmpty() && suppliers.hasRecentStall();
            LockSupport.parkNanos(hasFetchBacklog ? RETRY_DELAY.toNanos() : 0);
            progressNanos = fetcher.hasWorkingSupplier() ? System.nanoTime() : progressNanos;
            return false;
        }
        progressNanos = System.nanoTime();
        runs.add(run);
        for (Manifest manifest : manifests.subList(0, manifestCount)) {
            coverageByManifest.put(
                    IndexCatalog.getManifestId(manifest),
                    Coverage.computeCoverage(getCoverage(manifest).manifest(), runs));
        }
        hasFetchBacklog = countMissingSources() > 0;
        return true;
    }

    /** Drops the runs without a source of the table, rewrites those that have lost most, and merges runs of similar size. */
    private void startMerges() {
        if (isFirstCleanup || (double) replacedSourceCount > CLEANUP_SHARE * (double) countSources()) {
            replacedSourceCount = 0;
            for (Run run : listFreeRuns()) {
                int liveCount =
                        run.sources().findCommonOrdinals(listLiveSources()).cardinality();
                if (liveCount == 0) {
                    removeRuns(List.of(run), coverageByManifest.keySet());
                } else if ((isFirstCleanup ? 1 : 2) * liveCount < run.sources().getCount()) {
                    startMerge(List.of(run));
                }
            }
            isFirstCleanup = false;
        }
        List<Run> inputs = RunMerge.chooseInputs(listFreeRuns());
        if (inputs.size() >= (hasFetchBacklog ? MIN_BACKLOG_INPUT_COUNT : 1)) {
            startMerge(inputs);
        }
    }

    private void startMerge(List<Run> inputs) {
        manifestsByMerge.put(
                new RunMerge(inputs, listLiveSources(), MAX_SEGMENT_POSTING_COUNT),
                Set.copyOf(coverageByManifest.keySet()));
        reservedRuns.addAll(inputs);
    }

    private void advanceMerges() throws IOException {
        for (RunMerge merge : List.copyOf(manifestsByMerge.keySet())) {
            if (!merge.writeNextSegment()) {
                manifestsByMerge.remove(merge);
            } else if (merge.isFinished()) {
                runs.add(merge.output);
                // A later manifest, as after an undo, may have a source that the merge has omitted.
                removeRuns(merge.inputs, Objects.requireNonNull(manifestsByMerge.remove(merge)));
            }
        }
    }

    /** @param unaffectedIds the manifests that lose no covered source */
    private void removeRuns(List<Run> removedRuns, Set<BlobId> unaffectedIds) {
        runs.removeAll(removedRuns);
        removedRuns.forEach(reservedRuns::remove);
        coverageByManifest.replaceAll((manifestId, coverage) ->
                unaffectedIds.contains(manifestId) ? coverage : Coverage.computeCoverage(coverage.manifest(), runs));
    }

    private Coverage getCoverage(Manifest manifest) {
        return Objects.requireNonNull(coverageByManifest.get(IndexCatalog.getManifestId(manifest)));
    }

    private List<Run> listFreeRuns() {
        return runs.stream().filter(run -> !reservedRuns.contains(run)).toList();
    }

    private List<SourceSet> listLiveSources() {
        return coverageByManifest.values().stream()
                .map(coverage -> coverage.manifest().sources)
                .toList();
    }

    private long countSources() {
        return listLiveSources().stream().mapToLong(SourceSet::getCount).sum();
    }

    private long countMissingSources() {
        return coverageByManifest.values().stream()
                .mapToLong(coverage -> coverage.missingOrdinals().cardinality())
                .sum();
    }
}
