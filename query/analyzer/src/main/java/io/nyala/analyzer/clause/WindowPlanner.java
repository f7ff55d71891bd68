package io.nyala.analyzer.clause;

import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.PendingFrame;
import io.nyala.analyzer.scope.SelectCalls.PendingWindow;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Not;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds the Window nodes of a SELECT: one for each combination of PARTITION BY and ORDER BY. */
public final class WindowPlanner {
    private record Ordering(List<Column> partitionBy, List<SortKey> orderBy) {}

    private final Scope scope;
    private final ProjectionBuilder projection;
    private final UnaryOperator<Expression> rewriter;

    /** The filters of the calls with IGNORE NULLS. They test the projected argument, which can be volatile. */
    private final Map<Column, Expression> valueTests = new LinkedHashMap<>();

    private WindowPlanner(Scope scope, ProjectionBuilder projection, UnaryOperator<Expression> rewriter) {
        this.scope = scope;
        this.projection = projection;
        this.rewriter = rewriter;
    }

    /** @param rewriter maps an expression of the SELECT's input to one of the output of its aggregation */
    public static PlanNode planWindows(Scope scope, PlanNode input, UnaryOperator<Expression> rewriter) {
        if (scope.calls().getWindows().isEmpty()) {
            return input;
        }
        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        projection.keepInputColumns();
        WindowPlanner planner = new WindowPlanner(scope, projection, rewriter);
        Map<Ordering, List<WindowCall>> callsByOrdering = new LinkedHashMap<>();
        scope.calls()
                .getWindows()
                .forEach((output, window) -> callsByOrdering
                        .computeIfAbsent(planner.planOrdering(window), _ -> new ArrayList<>())
                        .add(planner.planCall(window, output)));
        PlanNode plan = ProjectionBuilder.appendColumns(projection.buildPlan(), planner.valueTests);
        for (Map.Entry<Ordering, List<WindowCall>> entry : callsByOrdering.entrySet()) {
            plan = new Window(plan, entry.getKey().partitionBy(), entry.getKey().orderBy(), entry.getValue());
        }
        return plan;
    }

    /** Returns input with the result of a ranking function, such as row_number, in output. */
    static PlanNode planRanking(
            PlanNode input, String name, List<Column> partitionBy, List<SortKey> orderBy, Column output) {
        return new Window(input, partitionBy, orderBy, List.of(WindowCall.createRanking(name, output)));
    }

    private Ordering planOrdering(PendingWindow window) {
        return new Ordering(
                window.partitionBy().stream()
                        .map(rewriter)
                        .map(projection::addKey)
                        .distinct()
                        .toList(),
                projection.addSortKeys(window.orderBy().stream()
                        .map(key -> key.withValue(rewriter.apply(key.value())))
                        .toList()));
    }

    private WindowCall planCall(PendingWindow window, Column output) {
        PendingFrame frame = window.frame();
        Expression filter = window.filter() == null ? null : rewriter.apply(window.filter());
        List<Column> arguments = window.call().arguments().stream()
                .map(argument ->
                        projection.addShared(AggregationPlanner.guardArgument(rewriter.apply(argument), filter)))
                .toList();
        Column filterColumn = projection.addOptional(filter);
        if (window.ignoresNulls()) {
            filterColumn = scope.allocateColumn("has_value", DataType.BOOLEAN);
            valueTests.put(filterColumn, new Not(new IsNull(arguments.getFirst())));
        }
        return new WindowCall(
                window.call().name(),
                arguments,
                filterColumn,
                new WindowCall.Frame(
                        frame.unit(),
                        new WindowCall.Bound(
                                frame.start().kind(),
                                addOptionalColumn(frame.start().value())),
                        new WindowCall.Bound(
                                frame.end().kind(),
                                addOptionalColumn(frame.end().value())),
                        frame.exclusion(),
                        addOptionalColumn(frame.rangeKey())),
                output);
    }

    private Column addColumn(Expression expression) {
        return projection.addShared(rewriter.apply(expression));
    }

    private @Nullable Column addOptionalColumn(@Nullable Expression expression) {
        return expression == null ? null : addColumn(expression);
    }
}
