package io.nyala.coordinator.driver;

import io.nyala.analyzer.query.ViewBarriers;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.conflict.ReadSet;
import io.nyala.coordinator.derived.DerivedDataUsage;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.security.HiddenRows;
import io.nyala.coordinator.security.PolicyGuard;
import io.nyala.coordinator.security.UnreadableFiles;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.NarrowedRows;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.partition.VisibleStatistics;
import io.nyala.optimizer.planner.AdaptivePlanner;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.optimizer.planner.SecurityBarriers;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.admission.ScanLimit;
import io.nyala.runtime.attempt.FaultDeadline;
import io.nyala.runtime.attempt.QueryOutcome;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.cache.PreparedPlans;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Optimizes and runs the plans of one statement. */
public final class PlanRunner implements SourceQuery.Runner {
    private final QueryStatement statement;
    private final QuerySession session;
    private final QueryServices services;
    private final Set<Integer> readTableIds = new HashSet<>();
    private final DerivedDataUsage derivedData;
    private final FaultDeadline faultDeadline = new FaultDeadline();

    public PlanRunner(QueryStatement statement, QuerySession session, QueryServices services) {
        this.statement = statement;
        this.session = session;
        this.services = services;
        derivedData = new DerivedDataUsage(services.derivedData());
    }

    @Override
    public QueryResult runQuery(SnapshotScope scope, PlannedQuery query, PlanNode analyzedRoot) {
        return runPlan(new Plan(scope, query, analyzedRoot), getRunOptions(true, false));
    }

    /** Returns the set to which createPlan adds the tables that a plan reads. */
    public Set<Integer> getReadTableIds() {
        return readTableIds;
    }

    public Plan createPlan(SnapshotScope planScope, PlanNode root, List<Expression.Column> resultColumns) {
        session.getTemporarySchema().checkReads(root);
        for (int tableId : ReadSet.findReadTableIds(root)) {
            PolicyGuard.checkScans(
                    planScope.getSnapshot(), planScope.catalog().getRole().id(), tableId, root);
            readTableIds.add(tableId);
            statement.recordRead(planScope.committedSnapshot(), tableId, true);
        }
        checkPopulated(planScope.getSnapshot(), root);
        // runPlan verifies the assumption that these subqueries cannot fail.
        PlanNode assumedRoot = SecurityBarriers.countBarriers(root) == 0
                ? root
                : ViewBarriers.permitPruning(
                        root, planScope.getSnapshot(), planScope.evaluationContext(), PlanRunner::canRunFirst);
        return optimizePlan(planScope, assumedRoot, resultColumns, root);
    }

    private Plan optimizePlan(
            SnapshotScope planScope, PlanNode root, List<Expression.Column> resultColumns, PlanNode analyzedRoot) {
        PlanningContext context = createAdaptiveContext(planScope);
        AdaptivePlanner planner = new AdaptivePlanner(root, resultColumns, context);
        PreparedPlans plans = services.preparedPlans();
        PlannedQuery query;
        if (statement.isExplained()) {
            // A cached plan has the estimates of an earlier statement, and no notes on unused rollups.
            query = QueryPlanner.planQuery(root, resultColumns, context);
        } else if (statement.recordPlanning()) {
            query = plans.planQuery(session.getRoleId(), root, resultColumns, context);
        } else {
            query = plans.getTemplates().planQuery(session.getRoleId(), root, resultColumns, context);
        }
        return new Plan(planScope, query, analyzedRoot, planner);
    }

    @Override
    public PlanningContext createPlanningContext(SnapshotScope planScope) {
        return createAdaptiveContext(planScope).withoutRollups();
    }

    /** Returns the context for a plan that an AdaptivePlanner can replace. */
    private PlanningContext createAdaptiveContext(SnapshotScope planScope) {
        return new PlanningContext(
                planScope.getSnapshot(),
                planScope.evaluationContext(),
                planScope.columnAllocator(),
                Math.max(
                        1, services.membership().getView().getAvailableWorkers().size()),
                services.queryMemoryBytes(),
                session.getSettings().getDisabledRules(),
                derivedData.openSnapshot(planScope.getSnapshot(), session.getSettings()),
                createGuessableColumnFinder(planScope));
    }

    private IntFunction<Set<Integer>> createGuessableColumnFinder(SnapshotScope planScope) {
        MetadataSnapshot snapshot = planScope.getSnapshot();
        int loginRoleId = session.getRoleId();
        int roleId = planScope.catalog().getRole().id();
        return tableId -> HiddenRows.findGuessableColumnIds(snapshot, loginRoleId, roleId, tableId);
    }

    public DerivedDataUsage getDerivedData() {
        return derivedData;
    }

