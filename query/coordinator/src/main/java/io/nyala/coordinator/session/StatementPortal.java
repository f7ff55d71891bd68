package io.nyala.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Portal;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.client.RowConsumer;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.function.ValueLimits;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.Batch;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A portal of the protocol, or a cursor. As in PostgreSQL, a query reads the snapshot of its Bind, and any other statement
 * that of its first Execute.
 */
public final class StatementPortal implements Portal {
    private static final int COLUMN_BYTES = 128;

    /** Stands for a query that has run, so that its syntax tree and its parameters do not live as long as its rows. */
    private static final ParsedStatement FETCH =
            SqlParser.parseStatements("FETCH ALL result").getFirst();

    private final Session session;
    private PreparedStatement prepared;
    private Parameters parameters;
    private long retainedBytes;
    private final ResultFormats formats;
    /** Null before the statement is described, and after it has run, which frees its plan. */
    private @Nullable Execution execution;

    private Optional<List<ResultColumn>> columns = Optional.empty();
    private @Nullable CommandResult result;
    /** True while the statement runs, and after it has failed. */
    private boolean isUnfinished;

    private record Execution(Command command, StatementContext context, long descriptionEpoch, long planBytes) {}

    public StatementPortal(Session session, PreparedStatement prepared, Parameters parameters, ResultFormats formats) {
        this.session = session;
        this.prepared = prepared;
        this.parameters = parameters;
        this.formats = formats;
        this.retainedBytes = prepared.getRetainedBytes()
                + (parameters instanceof Parameters.Bound bound
                        ? bound.values().stream()
                                .mapToLong(literal -> ValueLimits.estimateBytes(literal.value()))
                                .sum()
                        : 0);
    }

    @Override
    public boolean isEmptyStatement() {
        return prepared.getParsedStatement() == null;
    }

    @Override
    public Optional<List<ResultColumn>> describeColumns() {
        if (!isEmptyStatement() && result == null) {
            getExecution();
        }
        return columns;
    }

    @Override
    public ResultFormats getFormats() {
        return formats;
    }

    @Override
    public Optional<String> execute(long maxRowCount, RowConsumer rowConsumer) {
        if (result != null && columns.isEmpty()) {
            throw createNotRunnableError();
        }
        boolean isResumed = result != null;
        CommandResult currentResult = getResult();
        if (isResumed) {
            session.checkRoleExists();
        }
        long rowCount = 0;
        try (SendReservation _ = new SendReservation(session, currentResult.rows(), 0)) {
            for (Batch batch : currentResult.rows().readRows(maxRowCount)) {
                session.getCancellation().checkNotCancelled();
                rowConsumer.acceptRows(batch);
                rowCount += batch.rowCount();
            }
            rowConsumer.finishRows();
        } catch (RuntimeException | OutOfMemoryError e) {
            currentResult.rows().markFailed();
            throw e;
        }
        session.getCancellation().finishStatement();
        if (rowCount == maxRowCount) {
            return Optional.empty();
        }
        close();
        return Optional.of(currentResult.isCounted() ? currentResult.tag() + " " + rowCount : currentResult.tag());
    }

    /** Runs the statement on the first call. A statement that has failed is never run again. */
    public CommandResult getResult() {
        ParsedStatement parsed = requireNonNull(prepared.getParsedStatement());
        session.beginStatement(parsed.statement());
        if (isUnfinished) {
            throw createNotRunnableError();
        }
        if (result == null) {
            Execution current = getExecution();
            isUnfinished = true;
            result = runStep(current.context(), () -> executeCommand(current));
            session.recordSuccess(current.context());
            isUnfinished = false;
            execution = null;
            session.getMemory().releasePlan();
            session.finishStatement(columns.isEmpty() && StatementRetry.isRepeatable(parsed.statement()) ? this : null);
            if (columns.isPresent()) {
                prepared = new PreparedStatement(FETCH, List.of());
                parameters = Parameters.NONE;
                retainedBytes = prepared.getRetainedBytes()
                        + (long) COLUMN_BYTES * columns.get().size();
            }
        }
        return result;
    }

