package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.derived.EntryBuild.Outcome;
import io.nyala.coordinator.index.IndexServer;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.LocalFileQuery;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.storage.derived.DerivedEntry;
import io.nyala.storage.derived.DerivedSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Keeps the entries of one DerivedSet equal to a SourceList. Confined to the thread of the DerivedDataBuilder. */
final class SetMaintainer {
    /** A change takes a pass over all local files, of about 0.5 µs each. This keeps those passes at a few percent of a thread. */
    private static final long LISTING_INTERVAL_NANOS_PER_FILE = 20_000;

    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

    private final EntryBuilder builder;
    private final DerivedSet set;
    private final Services services;
    private final SourceList sources;
    private final BuildBudget budget;
    /** The newest files come first, since they are read most. */
    private final Deque<Map.Entry<ByteString, List<ScanSplit>>> pendingSources = new ArrayDeque<>();

    private final Map<ByteString, EntryBuild> buildsBySourceKey = new HashMap<>();
    private final Set<ByteString> failedKeys = new HashSet<>();
    private long retryDelayNanos = MIN_RETRY_DELAY.toNanos();
    private long lastRetryNanos = System.nanoTime();
    private long listingNanos = System.nanoTime();
    private final ChangingSources changingSources = new ChangingSources(System::nanoTime);
    private boolean hasPostponedSources;
    private boolean hasSkippedSource;
    private long lossCount;
    private String error = "";
    private DerivedStatus status = DerivedStatus.getDefaultInstance();

    /**
     * What the sets of one DerivedDataBuilder share.
     *
     * @param splitLocator adds the holders of a remote file, and returns nothing if the file cannot be read yet
     * @param longBuildPermits those of EntryBuild
     * @param passStarter starts a call of updateEntries soon
     */
    record Services(
            ExecutionEngine engine,
            Function<ScanSplit, Optional<ScanSplit>> splitLocator,
            Semaphore longBuildPermits,
            Runnable passStarter) {}

    SetMaintainer(EntryBuilder builder, DerivedSet set, SourceList sources, BuildBudget budget, Services services) {
        this.builder = builder;
        this.set = set;
        this.services = services;
        this.sources = sources;
        this.budget = budget;
    }

    DerivedStatus getStatus() {
        return budget.hasSpace()
                ? status
                : status.toBuilder()
                        .setError("automatic-rollup-space is used up")
                        .build();
    }

    /** Whether another build can start at once. */
    boolean hasBacklog() {
        return !pendingSources.isEmpty()
                && buildsBySourceKey.size() < Math.ceilDiv(services.engine.getThreadCount(), 2)
                && budget.allowsBuild();
    }

    boolean hasRunningBuild() {
        return !buildsBySourceKey.isEmpty();
    }

    void cancelBuilds() {
        buildsBySourceKey.values().forEach(EntryBuild::cancelBuild);
    }

    boolean usesBudget(BuildBudget other) {
        return budget == other;
    }

