package io.nyala.coordinator.session;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.client.StaleStatementException;
import io.nyala.coordinator.client.StatementDescription;
import io.nyala.coordinator.format.PgTypes;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.type.DataType;
import java.lang.ref.SoftReference;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement that can be bound many times. It is analyzed anew, with the bound values, at each execution. As in
 * PostgreSQL, its literals keep the time zone and time of its preparation, and a change of search_path prepares it again.
 */
public final class PreparedStatement {
    private static final int MAX_TRANSACTION_END_BYTES = 8 << 10;
    private static final int OVERHEAD_BYTES = 1024;
    private static final int TREE_BYTES_PER_CHARACTER = 16;

    /** Gives null for text without a statement. */
    private Supplier<@Nullable ParsedStatement> parsedSupplier;

    private long retainedBytes;
    private final List<DataType> declaredTypes;
    private @Nullable StatementDescription description;
    private @Nullable Preparation preparation;
    private boolean hasBeenPlanned;

    private record Preparation(String searchPath, ZoneId zone, long transactionStartMicros) {}

    /** @param parsed null for text without a statement */
    public PreparedStatement(@Nullable ParsedStatement parsed, List<DataType> leadingTypes) {
        parsedSupplier = () -> parsed;
        retainedBytes = OVERHEAD_BYTES
                + (parsed == null
                        ? 0
                        : (long) TREE_BYTES_PER_CHARACTER * parsed.text().length());
        declaredTypes = new ArrayList<>(leadingTypes);
        while (parsed != null && declaredTypes.size() < parsed.parameterCount()) {
            declaredTypes.add(DataType.UNKNOWN);
        }
    }

    public @Nullable ParsedStatement getParsedStatement() {
        return parsedSupplier.get();
    }

    /** Lets the garbage collector drop the syntax tree, which is then parsed again from sql. */
    void retainOnlyText(String sql) {
        AtomicReference<SoftReference<ParsedStatement>> tree =
                new AtomicReference<>(new SoftReference<>(getParsedStatement()));
        retainedBytes = OVERHEAD_BYTES + (long) sql.length();
        parsedSupplier = () -> {
            ParsedStatement parsed = Objects.requireNonNull(tree.get()).get();
            if (parsed == null) {
                parsed = SqlParser.parseStatements(sql).getFirst();
                tree.set(new SoftReference<>(parsed));
            }
            return parsed;
        };
    }

    /** Returns whether the statement has been planned before. Most unnamed statements are executed only once. */
    boolean recordPlanning() {
        boolean isRepeated = hasBeenPlanned;
        hasBeenPlanned = true;
        return isRepeated;
    }

    /** Drivers prepare COMMIT and ROLLBACK under a name. No quota may refuse them, since they free memory. */
    boolean isShortTransactionEnd() {
        ParsedStatement parsedStatement = getParsedStatement();
        return parsedStatement != null
                && (parsedStatement.statement() instanceof Statement.Commit
                        || parsedStatement.statement() instanceof Statement.Rollback)
                && getRetainedBytes() <= MAX_TRANSACTION_END_BYTES;
    }

