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
import org.jspecify.annotations.Nullable;

/**
 * Divides a worker's files of a fact scan into those with cached states, and groups that must be scanned.
 *
 * <p>The first execution of an aggregate scans all files as one group, as it would without a cache, so a query that never
 * repeats only pays for encoding its output. Later executions use that group's states while they read all its files,
 * and keep the states of every other file separately.
 */
public final class AggregateLookup {
    private static final long FIRST_GROUP_BASE_BYTES = 16 << 10;
    private static final double FIRST_GROUP_BYTES_PER_ROW = 0.25;
    private static final long FILE_BASE_BYTES = 16 << 10;
    /** Merging larger states would take a good part of the time of the scan. */
    private static final double FILE_BYTES_PER_ROW = 1;

    private final QueryCache cache;
    private final ByteString aggregateKey;
    private final PlanNode.TableScan scan;
    private final OperatorContext context;
    private final History history;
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
     * @param rowBalance the rows of the single files whose states were cached, minus those of the rejected ones
     */
    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor modified.
    private record History(long[] firstFileIds, AtomicLong rowBalance) implements QueryCache.Entry {
        boolean isInFirstGroup(ScanSplit split) {
            return Arrays.binarySearch(firstFileIds, split.file().fileId()) >= 0;
        }

        @Override
        public long getRetainedBytes() {
            return (long) Long.BYTES * firstFileIds.length;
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
        History knownHistory = cache.findEntry(aggregateKey, History.class);
        if (knownHistory == null) {
            history = new History(
                    splits.stream()
                            .mapToLong(split -> split.file().fileId())
                            .sorted()
                            .toArray(),
                    new AtomicLong());
            cache.putEntry(aggregateKey, history);
            addMissingGroup(splits, computeKey(splits), splits.size() > 1);
        } else {
            history = knownHistory;
            lookUpFiles(lookUpFirstGroup(splits));
        }
    }

    /** Returns the encoded batches of keys and states. */
    public List<ByteString> getCachedBatches() {
        return cachedBatches;
    }

    public List<FileGroup> getMissingGroups() {
        return missingGroups;
    }

    /** Returns the splits that the first execution's states do not cover. */
    private List<ScanSplit> lookUpFirstGroup(List<ScanSplit> splits) {
        List<ScanSplit> members =
                splits.stream().filter(history::isInFirstGroup).toList();
        return members.size() == history.firstFileIds.length && addCachedStates(computeKey(members), members.size())
                ? splits.stream()
                        .filter(split -> !history.isInFirstGroup(split))
                        .toList()
                : splits;
    }

    private void lookUpFiles(List<ScanSplit> splits) {
        List<ScanSplit> rejectedSplits = new ArrayList<>();
        for (ScanSplit split : splits) {
            ByteString key = computeKey(List.of(split));
            if (addCachedStates(key, 1)) {
                continue;
            }
            if (history.rowBalance.get() < 0) {
                rejectedSplits.add(split);
            } else {
                addMissingGroup(List.of(split), key, false);
            }
        }
        if (!rejectedSplits.isEmpty()) {
            missingGroups.add(new FileGroup(rejectedSplits, null));
            context.addToCounter(AggregateCache.REJECTED_FILES_COUNTER, rejectedSplits.size());
        }
        context.addToCounter(AggregateCache.CACHED_FILES_COUNTER, cachedFileCount);
    }

    /** Returns false if key has no entry. */
    private boolean addCachedStates(ByteString key, int fileCount) {
        CachedRows states = cache.findEntry(key, CachedRows.class);
        if (states != null) {
            cachedBatches.addAll(states.batches());
            cachedFileCount += fileCount;
        }
        return states != null;
    }

    private void addMissingGroup(List<ScanSplit> splits, ByteString key, boolean isFirstGroup) {
        long rowCount =
                splits.stream().mapToLong(split -> split.file().rowCount()).sum();
        long maxBytes = isFirstGroup
                ? FIRST_GROUP_BASE_BYTES + (long) (FIRST_GROUP_BYTES_PER_ROW * (double) rowCount)
                : FILE_BASE_BYTES + (long) (FILE_BYTES_PER_ROW * (double) rowCount);
        long balanceRowCount = isFirstGroup ? 0 : rowCount;
        missingGroups.add(new FileGroup(
                splits,
                new StateRecorder(
                        Math.min(maxBytes, cache.getMaxEntryBytes()),
                        states -> {
                            cache.putEntry(key, states);
                            history.rowBalance.addAndGet(balanceRowCount);
                        },
                        () -> {
                            context.addToCounter(AggregateCache.REJECTED_FILES_COUNTER, splits.size());
                            history.rowBalance.addAndGet(-balanceRowCount);
                        })));
    }

    private ByteString computeKey(List<ScanSplit> splits) {
        CacheKeyBuilder key = new CacheKeyBuilder().addValue(aggregateKey);
        splits.stream()
                .sorted(Comparator.comparingLong(split -> split.file().fileId()))
                .forEachOrdered(split -> key.addFile(scan, split.file(), split.mapping()));
        return key.buildKey();
    }
}
