package io.nyala.runtime.attempt;

import io.nyala.function.EvaluationContext;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.cache.CachedAggregates;
import io.nyala.worker.RowLimitCodec;
import io.nyala.worker.proto.ResourceRequest;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A planned statement with the snapshot that it was planned on, which all its attempts share.
 *
 * @param latestSnapshot returns the worker's current metadata, which knows where repair has moved the files
 * @param replicaConfirmations as ReplicaStatus.getConfirmations
 * @param writeOpener returns a new write id for each attempt of a write
 */
public record QueryRequest(
        PlannedQuery query,
        MetadataSnapshot snapshot,
        Supplier<MetadataSnapshot> latestSnapshot,
        Function<WorkerInfo, LongPredicate> replicaConfirmations,
        EvaluationContext context,
        RunOptions options,
        LongSupplier writeOpener,
        ResourceRequest resources,
        CachedAggregates cachedAggregates) {
    /** Creates a request that has not been through admission. */
    public QueryRequest(
            PlannedQuery query,
            MetadataSnapshot snapshot,
            Supplier<MetadataSnapshot> latestSnapshot,
            Function<WorkerInfo, LongPredicate> replicaConfirmations,
            EvaluationContext context,
            RunOptions options,
            LongSupplier writeOpener) {
        this(
                query,
                snapshot,
                latestSnapshot,
                replicaConfirmations,
                context,
                options,
                writeOpener,
                ResourceRequest.getDefaultInstance(),
                CachedAggregates.NONE);
    }

    QueryRequest withResources(ResourceRequest newResources) {
        return new QueryRequest(
                query,
                snapshot,
                latestSnapshot,
                replicaConfirmations,
                context,
                options,
                writeOpener,
                RowLimitCodec.addLimits(newResources, query.checks().rowLimits()),
                cachedAggregates);
    }

    QueryRequest withCachedAggregates(CachedAggregates aggregates) {
        return new QueryRequest(
                query,
                snapshot,
                latestSnapshot,
                replicaConfirmations,
                context,
                options,
                writeOpener,
                resources,
                aggregates);
    }

    /** Returns the units that the scheduler assigns for scanId. Aggregate states are cached only for whole files. */
    ScanSet getScheduledFiles(int scanId) {
        BoundScan scan = query.scans().get(scanId);
        return cachedAggregates.keys().containsKey(scanId) ? scan.files() : scan.divideFiles();
    }

    /** Whether second attempts and backup scans may run beside the first attempt. */
    boolean allowsRepeatedWork() {
        return options.isHedgingEnabled() && options.maxAttemptCount() > 1 && !isWrite();
    }

    boolean isWrite() {
        for (Fragment fragment : query.plan().fragments()) {
            if (PlanTraversal.containsNode(fragment.root(), PlanNode.TableWrite.class::isInstance)) {
                return true;
            }
        }
        return false;
    }
}
