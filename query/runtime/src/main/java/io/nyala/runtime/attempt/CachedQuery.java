package io.nyala.runtime.attempt;

import io.nyala.execution.cache.CachedRows;
import io.nyala.execution.cache.QueryCache;
import io.nyala.runtime.cache.CacheAdmission;
import io.nyala.runtime.cache.StatementCache;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.vector.codec.BatchCodec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The use of the query cache by one plan. Confined to the session's thread. */
final class CachedQuery {
    private final QueryCache cache;
    private final CacheAdmission admission;
    private final SpoolDirectory spools;
    private final TrackedQuery query;

    /** Null if the plan bypasses the cache. */
    private @Nullable StatementCache entries;

    CachedQuery(QueryCache cache, CacheAdmission admission, SpoolDirectory spools, TrackedQuery query) {
        this.cache = cache;
        this.admission = admission;
        this.spools = spools;
        this.query = query;
    }

    /** Returns the cached result of request, or null. It precedes the other calls. */
    @Nullable
    QueryResult findResult(QueryRequest request) {
        RunOptions options = request.options();
        if (options.cacheTag() == null || request.query().scans().isEmpty() || request.isWrite()) {
            return null;
        }
        // With the role in the key, the speed of a query does not reveal the queries of other roles.
        List<Object> scope = List.of(
                (long) query.getInfo().getRoleId(),
                request.context().zone().getId(),
                options.cacheTag(),
                (long) options.maxAttemptCount(),
                (long) options.instancesPerNode(),
                options.isHedgingEnabled(),
                (long) options.nodeOpeningMicros());
        if (!admission.admitQuery(
                CacheAdmission.computeFingerprint(request.query().plan(), scope))) {
            return null;
        }
        entries = new StatementCache(cache, request.query(), scope);
        Optional<CachedRows> cachedRows = entries.findResult();
        if (cachedRows.isEmpty()) {
            return null;
        }
        admission.recordHit();
        return createResult(cachedRows.get());
    }

    /** Returns request with the keys under which its workers cache the aggregate states of files. */
    QueryRequest addAggregateKeys(QueryRequest request) {
        // With instances_per_node, instances share their hash tables, which mixes the states of different files.
        return entries == null || request.options().instancesPerNode() > 0
                ? request
                : request.withCachedAggregates(entries.prepareAggregates());
    }

    /** Closes result if it throws. */
    void recordResult(QueryResult result) {
        if (entries == null) {
            return;
        }
        try {
            if (result.profile().nodes().stream()
                    .anyMatch(node -> node.statistics().getCachedFileCount() > 0)) {
                admission.recordHit();
            }
            entries.recordResult(
                    result.rows(),
                    result.profile().nodes().stream()
                            .anyMatch(node -> node.statistics().getRejectedFileCount() > 0));
        } catch (RuntimeException | OutOfMemoryError e) {
            result.close();
            throw e;
        }
    }

    private QueryResult createResult(CachedRows rows) {
        query.updateInfo(info -> info.setCachedResultCount(info.getCachedResultCount() + 1));
        ResultSpool spool = spools.createSpool();
        try {
            rows.batches().forEach(batch -> spool.broadcastBatch(BatchCodec.decodeBatch(batch)));
        } catch (RuntimeException | OutOfMemoryError e) {
            spool.close();
            throw e;
        }
        return new QueryResult(spool, 0, AttemptProfile.EMPTY, null);
    }
}
