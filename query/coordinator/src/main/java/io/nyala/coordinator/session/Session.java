package io.nyala.coordinator.session;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.client.Portal;
import io.nyala.coordinator.client.StatementDescription;
import io.nyala.coordinator.format.PgValueFormat;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.state.TemporaryRelations;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.rpc.Registration;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state of one client, and the boundaries of its transactions. */
public final class Session implements ClientSession {
    private final SessionServices services;
    private final Function<Statement, Command> commandFactory;
    private final int roleId;
    private final ClientChannel channel;
    private final SessionSettings settings;
    private final SessionFence fence;
    private final CatalogCalls catalogCalls;
    private final CommitClients commitClients;
    private final SessionMemory memory;
    private final SessionActivity activity;
    private final Registration activityRegistration;
    private final TemporarySchema temporarySchema;
    private final Cancellation cancellation = new Cancellation();
    private final StatementRegistry statements = new StatementRegistry();
    private final PortalRegistry portals = new PortalRegistry();
    private @Nullable Transaction transaction;

    /** Whether a commit may have been sent since the last statement began or was parsed. */
    private boolean isCommitUnreported;

    /** When the last message that names a statement arrived: the value of statement_timestamp, and of now in a new transaction. */
    private long statementMicros = getNowMicros();

    public Session(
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
        memory = new SessionMemory(services.memory());
        settings = new SessionSettings(role.name(), role.superuser(), startupSettings);
        fence = new SessionFence(services.metadata(), settings, roleId);
        catalogCalls = new CatalogCalls(
                services.metadata(),
                () -> settings.isEnabled(Setting.SYNC_MODE),
                cancellation::checkNotCancelled,
                System::nanoTime);
        commitClients = new CommitClients(channel, cancellation::checkNotCancelled);
        activity = new SessionActivity(role, channel);
        activityRegistration = services.history().addSession(channel.getProcessId(), activity);
    }

    @Override
    public List<Portal> openScript(String sql) {
        statements.removeStatement("");
        portals.closePortal("");
        statementMicros = getNowMicros();
        List<StatementPortal> scriptPortals = parseStatements(sql).stream()
                .map(parsed -> new StatementPortal(
                        this, new PreparedStatement(parsed, List.of()), Parameters.NONE, ResultFormats.TEXT))
                .toList();
        portals.setScriptPortals(scriptPortals);
        getTransaction().addStatements(scriptPortals.size());
        return List.copyOf(scriptPortals);
    }

