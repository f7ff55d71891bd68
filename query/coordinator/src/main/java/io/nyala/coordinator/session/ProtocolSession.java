package io.nyala.coordinator.session;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.Portal;
import io.nyala.coordinator.client.StatementDescription;
import io.nyala.coordinator.format.PgValueFormat;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.state.TemporaryRelations;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.rpc.Registration;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Applies the requests of a client's protocol to its Session. Confined to the session's thread, except for cancellation. */
public final class ProtocolSession implements ClientSession {
    private final Session session;
    private final StatementRegistry statements;
    private final PortalRegistry portals;
    private final SessionActivity activity;
    private final Registration activityRegistration;

    public ProtocolSession(
            SessionServices services,
            Function<Statement, Command> commandFactory,
            Role role,
            Map<String, String> startupSettings,
            ClientChannel channel) {
        session = new Session(services, commandFactory, role, startupSettings, channel);
        statements = session.getStatements();
        portals = session.getPortals();
        activity = new SessionActivity(role, channel);
        activityRegistration = services.history().addSession(channel.getProcessId(), activity);
    }

    @Override
    public List<Portal> openScript(String sql) {
        statements.removeStatement("");
        portals.closePortal("");
        session.recordStatementTime();
        List<StatementPortal> scriptPortals = session.parseStatements(sql).stream()
                .map(parsed -> new StatementPortal(
                        session, new PreparedStatement(parsed, List.of()), Parameters.NONE, ResultFormats.TEXT))
                .toList();
        portals.setScriptPortals(scriptPortals);
        session.getTransaction().addStatements(scriptPortals.size());
        return List.copyOf(scriptPortals);
    }

    @Override
    public void prepareStatement(String statementName, String sql, List<DataType> declaredTypes) {
        session.recordStatementTime();
        if (statementName.isEmpty()) {
            statements.removeStatement("");
        }
        List<ParsedStatement> parsed = session.parseStatements(sql);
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
            statement.getDescription(session);
        }
        session.addStatement(statementName, statement);
    }

    @Override
    public List<DataType> getParameterTypes(String statementName) {
        session.recordStatementTime();
        return statements.getStatement(statementName).getParameterTypes(session);
    }

    @Override
    public StatementDescription describeStatement(String statementName) {
        session.recordStatementTime();
        PreparedStatement statement = statements.getStatement(statementName);
        StatementDescription description = statement.getDescription(session);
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
        List<DataType> types = statement.getParameterTypes(session);
        List<Literal> literals = IntStream.range(0, types.size())
                .mapToObj(index -> new Literal(values.get(index), types.get(index)))
                .toList();
        session.getTransaction().addStatements(1);
        checkTransactionUsable(statement);
        StatementPortal portal = new StatementPortal(session, statement, new Parameters.Bound(literals), formats);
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
        Transaction transaction = session.findTransaction();
        if (transaction != null && !transaction.isBlock()) {
            StatementRetry.commitWithRetries(session);
        }
        finishRequest();
    }

    @Override
    public void recordFlush() {
        portals.expireDescriptions();
        Transaction transaction = session.findTransaction();
        if (transaction != null && transaction.hasChanges()) {
            transaction.addStatements(1);
            session.checkDeferredKeys();
        }
    }

    @Override
    public void failTransaction() {
        session.failTransaction();
        finishRequest();
    }

    @Override
    public NyalaException qualifyError(NyalaException error) {
        return session.qualifyError(error);
    }

    @Override
    public long getIdleTimeoutMillis() {
        Transaction transaction = session.findTransaction();
        return transaction != null && transaction.isBlock()
                ? session.getSettings().getMillis(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT)
                : 0;
    }

    @Override
    public TransactionStatus getTransactionStatus() {
        Transaction transaction = session.findTransaction();
        if (transaction == null || !transaction.isBlock()) {
            return TransactionStatus.IDLE;
        }
        return transaction.isFailed() ? TransactionStatus.FAILED : TransactionStatus.IN_TRANSACTION;
    }

    @Override
    public Map<String, String> drainChangedSettings() {
        return session.getSettings().drainChangedValues();
    }

    @Override
    public PgValueFormat getValueFormat() {
        SessionFunctions functions = (name, arguments) -> {
            try {
                return session.createCatalogView(awaitSnapshot()).invokeFunction(name, arguments);
            } catch (NyalaException e) {
                // At Bind no statement has begun that would record a denial.
                new StatementContext(session, "", Parameters.NONE).finishStatement(e);
                throw e;
            }
        };
        return new PgValueFormat(new EvaluationContext(
                session.getSettings().getZone(),
                session.getTransaction().getStartMicros(),
                session.getStatementMicros(),
                functions));
    }

    @Override
    public long getStatementTimeoutMillis() {
        return session.getSettings().getMillis(Setting.STATEMENT_TIMEOUT);
    }

    @Override
    public void cancelStatement() {
        session.getCancellation().cancelStatement("user request");
    }

    @Override
    public void cancelSession(NyalaException reason) {
        session.getCancellation().cancelSession(reason);
    }

    @Override
    public void close() {
        activityRegistration.close();
        session.rollbackTransaction();
        portals.closeAll();
        session.getTemporarySchema().replaceRelations(TemporaryRelations.EMPTY);
        finishRequest();
        session.getMemory().close();
    }

    public Session getSession() {
        return session;
    }

    /** Returns the snapshot that a statement of the current request would read. */
    private MetadataSnapshot awaitSnapshot() {
        MetadataSnapshot snapshot = session.getTransaction().getPinnedSnapshot();
        if (snapshot == null) {
            snapshot = Futures.awaitResult(
                    session.getFence().requestSnapshot(session.getChannel().getRequestNanos()),
                    session.getCancellation()::checkNotCancelled);
            session.getFence().recordVersion(snapshot.getVersion());
            session.getTransaction().recordSnapshot(snapshot, session.getStatementMicros());
        }
        return snapshot;
    }

    private void checkTransactionUsable(PreparedStatement statement) {
        ParsedStatement parsed = statement.getParsedStatement();
        if (parsed != null) {
            PreparedStatement.checkRunnable(parsed.statement(), session.getTransaction());
        }
    }

    private void finishRequest() {
        activity.setStatus(getTransactionStatus());
        session.getThrottle().releaseSlot();
        portals.discardPlans();
        session.getMemory().releaseStatement();
        session.updateRetainedBytes();
        portals.setScriptPortals(List.of());
        portals.expireDescriptions();
        session.getCancellation().finishRequest();
    }
}