    /** Starts builds for one EntryBuild.TIME_SLICE at most, and then yields to other definitions and to newer files. */
    void updateEntries(MetadataSnapshot snapshot, TableMetadata table, BitSet localSetIds) {
        boolean hasChanged = set.getLossCount() != lossCount;
        if (System.nanoTime() - listingNanos >= LISTING_INTERVAL_NANOS_PER_FILE * status.getFileCount()) {
            hasChanged |= sources.updateSources(snapshot, table, localSetIds) || hasPostponedSources;
            listingNanos = System.nanoTime();
        }
        if (failedKeys.isEmpty()) {
            retryDelayNanos = MIN_RETRY_DELAY.toNanos();
        } else if (System.nanoTime() - lastRetryNanos > retryDelayNanos) {
            failedKeys.clear();
            lastRetryNanos = System.nanoTime();
            retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY.toNanos());
            hasChanged = true;
        }
        if (hasChanged) {
            listPendingSources();
        } else if (!hasBacklog() && !hasRunningBuild()) {
            return;
        }
        try {
            set.retainEntries(sources.getRetainedKeys());
            buildPendingEntries();
        } catch (IOException | NyalaException e) {
            error = "cannot write: " + e.getMessage();
            listPendingSources();
            pendingSources.forEach(source -> failedKeys.add(source.getKey()));
            pendingSources.clear();
        }
        status = computeStatus();
    }

    private void listPendingSources() {
        lossCount = set.getLossCount();
        for (ByteString sourceKey : List.copyOf(buildsBySourceKey.keySet())) {
            if (!sources.getSplitsBySourceKey().containsKey(sourceKey)) {
                Objects.requireNonNull(buildsBySourceKey.remove(sourceKey)).cancelBuild();
            }
        }
        pendingSources.clear();
        sources.getSplitsBySourceKey().entrySet().stream()
                .filter(source -> set.findEntry(source.getKey()) == null && !failedKeys.contains(source.getKey()))
                .sorted(Comparator.comparingLong(
                        source -> source.getValue().getFirst().file().fileId()))
                .forEachOrdered(pendingSources::addFirst);
        if (!hasSkippedSource && failedKeys.isEmpty()) {
            // The error of a skipped source is not stored, so one is built again after a restart.
            sources.getSplitsBySourceKey().entrySet().stream()
                    .filter(source -> isSkipped(source.getKey()))
                    .findAny()
                    .ifPresent(pendingSources::add);
        }
        pendingSources.removeIf(source -> buildsBySourceKey.containsKey(source.getKey()));
        hasPostponedSources =
                pendingSources.removeIf(source -> changingSources.recordSource(source.getKey(), source.getValue()));
        error = hasPostponedSources ? "the rows of a file change continually" : error;
    }

    private boolean isSkipped(ByteString sourceKey) {
        DerivedEntry entry = set.findEntry(sourceKey);
        return entry != null && !entry.hasContent();
    }

    private void buildPendingEntries() throws IOException {
        long startNanos = System.nanoTime();
        do {
            while (hasBacklog()) {
                startBuild(pendingSources.remove());
            }
            collectOutcomes();
        } while (hasBacklog() && System.nanoTime() - startNanos < EntryBuild.TIME_SLICE.toNanos());
        set.flushEntries();
    }

    private void startBuild(Map.Entry<ByteString, List<ScanSplit>> source) {
        boolean isBackground =
                !(builder instanceof IndexLayout) || pendingSources.size() > IndexServer.MAX_FOREGROUND_LIST_COUNT;
        EntryBuild build = new EntryBuild(
                services.longBuildPermits,
                check -> buildEntry(
                        source.getKey(), source.getValue(), new LocalFileQuery(services.engine, isBackground, check)));
        buildsBySourceKey.put(source.getKey(), build);
        build.startThread(services.passStarter);
    }

    private void collectOutcomes() throws IOException {
        for (ByteString sourceKey : List.copyOf(buildsBySourceKey.keySet())) {
            EntryBuild build = Objects.requireNonNull(buildsBySourceKey.get(sourceKey));
            Outcome outcome = build.pollOutcome();
            EntryBuilder.Content content = outcome == null ? null : outcome.content();
            budget.recordBuild(
                    build.takeElapsedNanos(),
                    content == null || content.bytes() == null
                            ? 0
                            : content.bytes().size());
            if (outcome == null) {
                continue;
            }
            buildsBySourceKey.remove(sourceKey);
            error = Objects.requireNonNullElse(outcome.error(), error);
            if (content == null) {
                failedKeys.add(sourceKey);
            } else {
                hasSkippedSource |= content.bytes() == null;
                set.addEntry(sourceKey, content.rowCount(), content.bytes());
            }
        }
    }

    /** Runs on the thread of an EntryBuild. */
    private Outcome buildEntry(ByteString sourceKey, List<ScanSplit> source, LocalFileQuery query) {
        List<ScanSplit> splits = source.stream()
                .map(services.splitLocator)
                .flatMap(Optional::stream)
                .toList();
        if (splits.size() < source.size()) {
            return new Outcome(null, "a replica has not been confirmed yet");
        }
        EntryBuilder.Content content = builder.buildEntry(sourceKey, splits, query);
        return new Outcome(content, content.bytes() == null ? "a file has too many distinct keys" : null);
    }

    private DerivedStatus computeStatus() {
        DerivedStatus.Builder totals = DerivedStatus.newBuilder()
                .setFileCount(sources.getSplitsBySourceKey().size())
                .setPendingFileCount(pendingSources.size() + buildsBySourceKey.size())
                .setSizeBytes(set.getSizeBytes());
        sources.getSplitsBySourceKey().forEach((sourceKey, splits) -> {
            DerivedEntry entry = set.findEntry(sourceKey);
            if (entry != null && entry.hasContent()) {
                totals.setCoveredFileCount(totals.getCoveredFileCount() + 1)
                        .setSourceRowCount(totals.getSourceRowCount()
                                + splits.getFirst().file().getLiveRowCount())
                        .setStoredRowCount(totals.getStoredRowCount() + entry.rowCount());
            } else if (entry != null) {
                totals.setSkippedFileCount(totals.getSkippedFileCount() + 1);
            }
        });
        return totals.setError(totals.getCoveredFileCount() < totals.getFileCount() ? error : "")
                .build();
    }
}
