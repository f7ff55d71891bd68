package io.nyala.coordinator.statement.query;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.setting.Setting;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A query. It is planned when its columns are first described, and runs on that plan's snapshot. */
public final class SelectCommand implements Explainable {
    /** @param plan null if the statement is only being described */
    private record Planned(
            List<ResultColumn> columns, @Nullable Plan plan) {}

    private final Query query;
    private @Nullable Planned planned;

    public SelectCommand(Query query) {
        this.query = query;
    }

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(getPlanned(context).columns());
    }

    @Override
    public CommandResult execute(StatementContext context) {
        if (getPlan(context).query().plan().getRootFragment().root()
                        instanceof
                        PlanNode.Project(PlanNode.Values input, List<Expression.Column> _, List<Expression> expressions)
                && input.rows().equals(List.of(List.of()))
                && expressions.stream().allMatch(Literal.class::isInstance)) {
            return returnLiterals(context, expressions);
        }
        QueryResult result = context.getRunner()
                .runPlan(getPlan(context), context.getRunner().getRunOptions(true, false));
        return new CommandResult(
                "SELECT",
                true,
                RowSource.ofSpool(result.rows(), getPlanned(context).columns().size(), result::close));
    }

    @Override
    public Plan getPlan(StatementContext context) {
        return requireNonNull(getPlanned(context).plan());
    }

    @Override
    public AttemptProfile runProfiled(StatementContext context) {
        try (QueryResult result = context.getRunner()
                .runPlan(getPlan(context), context.getRunner().getRunOptions(true, true))) {
            return result.profile();
        }
    }

    /** A plan that folded to constants needs no executor, and so does not queue behind other queries. */
    private static CommandResult returnLiterals(StatementContext context, List<Expression> literals) {
        context.getTrackedQuery()
                .updateInfo(info -> info.setAttemptCount(1).setNodeCount(1).setResultRowCount(1));
        Vector[] columns = literals.stream()
                .map(literal -> ConstantVector.of(literal.type(), ((Literal) literal).value(), 1)
                        .value())
                .toArray(Vector[]::new);
        return new CommandResult("SELECT", true, RowSource.ofBatches(List.of(new Batch(columns, 1))));
    }

    private Planned getPlanned(StatementContext context) {
        if (planned == null) {
            Function<SnapshotScope, Planned> planner = scope -> planQuery(context, scope);
            boolean needsFence = !isListOfConstants()
                    || context.getSession().getSettings().getInteger(Setting.MIN_METADATA_VERSION) > 0;
            planned = needsFence
                    ? context.planFenced(planner)
                    : context.getScopes().planUnfenced(planner);
        }
        return planned;
    }

    private Planned planQuery(StatementContext context, SnapshotScope scope) {
        AnalyzedQuery analyzed = scope.analyzer().analyzeQuery(query);
        return new Planned(
                describeResult(analyzed.columns()),
                context.isDescribing()
                        ? null
                        : context.getRunner().createPlan(scope, analyzed.root(), analyzed.getResultColumns()));
    }

    public static List<ResultColumn> describeResult(List<AnalyzedQuery.ResultColumn> columns) {
        return columns.stream()
                .map(column -> new ResultColumn(
                        column.name(), column.column().type(), column.tableId(), column.columnNumber()))
                .toList();
    }

    /** Connection pools send such a query to check a connection. It reads no metadata, so it needs no fence. */
    private boolean isListOfConstants() {
        List<Query.SelectItem> items = getItemsIfOnlyClause(query);
        return !items.isEmpty() && items.stream().allMatch(item -> item.expression() instanceof SqlExpression.Constant);
    }

    /** Returns the select list of a query that has no other clause, and otherwise an empty list. */
    static List<Query.SelectItem> getItemsIfOnlyClause(Query query) {
        if (!query.hasClauses()
                && query.body() instanceof Query.SelectBlock block
                && block.from().isEmpty()
                && block.where() == null
                && block.having() == null
                && block.groupBy().isEmpty()
                && block.distinctOn().isEmpty()
                && block.windows().isEmpty()) {
            return block.items();
        }
        return List.of();
    }
}
