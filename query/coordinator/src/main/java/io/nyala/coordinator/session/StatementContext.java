package io.nyala.coordinator.session;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.coordinator.change.ExternalTargets;
import io.nyala.coordinator.change.UnboundViews;
import io.nyala.coordinator.conflict.ActingRoles;
import io.nyala.coordinator.driver.MetadataRepairWait;
import io.nyala.coordinator.driver.PlanRunner;
import io.nyala.coordinator.driver.QueryStatement;
import io.nyala.coordinator.label.WriteStatement;
import io.nyala.coordinator.security.AccessDependencies;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.KeySource;
import io.nyala.coordinator.transaction.PendingChanges;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a statement: its changes to the transaction, and its entry in the query history. */
public final class StatementContext implements QueryStatement {
    private static final long MAX_BUFFERED_BYTES = 16 << 20;
    private static final int MAX_RECORDED_TABLE_COUNT = 100;

    private final Session session;
    private final String text;
    private final Parameters parameters;

    private final @Nullable PreparedStatement prepared;
    private final StatementScopes scopes;
    private final PlanRunner runner;
    private final StatementAudit audit;
    private @Nullable TrackedQuery trackedQuery;
    /** Whether this context exists only to write an InsertBuffer. */
    private boolean isFlushing;

    private boolean isWithinExplain;

    public StatementContext(Session session, String text, Parameters parameters) {
        this(session, text, parameters, null);
    }

    StatementContext(Session session, String text, Parameters parameters, @Nullable PreparedStatement prepared) {
        this.prepared = prepared;
        this.session = session;
        this.text = text;
        this.parameters = parameters;
        scopes = new StatementScopes(this, session, prepared);
        runner = new PlanRunner(this, session, session.getServices().getQueryServices());
        audit = new StatementAudit(this, session);
    }

    public StatementScopes getScopes() {
        return scopes;
    }

    public PlanRunner getRunner() {
        return runner;
    }

    public Session getSession() {
        return session;
    }

    public Transaction getTransaction() {
        return session.getTransaction();
    }

    /** Whether the rows being written belong to earlier statements, which have recorded their write. */
    public boolean isFlushing() {
        return isFlushing;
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
        context.isWithinExplain = isExplained();
        context.trackedQuery = isDescribing() ? null : getTrackedQuery();
        return context;
    }

    /** Returns the statement's fenced scope, which includes all earlier writes of the transaction. */
    public SnapshotScope getScope() {
        return planFenced(Function.identity());
    }

    /** Like StatementScopes.planFenced, and the scope includes the transaction's buffered rows. */
    public <T> T planFenced(Function<SnapshotScope, T> planner) {
        if (scopes.findScope().isEmpty() && !isDescribing()) {
            flushRows();
        }
        return scopes.planFenced(planner);
    }

    /** For a statement that takes no snapshot. Throws if this worker knows that the session has lost its role. */
    public void checkRoleExists() {
        session.checkRoleExists();
    }

    /** Waits for future, and cancels it if the statement is cancelled. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        session.prepareWait();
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
            WriteStatement statement =
                    new WriteStatement(parsed, parameters, session.getSettings(), runner.getReadTableIds());
            getTrackedQuery().markWrite();
            audit.setCommandName(commandName);
            getTransaction().recordWriteStatement(getTrackedQuery().getQueryId(), statement);
        }
    }

    /** Validates changes and adds them to the transaction. A later getScope includes them. */
    public void addChanges(List<? extends Change> changes) {
        addChanges(changes, KeySource.UNKNOWN);
    }

    public void addChanges(List<? extends Change> changes, KeySource keySource) {
        scopes.findScope()
                .ifPresent(
                        scope -> changes.forEach(change -> ExternalTargets.checkChange(scope.getSnapshot(), change)));
        session.getServices().writePath().checkAddedKeys(this, addToTransaction(changes), changes, keySource);
    }

    /** Like addChanges, and may also change the files and columns of an external table. */
    public void addRefreshChanges(List<? extends Change> changes) {
        addToTransaction(changes);
    }