    public RunOptions getRunOptions(boolean isRetryable, boolean isProfiled) {
        SessionSettings settings = session.getSettings();
        return new RunOptions(
                isRetryable ? (int) settings.getInteger(Setting.MAX_QUERY_ATTEMPTS) : 1,
                (int) settings.getInteger(Setting.INSTANCES_PER_NODE),
                settings.isEnabled(Setting.HEDGING),
                (int) settings.getInteger(Setting.NODE_OPENING_MICROS),
                isProfiled,
                settings.isEnabled(Setting.QUERY_CACHE) && !isProfiled
                        ? settings.getValue(Setting.QUERY_CACHE_TAG)
                        : null);
    }

    /** Runs plan to completion. The caller closes the result. */
    public QueryResult runPlan(Plan plan, RunOptions options) {
        int barrierCount = SecurityBarriers.countBarriers(plan.analyzedRoot());
        int exposureCount = PolicyGuard.rewritesUnreadableValues(
                                plan.scope().getSnapshot(),
                                plan.scope().catalog().getRole().id(),
                                plan.analyzedRoot())
                        || limitsScanOfGuessableValues(plan)
                ? 1
                : 0;
        statement.updateInfo(
                info -> info.setBarrierViewCount(info.getBarrierViewCount() + barrierCount + exposureCount));

        statement.recordTables(plan.scope().getSnapshot(), readTableIds);
        long fingerprint = computeFingerprint(plan.query().plan());
        statement.getTrackedQuery().updateRecord(record -> {
            if (record.getPlanFingerprint() == 0) {
                record.setPlanFingerprint(fingerprint);
            }
        });
        Plan verified = plan;
        if (barrierCount > 0) {
            verified = verifyPruning(plan);
            new UnreadableFiles(
                            services.metadata().getSnapshot(),
                            services.membership().getView(),
                            services.fileStore())
                    .checkScans(verified.query().scans(), () -> createPruner(plan));
        }
        QueryResult result = runMainQuery(verified, options);
        result.rows().setCancellationCheck(session.getCancellation()::checkNotCancelled);
        derivedData.sendProposals(() -> statement.getTrackedQuery().getInfo().getCpuNanos());
        return result;
    }

    /** Plans again, without pruning below its security barrier, if a scalar subquery can fail on this snapshot. */
    private Plan verifyPruning(Plan plan) {
        AdaptivePlanner planner = plan.planner();
        if (planner == null) {
            return plan;
        }
        IdentityHashMap<PlanNode, Boolean> isSingleRowBySubquery = new IdentityHashMap<>();
        PlanNode root = ViewBarriers.permitPruning(
                plan.analyzedRoot(),
                plan.scope().getSnapshot(),
                plan.scope().evaluationContext(),
                subquery -> canRunFirst(subquery)
                        && isSingleRowBySubquery.computeIfAbsent(subquery, _ -> returnsAtMostOneRow(subquery, plan)));
        return isSingleRowBySubquery.values().stream().anyMatch(isSingleRow -> !isSingleRow)
                ? optimizePlan(plan.scope(), root, planner.getResultColumns(), root)
                : plan;
    }

    /** Whether a query of its own sees the same rows of subquery as the statement. */
    private static boolean canRunFirst(PlanNode subquery) {
        return PlanProperties.isSelfContained(subquery)
                && PlanProperties.isDeterministic(subquery)
                && !PlanTraversal.containsNode(subquery, PlanNode.VirtualScan.class::isInstance);
    }

    private boolean returnsAtMostOneRow(PlanNode subquery, Plan plan) {
        PlannedQuery query = QueryPlanner.planQuery(
                new PlanNode.Limit(subquery, 0, 2), subquery.getOutputColumns(), createPlanningContext(plan.scope()));
        List<List<Object>> rows = fetchRows(query, plan);
        return rows != null && rows.size() <= 1;
    }

    /** Has the contract of SampleRunner.fetchRows. */
    private @Nullable List<List<Object>> fetchRows(PlannedQuery query, Plan plan) {
        QueryOutcome outcome = runDriver(() -> query, plan, getRunOptions(true, false));
        try {
            if (outcome instanceof QueryOutcome.Failed(NyalaException error)) {
                throw error;
            }
            return outcome instanceof QueryOutcome.Succeeded(QueryResult result) ? readRows(result, query) : null;
        } catch (NyalaException e) {
            if (e.isCausedByRows()) {
                return null; // The statement raises the error itself if it reaches that row.
            }
            throw e;
        }
    }

