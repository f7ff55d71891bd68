package io.nyala.analyzer.expression;

import io.nyala.analyzer.scope.Scope;
import io.nyala.analyzer.scope.SelectCalls.SortExpression;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.Padding;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the Project that turns expressions into the columns that sorts, aggregates and windows need. */
public final class ProjectionBuilder {
    private final Scope scope;
    private final PlanNode input;
    private final Set<Column> inputColumns;
    private final Set<Column> outputs = new LinkedHashSet<>();
    private final List<Expression> expressions = new ArrayList<>();
    private final Map<Expression, Column> sharedColumns = new HashMap<>();
    private boolean keepsInput;

    public ProjectionBuilder(Scope scope, PlanNode input) {
        this.scope = scope;
        this.input = input;
        this.inputColumns = new LinkedHashSet<>(input.getOutputColumns());
    }

    /** Returns input with a further column for each entry of values. */
    public static PlanNode appendColumns(PlanNode input, Map<Column, Expression> values) {
        if (values.isEmpty()) {
            return input;
        }
        List<Column> outputs = new ArrayList<>(input.getOutputColumns());
        List<Expression> expressions = new ArrayList<>(outputs);
        outputs.addAll(values.keySet());
        expressions.addAll(values.values());
        return new Project(input, outputs, expressions);
    }

    /** buildPlan then returns the input itself unless a further column is added. */
    public void keepInputColumns() {
        keepsInput = true;
        inputColumns.forEach(this::addShared);
    }

    /** Returns a column with the value of expression, which is the same for equal expressions unless volatile. */
    public Column addShared(Expression expression) {
        Column column = sharedColumns.get(expression);
        if (column == null) {
            column = addUnique(expression instanceof Column source ? source.name() : "expr", expression);
            if (expression instanceof Column || !FunctionRegistry.isVolatile(expression)) {
                sharedColumns.put(expression, column);
            }
        }
        return column;
    }

    List<Column> addAllShared(List<Expression> values) {
        return values.stream().map(this::addShared).toList();
    }

    /** Returns a column by which to sort, group or partition rows in place of expression. */
    public Column addKey(Expression expression) {
        return addShared(Padding.removePadding(expression));
    }

    public @Nullable Column addOptional(@Nullable Expression expression) {
        return expression == null ? null : addShared(expression);
    }

    public List<SortKey> addSortKeys(List<SortExpression> keys) {
        return keys.stream()
                .map(key -> new SortKey(addKey(key.value()), key.isDescending(), key.isNullsFirst()))
                .toList();
    }

    /** Returns a column that no other call returns. An outer reference always gets a new column. */
    public Column addUnique(String name, Expression expression) {
        Column output = expression instanceof Column column && isLocal(column) && !outputs.contains(column)
                ? column
                : scope.allocateColumn(name, expression.type());
        outputs.add(output);
        expressions.add(expression);
        return output;
    }

    private boolean isLocal(Column column) {
        return inputColumns.contains(column) || scope.state().getPlaceholders().findPending(column) != null;
    }

    public PlanNode buildPlan() {
        if (keepsInput && outputs.size() == inputColumns.size()) {
            return input;
        }
        return new Project(DeferredPlanner.planDeferred(scope, input, expressions), List.copyOf(outputs), expressions);
    }
}