    /** Returns the committed snapshot against which changes were validated. */
    private MetadataSnapshot addToTransaction(List<? extends Change> changes) {
        MetadataSnapshot snapshot =
                scopes.findScope().map(SnapshotScope::committedSnapshot).orElseGet(scopes::getUnfencedSnapshot);
        Supplier<MetadataSnapshot> changedSnapshot =
                () -> getTransaction().getPendingChanges().applyChanges(snapshot);
        MetadataSnapshot previousSnapshot = changedSnapshot.get();
        int firstIndex = getTransaction().getPendingChanges().getChanges().size();
        getTransaction()
                .getPendingChanges()
                .addChanges(
                        snapshot,
                        UnboundViews.bindBeforeRenames(
                                changedSnapshot, AccessDependencies.addPolicyDrops(changedSnapshot, changes)),
                        getActingRoles());
        scopes.refreshScope();

        if (prepared != null) {
            audit.recordChanges(
                    Objects.requireNonNull(prepared.getParsedStatement()),
                    firstIndex,
                    previousSnapshot,
                    changedSnapshot.get());
        } else {
            audit.recordMaintenance(changes, previousSnapshot, changedSnapshot.get(), firstIndex);
        }
        List<Integer> targetIds =
                changes.stream().map(ChangeTargets::getObjectId).toList();
        recordTables(snapshot, targetIds);
        scopes.findScope().ifPresent(scope -> recordTables(scope.getSnapshot(), targetIds));
        return snapshot;
    }

    public void addChange(Change change) {
        addChanges(List.of(change));
    }

    /** Makes the commit verify the conditions of change, which the statement omits because it would have no effect. */
    public void skipChange(Change change) {
        getTransaction().getPendingChanges().skipChange(getScope().committedSnapshot(), change, getActingRoles());
    }

    /** Makes the commit verify keys, whose values make the statement skip an object under IF [NOT] EXISTS. */
    public void skipObject(List<DefinitionKey> keys, boolean isTemporary) {
        getTransaction().getPendingChanges().skipObject(getScope().committedSnapshot(), keys, isTemporary);
    }

    /** Records a read that no plan makes. If readsRows is false, it is one of the columns of relation only. */
    public void recordRead(Relation relation, boolean readsRows) {
        recordRead(getScope().committedSnapshot(), relation.getId(), readsRows);
    }

    @Override
    public void recordRead(MetadataSnapshot committedSnapshot, int relationId, boolean readsRows) {
        if (!isDescribing()) {
            getTransaction().getPendingChanges().recordRead(this, committedSnapshot, relationId, readsRows);
        }
    }

    public int allocateObjectId() {
        return session.getCatalogCalls().allocateObjectId();
    }

    /** Adds rows to the transaction's buffer for table, so that many small inserts become one file per partition. */
    public void bufferRows(TableMetadata table, List<List<Object>> rows, @Nullable UpsertWriter upsertWriter) {
        Map<Integer, InsertBuffer> buffers =
                getTransaction().getPendingChanges().getInsertBuffers();
        InsertBuffer emptyBuffer =
                new InsertBuffer(table, scopes.findScope().orElseThrow().committedSnapshot(), upsertWriter);
        InsertBuffer previous = buffers.get(table.getId());
        if (previous != null
                && !(previous.getTable().getColumns().equals(table.getColumns())
                        && previous.getTable().getHeader().equals(table.getHeader())
                        && PrimaryKey.of(previous.getTable()).equals(PrimaryKey.of(table))
                        && previous.getAssignedColumnIds().equals(emptyBuffer.getAssignedColumnIds()))) {
            flushRows();
        }
        recordTables(scopes.findScope().orElseThrow().getSnapshot(), List.of(table.getId()));
        InsertBuffer buffer = buffers.computeIfAbsent(table.getId(), _ -> emptyBuffer);
        if (getTransaction().isBlock() && upsertWriter == null) {
            session.getServices()
                    .writePath()
                    .checkBufferedKeys(this, scopes.findScope().orElseThrow(), buffer, rows);
        } else if (upsertWriter == null) {
            buffer.deferKeyCheck(rows);
        }
        rows.forEach(buffer::addRow);
        if (buffers.values().stream().mapToLong(InsertBuffer::getByteCount).sum() > MAX_BUFFERED_BYTES
                || session.isOverMemoryQuota()) {
            flushRows();
        }
    }

    /** Waits until the session's thread may compute a further batch beside the reads of other roles. */
    public void admitLongStep() {
        session.getThrottle().admitStep();
    }

