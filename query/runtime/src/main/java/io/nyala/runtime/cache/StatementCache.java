package io.nyala.runtime.cache;

import com.google.protobuf.ByteString;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.cache.CachedRows;
import io.nyala.execution.cache.QueryCache;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One statement's use of the query cache: its whole result on the coordinator, and partial aggregates on the workers. */
public final class StatementCache {
    private static final long MAX_RESULT_BYTES = 1 << 20;
    private static final long MAX_RESULT_ROW_COUNT = 10_000;
    private static final ByteString AFFINITY_SUFFIX = ByteString.copyFromUtf8("affinity");

    private final QueryCache cache;
    private final PlannedQuery query;
    private final PlanKeys keys;
    private final Optional<ByteString> resultKey;
    private final Map<ByteString, FileAffinity> affinitiesByKey = new HashMap<>();

    /** @param scope the values that two statements must have in common to share entries */
    public StatementCache(QueryCache cache, PlannedQuery query, List<Object> scope) {
        this.cache = cache;
        this.query = query;
        keys = new PlanKeys(query, scope);
        resultKey = keys.findResultKey();
    }

    public Optional<CachedRows> findResult() {
        return resultKey.map(key -> cache.findEntry(key, CachedRows.class));
    }

    public CachedAggregates prepareAggregates() {
        Map<Integer, ByteString> aggregateKeys = keys.computeAggregateKeys();
        Map<Integer, FileAffinity> affinities = new HashMap<>();
        aggregateKeys.forEach((scanId, aggregateKey) -> {
            FileAffinity affinity = affinitiesByKey.computeIfAbsent(
                    aggregateKey.concat(AFFINITY_SUFFIX),
                    key -> Objects.requireNonNullElseGet(cache.findEntry(key, FileAffinity.class), FileAffinity::new));
            affinity.limitSize(query.scans().get(scanId).files().getFileCount());
            affinities.put(scanId, affinity);
        });
        return new CachedAggregates(aggregateKeys, affinities);
    }

    /**
     * Records an execution that has succeeded.
     *
     * @param hasRejectedFiles whether a worker found states too large to cache, so that a repeat must balance its scans
     */
    public void recordResult(ResultSpool rows, boolean hasRejectedFiles) {
        if (hasRejectedFiles) {
            affinitiesByKey.values().forEach(FileAffinity::clearAssignments);
        }
        affinitiesByKey.forEach(cache::putEntry);
        if (resultKey.isEmpty() || rows.getRowCount() > MAX_RESULT_ROW_COUNT) {
            return;
        }
        List<ByteString> batches = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < rows.getBatchCount(); index++) {
            Batch batch = rows.readBatch(index);
            byteCount += Batches.getFlatBytes(batch);
            if (byteCount > Math.min(MAX_RESULT_BYTES, cache.getMaxEntryBytes())) {
                return;
            }
            batches.add(CachedRows.encodeBatch(batch));
        }
        cache.putEntry(resultKey.get(), new CachedRows(batches));
    }
}