    /** Throws if transaction has failed, unless statement ends that state. */
    static void checkRunnable(Statement statement, Transaction transaction) {
        boolean isRecovery = statement instanceof Statement.Commit
                || statement instanceof Statement.Rollback
                || statement instanceof Statement.RollbackToSavepoint;
        if (transaction.isFailed() && !isRecovery) {
            throw new NyalaException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Analyzes the statement only if a type has to be inferred. */
    public List<DataType> getParameterTypes(Session session) {
        getPreparation(session);
        if (!declaredTypes.contains(DataType.UNKNOWN)) {
            return declaredTypes;
        }
        List<DataType> types = getDescription(session).parameterTypes();
        // A client knows a nested type only as json, so it cannot tell that the former type of a field would round its
        // value.
        if (types.stream().anyMatch(DataType::isNested)
                && !types.equals(describeStatement(session).parameterTypes())) {
            throw new StaleStatementException();
        }
        return types;
    }

    /** Analyzes the statement on the first call. Later executions must return the same columns. */
    public StatementDescription getDescription(Session session) {
        getPreparation(session);
        if (description == null) {
            description = describeStatement(session);
        }
        return description;
    }

    /** Throws if columns differ from those that the client may have been told. Returns them as it has to be told. */
    public List<ResultColumn> checkColumns(List<ResultColumn> columns) {
        if (description == null || description.columns() == null) {
            return columns;
        }
        List<ResultColumn> reportedColumns = hideVaryingModifiers(columns, description.parameterTypes());
        checkSignature(description.columns(), reportedColumns);
        return reportedColumns;
    }

    static void checkSignature(List<ResultColumn> describedColumns, List<ResultColumn> columns) {
        if (!getSignature(describedColumns).equals(getSignature(columns))) {
            throw new StaleStatementException();
        }
    }

    /** Returns the context in which the literals are read, or null if that is executionContext. */
    @Nullable
    EvaluationContext findPreparationContext(Session session, EvaluationContext executionContext) {
        Preparation current = getPreparation(session);
        return current.zone.equals(executionContext.zone())
                        && current.transactionStartMicros == executionContext.transactionStartMicros()
                ? null
                : new EvaluationContext(
                        current.zone,
                        current.transactionStartMicros,
                        current.transactionStartMicros,
                        SessionFunctions.UNAVAILABLE);
    }

    private Preparation getPreparation(Session session) {
        String searchPath = session.getSettings().getValue(Setting.SEARCH_PATH);
        if (preparation == null || !preparation.searchPath.equals(searchPath)) {
            preparation = new Preparation(
                    searchPath,
                    session.getSettings().getZone(),
                    session.getTransaction().getStartMicros());
        }
        return preparation;
    }

    private StatementDescription describeStatement(Session session) {
        ParsedStatement parsed = getParsedStatement();
        if (parsed == null) {
            return new StatementDescription(replaceUnknownTypes(declaredTypes), null);
        }
        session.beginStatement(parsed.statement());
        session.getFence().getWriteBarrier().passIfNeeded(session, this, true);
        StatementContext context = new StatementContext(session, parsed.text(), new Parameters.Declared(declaredTypes));
        Command command = session.createCommand(parsed.statement());
        List<ResultColumn> columns;
        try {
            columns = command.describeColumns(context).orElse(null);
            command.analyzeParameters(context);
        } catch (NyalaException e) {
            context.finishStatement(e);
            throw e;
        }
        List<DataType> types = replaceUnknownTypes(context.getInferredTypes().orElse(declaredTypes));
        return new StatementDescription(types, columns == null ? null : hideVaryingModifiers(columns, types));
    }

    /** The modifier of a computed column, such as round(price, $1), may follow the values of the parameters. */
    private static List<ResultColumn> hideVaryingModifiers(List<ResultColumn> columns, List<DataType> parameterTypes) {
        return columns.stream()
                .map(column -> parameterTypes.isEmpty() || column.tableOid() != 0
                        ? column
                        : new ResultColumn(column.name(), column.type(), 0, 0, false))
                .toList();
    }

    private static List<DataType> replaceUnknownTypes(List<DataType> types) {
        return types.stream()
                .map(type -> type.equals(DataType.UNKNOWN) ? DataType.TEXT : type)
                .toList();
    }

    /** Drivers decode by the type modifier too: pgjdbc rounds a numeric to the scale that it was told. */
    private static List<List<Object>> getSignature(List<ResultColumn> columns) {
        return columns.stream()
                .map(column -> List.<Object>of(
                        column.name(),
                        column.type().getOid(),
                        column.reportsModifier() ? PgTypes.getModifier(column.type()) : -1))
                .toList();
    }
}
