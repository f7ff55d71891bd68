package io.nyala.coordinator.session;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.analyzer.context.RevocationCheck;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.DefinitionChecks.ActingRoles;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.optimizer.planner.SecurityBarriers;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.attempt.QueryRequest;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One execution of a statement: its snapshot, its planning, and its entry in the query history. */
public final class StatementContext {
    private static final long MAX_BUFFERED_BYTES = 16 << 20;
    private static final String DATA_EXCEPTION_CLASS = "22";

    private final Session session;
    private final String text;
    private final Parameters parameters;

    private final @Nullable PreparedStatement prepared;
    private final Set<Integer> readTableIds = new HashSet<>();
    private RevocationCheck revocationCheck = RevocationCheck.NONE;
    private @Nullable SnapshotScope scope;
    private @Nullable TrackedQuery trackedQuery;

    /** A plan with the scope that it was made in. */
    public record Plan(SnapshotScope scope, PlannedQuery query, PlanNode analyzedRoot) {}

    StatementContext(Session session, String text, Parameters parameters) {
        this(session, text, parameters, null);
    }

    StatementContext(Session session, String text, Parameters parameters, @Nullable PreparedStatement prepared) {
        this.prepared = prepared;
        this.session = session;
        this.text = text;
        this.parameters = parameters;
    }

    public Session getSession() {
        return session;
    }

    public Transaction getTransaction() {
        return session.getTransaction();
    }

    public String getText() {
        return text;
    }

    public Parameters getParameters() {
        return parameters;
    }

    /** Whether the statement is only being described, so that its parameters have no values. */
    public boolean isDescribing() {
        return parameters instanceof Parameters.Declared;
    }

    /** Returns a context for the statement that EXECUTE names. */
    public StatementContext withStatement(PreparedStatement statement, Parameters newParameters) {
        StatementContext context = new StatementContext(session, text, newParameters, statement);
        context.trackedQuery = isDescribing() ? null : getTrackedQuery();
        return context;
    }

    /** Returns the statement's fenced scope, which includes all earlier writes of the transaction. */
    public SnapshotScope getScope() {
        return planFenced(Function.identity());
    }

    /**
     * Applies planner to the statement's scope. The first call runs planner on the local snapshot while the fence is
     * being polled, and runs it again only if the fence finds another version. No result or error of planner leaves
     * before the fence is done.
     */
    public <T> T planFenced(Function<SnapshotScope, T> planner) {
        if (scope == null && !isDescribing()) {
            flushRows();
        }
        return planWithoutFlush(planner);
    }

    /** Like planFenced, for a statement that reads no rows and therefore need not see the buffered ones. */
    public <T> T planWithoutFlush(Function<SnapshotScope, T> planner) {
        if (scope != null) {
            return planner.apply(scope);
        }
        session.getFence().getWriteBarrier().passIfNeeded(session, prepared, isDescribing());
        CompletableFuture<MetadataSnapshot> fence = session.getCatalogCalls()
                .limitFence(
                        session.getFence().requestSnapshot(session.getChannel().getRequestNanos()));
        MetadataSnapshot pinnedSnapshot = getTransaction().getPinnedSnapshot();
        if (pinnedSnapshot != null) {
            checkMinVersion(pinnedSnapshot);
            MetadataSnapshot currentSnapshot = session.getCancellation().awaitResult(fence);
            session.checkPrivilegesUnchanged(pinnedSnapshot, currentSnapshot);
            revocationCheck =
                    (roleId, relationId) -> Revocations.isReadable(roleId, relationId, pinnedSnapshot, currentSnapshot);
            fence = CompletableFuture.completedFuture(pinnedSnapshot);
        }
        updateInfo(_ -> {});
        MetadataSnapshot snapshot = fence.state() == Future.State.SUCCESS
                ? fence.resultNow()
                : session.getServices().metadata().getSnapshot();
        Supplier<T> outcome = tryPlanning(snapshot, planner);
        long waitStartNanos = System.nanoTime();
        MetadataSnapshot fencedSnapshot = session.getCancellation().awaitResult(fence);
        long fenceNanos = System.nanoTime() - waitStartNanos;
        session.getCatalogCalls().recordWait(fenceNanos);
        if (fencedSnapshot != snapshot) {
            snapshot = fencedSnapshot;
            outcome = tryPlanning(snapshot, planner);
        }
        long version = snapshot.getVersion();
        session.getFence().recordVersion(version);
        getTransaction().recordSnapshot(snapshot, session.getStatementMicros());
        updateInfo(info -> info.setFenceNanos(fenceNanos).setMetadataVersion(version));
        return outcome.get();
    }