    /** Closes result. */
    private static List<List<Object>> readRows(QueryResult result, PlannedQuery query) {
        List<DataType> types = query.plan().getRootFragment().root().getOutputColumns().stream()
                .map(Expression.Column::type)
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        try (result) {
            result.rows()
                    .readBatches()
                    .forEachRemaining(batch ->
                            IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(types, row))));
        }
        return rows;
    }

    private QueryResult runMainQuery(Plan plan, RunOptions options) {
        AdaptiveBinder binder = new AdaptiveBinder(
                plan,
                options,
                services,
                session.getRoleId(),
                statement.getTrackedQuery().getQueryId(),
                sample -> fetchRows(sample, plan));
        QueryOutcome outcome = runDriver(binder, plan, options);
        if (outcome instanceof QueryOutcome.Succeeded(QueryResult result)) {
            binder.recordSuccess();
            return result;
        }
        throw outcome instanceof QueryOutcome.Failed(NyalaException error)
                ? error
                : new IllegalStateException("a plan without an AdaptivePlanner has ended with " + outcome);
    }

    private QueryOutcome runDriver(PlanBinder binder, Plan plan, RunOptions options) {
        return new QueryDriver(
                        session,
                        services,
                        statement.getTrackedQuery(),
                        faultDeadline,
                        plan,
                        options,
                        query -> checkScanLimit(query, plan))
                .runQuery(binder);
    }

    /** Admission checks the ordinary estimate. This one omits what security barriers hide. */
    private void checkScanLimit(PlannedQuery query, Plan plan) {
        ScanLimit limit = resolveScanLimit();
        if (limit.isSet()) {
            VisibleStatistics statistics =
                    new VisibleStatistics(createPlanningContext(plan.scope()), plan.analyzedRoot());
            limit.checkBarrierEstimate(
                    query,
                    statement.getTrackedQuery()::getInfo,
                    statistics,
                    files -> estimateFileBytes(files, statistics, plan));
        }
    }

    /** The session resolved its group before the fence, and may have missed a new limit. */
    private ScanLimit resolveScanLimit() {
        return new ScanLimit(ResourceGroup.resolveForRole(services.metadata().getSnapshot(), session.getRoleId()));
    }

    /** The ordinary estimate of the limit divides the sizes of whole files by the statistics of all columns. */
    private boolean limitsScanOfGuessableValues(Plan plan) {
        IntFunction<Set<Integer>> finder = createGuessableColumnFinder(plan.scope());
        return resolveScanLimit().isSet()
                && plan.query().scans().stream()
                        .anyMatch(files -> !finder.apply(files.table().getId()).isEmpty());
    }

    private PartitionPruner createPruner(Plan plan) {
        return new PartitionPruner(createPlanningContext(plan.scope()), plan.analyzedRoot());
    }

    /** A compressed size would show whether a restricted writer's value repeats a hidden one. */
    private double estimateFileBytes(BoundScan files, VisibleStatistics statistics, Plan plan) {
        TableMetadata table = files.table();
        double rowBytes = HiddenRows.hasRestrictedWriter(plan.scope().getSnapshot(), table)
                ? ScanLimit.estimateRowBits(table, statistics.getStatistics(table), _ -> true) / Byte.SIZE
                : (double) table.getStatistics().sizeBytes()
                        / (double) Math.max(1, table.getStatistics().rowCount());
        return rowBytes * NarrowedRows.estimateRowCount(files, createPruner(plan));
    }

    /** Covers the kinds of the operators, and the tables and columns that they scan. */
    private static long computeFingerprint(DistributedPlan plan) {
        long hash = 0;
        for (Fragment fragment : plan.fragments()) {
            for (PlanNode node : PlanTraversal.listNodes(fragment.root())) {
                hash = HashCommon.mix(hash + node.getClass().getSimpleName().hashCode());
                if (node instanceof PlanNode.TableScan scan) {
                    hash = HashCommon.mix(hash + scan.tableName().hashCode());
                    for (PlanNode.ScanColumn column : scan.columns()) {
                        hash = HashCommon.mix(hash + column.tableColumnId());
                    }
                }
            }
        }
        return hash;
    }

    /** Checks the version that each scan reads. The undo log of release 0.5 lacks the state, but rows imply it. */
    private static void checkPopulated(MetadataSnapshot snapshot, PlanNode root) {
        for (long scanId : ReadSet.findScanIds(root)) {
            if (MaterializedViews.isMaterialized(
                    snapshot.findRelation((int) scanId).orElse(null))) {
                TableMetadata view = ScanTableIds.getTable(snapshot, scanId);
                if (!MaterializedViews.isPopulated(view) && view.getStatistics().fileCount() == 0) {
                    throw new NyalaException(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "materialized view \"" + view.getName() + "\" has not been populated")
                            .withHint("Use the REFRESH MATERIALIZED VIEW command.");
                }
            }
        }
    }
}
