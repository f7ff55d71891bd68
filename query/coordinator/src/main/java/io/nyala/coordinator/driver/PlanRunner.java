package io.nyala.coordinator.driver;

import io.nyala.analyzer.query.ViewBarriers;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.conflict.ReadSet;
import io.nyala.coordinator.derived.DerivedDataService;
import io.nyala.coordinator.derived.DerivedDataUsage;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.security.HiddenRows;
import io.nyala.coordinator.security.PolicyGuard;
import io.nyala.coordinator.security.UnreadableFiles;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.execution.pipeline.RowLimitException;
import io.nyala.execution.rollup.MissingEntryException;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlanChecks;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.ScanFiles;
import io.nyala.optimizer.adaptive.SampleRunner;
import io.nyala.optimizer.estimate.Corrections;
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
import io.nyala.runtime.attempt.QueryRequest;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.cache.CorrectionCache;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Optimizes and runs the plans of one statement. */
public final class PlanRunner implements SourceQuery.Runner {
    private static final Logger LOG = LoggerFactory.getLogger(PlanRunner.class);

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
        PlannedQuery query = statement.recordPlanning()
                ? services.preparedPlans().planQuery(session.getRoleId(), root, resultColumns, context)
                : QueryPlanner.planQuery(root, resultColumns, context);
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
        QueryResult result = runWithRollups(verified, options);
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

    private QueryResult runWithRollups(Plan plan, RunOptions options) {
        DerivedDataService service = services.derivedData();
        PlannedQuery query = plan.query();
        while (true) {
            try {
                QueryResult result = runAdaptively(query, plan, options);
                service.recordUses(plan.scope().getSnapshot(), query.plan());
                return result;
            } catch (MissingEntryException _) {
                service.recordMisses(plan.scope().getSnapshot(), query.plan());
                query = Objects.requireNonNull(plan.planner()).reviseWithoutJoinRollups();
            } catch (NyalaException e) {
                // A rollup also aggregates rows that the query excludes, so only a plan without one decides on an
                // error.
                if (!e.isCausedByRows() || !readsRollup(query)) {
                    throw e;
                }
                query = Objects.requireNonNull(plan.planner()).reviseWithoutRollups();
            }
        }
    }

    private static boolean readsRollup(PlannedQuery query) {
        return query.plan().fragments().stream()
                .anyMatch(fragment -> PlanTraversal.containsNode(
                        fragment.root(), node -> node instanceof PlanNode.TableScan scan && scan.rollup() != null));
    }

    private QueryResult runAdaptively(PlannedQuery firstQuery, Plan plan, RunOptions options) {
        AdaptivePlanner planner = plan.planner();
        if (planner == null
                || options.maxAttemptCount() == 1
                || firstQuery.checks().equals(PlanChecks.NONE)) {
            return runRestricted(firstQuery.withChecks(PlanChecks.NONE), plan, options);
        }
        CorrectionCache cache = services.runner().getCorrectionCache();
        String cacheTag = options.cacheTag();
        int fingerprint = cacheTag == null
                ? 0
                : CorrectionCache.computeFingerprint(firstQuery.plan(), session.getRoleId(), cacheTag);
        Corrections earlierCorrections = cacheTag == null ? null : cache.findCorrections(fingerprint);
        SampleRunner sampleRunner = sample -> fetchRows(sample, plan);
        boolean isMeasured = earlierCorrections == null && firstQuery.checks().isSampledFirst();
        PlannedQuery query = Objects.requireNonNullElse(
                earlierCorrections != null
                        ? planner.reviseByCorrections(earlierCorrections)
                        : isMeasured ? planner.reviseBySamples(sampleRunner) : null,
                firstQuery);
        while (true) {
            if (isMeasured && cacheTag != null) {
                cache.putCorrections(fingerprint, planner.getCorrections());
            }
            try {
                return runRestricted(query, plan, options);
            } catch (RowLimitException e) {
                LOG.info(
                        "Query {} is planned again, because {}",
                        statement.getTrackedQuery().getQueryId(),
                        e.getMessage());
                query = planner.reviseAfterLimit(e.getLimitIndex(), sampleRunner);
                isMeasured = true;
            }
        }
    }

