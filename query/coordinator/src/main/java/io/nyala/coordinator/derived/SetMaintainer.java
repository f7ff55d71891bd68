package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the entries of one DerivedSet equal to a SourceList. Confined to the thread of the DerivedDataBuilder. */
final class SetMaintainer {
    /** A large build yields to other definitions and to newer files after this time. */
    private static final Duration TIME_SLICE = Duration.ofSeconds(1);

    /** A change takes a pass over all local files, of about 0.5 µs each. This keeps those passes at a few percent of a thread. */
    private static final long LISTING_INTERVAL_NANOS_PER_FILE = 20_000;

    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

    private final EntryBuilder builder;
    private final DerivedSet set;
    private final ExecutionEngine engine;
    private final Function<ScanSplit, Optional<ScanSplit>> splitLocator;
    private final SourceList sources;
    private final BuildBudget budget;
    /** The newest files come first, since they are read most. */
    private final Deque<Map.Entry<ByteString, List<ScanSplit>>> pendingSources = new ArrayDeque<>();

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

    /** @param content null after an error that may not recur */
    private record Outcome(
            ByteString sourceKey,
            EntryBuilder.@Nullable Content content,
            @Nullable String error) {}

    /** @param splitLocator adds the holders of a remote file, and returns nothing if the file cannot be read yet */
    SetMaintainer(
            EntryBuilder builder,
            DerivedSet set,
            SourceList sources,
            BuildBudget budget,
            ExecutionEngine engine,
            Function<ScanSplit, Optional<ScanSplit>> splitLocator) {
        this.builder = builder;
        this.set = set;
        this.engine = engine;
        this.splitLocator = splitLocator;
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

    boolean hasBacklog() {
        return !pendingSources.isEmpty() && budget.allowsBuild();
    }

    boolean usesBudget(BuildBudget other) {
        return budget == other;
    }

    /** Works for about TIME_SLICE at most. */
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
        } else if (!hasBacklog()) {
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
        hasPostponedSources =
                pendingSources.removeIf(source -> changingSources.recordSource(source.getKey(), source.getValue()));
        error = hasPostponedSources ? "the rows of a file change continually" : error;
    }

    private boolean isSkipped(ByteString sourceKey) {
        DerivedEntry entry = set.findEntry(sourceKey);
        return entry != null && !entry.hasContent();
    }

    private void buildPendingEntries() throws IOException {
        int concurrency = Math.ceilDiv(engine.getThreadCount(), 2);
        for (long startNanos = System.nanoTime();
                hasBacklog() && System.nanoTime() - startNanos < TIME_SLICE.toNanos(); ) {
            long buildStartNanos = System.nanoTime();
            List<Outcome> outcomes = Stream.generate(pendingSources::remove)
                    .limit(Math.min(concurrency, pendingSources.size()))
                    .gather(Gatherers.mapConcurrent(
                            concurrency, source -> buildEntry(source.getKey(), source.getValue())))
                    .toList();
            long buildNanos = System.nanoTime() - buildStartNanos;
            for (Outcome outcome : outcomes) {
                budget.recordBuild(
                        buildNanos,
                        outcome.content == null || outcome.content.bytes() == null
                                ? 0
                                : outcome.content.bytes().size());
                error = Objects.requireNonNullElse(outcome.error, error);
                if (outcome.content == null) {
                    failedKeys.add(outcome.sourceKey);
                } else {
                    hasSkippedSource |= outcome.content.bytes() == null;
                    set.addEntry(outcome.sourceKey, outcome.content.rowCount(), outcome.content.bytes());
                }
            }
        }
        set.flushEntries();
    }

    private Outcome buildEntry(ByteString sourceKey, List<ScanSplit> source) {
        List<ScanSplit> splits =
                source.stream().map(splitLocator).flatMap(Optional::stream).toList();
        if (splits.size() < source.size()) {
            return new Outcome(sourceKey, null, "a replica has not been confirmed yet");
        }
        try {
            boolean isBackground =
                    !(builder instanceof IndexLayout) || pendingSources.size() > IndexServer.MAX_FOREGROUND_LIST_COUNT;
            EntryBuilder.Content content =
                    builder.buildEntry(sourceKey, splits, new LocalFileQuery(engine, isBackground));
            return new Outcome(
                    sourceKey, content, content.bytes() == null ? "a file has too many distinct keys" : null);
        } catch (NyalaException e) {
            return new Outcome(
                    sourceKey,
                    e.getSqlState().isDataException() || e.hasKind(ErrorKind.SIZE_LIMIT)
                            ? EntryBuilder.Content.SKIPPED
                            : null,
                    e.getMessage());
        }
    }

    private DerivedStatus computeStatus() {
        DerivedStatus.Builder totals = DerivedStatus.newBuilder()
                .setFileCount(sources.getSplitsBySourceKey().size())
                .setPendingFileCount(pendingSources.size())
                .setSizeBytes(set.getSizeBytes());
        sources.getSplitsBySourceKey().forEach((sourceKey, splits) -> {
            DerivedEntry entry = set.findEntry(sourceKey);
            if (entry != null && entry.hasContent()) {
                totals.setCoveredFileCount(totals.getCoveredFileCount() + 1)
                        .setSourceRowCount(totals.getSourceRowCount()
                                + splits.getFirst().file().getLiveRowCount())
                        .setStoredRowCount(totals.getStoredRowCount() + entry.rowCount());
            }
        });
        return totals.setError(totals.getCoveredFileCount() < totals.getFileCount() ? error : "")
                .build();
    }
}
