package io.nyala.coordinator.session;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.driver.Cancellation;
import io.nyala.coordinator.driver.QuerySession;
import io.nyala.coordinator.label.AcknowledgedLabels;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.transaction.CatalogCalls;
import io.nyala.coordinator.transaction.CommitClients;
import io.nyala.coordinator.transaction.Committer;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.Producer;
import io.nyala.coordinator.transaction.TemporarySchema;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one client, and the boundaries of its transactions. */
public final class Session implements QuerySession {
    private final SessionServices services;
    private final Function<Statement, Command> commandFactory;
    private final int roleId;
    private final ClientChannel channel;
    private final SessionSettings settings;
    private final SessionFence fence;
    private final CatalogCalls catalogCalls;
    private final Committer committer;
    private final SessionMemory memory;
    private final TemporarySchema temporarySchema;
    private final Cancellation cancellation = new Cancellation();
    private final StatementRegistry statements = new StatementRegistry();
    private final PortalRegistry portals = new PortalRegistry();
    private final RequestThrottle throttle = new RequestThrottle(this);
    private final MemoryWaiter memoryWaiter = new MemoryWaiter(this);
    private ResourceGroup resourceGroup = ResourceGroup.NONE;
    /** The metadata version from which resourceGroup was resolved, or Long.MAX_VALUE if no later version may replace it. */
    private long resourceGroupVersion = Long.MAX_VALUE;

    private @Nullable Transaction transaction;
    private @Nullable StatementContext uncommittedStatement;
    private @Nullable NyalaException lastDenial;

    /** Whether a commit may have been sent since the last statement began or was parsed. */
    private boolean isCommitUnreported;

    /** When the last message that names a statement arrived: the value of statement_timestamp, and of now in a new transaction. */
    private long statementMicros = Transaction.getNowMicros();

    Session(
            SessionServices services,
            Function<Statement, Command> commandFactory,
            Role role,
            Map<String, String> startupSettings,
            ClientChannel channel) {
        this.services = services;
        this.commandFactory = commandFactory;
        this.channel = channel;
        roleId = role.id();
        temporarySchema = new TemporarySchema(services.metadata());
        memory = new SessionMemory(services.memory(), memoryWaiter);
        settings = new SessionSettings(role.name(), role.superuser(), startupSettings);
        fence = new SessionFence(services.metadata(), settings, roleId);
        catalogCalls = new CatalogCalls(
                services.metadata(),
                () -> settings.isEnabled(Setting.SYNC_MODE),
                cancellation::checkNotCancelled,
                System::nanoTime);
        committer = new Committer(
                services.metadata(),
                catalogCalls,
                new CommitClients(channel, cancellation::checkNotCancelled),
                settings,
                temporarySchema,
                new AcknowledgedLabels(settings),
                services.auditLog());
    }

    @Override
    public int getRoleId() {
        return roleId;
    }

    /** Returns false if denial is the object of the previous call. */
    boolean replaceLastDenial(NyalaException denial) {
        boolean isNew = !denial.equals(lastDenial);
        lastDenial = denial;
        return isNew;
    }

    /** Returns the group of the session's user when the current statement began. */
    public ResourceGroup getResourceGroup() {
        return resourceGroup;
    }

    /** For an internal session, which begins no statement. */
    public void setResourceGroup(ResourceGroup group) {
        resourceGroup = group;
    }

    @Override
    public SessionSettings getSettings() {
        return settings;
    }

    /** Throws if the statement has a name and the worker's sessions retain too much. */
    public void addStatement(String statementName, PreparedStatement statement) {
        if (!statementName.isEmpty() && !statement.isShortTransactionEnd() && isOverMemoryQuota()) {
            throw new NyalaException(
                            SqlState.OUT_OF_MEMORY,
                            "out of memory: the prepared statements of this worker's sessions exceed their quota")
                    .withHint("Deallocate prepared statements that are no longer needed.");
        }
        statements.addStatement(statementName, statement);
    }

