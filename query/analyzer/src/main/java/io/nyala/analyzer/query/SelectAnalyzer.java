package io.nyala.analyzer.query;

import static io.nyala.analyzer.expression.ExpressionBinder.bindCondition;
import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.clause.AggregationPlanner;
import io.nyala.analyzer.clause.GroupByClause;
import io.nyala.analyzer.clause.LimitPlanner;
import io.nyala.analyzer.clause.OutputPlanner;
import io.nyala.analyzer.clause.SelectList;
import io.nyala.analyzer.clause.WindowPlanner;
import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.WindowBinder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.GroupingList;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Analyzes one SELECT block. It binds all clauses first, and then plans them in the order of their evaluation. */
final class SelectAnalyzer {
    private SelectAnalyzer() {}

    /** @param query supplies ORDER BY and the row limit */
    static QueryPlan analyzeSelect(Scope outerScope, SelectBlock select, Query query) {
        return analyzeClauses(outerScope, FromAnalyzer.analyzeFrom(outerScope, select.from()), select, query);
    }

    /** Applies the ORDER BY and the row limit of query to the result of a set operation or a VALUES list. */
    static QueryPlan analyzeTrailingClauses(Scope outerScope, QueryPlan body, Query query) {
        if (query.orderBy().isEmpty()) {
            return new QueryPlan(
                    LimitPlanner.planSortAndLimit(outerScope, body.root(), List.of(), List.of(), query),
                    body.outputs());
        }
        List<SelectItem> items = List.of(new SelectItem(new Star(List.of(), 0), null));
        SelectBlock select =
                new SelectBlock(false, List.of(), items, List.of(), null, List.of(), false, null, List.of(), null);
        return analyzeClauses(
                outerScope, new FromItem(body.root(), new Namespace(List.of(), body.getFields())), select, query);
    }

    static QueryPlan analyzeClauses(Scope outerScope, FromItem from, SelectBlock select, Query query) {
        Scope scope = outerScope.createChild(from.namespace(), Clause.SELECT);
        scope.calls().allowCallMarkers();
        try {
            return planClauses(scope, from, select, query);
        } catch (NyalaException e) {
            // ORDER BY may match a DISTINCT item, and a function may get its constant, only through the body of a call.
            if (!scope.calls().hasCallMarker()
                    || (e.getSqlState() != SqlState.INVALID_COLUMN_REFERENCE
                            && e.getSqlState() != SqlState.INVALID_PARAMETER_VALUE)) {
                throw e;
            }
            return planClauses(outerScope.createChild(from.namespace(), Clause.SELECT), from, select, query);
        }
    }

    private static QueryPlan planClauses(Scope scope, FromItem from, SelectBlock select, Query query) {
        if (!select.groupBy().stream().allMatch(GroupingList.class::isInstance)) {
            scope.calls().getWrittenExpressions().startRecording(select.groupBy());
        }
        WindowBinder.declareWindows(scope, select.windows());
        SelectList selectList = new SelectList(scope, select.items());
        Expression where = bindOptionalCondition(scope.withClause(Clause.WHERE), select.where(), "WHERE");
        Expression having = bindOptionalCondition(scope.withClause(Clause.HAVING), select.having(), "HAVING");
        Expression qualify = select.qualify() == null ? Literal.TRUE : bindQualify(scope, selectList, select.qualify());
        OutputPlanner outputs = new OutputPlanner(scope, selectList, select, query);
        GroupByClause groupBy = new GroupByClause(scope, selectList, select);
        boolean groupsBySet = scope.state().getPlaceholders().containsSetFunction(groupBy.getKeys());

        PlanNode plan = DeferredPlanner.planFilter(scope, from.plan(), where);
        UnaryOperator<Expression> rewriter = UnaryOperator.identity();
        if (groupBy.hasGroups() || select.having() != null || scope.calls().hasAggregation()) {
            AggregationPlanner aggregation = new AggregationPlanner(scope, groupBy, plan);
            rewriter = aggregation::rewriteExpression;
            Expression groupFilter = select.having() == null
                    ? having
                    : Errors.runAtPosition(select.having().position(), () -> aggregation.rewriteExpression(having));
            plan = DeferredPlanner.planFilter(scope, aggregation.getPlan(), groupFilter);
        }
        if (select.qualify() == null) {
            WindowPlanner.PlannedWindows windows = WindowPlanner.planWindows(scope, plan, rewriter);
            plan = windows.plan();
            rewriter = windows.rewriter();
        } else {
            plan = planQualify(scope, plan, selectList, qualify, rewriter);
        }
        return outputs.planOutputs(plan, rewriter, groupsBySet);
    }

    /** Plans the windows and QUALIFY. The select items that they name are planned first, for all rows. */
    private static PlanNode planQualify(
            Scope scope,
            PlanNode input,
            SelectList selectList,
            Expression condition,
            UnaryOperator<Expression> rewriter) {
        Placeholders placeholders = scope.state().getPlaceholders();
        List<Expression> uses = new ArrayList<>(List.of(condition));
        scope.calls().getWindows().values().forEach(window -> uses.addAll(window.listInputs()));
        Set<Column> usedPlaceholders = placeholders.listPending(uses);
        List<Expression> valuesBelowWindows = new ArrayList<>();
        List<Expression> valuesAboveWindows = new ArrayList<>();
        for (Field alias : selectList.listAliases()) {
            Set<Column> columns = placeholders.getReferencedColumns(List.of(alias.value()));
            if (!Collections.disjoint(columns, usedPlaceholders)) {
                (scope.calls().containsWindow(columns) ? valuesAboveWindows : valuesBelowWindows)
                        .add(rewriter.apply(alias.value()));
            }
        }
        PlanNode plan = WindowPlanner.planWindows(
                        scope, DeferredPlanner.planDeferred(scope, input, valuesBelowWindows), rewriter)
                .plan();
        return DeferredPlanner.planFilter(
                scope, DeferredPlanner.planDeferred(scope, plan, valuesAboveWindows), rewriter.apply(condition));
    }

    /** A name in QUALIFY means an input column if there is one, and otherwise an output column. */
    private static Expression bindQualify(Scope scope, SelectList selectList, SqlExpression syntax) {
        Namespace aliases = new Namespace(List.of(), selectList.listAliases());
        Scope qualifyScope = new Scope(
                scope.state(),
                scope.views(),
                scope.parent(),
                scope.namespace().concatenate(aliases),
                Clause.QUALIFY,
                scope.calls(),
                scope.commonTables());
        Expression condition = bindCondition(qualifyScope, syntax, "QUALIFY");
        if (scope.calls().getWindows().isEmpty()) {
            throw createError(
                            SqlState.WINDOWING_ERROR,
                            syntax.position(),
                            "QUALIFY requires a window function in its condition or in the select list")
                    .withHint("Use WHERE or HAVING.");
        }
        return condition;
    }

    private static Expression bindOptionalCondition(Scope scope, @Nullable SqlExpression syntax, String clauseName) {
        return syntax == null ? Literal.TRUE : bindCondition(scope, syntax, clauseName);
    }
}
