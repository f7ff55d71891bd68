package io.nyala.analyzer.scope;

import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.VolatileValues;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that are visible at one point of a statement. A lookup that fails continues in parent.
 *
 * @param views the views being expanded, outermost first
 * @param calls collects the aggregate and window calls of the SELECT that owns namespace
 */
public record Scope(
        StatementState state,
        List<ViewExpansion> views,
        @Nullable Scope parent,
        Namespace namespace,
        Clause clause,
        SelectCalls calls,
        Map<String, ? extends CommonTableSource> commonTables) {
    public static Scope createRoot(StatementState state, List<ViewExpansion> views) {
        return new Scope(state, views, null, Namespace.EMPTY, Clause.CONSTANT, new SelectCalls(), Map.of());
    }

    public Scope createChild(Namespace childNamespace, Clause childClause) {
        return new Scope(state, views, this, childNamespace, childClause, new SelectCalls(), Map.of());
    }

    public Scope createChild(Map<String, ? extends CommonTableSource> childTables) {
        return new Scope(state, views, this, Namespace.EMPTY, Clause.FROM, new SelectCalls(), childTables);
    }

    /** Returns this scope for another clause of the same SELECT. */
    public Scope withClause(Clause newClause) {
        return new Scope(state, views, parent, namespace, newClause, calls, commonTables);
    }

    public @Nullable CommonTableSource findCommonTable(String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            CommonTableSource table = scope.commonTables.get(name);
            if (table != null) {
                return table;
            }
        }
        return null;
    }

    /** Returns the source map if the text being analyzed is that of the view or function being printed. */
    public @Nullable SourceMap findSourceMap() {
        return views.size() + state.getFunctionExpansions().getDepth() == 1 ? state.getSourceMap() : null;
    }

    /** Returns the role whose privileges and policies apply: the user's, or inside a view its owner's. */
    public int getRoleId() {
        return views.isEmpty() ? state.getUserId() : views.getLast().getView().getOwnerId();
    }

    /** Whether this SELECT or an enclosing one has grouping sets. */
    public boolean hasGroupingSets() {
        return calls.getWrittenExpressions().isRecording() || (parent != null && parent.hasGroupingSets());
    }

    public boolean hasOuterColumns() {
        return parent != null && (!parent.namespace.fields().isEmpty() || parent.hasOuterColumns());
    }

    /** Returns the value of field. Checks the privilege to read its column, and records the dependency on that. */
    public Expression useField(Field field) {
        state.runUseCheck(this, field.value());
        return recordDependency(field);
    }

    /** Like useField, for syntax that names field without reading its values. */
    public Expression recordDependency(Field field) {
        if (views.isEmpty() && field.origin() != null) {
            state.recordColumnUse(field.origin());
        }
        return field.value();
    }

    public Column allocateColumn(String name, DataType type) {
        return state.getContext().columnAllocator().allocateColumn(name, type);
    }

    /** Coerces expression, and infers the type of any parameter that it coerces. */
    public Expression coerceExpression(Expression expression, DataType type, CoercionContext context) {
        return state.getParameters().inferTypes(TypeCoercion.coerceExpression(expression, type, context));
    }

    /**
     * Whether evaluateConstant evaluates expression. The analysis of a definition runs in the session of whoever lists or
     * restores it, so it calls no volatile function and no session function. Only an execution changes a session.
     */
    public boolean isEvaluated(Expression expression) {
        return state.readsRows()
                ? state.getContext().volatileValues().isExecuting() || !VolatileValues.hasEffect(expression)
                : !FunctionRegistry.isVolatile(expression) && !FunctionRegistry.requiresCoordinator(expression);
    }

    /** Whether a null from evaluateConstant is the value of expression, and does not stand for an unknown one. */
    public boolean hasValue(Expression expression) {
        return state.getParameters().hasValues() && isEvaluated(expression);
    }

    /**
     * Evaluates expression, which must use no column, or returns null unless isEvaluated. description names it in the error
     * message.
     */
    public @Nullable Object evaluateConstant(Expression expression, int position, String description) {
        if (!Expressions.getColumns(expression).isEmpty()) {
            throw Errors.createError(
                    SqlState.INVALID_COLUMN_REFERENCE, position, description + " must not contain variables");
        }
        LiteralBinder binder =
                views.isEmpty() ? state.getLiteralBinder() : views.getLast().getLiteralBinder();
        Expression bound = binder.bindExpression(expression);
        return isEvaluated(expression) ? evaluateOnce(bound, position) : null;
    }

    /** Evaluates expression, which uses no column. Each analysis of one statement gets the same value of a volatile one. */
    public @Nullable Object evaluateOnce(Expression expression, int position) {
        AnalysisContext context = state.getContext();
        if (!FunctionRegistry.isVolatile(expression)) {
            return ConstantFolder.evaluateConstant(expression, context.evaluationContext());
        }
        VolatileValues.Site site = new VolatileValues.Site(
                views.stream().map(view -> view.getView().getId()).toList(), position, expression);
        return context.volatileValues().evaluateOnce(site, state.countOccurrence(site), context.evaluationContext());
    }

    /** Gives the type text to an expression that has no type. */
    public Expression resolveUnknown(Expression expression) {
        return expression.type().kind() == TypeKind.UNKNOWN
                ? coerceExpression(expression, DataType.TEXT, CoercionContext.IMPLICIT)
                : expression;
    }
}