    /** Precedes the creation of a temporary relation. Throws if the worker's sessions retain too much. */
    public void prepareTemporarySchema() {
        if (isOverMemoryQuota()) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: the temporary relations and prepared statements of this worker's sessions exceed their quota");
        }
        getTransaction().getPendingChanges().createTemporarySchema();
    }

    public void checkSavepointQuota() {
        memory.checkSavepointQuota(getTransaction());
    }

    @Override
    public TemporarySchema getTemporarySchema() {
        return temporarySchema;
    }

    public StatementRegistry getStatements() {
        return statements;
    }

    public PortalRegistry getPortals() {
        return portals;
    }

    @Override
    public Cancellation getCancellation() {
        return cancellation;
    }

    public ClientChannel getChannel() {
        return channel;
    }

    @Override
    public CatalogCalls getCatalogCalls() {
        return catalogCalls;
    }

    public SessionServices getServices() {
        return services;
    }

    public Command createCommand(Statement statement) {
        return commandFactory.apply(statement);
    }

    /** Returns the current transaction, starting an implicit one if there is none. */
    public Transaction getTransaction() {
        if (transaction == null) {
            transaction = new Transaction(
                    services.metadata(), settings, temporarySchema, new Producer(settings, roleId), statementMicros);
        }
        return transaction;
    }

    /** Ends the transaction, also if the commit fails. Cancellation has no effect once the commit has been sent. */
    public void commitTransaction(StatementContext statement) {
        Transaction current = getTransaction();
        StatementContext context = statement.createCommitContext();
        throttle.releaseSlot();
        try {
            if (current.hasChanges()) {
                cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT), resourceGroup);
                context.getTrackedQuery();
            }
            if (current.getLabels().hasPermanentWrite()) {
                current.getProducer()
                        .createRecord(services.metadata().getSnapshot())
                        .ifPresent(current.getSequenceRecords()::add);
            }
            services.writePath().commitChanges(context);
            settings.clearLocalValues();
            if (!current.getSequenceRecords().isEmpty()) {
                current.getProducer().resetSequence();
            }
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            NyalaException error = qualifyError(NyalaException.from(e));
            context.finishStatement(error);
            current.getWriteQueryIds().forEach(queryId -> services.history().recordTransactionEnd(queryId, error));
            rollbackTransaction();
            throw e;
        }
        committer.acknowledgedLabels().recordSuccess(current.getLabels());
        context.finishStatement(null);
        current.getWriteQueryIds().forEach(queryId -> services.history().recordTransactionEnd(queryId, null));
        transaction = null;
        portals.finishTransaction(true);
    }

    /** Sends the transaction, whose rows are written and checked. rebaser is as in Committer.commitTransaction. */
    public Optional<CommitResult> sendCommit(Consumer<List<Change>> rebaser) {
        Transaction current = getTransaction();
        isCommitUnreported = !current.getWriteQueryIds().isEmpty();
        Optional<CommitResult> result = committer.commitTransaction(current, rebaser);
        result.ifPresent(this::recordCommit);
        return result;
    }

    /** Checks the keys of the buffered rows for which no statement has, as part of the last statement. */
    public void checkDeferredKeys() {
        StatementContext context = new StatementContext(this, "", Parameters.NONE);
        try {
            for (InsertBuffer buffer :
                    getTransaction().getPendingChanges().getInsertBuffers().values()) {
                List<List<Object>> rows = buffer.takeUncheckedRows();
                if (!rows.isEmpty()) {
                    cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT), resourceGroup);
                    services.writePath()
                            .checkBufferedKeys(context, context.getScopes().planFenced(scope -> scope), buffer, rows);
                }
            }
        } catch (NyalaException e) {
            Optional.ofNullable(uncommittedStatement).ifPresent(statement -> statement.finishStatement(e));
            throw e;
        } finally {
            cancellation.finishStatement();
            context.finishStatement(null);
        }
    }

    /** Records that another session may send a commit with this one's rows. The result reverts that, once the commit has failed without effect. */
    public Runnable markCommitUnreported() {
        boolean wasUnreported = isCommitUnreported;
        isCommitUnreported = true;
        return () -> isCommitUnreported = wasUnreported;
    }

    /** Commits as part of the last statement, whose row of the query history then has the commit's time and outcome. */
    public void commitImplicitly() {
        StatementContext statement = Objects.requireNonNullElseGet(
                uncommittedStatement, () -> new StatementContext(this, "", Parameters.NONE));
        uncommittedStatement = null;
        commitTransaction(statement);
    }

    /** Ends the row of statement in the query history, unless an implicit commit may follow. */
    void recordSuccess(StatementContext statement) {
        finishUncommittedStatement();
        if (statement.isTracked()
                && transaction != null
                && !transaction.isBlock()
                && !transaction.getWriteQueryIds().isEmpty()) {
            uncommittedStatement = statement;
        } else {
            statement.finishStatement(null);
        }
    }

    private void finishUncommittedStatement() {
        if (uncommittedStatement != null) {
            uncommittedStatement.finishStatement(null);
            uncommittedStatement = null;
        }
    }

    /** A transaction block lasts until its ROLLBACK. */
    void failTransaction() {
        if (transaction != null && transaction.isBlock()) {
            committer.acknowledgedLabels().recordFailure(transaction.getLabels());
            transaction.markFailed();
        } else {
            rollbackTransaction();
        }
    }

    public void rollbackTransaction() {
        finishUncommittedStatement();
        if (transaction != null) {
            transaction.getWriteQueryIds().forEach(queryId -> services.history().recordTransactionEnd(queryId, null));
            committer.acknowledgedLabels().recordFailure(transaction.getLabels());
            transaction.rollback();
            transaction = null;
        }
        portals.finishTransaction(false);
    }

    public void addSavepoint(String name) {
        getTransaction().addSavepoint(name, portals.getNextSequence());
    }

    public void rollbackToSavepoint(String name) {
        portals.closePortalsFrom(getTransaction().rollbackToSavepoint(name));
    }

    public void sendNotice(Notice notice) {
        String threshold = settings.getValue(Setting.CLIENT_MIN_MESSAGES);
        if (!threshold.equals("error")
                && (!threshold.equals("warning") || notice.severity() == Notice.Severity.WARNING)) {
            channel.sendNotice(notice);
            if (transaction != null) {
                transaction.recordNotice();
            }
        }
    }

    /** Throws if statement may not run now, and otherwise makes it cancellable. */
    void beginStatement(Statement statement) {
        PreparedStatement.checkRunnable(statement, getTransaction());
        finishUncommittedStatement();
        isCommitUnreported = false;
        catalogCalls.beginStatement();
        // No limit may keep a superuser from changing that limit.
        boolean isExempt = statement instanceof Statement.ResourceGroupStatement;
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        resourceGroup = isExempt ? ResourceGroup.NONE : ResourceGroup.resolveForRole(snapshot, roleId);
        resourceGroupVersion = isExempt ? Long.MAX_VALUE : snapshot.getVersion();
        cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT), resourceGroup);
    }

    /** Applies to the current statement a change of its group that this worker had not received when the statement began. */
    void refreshResourceGroup(MetadataSnapshot fencedSnapshot) {
        if (fencedSnapshot.getVersion() > resourceGroupVersion) {
            resourceGroupVersion = fencedSnapshot.getVersion();
            ResourceGroup group = ResourceGroup.resolveForRole(fencedSnapshot, roleId);
            if (!group.equals(resourceGroup)) {
                resourceGroup = group;
                cancellation.replaceTimeout(settings.getMillis(Setting.STATEMENT_TIMEOUT), group);
            }
        }
    }

    /** @param portal null if the statement that has just succeeded cannot be executed again */
    void finishStatement(@Nullable StatementPortal portal) {
        portals.expireDescriptions();
        if (transaction != null) {
            transaction.finishStatement(portal == null ? null : portal::executeAgain);
        }
    }

    @Nullable
    Transaction findTransaction() {
        return transaction;
    }

    void recordStatementTime() {
        statementMicros = Transaction.getNowMicros();
    }

    NyalaException qualifyError(NyalaException error) {
        return isCommitUnreported ? CatalogCalls.qualifyLocalFailure(error) : error;
    }

    SessionMemory getMemory() {
        return memory;
    }

    MemoryWaiter getMemoryWaiter() {
        return memoryWaiter;
    }

    boolean isOverMemoryQuota() {
        updateRetainedBytes();
        return memory.isOverQuota();
    }

    @Override
    public void prepareWait() {
        fence.discardPoll();
        throttle.releaseSlot();
    }

    /** Makes the session's later snapshots include the commit of metadataVersion. */
    public void recordVersion(long metadataVersion) {
        fence.recordVersion(metadataVersion);
    }

    SessionFence getFence() {
        return fence;
    }

    CatalogView createCatalogView(MetadataSnapshot committedSnapshot) {
        return createCommittedView(getTransaction().getPendingChanges().applyChanges(committedSnapshot));
    }

    void checkRoleExists() {
        MetadataSnapshot snapshot = getServices().metadata().getSnapshot();
        try {
            createCommittedView(snapshot);
        } catch (NyalaException _) {
            // The transaction may have created the role. Its changes are applied only now, since they can conflict.
            createCatalogView(snapshot);
        }
    }

    /** Unlike createCatalogView, adds neither the transaction's changes nor the temporary relations to snapshot. */
    CatalogView createCommittedView(MetadataSnapshot snapshot) {
        return new CatalogView(
                snapshot,
                roleId,
                new CatalogView.Environment(
                        settings,
                        channel.getProcessId(),
                        services.membership(),
                        services.fileStore(),
                        services.derivedData(),
                        services.history()));
    }

    long getStatementMicros() {
        return statementMicros;
    }

    private void recordCommit(CommitResult result) {
        fence.recordVersion(result.version());
        if (result.duplicateLabel()) {
            sendNotice(Notice.ofInformation("the %s has already been committed, skipping this transaction"
                    .formatted(getTransaction().getSequenceRecords().isEmpty() ? "load label" : "producer sequence")));
        }
    }

    /** The memory of the syntax tree stays reserved until the request ends or the next text is parsed. */
    List<ParsedStatement> parseStatements(String sql) {
        isCommitUnreported = false;
        throttle.admitText(sql);
        memory.reserveStatement(sql);
        return SqlParser.parseStatements(sql);
    }

    /** Waits for grant, also before a statement has begun, until a cancellation or the statement timeout. */
    void awaitGrant(CompletableFuture<Void> grant) {
        cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT), resourceGroup);
        cancellation.awaitResult(grant);
    }

    RequestThrottle getThrottle() {
        return throttle;
    }

    void updateRetainedBytes() {
        memory.setRetainedBytes(
                statements.getRetainedBytes() + portals.getRetainedBytes() + temporarySchema.getRetainedBytes(),
                transaction);
    }
}
