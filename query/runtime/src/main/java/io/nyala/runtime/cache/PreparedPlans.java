package io.nyala.runtime.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.nyala.common.HeapBudget;
import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.Rollup;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/**
 * A coordinator's optimized plans of prepared queries. Analysis runs for every execution, so names, views, privileges and
 * parameters are current. The key is the analyzer's plan with every other input of the optimizer, so no entry needs
 * invalidation. Thread-safe.
 */
public final class PreparedPlans {
    private static final int FINGERPRINT_SLOT_COUNT = 1 << 12;

    /** Bounds how long an entry keeps the manifests of a replaced table version in memory. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /**
     * @param roleId keeps the planning time from revealing the queries of other roles
     * @param tables those of the scans of root, compared by identity
     */
    private record Key(
            int roleId,
            List<TableMetadata> tables,
            List<Rollup> rollups,
            PlanNode root,
            List<Column> resultColumns,
            ZoneId zone,
            int workerCount,
            long nodeMemoryBytes,
            Set<OptionalRule> disabledRules) {}

    private final TemplateCache templates = new TemplateCache();
    private final RecentFingerprints fingerprints = new RecentFingerprints(FINGERPRINT_SLOT_COUNT);
    private final LongAdder reuseCount = new LongAdder();
    private final Cache<Key, PlannedQuery> plans = Caffeine.newBuilder()
            .maximumWeight(HeapBudget.PREPARED_PLAN_CACHE.getLimitBytes())
            .weigher(PreparedPlans::estimateEntryBytes)
            .expireAfterAccess(IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    /** Has the contract of QueryPlanner.planQuery. A plan is stored when its key occurs for the second time. */
    public PlannedQuery planQuery(int roleId, PlanNode root, List<Column> resultColumns, PlanningContext context) {
        List<TableMetadata> tables = new ArrayList<>();
        List<Rollup> rollups = new ArrayList<>();
        for (PlanNode.TableScan scan : PlanTraversal.findNodes(root, PlanNode.TableScan.class)) {
            tables.add(ScanTableIds.getTable(context.snapshot(), scan.tableId()));
            rollups.addAll(context.derivedData().listRollups((int) scan.tableId()));
        }
        Key key = new Key(
                roleId,
                tables,
                rollups,
                root,
                resultColumns,
                context.evaluationContext().zone(),
                context.workerCount(),
                context.nodeMemoryBytes(),
                context.disabledRules());
        PlannedQuery storedPlan = plans.getIfPresent(key);
        if (storedPlan != null) {
            reuseCount.increment();
            storedPlan.scans().forEach(scan -> BoundScan.reserveMemory(context, scan.files()));
            return storedPlan;
        }
        PlannedQuery plan = templates.planQuery(roleId, root, resultColumns, context);
        // The optimizer folds the clock and functions of the session into literals, and a key query refers to context.
        if (plan.keyQueries().isEmpty()
                && fingerprints.recordFingerprint(key.hashCode())
                && Cacheability.isRepeatable(root)) {
            plans.put(key, plan);
        }
        return plan;
    }

    /** Returns the cache that plans whatever this one lacks. */
    public TemplateCache getTemplates() {
        return templates;
    }

    public long getReuseCount() {
        return reuseCount.sum();
    }

    private static int estimateEntryBytes(Key key, PlannedQuery plan) {
        long objectCount = plan.scans().stream()
                        .mapToLong(scan -> scan.files().getFileCount())
                        .sum()
                + key.tables.stream()
                        .mapToLong(table -> table.getManifests().size()
                                + (long) table.getColumns().size())
                        .sum();
        long treeBytes = PlanSizes.estimateTreeBytes(key.root) + PlanSizes.estimatePlanBytes(plan.plan());
        long variableBytes = plan.scans().stream()
                .mapToLong(scan -> scan.files().countVariableBytes())
                .sum();
        return Math.clamp(PlanSizes.BYTES_PER_OBJECT * objectCount + treeBytes + variableBytes, 0, Integer.MAX_VALUE);
    }
}