    /** Writes the transaction's buffered rows to files. */
    public void flushRows() {
        PendingChanges pending = getTransaction().getPendingChanges();
        for (InsertBuffer buffer : isFlushing
                ? List.<InsertBuffer>of()
                : List.copyOf(pending.getInsertBuffers().values())) {
            MetadataRepairWait.callWithRetries(session, () -> {
                pending.flushBuffer(buffer, () -> writeBuffer(buffer));
                return true;
            });
        }
    }

    private void writeBuffer(InsertBuffer buffer) {
        if (buffer.getConflictAction() instanceof UpsertWriter upsertWriter) {
            StatementContext context = new StatementContext(session, text, Parameters.NONE);
            context.trackedQuery = getTrackedQuery();
            context.isFlushing = true;
            upsertWriter.writeRows(context, buffer);
            scopes.rebaseScope(context.getScope().committedSnapshot());
        } else {
            session.getServices().writePath().appendRows(this, buffer);
        }
    }

    /** Enters the statement into the query history on the first call. One without text is not listed there. */
    @Override
    public TrackedQuery getTrackedQuery() {
        if (trackedQuery == null) {
            trackedQuery = session.getServices()
                    .history()
                    .startQuery(session.getSettings().getValue(Setting.SESSION_AUTHORIZATION), text);
            trackedQuery.updateInfo(info -> info.setRoleId(session.getRoleId())
                    .setResourceGroup(session.getResourceGroup().name())
                    .setProcessId(
                            text.isEmpty()
                                    ? QueryHistory.UNLISTED_PROCESS_ID
                                    : session.getChannel().getProcessId()));
            trackedQuery.updateRecord(
                    record -> record.setRoleName(session.getSettings().getRoleName())
                            .setClientAddress(session.getChannel().getClientAddress())
                            .setApplicationName(QueryHistory.truncateText(
                                    session.getSettings().getValue(Setting.APPLICATION_NAME))));
        }
        return trackedQuery;
    }

    /** Returns nothing if the statement has not been analyzed. */
    Optional<List<DataType>> getInferredTypes() {
        return scopes.findScope().map(current -> current.analyzer().getParameterTypes());
    }

    /** Returns a context without a snapshot, which takes over the statement's row of the query history. */
    StatementContext createCommitContext() {
        StatementContext context = new StatementContext(session, text, Parameters.NONE);
        context.trackedQuery = trackedQuery;
        trackedQuery = null;
        return context;
    }

    boolean isTracked() {
        return trackedQuery != null;
    }

    @Override
    public boolean isExplained() {
        ParsedStatement parsed = prepared == null ? null : prepared.getParsedStatement();
        return isWithinExplain || (parsed != null && parsed.statement() instanceof Statement.Explain);
    }

    @Override
    public boolean recordPlanning() {
        return prepared != null && prepared.recordPlanning();
    }

    @Override
    public void recordTables(MetadataSnapshot snapshot, Collection<Integer> objectIds) {
        getTrackedQuery()
                .updateRecord(record -> objectIds.stream()
                        .flatMap(objectId -> snapshot.findRelation(objectId).stream())
                        .map(relation -> snapshot.getSchemaName(relation) + "." + relation.getName())
                        .filter(name -> record.getTableNamesCount() < MAX_RECORDED_TABLE_COUNT
                                && !record.getTableNamesList().contains(name))
                        .forEach(record::addTableNames));
    }

    public void finishStatement(@Nullable Throwable error) {
        if (error instanceof NyalaException exception) {
            audit.recordError(exception);
        }
        if (trackedQuery != null) {
            trackedQuery.finishQuery(error == null ? null : NyalaException.from(error));
            trackedQuery = null;
        }
    }

    /** Without a scope, the only changes are the files of buffered rows. */
    private ActingRoles getActingRoles() {
        return scopes.findScope()
                .map(scope -> new ActingRoles(
                        session.getRoleId(), scope.catalog().getRole().id()))
                .orElse(ActingRoles.NONE);
    }

    @Override
    public void updateInfo(Consumer<QueryInfo.Builder> update) {
        if (!isDescribing()) {
            getTrackedQuery().updateInfo(update);
        }
    }
}
