package io.nyala.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.client.StatementDescription;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.PreparedStatement;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.query.Explainable;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** EXECUTE of a prepared statement. */
final class ExecuteCommand implements Explainable {
    private record Bound(Command command, StatementContext context) {}

    private final Statement.Execute execute;
    private @Nullable Bound bound;

    ExecuteCommand(Statement.Execute execute) {
        this.execute = execute;
    }

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        PreparedStatement prepared = context.getSession().getStatements().getStatement(execute.name());
        StatementDescription description = prepared.getDescription(context.getSession());
        if (context.isDescribing()) {
            return Optional.ofNullable(description.columns());
        }
        ParsedStatement parsed = prepared.getParsedStatement();
        if (parsed == null || parsed.statement() instanceof Statement.Execute) {
            throw new NyalaException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "prepared statement \"" + execute.name() + "\" cannot be run by EXECUTE");
        }
        List<Literal> values =
                context.getScopes().planFenced(scope -> evaluateArguments(scope, description.parameterTypes()));
        bound = new Bound(
                Commands.createCommand(parsed.statement()),
                context.withStatement(prepared, new Parameters.Bound(values)));
        if (!context.getScopes().getVolatileValues().isExecuting()) {
            bound.context().getScopes().getVolatileValues().skipExecution();
        }
        return bound.command().describeColumns(bound.context()).map(prepared::checkColumns);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        return requireNonNull(bound).command().execute(bound.context());
    }

    @Override
    public Plan getPlan(StatementContext context) {
        describeColumns(context);
        return ExplainCommand.toExplainable(requireNonNull(bound).command()).getPlan(bound.context());
    }

    @Override
    public AttemptProfile runProfiled(StatementContext context) {
        return ExplainCommand.toExplainable(requireNonNull(bound).command()).runProfiled(bound.context());
    }

    private List<Literal> evaluateArguments(SnapshotScope scope, List<DataType> types) {
        if (types.size() != execute.arguments().size()) {
            throw new NyalaException(
                    SqlState.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"%s\": expected %d but got %d"
                            .formatted(
                                    execute.name(),
                                    types.size(),
                                    execute.arguments().size()));
        }
        return IntStream.range(0, types.size())
                .mapToObj(index ->
                        scope.analyzer().evaluateConstant(execute.arguments().get(index), types.get(index)))
                .toList();
    }
}
