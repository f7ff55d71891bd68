package io.nyala.runtime.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import io.nyala.common.HeapBudget;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.Rollup;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.optimizer.planner.ReusablePlan;
import io.nyala.optimizer.planner.ShapePlanner;
import io.nyala.optimizer.template.QueryShape;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * A coordinator's ReusablePlans by their QueryShape. Analysis runs for every statement, so names, views and privileges are current.
 * A plan has no files, and all that it knows of its tables is in the key, so no entry needs invalidation. Thread-safe. See
 * journal/plan-templates.md.
 */
public final class TemplateCache {
    private static final int FINGERPRINT_SLOT_COUNT = 1 << 12;

    /** One shape has a plan for each of this many sizes of its scans. */
    private static final int MAX_PLAN_COUNT = 8;

    /** Bounds how long a plan ignores a change that the sizes of its scans do not show, such as a new index for a join. */
    private static final Duration MAX_AGE = Duration.ofMinutes(1);

    /**
     * @param hash covers roleId and root, and is computed once
     * @param roleId keeps the planning time from revealing the queries of other roles
     * @param guessableColumnIds for each scan, the columns whose statistics the plan must not depend on
     */
    private record Key(
            int hash,
            int roleId,
            PlanNode root,
            List<Column> resultColumns,
            List<ByteString> rollups,
            List<Set<Integer>> guessableColumnIds,
            ZoneId zone,
            int featureLevel,
            int workerCount,
            long nodeMemoryBytes,
            Set<OptionalRule> disabledRules) {
        @Override
        public int hashCode() {
            return hash;
        }
    }

    private final RecentFingerprints fingerprints = new RecentFingerprints(FINGERPRINT_SLOT_COUNT);
    private final LongAdder reuseCount = new LongAdder();
    private final Cache<Key, List<ReusablePlan>> plansByKey = Caffeine.newBuilder()
            .maximumWeight(HeapBudget.PLAN_TEMPLATE_CACHE.getLimitBytes())
            .weigher(TemplateCache::estimateEntryBytes)
            .expireAfter(Expiry.<Key, List<ReusablePlan>>creating((_, _) -> MAX_AGE))
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    /** Has the contract of QueryPlanner.planQuery. A plan is stored from the second time that its shape occurs. */
    public PlannedQuery planQuery(int roleId, PlanNode root, List<Column> resultColumns, PlanningContext context) {
        QueryShape shape = QueryShape.findShape(root, context);
        if (shape == null) {
            return QueryPlanner.planQuery(root, resultColumns, context);
        }
        Key key = createKey(roleId, shape.getRoot(), resultColumns, context);
        List<ReusablePlan> plans = plansByKey.getIfPresent(key);
        if (plans == null && !(fingerprints.recordFingerprint(key.hash) && Cacheability.isRepeatable(key.root))) {
            return QueryPlanner.planQuery(shape.bindRoot(), resultColumns, context);
        }
        ShapePlanner planner = new ShapePlanner(shape, resultColumns, context);
        for (ReusablePlan plan : plans == null ? List.<ReusablePlan>of() : plans) {
            PlannedQuery query = planner.tryBind(plan);
            if (query != null) {
                reuseCount.increment();
                return query;
            }
        }
        return planner.planQuery(plan -> plansByKey
                .asMap()
                .merge(
                        key,
                        List.of(plan),
                        (former, added) -> Stream.concat(added.stream(), former.stream())
                                .limit(MAX_PLAN_COUNT)
                                .toList()));
    }

    public long getReuseCount() {
        return reuseCount.sum();
    }

    private static Key createKey(int roleId, PlanNode root, List<Column> resultColumns, PlanningContext context) {
        List<ByteString> rollups = new ArrayList<>();
        List<Set<Integer>> guessableColumnIds = new ArrayList<>();
        boolean hasAggregate = PlanTraversal.containsNode(root, PlanNode.Aggregate.class::isInstance);
        for (PlanNode.TableScan scan : PlanTraversal.findNodes(root, PlanNode.TableScan.class)) {
            int tableId = (int) scan.tableId();
            guessableColumnIds.add(context.guessableColumnFinder().apply(tableId));
            for (Rollup rollup : hasAggregate ? context.derivedData().listRollups(tableId) : List.<Rollup>of()) {
                rollups.add(ByteString.copyFromUtf8(rollup.name()));
                rollups.add(rollup.encodedDefinition());
            }
        }
        return new Key(
                31 * root.hashCode() + roleId,
                roleId,
                root,
                resultColumns,
                rollups,
                guessableColumnIds,
                context.evaluationContext().zone(),
                context.snapshot().getFeatureLevel(),
                context.workerCount(),
                context.nodeMemoryBytes(),
                context.disabledRules());
    }

    private static int estimateEntryBytes(Key key, List<ReusablePlan> plans) {
        long byteCount = PlanSizes.estimateTreeBytes(key.root);
        for (ReusablePlan plan : plans) {
            // The steps repeat the scans.
            byteCount += 2 * PlanSizes.estimatePlanBytes(plan.template().plan());
        }
        return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
    }
}
