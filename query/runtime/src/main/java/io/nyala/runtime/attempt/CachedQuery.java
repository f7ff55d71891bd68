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
import java.util.function.Function;

/** Answers a request from the query cache, or runs it and fills the cache. */
record CachedQuery(QueryCache cache, CacheAdmission admission, SpoolDirectory spools, TrackedQuery query) {
    QueryResult runQuery(QueryRequest request, Function<QueryRequest, QueryResult> runner) {
        RunOptions options = request.options();
        if (options.cacheTag() == null || request.query().scans().isEmpty() || request.isWrite()) {
            return runner.apply(request);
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
            return runner.apply(request);
        }
        StatementCache entries = new StatementCache(cache, request.query(), scope);
        Optional<CachedRows> cachedRows = entries.findResult();
        if (cachedRows.isPresent()) {
            admission.recordHit();
            return createResult(cachedRows.get());
        }
        // With instances_per_node, instances share their hash tables, which mixes the states of different files.
        QueryResult result = runner.apply(
                options.instancesPerNode() > 0 ? request : request.withCachedAggregates(entries.prepareAggregates()));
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
        return result;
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
