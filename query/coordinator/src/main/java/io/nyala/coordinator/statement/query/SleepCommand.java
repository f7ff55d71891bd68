package io.nyala.coordinator.statement.query;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.TypeName;
import io.nyala.rpc.Registration;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * SELECT pg_sleep(seconds), which clients use to test their timeouts. It waits on the session's thread, and is not a
 * general function, because a sleeping expression would hold one of the few threads that all queries share.
 */
public record SleepCommand(SqlExpression seconds, String columnName) implements Command {
    private static final String FUNCTION_NAME = "pg_sleep";

    public static Optional<Command> matchQuery(Query query) {
        List<Query.SelectItem> items = SelectCommand.getItemsIfOnlyClause(query);
        if (items.size() == 1
                && items.getFirst().expression() instanceof SqlExpression.FunctionCall call
                && call.name().equals(FUNCTION_NAME)
                && call.arguments().size() == 1) {
            return Optional.of(new SleepCommand(
                    call.arguments().getFirst(),
                    Objects.requireNonNullElse(items.getFirst().alias(), FUNCTION_NAME)));
        }
        return Optional.empty();
    }

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(ResultColumn.ofText(columnName));
    }

    @Override
    public void analyzeParameters(StatementContext context) {
        SqlExpression cast =
                new SqlExpression.TypeCast(seconds, new TypeName("float8", seconds.position()), seconds.position());
        new SelectCommand(new Query(new Query.ValuesList(List.of(List.of(cast)), seconds.position())))
                .describeColumns(context);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        if (context.getScope()
                        .analyzer()
                        .evaluateConstant(seconds, DataType.DOUBLE)
                        .value()
                instanceof Double duration) {
            Session session = context.getSession();
            try (Registration _ = session.getResourceGroup().isNone()
                    ? null
                    : session.getServices()
                            .runner()
                            .acquireGroupSlot(session.getResourceGroup(), context.getTrackedQuery())) {
                context.awaitResult(new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, (long) (duration * 1e6), TimeUnit.MICROSECONDS));
            }
        }
        return new CommandResult(
                "SELECT",
                true,
                RowSource.ofBatches(List.of(Batch.fromRows(List.of(DataType.TEXT), List.of(List.of(""))))));
    }
}
