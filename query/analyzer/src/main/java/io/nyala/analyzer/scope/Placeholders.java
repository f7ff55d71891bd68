package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns that stand for DeferredExpression computations which are not yet part of a plan. */
public final class Placeholders {
    private final Map<Column, DeferredExpression> pending = new HashMap<>();
    /** Maps the outputs of a repeated computation to those of its first occurrence. */
    private final Map<Column, Column> representatives = new HashMap<>();
    /** The value of each field of the whole rows from which a field is selected directly, as in (p).kg. */
    private final Map<Expression, List<Expression>> fieldValuesByRow = new HashMap<>();

    public void addPending(DeferredExpression deferred) {
        deferred.outputs().forEach(output -> pending.put(output, deferred));
    }

    /** @param signature equal for computations that are written identically in one SELECT */
    public void addPending(DeferredExpression deferred, SelectCalls calls, List<?> signature) {
        addPending(deferred);
        List<Column> firstOutputs = calls.getFirstOutputs(signature, deferred.outputs());
        for (int index = 0; firstOutputs != deferred.outputs() && index < firstOutputs.size(); index++) {
            representatives.put(deferred.outputs().get(index), firstOutputs.get(index));
        }
    }

    void addRepresentative(Column output, Column firstOutput) {
        representatives.put(output, firstOutput);
    }

    /** Gives each field of row the canonical form of the column of its FROM item, so that (p).kg matches the key p.kg. */
    public void addWholeRow(Expression row, List<Expression> fieldValues) {
        fieldValuesByRow.put(row, fieldValues);
    }

    public void removePending(DeferredExpression deferred) {
        deferred.outputs().forEach(pending::remove);
    }

    public boolean hasPending() {
        return !pending.isEmpty();
    }

    public @Nullable DeferredExpression findPending(Expression expression) {
        return expression instanceof Column column ? pending.get(column) : null;
    }

    /** Returns a form of expression that is equal for expressions that are written identically. */
    public Expression getCanonicalForm(Expression expression) {
        Expression result = fieldValuesByRow.isEmpty()
                ? expression
                : Expressions.rewriteBottomUp(expression, this::replaceRowField);
        return representatives.isEmpty() ? result : Expressions.replaceColumns(result, representatives);
    }

    private Expression replaceRowField(Expression expression) {
        if (expression instanceof Expression.Call call
                && call.name().equals("$field")
                && call.arguments().getLast() instanceof Expression.Literal literal
                && literal.value() instanceof Long index) {
            List<Expression> values = fieldValuesByRow.get(call.arguments().getFirst());
            if (values != null
                    && values.get(index.intValue()) instanceof Column column
                    && column.type().equals(call.type())) {
                return column;
            }
        }
        return expression;
    }

    /** Returns the columns that expressions refer to, including those that their pending computations refer to. */
    public Set<Column> getReferencedColumns(List<Expression> expressions) {
        Set<Column> columns = new LinkedHashSet<>();
        expressions.forEach(expression -> collectColumns(expression, columns));
        return columns;
    }

    private void collectColumns(Expression expression, Set<Column> columns) {
        for (Column column : Expressions.getColumns(expression)) {
            DeferredExpression deferred = pending.get(column);
            if (columns.add(column) && deferred != null) {
                deferred.getOperands().forEach(operand -> collectColumns(operand, columns));
                if (deferred instanceof DeferredExpression.Subquery subquery) {
                    columns.addAll(PlanExpressions.getReferencedColumns(subquery.plan()));
                }
            }
        }
    }

    /** Returns the pending placeholders among getReferencedColumns. */
    public Set<Column> listPending(List<Expression> expressions) {
        Set<Column> columns = getReferencedColumns(expressions);
        columns.retainAll(pending.keySet());
        return columns;
    }

    /** Whether expression has one value for all rows that have rowColumns. */
    public boolean isConstant(Expression expression, Set<Column> rowColumns) {
        return !FunctionRegistry.isVolatile(expression)
                && getReferencedColumns(List.of(expression)).stream()
                        .noneMatch(column -> rowColumns.contains(column)
                                || (pending.containsKey(column)
                                        && !(pending.get(column) instanceof DeferredExpression.Subquery)));
    }

    public boolean containsSetFunction(List<Expression> expressions) {
        return hasPending()
                && getReferencedColumns(expressions).stream()
                        .anyMatch(column -> pending.get(column) instanceof DeferredExpression.SetFunctionCall);
    }
}
