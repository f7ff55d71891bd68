package io.nyala.execution.cache;

import com.google.protobuf.ByteString;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides a worker's files of a fact scan into those with cached states, and groups that must be scanned.
 *
 * <p>The first execution of an aggregate scans all files as one group, as it would without a cache, so a query that never
 * repeats only pays for encoding its output. Later executions use that group's states while they read all its files,
 * and keep the states of every other file separately.
 */
public final class AggregateLookup {
    private static final long BASE_BYTES = 16 << 10;
    private static final double GROUP_BYTES_PER_ROW = 0.25;
    /** Merging larger states would take a good part of the time of the scan. */
    private static final double FILE_BYTES_PER_ROW = 1;

    private final QueryCache cache;
    private final ByteString aggregateKey;
    private final PlanNode.TableScan scan;
    private final OperatorContext context;
    private final List<ByteString> cachedBatches = new ArrayList<>();
    private final List<FileGroup> missingGroups = new ArrayList<>();
    private int cachedFileCount;

    /** Files that one pipeline scans. recorder is null if their states are not to be cached. */
    public record FileGroup(
            List<ScanSplit> splits, @Nullable StateRecorder recorder) {}

    /**
     * What this worker knows of earlier executions of the aggregate.
     *
     * @param firstFileIds the sorted ids of the first execution's files
     * @param firstKey the result of computeKey for those files
     * @param firstStates null if they were too large
     * @param rowBalance the rows of the single files whose states were cached, minus those of the rejected ones
     */
    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor modified.
    private record History(
            long[] firstFileIds,
            ByteString firstKey,
            @Nullable CachedRows firstStates,
            AtomicLong rowBalance) implements QueryCache.Entry {
        boolean isInFirstGroup(ScanSplit split) {
            return Arrays.binarySearch(firstFileIds, split.file().fileId()) >= 0;
        }

        @Override
        public long getRetainedBytes() {
            return (long) Long.BYTES * firstFileIds.length + (firstStates == null ? 0 : firstStates.getRetainedBytes());
        }
    }

    /** @param context that of scan */
    public AggregateLookup(
            QueryCache cache,
            ByteString aggregateKey,
            PlanNode.TableScan scan,
            List<ScanSplit> splits,
            OperatorContext context) {
        this.cache = cache;
        this.aggregateKey = aggregateKey;
        this.scan = scan;
        this.context = context;
        History history = cache.findEntry(aggregateKey, History.class);
        if (history == null) {
            addMissingGroup(splits, states -> cache.putEntry(aggregateKey, createHistory(splits, states)));
        } else {
            lookUpFiles(history, lookUpFirstGroup(history, splits));
        }
    }

    /** Returns the encoded batches of keys and states. */
    public List<ByteString> getCachedBatches() {
        return cachedBatches;
    }

    public List<FileGroup> getMissingGroups() {
        return missingGroups;
    }

    private History createHistory(List<ScanSplit> splits, @Nullable CachedRows states) {
        long[] fileIds = new long[splits.size()];
        Arrays.setAll(fileIds, index -> splits.get(index).file().fileId());
        Arrays.sort(fileIds);
        return new History(fileIds, computeKey(splits), states, new AtomicLong());
    }

    /** Returns the splits that the first execution's states do not cover. */
    private List<ScanSplit> lookUpFirstGroup(History history, List<ScanSplit> splits) {
        List<ScanSplit> members = new ArrayList<>();
        List<ScanSplit> others = new ArrayList<>();
        splits.forEach(split -> (history.isInFirstGroup(split) ? members : others).add(split));
        if (history.firstStates == null || !computeKey(members).equals(history.firstKey)) {
            return splits;
        }
        addCachedStates(history.firstStates, members.size());
        return others;
    }

    private void lookUpFiles(History history, List<ScanSplit> splits) {
        List<ScanSplit> rejectedSplits = new ArrayList<>();
        for (ScanSplit split : splits) {
            ByteString key = computeKey(List.of(split));
            CachedRows cachedStates = cache.findEntry(key, CachedRows.class);
            if (cachedStates != null) {
                addCachedStates(cachedStates, 1);
            } else if (history.rowBalance.get() < 0) {
                rejectedSplits.add(split);
            } else {
                addMissingGroup(List.of(split), states -> {
                    history.rowBalance.addAndGet(
                            (states == null ? -1 : 1) * split.file().getPhysicalRowCount());
                    if (states != null) {
                        cache.putEntry(key, states);
                    }
                });
            }
        }
        if (!rejectedSplits.isEmpty()) {
            missingGroups.add(new FileGroup(rejectedSplits, null));
            context.addToCounter(AggregateCache.REJECTED_FILES_COUNTER, rejectedSplits.size());
        }
        context.addToCounter(AggregateCache.CACHED_FILES_COUNTER, cachedFileCount);
    }

    private void addCachedStates(CachedRows states, int fileCount) {
        cachedBatches.addAll(states.batches());
        cachedFileCount += fileCount;
    }

    /** @param consumer receives the states once they are complete, or null if they are too large */
    private void addMissingGroup(List<ScanSplit> splits, Consumer<@Nullable CachedRows> consumer) {
        double maxBytes = BASE_BYTES;
        for (ScanSplit split : splits) {
            maxBytes += (splits.size() == 1 ? FILE_BYTES_PER_ROW : GROUP_BYTES_PER_ROW)
                    * (double) split.file().getPhysicalRowCount();
        }
        missingGroups.add(new FileGroup(
                splits, new StateRecorder(Math.min((long) maxBytes, cache.getMaxEntryBytes()), states -> {
                    if (states == null) {
                        context.addToCounter(AggregateCache.REJECTED_FILES_COUNTER, splits.size());
                    }
                    consumer.accept(states);
                })));
    }

    private ByteString computeKey(List<ScanSplit> splits) {
        List<ScanSplit> sortedSplits = new ArrayList<>(splits);
        sortedSplits.sort(Comparator.comparingLong(split -> split.file().fileId()));
        CacheKeyBuilder key = new CacheKeyBuilder().addValue(aggregateKey);
        sortedSplits.forEach(split -> key.addFile(scan, split.file(), split.mapping()));
        return key.buildKey();
    }
}