    private void checkMinVersion(MetadataSnapshot pinnedSnapshot) {
        long minVersion = session.getSettings().getInteger(Setting.MIN_METADATA_VERSION);
        if (pinnedSnapshot.getVersion() < minVersion) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "the transaction's snapshot has metadata version %d, but min_metadata_version is %d"
                                    .formatted(pinnedSnapshot.getVersion(), minVersion))
                    .withHint("Set min_metadata_version before the first query of a REPEATABLE READ transaction.");
        }
    }

    /** For a statement that takes no snapshot. Throws if this worker knows that the session has lost its role. */
    public void checkRoleExists() {
        session.checkRoleExists();
    }

    /** Makes the next planFenced take a new snapshot. Throws under REPEATABLE READ, which has only one. */
    public void discardScope() {
        if (getTransaction().getPinnedSnapshot() != null) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                    .withHint("The transaction might succeed if retried.");
        }
        session.getCatalogCalls().beginStatement();
        scope = null;
    }

    /**
     * Applies planner to the local snapshot, for a statement whose result does not depend on the metadata. The first one of
     * a REPEATABLE READ block is fenced all the same, since it takes the snapshot.
     */
    public <T> T planUnfenced(Function<SnapshotScope, T> planner) {
        if (getTransaction().isBlock()
                && getTransaction().getPinnedSnapshot() == null
                && session.getSettings().getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read")) {
            return planWithoutFlush(planner);
        }
        return tryPlanning(getUnfencedSnapshot(), planner).get();
    }

    public Plan createPlan(SnapshotScope planScope, PlanNode root, List<Expression.Column> resultColumns) {
        session.getTemporarySchema().checkReads(root);
        for (int tableId : RemovalChecks.findReadTableIds(root)) {
            readTableIds.add(tableId);
            getTransaction().recordRead(this, planScope.committedSnapshot(), tableId, true);
        }
        PlanningContext context = createPlanningContext(planScope);
        PlannedQuery query = prepared != null && prepared.recordPlanning()
                ? session.getServices().preparedPlans().planQuery(session.getRoleId(), root, resultColumns, context)
                : QueryPlanner.planQuery(root, resultColumns, context);
        return new Plan(planScope, query, root);
    }

    public PlanningContext createPlanningContext(SnapshotScope planScope) {
        SessionServices services = session.getServices();
        return new PlanningContext(
                planScope.getSnapshot(),
                planScope.evaluationContext(),
                planScope.columnAllocator(),
                Math.max(
                        1, services.membership().getView().getAvailableWorkers().size()),
                services.queryMemoryBytes(),
                session.getSettings().getDisabledRules());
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
        updateInfo(info -> info.setBarrierViewCount(info.getBarrierViewCount() + barrierCount));
        PlannedQuery restricted = plan.query();
        for (KeyQuery keyQuery : plan.query().keyQueries()) {
            restricted = applyKeyQuery(keyQuery, restricted, plan);
        }
        return runFragments(restricted, plan, options);
    }

    private PlannedQuery applyKeyQuery(KeyQuery keyQuery, PlannedQuery statement, Plan plan) {
        List<DataType> types = keyQuery.getQuery().plan().getRootFragment().root().getOutputColumns().stream()
                .map(Expression.Column::type)
                .toList();
        List<List<Object>> rows = new ArrayList<>();
        try (QueryResult result = runFragments(keyQuery.getQuery(), plan, getRunOptions(true, false))) {
            result.rows()
                    .readBatches()
                    .forEachRemaining(batch ->
                            IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(types, row))));
        } catch (NyalaException e) {
            if (isDataException(e) || e.getSqlState() == SqlState.CARDINALITY_VIOLATION) {
                return statement; // The statement raises the error itself if it reaches that row.
            }
            throw e;
        }
        return keyQuery.restrictScans(statement, rows);
    }

    private QueryResult runFragments(PlannedQuery fragments, Plan plan, RunOptions options) {
        TrackedQuery query = getTrackedQuery();
        session.getFence().discardPoll();
        QueryRequest request = new QueryRequest(
                fragments,
                plan.scope().getSnapshot(),
                session.getServices().metadata()::getSnapshot,
                session.getServices().fileStore()::isReplicaConfirmed,
                plan.scope().evaluationContext(),
                options,
                session.getCatalogCalls().createWriteOpener());
        try {
            return session.getCancellation()
                    .runCancellable(
                            query::cancelQuery,
                            () -> session.getServices().runner().runQuery(request, query));
        } catch (NyalaException e) {
            if (e.getSqlState() == SqlState.DATA_CORRUPTED) {
                checkVersionsAreRetained(plan);
            }
            throw BarrierErrors.redactError(e, plan.analyzedRoot());
        }
    }

    /** A file of an expired version is missing, not damaged. */
    private void checkVersionsAreRetained(Plan plan) {
        TableHistory history = session.getServices().metadata().getSnapshot().getHistory();
        plan.query().plan().fragments().stream()
                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), PlanNode.TableScan.class).stream())
                .forEach(scan -> history.checkRetained(
                        ScanTableIds.getVersion(plan.scope().getSnapshot(), scan.tableId())));
    }

    static boolean isDataException(NyalaException error) {
        return error.getSqlState().getCode().startsWith(DATA_EXCEPTION_CLASS);
    }

    /** Waits for future, and cancels it if the statement is cancelled. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        session.getFence().discardPoll();
        CompletableFuture<T> copy = future.copy();
        getTrackedQuery().getCancellationFuture().thenAccept(copy::completeExceptionally);
        try {
            return session.getCancellation().awaitResult(copy);
        } finally {
            future.cancel(false);
        }
    }

    /** @param commandName the statement's name in the error message */
    public void checkWritable(String commandName) {
        if (session.getSettings().isEnabled(Setting.TRANSACTION_READ_ONLY)) {
            throw new NyalaException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute " + commandName + " in a read-only transaction");
        }
        if (!isDescribing()) {
            ParsedStatement parsed =
                    Objects.requireNonNull(Objects.requireNonNull(prepared).getParsedStatement());
            boolean writesRows = parsed.statement() instanceof Statement.Insert
                    || parsed.statement() instanceof Statement.ModifyRows;
            session.getMemory().checkTransactionQuota(getTransaction(), !writesRows);
            WriteStatement statement = new WriteStatement(parsed, parameters, session.getSettings(), readTableIds);
            getTransaction().recordWriteStatement(getTrackedQuery().getQueryId(), statement);
        }
    }

    /** Validates changes and adds them to the transaction. A later getScope includes them. */
    public void addChanges(List<? extends Change> changes) {
        MetadataSnapshot snapshot = scope != null ? scope.committedSnapshot() : getUnfencedSnapshot();
        getTransaction()
                .addChanges(
                        snapshot,
                        UnboundViews.bindBeforeRenames(() -> getTransaction().applyChanges(snapshot), changes),
                        getActingRoles());
        if (scope != null) {
            scope = createScope(snapshot);
        }
    }

    public void addChange(Change change) {
        addChanges(List.of(change));
    }

    /** Makes the commit verify the conditions of change, which the statement omits because it would have no effect. */
    public void skipChange(Change change) {
        getTransaction().skipChange(getScope().committedSnapshot(), change, getActingRoles());
    }

    /** Makes the commit verify keys, whose values make the statement skip an object under IF [NOT] EXISTS. */
    public void skipObject(List<DefinitionKey> keys, boolean isTemporary) {
        getTransaction().skipObject(getScope().committedSnapshot(), keys, isTemporary);
    }

    /** Records a read that no plan makes. If readsRows is false, it is one of the columns of relation only. */
    public void recordRead(Relation relation, boolean readsRows) {
        getTransaction().recordRead(this, getScope().committedSnapshot(), relation.getId(), readsRows);
    }

    public int allocateObjectId() {
        return session.getCatalogCalls().allocateObjectId();
    }

    /** Adds rows to the transaction's buffer for table, so that many small inserts become one file per partition. */
    public void bufferRows(TableMetadata table, List<List<Object>> rows) {
        Map<Integer, InsertBuffer> buffers = getTransaction().getInsertBuffers();
        InsertBuffer previous = buffers.get(table.getId());
        if (previous != null
                && !(previous.getTable().getColumns().equals(table.getColumns())
                        && previous.getTable().getHeader().equals(table.getHeader()))) {
            flushRows();
        }
        MetadataSnapshot committedSnapshot = Objects.requireNonNull(scope).committedSnapshot();
        rows.forEach(buffers.computeIfAbsent(table.getId(), _ -> new InsertBuffer(table, committedSnapshot))::addRow);
        if (buffers.values().stream().mapToLong(InsertBuffer::getByteCount).sum() > MAX_BUFFERED_BYTES
                || session.isOverMemoryQuota()) {
            flushRows();
        }
    }

    /** Writes the transaction's buffered rows to files. */
    public void flushRows() {
        Map<Integer, InsertBuffer> buffers = getTransaction().getInsertBuffers();
        for (InsertBuffer buffer : List.copyOf(buffers.values())) {
            TableMetadata table = buffer.getTable();
            TableWriteRunner writer = new TableWriteRunner(this, table);
            writer.appendFiles(writer.writeBatches(createScope(getUnfencedSnapshot()), buffer.getBatches()));
            buffers.remove(table.getId());
        }
    }

    /** Enters the statement into the query history on the first call. */
    public TrackedQuery getTrackedQuery() {
        if (trackedQuery == null) {
            trackedQuery = session.getServices()
                    .history()
                    .startQuery(session.getSettings().getValue(Setting.SESSION_AUTHORIZATION), text);
            trackedQuery.updateInfo(info -> info.setRoleId(session.getRoleId())
                    .setProcessId(session.getChannel().getProcessId()));
        }
        return trackedQuery;
    }

    /** Returns nothing if the statement has not been analyzed. */
    Optional<List<DataType>> getInferredTypes() {
        return Optional.ofNullable(scope).map(current -> current.analyzer().getParameterTypes());
    }

    void finishStatement(@Nullable Throwable error) {
        if (trackedQuery != null) {
            trackedQuery.finishQuery(error == null ? null : NyalaException.from(error));
            trackedQuery = null;
        }
    }

    /** Without a scope, the only changes are the files of buffered rows. */
    private ActingRoles getActingRoles() {
        return scope == null
                ? ActingRoles.NONE
                : new ActingRoles(session.getRoleId(), scope.catalog().getRole().id());
    }

    private MetadataSnapshot getUnfencedSnapshot() {
        return Objects.requireNonNullElseGet(
                getTransaction().getPinnedSnapshot(), session.getServices().metadata()::getSnapshot);
    }

    /** Returns a supplier that gives the result of planner or throws its error. */
    private <T> Supplier<T> tryPlanning(MetadataSnapshot snapshot, Function<SnapshotScope, T> planner) {
        long startNanos = System.nanoTime();
        try {
            SnapshotScope candidate = createScope(snapshot);
            T result = planner.apply(candidate);
            return () -> {
                scope = candidate;
                return result;
            };
        } catch (NyalaException e) {
            return () -> {
                throw e;
            };
        } finally {
            updateInfo(info -> info.setPlanningNanos(info.getPlanningNanos() + System.nanoTime() - startNanos));
        }
    }

    /** Returns a scope without the transaction's changes. */
    SnapshotScope createCommittedScope(MetadataSnapshot snapshot) {
        return createScope(snapshot, session.createCommittedView(snapshot));
    }

    private SnapshotScope createScope(MetadataSnapshot committedSnapshot) {
        return createScope(committedSnapshot, session.createCatalogView(committedSnapshot));
    }

    private SnapshotScope createScope(MetadataSnapshot committedSnapshot, CatalogView catalog) {
        EvaluationContext evaluationContext = new EvaluationContext(
                session.getSettings().getZone(),
                getTransaction().getStartMicros(),
                session.getStatementMicros(),
                catalog,
                new StatementMonitor(session.getCancellation(), session.getMemory()));
        ColumnAllocator allocator = new ColumnAllocator(evaluationContext.monitor());
        Analyzer analyzer = new Analyzer(new AnalysisContext(
                catalog.getSnapshot(),
                catalog.getEffectiveSearchPath(),
                catalog.getRole().name(),
                catalog,
                evaluationContext,
                parameters,
                allocator,
                prepared == null ? null : prepared.findPreparationContext(session, evaluationContext),
                // The analyzer asks this for each table and view that it reads.
                (roleId, relationId) -> {
                    getTransaction().recordRead(this, committedSnapshot, relationId, false);
                    return revocationCheck.isReadable(roleId, relationId);
                },
                timeMicros -> getTransaction().findVersion(catalog.getSnapshot(), timeMicros)));
        return new SnapshotScope(committedSnapshot, catalog, evaluationContext, allocator, analyzer);
    }

    private void updateInfo(Consumer<QueryInfo.Builder> update) {
        if (!isDescribing()) {
            getTrackedQuery().updateInfo(update);
        }
    }
}