    @Override
    public void prepareStatement(String statementName, String sql, List<DataType> declaredTypes) {
        statementMicros = getNowMicros();
        if (statementName.isEmpty()) {
            statements.removeStatement("");
        }
        List<ParsedStatement> parsed = parseStatements(sql);
        if (parsed.size() > 1) {
            throw new NyalaException(
                    SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        PreparedStatement statement = new PreparedStatement(parsed.isEmpty() ? null : parsed.getFirst(), declaredTypes);
        if (!parsed.isEmpty()) {
            statement.retainOnlyText(sql);
        }
        checkTransactionUsable(statement);
        if (!statementName.isEmpty()) {
            statement.getDescription(this);
        }
        addStatement(statementName, statement);
    }

    @Override
    public List<DataType> getParameterTypes(String statementName) {
        statementMicros = getNowMicros();
        return statements.getStatement(statementName).getParameterTypes(this);
    }

    @Override
    public StatementDescription describeStatement(String statementName) {
        statementMicros = getNowMicros();
        PreparedStatement statement = statements.getStatement(statementName);
        StatementDescription description = statement.getDescription(this);
        if (description.columns() != null) {
            checkTransactionUsable(statement);
        }
        return description;
    }

    @Override
    public void closeStatement(String statementName) {
        statements.removeStatement(statementName);
    }

    @Override
    public void bindPortal(String portalName, String statementName, List<Object> values, ResultFormats formats) {
        PreparedStatement statement = statements.getStatement(statementName);
        List<DataType> types = statement.getParameterTypes(this);
        List<Literal> literals = IntStream.range(0, types.size())
                .mapToObj(index -> new Literal(values.get(index), types.get(index)))
                .toList();
        getTransaction().addStatements(1);
        checkTransactionUsable(statement);
        StatementPortal portal = new StatementPortal(this, statement, new Parameters.Bound(literals), formats);
        portals.addPortal(portalName, portal, false);
        if (portal.isQuery()) {
            portal.describeColumns();
        }
    }

    @Override
    public Portal getPortal(String portalName) {
        return portals.getPortal(portalName);
    }

    @Override
    public void closePortal(String portalName) {
        portals.closePortal(portalName);
    }

    @Override
    public void commitImplicitTransaction() {
        if (transaction != null && !transaction.isBlock()) {
            StatementRetry.commitWithRetries(this);
        }
        finishRequest();
    }

    @Override
    public void recordFlush() {
        portals.expireDescriptions();
        if (transaction != null && transaction.hasChanges()) {
            transaction.addStatements(1);
        }
    }

    @Override
    public void failTransaction() {
        if (transaction != null && transaction.isBlock()) {
            transaction.markFailed();
        } else {
            rollbackTransaction();
        }
        finishRequest();
    }

    @Override
    public NyalaException qualifyError(NyalaException error) {
        return isCommitUnreported ? CatalogCalls.qualifyLocalFailure(error) : error;
    }

    @Override
    public long getIdleTimeoutMillis() {
        return transaction != null && transaction.isBlock()
                ? settings.getMillis(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT)
                : 0;
    }

    @Override
    public TransactionStatus getTransactionStatus() {
        if (transaction == null || !transaction.isBlock()) {
            return TransactionStatus.IDLE;
        }
        return transaction.isFailed() ? TransactionStatus.FAILED : TransactionStatus.IN_TRANSACTION;
    }

    @Override
    public Map<String, String> drainChangedSettings() {
        return settings.drainChangedValues();
    }

    @Override
    public PgValueFormat getValueFormat() {
        SessionFunctions functions =
                (name, arguments) -> createCatalogView(awaitSnapshot()).invokeFunction(name, arguments);
        return new PgValueFormat(new EvaluationContext(
                settings.getZone(), getTransaction().getStartMicros(), statementMicros, functions));
    }

    @Override
    public long getStatementTimeoutMillis() {
        return settings.getMillis(Setting.STATEMENT_TIMEOUT);
    }

    @Override
    public void cancelStatement() {
        cancellation.cancelStatement("user request");
    }

    @Override
    public void cancelSession(NyalaException reason) {
        cancellation.cancelSession(reason);
    }

    @Override
    public void close() {
        activityRegistration.close();
        rollbackTransaction();
        portals.closeAll();
        temporarySchema.replaceRelations(TemporaryRelations.EMPTY);
        finishRequest();
        memory.close();
    }

    public int getRoleId() {
        return roleId;
    }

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
        getTransaction().createTemporarySchema();
    }

    public void checkSavepointQuota() {
        memory.checkSavepointQuota(getTransaction());
    }

    public TemporarySchema getTemporarySchema() {
        return temporarySchema;
    }

    public StatementRegistry getStatements() {
        return statements;
    }

    public PortalRegistry getPortals() {
        return portals;
    }

    public Cancellation getCancellation() {
        return cancellation;
    }

    public ClientChannel getChannel() {
        return channel;
    }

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
                    services.metadata(), commitClients, settings, portals, temporarySchema, statementMicros);
        }
        return transaction;
    }

    /** Ends the transaction, also if the commit fails. Cancellation has no effect once the commit has been sent. */
    public void commitTransaction() {
        Transaction current = getTransaction();
        StatementContext context = new StatementContext(this, "COMMIT", Parameters.NONE);
        try {
            if (current.hasChanges()) {
                cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT));
                context.getTrackedQuery();
                context.flushRows();
            }
            CompactionReversal reversal = CompactionReversal.writeCopies(context);
            isCommitUnreported = !current.getWriteQueryIds().isEmpty();
            current.commit(catalogCalls, reversal).ifPresent(this::recordCommit);
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            NyalaException error = qualifyError(NyalaException.from(e));
            context.finishStatement(error);
            current.getWriteQueryIds().forEach(queryId -> services.history().recordCommitFailure(queryId, error));
            rollbackTransaction();
            throw e;
        }
        context.finishStatement(null);
        transaction = null;
        portals.finishTransaction(true);
    }

    public void rollbackTransaction() {
        if (transaction != null) {
            transaction.rollback();
            transaction = null;
        }
        portals.finishTransaction(false);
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
        isCommitUnreported = false;
        catalogCalls.beginStatement();
        cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT));
    }

    /** @param portal null if the statement that has just succeeded cannot be executed again */
    void finishStatement(@Nullable StatementPortal portal) {
        portals.expireDescriptions();
        if (transaction != null) {
            transaction.finishStatement(portal);
        }
    }

    /** Throws if pinnedSnapshot grants this session anything that has been revoked in currentSnapshot. */
    void checkPrivilegesUnchanged(MetadataSnapshot pinnedSnapshot, MetadataSnapshot currentSnapshot) {
        if (pinnedSnapshot.getVersion() < currentSnapshot.getVersion()
                && Revocations.hasLostPrivilege(roleId, pinnedSnapshot, currentSnapshot)) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of privileges");
        }
    }

    SessionMemory getMemory() {
        return memory;
    }

    boolean isOverMemoryQuota() {
        updateRetainedBytes();
        return memory.isOverQuota();
    }

    SessionFence getFence() {
        return fence;
    }

    /** Returns the snapshot that a statement of the current request would read. */
    private MetadataSnapshot awaitSnapshot() {
        MetadataSnapshot snapshot = getTransaction().getPinnedSnapshot();
        if (snapshot == null) {
            snapshot = Futures.awaitResult(
                    getFence().requestSnapshot(getChannel().getRequestNanos()), cancellation::checkNotCancelled);
            getFence().recordVersion(snapshot.getVersion());
            getTransaction().recordSnapshot(snapshot, statementMicros);
        }
        return snapshot;
    }

    CatalogView createCatalogView(MetadataSnapshot committedSnapshot) {
        return createCommittedView(getTransaction().applyChanges(committedSnapshot));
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
                        services.history()));
    }

    long getStatementMicros() {
        return statementMicros;
    }

    static long getNowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    private void checkTransactionUsable(PreparedStatement statement) {
        ParsedStatement parsed = statement.getParsedStatement();
        if (parsed != null) {
            PreparedStatement.checkRunnable(parsed.statement(), getTransaction());
        }
    }

    private void recordCommit(CommitResult result) {
        fence.recordVersion(result.version());
        if (result.duplicateLabel()) {
            sendNotice(Notice.ofInformation("the load label has already been committed, skipping this transaction"));
        }
    }

    /** The memory of the syntax tree stays reserved until the request ends or the next text is parsed. */
    private List<ParsedStatement> parseStatements(String sql) {
        isCommitUnreported = false;
        memory.reserveStatement(sql, grant -> {
            cancellation.beginStatement(settings.getMillis(Setting.STATEMENT_TIMEOUT));
            cancellation.awaitResult(grant);
        });
        return SqlParser.parseStatements(sql);
    }

    private void updateRetainedBytes() {
        memory.setRetainedBytes(
                statements.getRetainedBytes() + portals.getRetainedBytes() + temporarySchema.getRetainedBytes(),
                transaction);
    }

    private void finishRequest() {
        activity.setStatus(getTransactionStatus());
        memory.releaseStatement();
        updateRetainedBytes();
        portals.setScriptPortals(List.of());
        portals.expireDescriptions();
        cancellation.finishRequest();
    }
}
