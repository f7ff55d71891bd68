package io.nyala.analyzer.clause;

import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.PendingFrame;
import io.nyala.analyzer.scope.SelectCalls.PendingWindow;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds the Window nodes of a SELECT: one for each combination of PARTITION BY and ORDER BY. */
public final class WindowPlanner {
    private record Ordering(List<Column> partitionBy, List<SortKey> orderBy) {}

    private final Scope scope;
    private final ProjectionBuilder projection;
    private final UnaryOperator<Expression> rewriter;
    private final Set<Column> inputColumns;

    /** The filters of the calls with IGNORE NULLS. They test the projected argument, which can be volatile. */
    private final Map<Column, Expression> valueTests = new LinkedHashMap<>();

    /** By canonical key. */
    private final Map<Expression, Column> keyColumns = new HashMap<>();

    private WindowPlanner(
            Scope scope, ProjectionBuilder projection, UnaryOperator<Expression> rewriter, Set<Column> inputColumns) {
        this.scope = scope;
        this.inputColumns = inputColumns;
        this.projection = projection;
        this.rewriter = rewriter;
    }

    /** @param rewriter maps an expression of the SELECT's input to one of the output of plan */
    public record PlannedWindows(PlanNode plan, UnaryOperator<Expression> rewriter) {}

    /** @param rewriter maps an expression of the SELECT's input to one of the output of its aggregation */
    public static PlannedWindows planWindows(Scope scope, PlanNode input, UnaryOperator<Expression> rewriter) {
        if (scope.calls().getWindows().isEmpty()) {
            return new PlannedWindows(input, rewriter);
        }
        ProjectionBuilder projection = new ProjectionBuilder(scope, input);
        projection.keepInputColumns();
        WindowPlanner planner = new WindowPlanner(scope, projection, rewriter, Set.copyOf(input.getOutputColumns()));
        Map<Ordering, List<WindowCall>> callsByOrdering = new LinkedHashMap<>();
        scope.calls()
                .getWindows()
                .forEach((output, window) -> callsByOrdering
                        .computeIfAbsent(planner.planOrdering(window), _ -> new ArrayList<>())
                        .add(planner.planCall(window, output)));
        planner.projectUnrepeatableKeys();
        PlanNode plan = ProjectionBuilder.appendColumns(projection.buildPlan(), planner.valueTests);
        for (Map.Entry<Ordering, List<WindowCall>> entry : callsByOrdering.entrySet()) {
            plan = new Window(plan, entry.getKey().partitionBy(), entry.getKey().orderBy(), entry.getValue());
        }
        return new PlannedWindows(plan, expression -> rewriter.apply(planner.replaceKeys(expression)));
    }

    /** As in PostgreSQL, a select item has the value of a volatile or set-returning key that is written identically. */
    private void projectUnrepeatableKeys() {
        scope.calls().getWindowKeys().forEach((canonicalKey, key) -> {
            Expression value = rewriter.apply(key);
            if (FunctionRegistry.isVolatile(canonicalKey)
                    || scope.state().getPlaceholders().containsSetFunction(List.of(value))) {
                keyColumns.put(canonicalKey, projection.addShared(value));
            }
        });
    }

    private Expression replaceKeys(Expression expression) {
        if (keyColumns.isEmpty()) {
            return expression;
        }
        Column column = keyColumns.get(scope.state().getPlaceholders().getCanonicalForm(expression));
        if (column != null) {
            return column;
        }
        List<Expression> children =
                expression.getChildren().stream().map(this::replaceKeys).toList();
        return children.equals(expression.getChildren()) ? expression : expression.withChildren(children);
    }

    /** Returns input with the result of a ranking function, such as row_number, in output. */
    static PlanNode planRanking(
            PlanNode input, String name, List<Column> partitionBy, List<SortKey> orderBy, Column output) {
        return new Window(input, partitionBy, orderBy, List.of(WindowCall.createRanking(name, output)));
    }

    private Ordering planOrdering(PendingWindow window) {
        boolean needsSortKey =
                window.frame().unit() == FrameUnit.GROUPS || window.frame().rangeKey() != null;
        return new Ordering(
                window.partitionBy().stream()
                        .map(rewriter)
                        .filter(this::canSeparateRows)
                        .map(projection::addKey)
                        .distinct()
                        .toList(),
                projection.addSortKeys(window.orderBy().stream()
                        .map(key -> key.withValue(rewriter.apply(key.value())))
                        .filter(key -> needsSortKey || canSeparateRows(key.value()))
                        .toList()));
    }

    /** A window without its constant keys inherits the order of its input. */
    private boolean canSeparateRows(Expression key) {
        return !scope.state().getPlaceholders().isConstant(key, inputColumns);
    }

    private WindowCall planCall(PendingWindow window, Column output) {
        PendingFrame frame = window.frame();
        Expression filter =
                window.filter() == null ? null : AggregationPlanner.shareFilter(scope, rewriter.apply(window.filter()));
        List<Column> arguments = window.call().arguments().stream()
                .map(argument ->
                        projection.addShared(AggregationPlanner.guardArgument(scope, rewriter.apply(argument), filter)))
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