    private QueryResult runRestricted(PlannedQuery query, Plan plan, RunOptions options) {
        PlannedQuery restricted = query;
        for (KeyQuery keyQuery : query.keyQueries()) {
            List<List<Object>> rows = fetchRows(keyQuery.getQuery(), plan);
            restricted = rows == null ? restricted : keyQuery.restrictScans(restricted, rows);
        }
        return runFragments(restricted, plan, options);
    }

    /** Has the contract of SampleRunner.fetchRows. */
    private @Nullable List<List<Object>> fetchRows(PlannedQuery query, Plan plan) {
        List<DataType> types = query.plan().getRootFragment().root().getOutputColumns().stream()
                .map(Expression.Column::type)
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        try (QueryResult result = runFragments(query, plan, getRunOptions(true, false))) {
            result.rows()
                    .readBatches()
                    .forEachRemaining(batch ->
                            IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(types, row))));
        } catch (RowLimitException | MissingEntryException _) {
            return null;
        } catch (NyalaException e) {
            if (e.isCausedByRows()) {
                return null; // The statement raises the error itself if it reaches that row.
            }
            throw e;
        }
        return rows;
    }

    /** The snapshot of CREATE TABLE AS may lack its table. */
    private boolean writesTemporaryTable(Plan plan) {
        return session.getTemporarySchema().isCreated()
                && PlanTraversal.findNodes(plan.analyzedRoot(), PlanNode.TableWrite.class).stream()
                        .anyMatch(write -> plan.scope()
                                .getSnapshot()
                                .findTable((int) write.tableId())
                                .map(TableMetadata::isTemporary)
                                .orElse(true));
    }

    private QueryResult runFragments(PlannedQuery fragments, Plan plan, RunOptions options) {
        TrackedQuery query = statement.getTrackedQuery();
        ScanLimit limit = resolveScanLimit();
        if (limit.isSet()) {
            VisibleStatistics statistics =
                    new VisibleStatistics(createPlanningContext(plan.scope()), plan.analyzedRoot());
            limit.checkBarrierEstimate(
                    fragments, query::getInfo, statistics, files -> estimateFileBytes(files, statistics, plan));
        }
        session.prepareWait();
        QueryRequest request = new QueryRequest(
                fragments,
                plan.scope().getSnapshot(),
                services.metadata()::getSnapshot,
                services.fileStore()::isReplicaConfirmed,
                plan.scope().evaluationContext(),
                options,
                session.getCatalogCalls().createWriteOpener(() -> writesTemporaryTable(plan)));
        try {
            return MetadataRepairWait.callWithRetries(
                    session,
                    () -> session.getCancellation()
                            .runCancellable(
                                    query::cancelQuery,
                                    () -> services.runner().runQuery(request, query, faultDeadline)));
        } catch (NyalaException e) {
            // A missing file is reported as an outage if another holder is down.
            if (e.hasKind(ErrorKind.CORRUPTION)
                    || (e.getCause() instanceof NyalaException cause && cause.hasKind(ErrorKind.CORRUPTION))) {
                checkVersionsAreRetained(plan);
            }
            throw BarrierErrors.redactError(e, plan);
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
    private double estimateFileBytes(ScanFiles files, VisibleStatistics statistics, Plan plan) {
        TableMetadata table = files.table();
        double rowBytes = HiddenRows.hasRestrictedWriter(plan.scope().getSnapshot(), table)
                ? ScanLimit.estimateRowBits(table, statistics.getStatistics(table), _ -> true) / Byte.SIZE
                : (double) table.getStatistics().sizeBytes()
                        / (double) Math.max(1, table.getStatistics().rowCount());
        return rowBytes * NarrowedRows.estimateRowCount(files, createPruner(plan));
    }

    /** A file of an expired version is missing, not damaged. */
    private void checkVersionsAreRetained(Plan plan) {
        TableHistory history = services.metadata().getSnapshot().getHistory();
        plan.query().plan().fragments().stream()
                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), PlanNode.TableScan.class).stream())
                .forEach(scan -> history.checkRetained(
                        ScanTableIds.getVersion(plan.scope().getSnapshot(), scan.tableId())));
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