    boolean isQuery() {
        ParsedStatement parsed = prepared.getParsedStatement();
        return parsed != null && parsed.statement() instanceof Statement.Select;
    }

    /** Runs the statement in a new transaction. Returns whether its command tag is that of the first execution. */
    boolean executeAgain() {
        CommandResult repeated = new StatementPortal(session, prepared, parameters, formats).getResult();
        return repeated.tag().equals(requireNonNull(result).tag());
    }

    /** Leaves out the rows, which have a quota of their own. */
    long getRetainedBytes() {
        return retainedBytes + (execution == null ? 0 : execution.planBytes());
    }

    /** Frees a plan that is large enough to be charged. The context keeps its snapshot, on which Execute plans a query again. */
    void discardPlan() {
        Execution current = execution;
        if (current != null && current.planBytes() > 0 && !isUnfinished) {
            Command command = session.createCommand(
                    requireNonNull(prepared.getParsedStatement()).statement());
            execution = new Execution(command, current.context(), current.descriptionEpoch(), 0);
        }
    }

    long getFileBytes() {
        return result == null ? 0 : result.rows().getFileBytes();
    }

    /** Throws if the session must not keep a further portal. */
    void checkMemoryQuota() {
        if (session.isOverMemoryQuota()) {
            throw new NyalaException(
                            SqlState.OUT_OF_MEMORY,
                            "out of memory: the cursors, portals and prepared statements of this worker's sessions exceed their quota")
                    .withHint("Close cursors and deallocate prepared statements that are no longer needed.");
        }
    }

    /** Frees the rows that have not been read. */
    void close() {
        if (execution != null && !isUnfinished) {
            execution.context().finishStatement(null);
        }
        if (result != null) {
            result.rows().close();
            result = new CommandResult(result.tag(), result.isCounted(), RowSource.ofBatches(List.of()));
        }
    }

    private CommandResult executeCommand(Execution current) {
        Transaction transaction = session.getTransaction();
        CommandResult commandResult = current.command().execute(current.context());
        try {
            session.getPortals().checkFileBytes(commandResult.rows(), session.getResourceGroup());
            if (!transaction.isFailed()) {
                transaction.getLabels().hashSources(current.context().getRunner());
            }
            return commandResult;
        } catch (RuntimeException | Error e) {
            commandResult.rows().close();
            throw e;
        }
    }

    private Execution getExecution() {
        long epoch = session.getPortals().getDescriptionEpoch();
        Execution previous = execution;
        if (previous != null && (previous.descriptionEpoch() == epoch || isUnfinished || isQuery())) {
            return previous;
        }
        ParsedStatement parsed = requireNonNull(prepared.getParsedStatement());
        session.beginStatement(parsed.statement());
        session.getThrottle().admitStatement(parsed);
        StatementContext context = previous == null
                ? new StatementContext(session, redactText(parsed), parameters, prepared)
                : previous.context().withStatement(prepared, parameters);
        Command command = session.createCommand(parsed.statement());
        columns = runStep(context, () -> command.describeColumns(context).map(this::checkColumns));
        execution = new Execution(command, context, epoch, session.getMemory().getPlanBytes());
        return execution;
    }

    private List<ResultColumn> checkColumns(List<ResultColumn> resultColumns) {
        List<ResultColumn> reportedColumns = prepared.checkColumns(resultColumns);
        formats.checkCount(resultColumns.size(), "result columns");
        columns.ifPresent(describedColumns -> PreparedStatement.checkSignature(describedColumns, reportedColumns));
        return reportedColumns;
    }

    private static NyalaException createNotRunnableError() {
        return new NyalaException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run");
    }

    private <T> T runStep(StatementContext context, Supplier<T> step) {
        try {
            return session.getMemoryWaiter().runTracked(context, step);
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            context.finishStatement(e);
            throw e;
        }
    }

    /** Returns the text for the query history, which must hold no password. */
    private static String redactText(ParsedStatement parsed) {
        return StatementAudit.canHavePassword(parsed) ? StatementAudit.removeSecrets(parsed) : parsed.text();
    }
}
