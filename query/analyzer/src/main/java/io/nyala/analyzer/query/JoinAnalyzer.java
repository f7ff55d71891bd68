package io.nyala.analyzer.query;

import static io.nyala.analyzer.expression.ExpressionBinder.bindCondition;
import static io.nyala.analyzer.scope.Errors.createError;

import io.nyala.analyzer.expression.DeferredPlanner;
import io.nyala.analyzer.expression.ProjectionBuilder;
import io.nyala.analyzer.scope.Clause;
import io.nyala.analyzer.scope.DeferredExpression;
import io.nyala.analyzer.scope.Errors;
import io.nyala.analyzer.scope.FromItem;
import io.nyala.analyzer.scope.Namespace;
import io.nyala.analyzer.scope.Namespace.Field;
import io.nyala.analyzer.scope.Placeholders;
import io.nyala.analyzer.scope.PlanErrors;
import io.nyala.analyzer.scope.PlanExpressions;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.parser.ast.TableReference;
import io.nyala.parser.ast.TableReference.DerivedTable;
import io.nyala.parser.ast.TableReference.FunctionTable;
import io.nyala.parser.ast.TableReference.JoinedTable;
import io.nyala.parser.ast.TableReference.NamedRelation;
import io.nyala.parser.ast.TableReference.SampledRelation;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.StoredColumns;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Analyzes joins. */
public final class JoinAnalyzer {
    private record JoinClause(Expression condition, List<Field> fields) {}

    private JoinAnalyzer() {}

    /** @param left the analyzed left side of join */
    static FromItem analyzeJoin(Scope outerScope, Namespace lateralNames, FromItem left, JoinedTable join) {
        boolean canBeLateral = canBeLateral(join.right());
        FromItem right = FromAnalyzer.analyzeReference(
                outerScope, canBeLateral ? lateralNames.concatenate(left.namespace()) : lateralNames, join.right());
        left.namespace().checkNoConflict(right.namespace());
        JoinKind kind = JoinKind.valueOf(join.type().name());
        boolean isLeftPadded = kind == JoinKind.RIGHT || kind == JoinKind.FULL;
        boolean isRightPadded = kind == JoinKind.LEFT || kind == JoinKind.FULL;
        boolean isLateral = canBeLateral
                && !Collections.disjoint(
                        PlanExpressions.getReferencedColumns(right.plan()),
                        left.namespace().getColumns());
        if (isLateral && isLeftPadded) {
            throw createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    join.position(),
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }

        Scope scope = outerScope.createChild(left.namespace().concatenate(right.namespace()), Clause.JOIN_CONDITION);
        JoinClause clause = join.isNatural() || !join.usingColumns().isEmpty()
                ? Errors.runAtPosition(join.position(), () -> bindUsing(scope, join, left, right))
                : new JoinClause(
                        join.condition() == null ? Literal.TRUE : bindCondition(scope, join.condition(), "JOIN/ON"),
                        scope.namespace().fields());
        Expression condition = join.isAsOf() && !join.usingColumns().isEmpty()
                ? AsofJoinPlanner.replaceLastEquality(clause.condition())
                : clause.condition();
        // A row has a nearest match if it has any, so ASOF does not change these two.
        if (kind == JoinKind.SEMI || kind == JoinKind.ANTI) {
            return new FromItem(planExistenceJoin(scope, kind, left.plan(), right.plan(), condition), left.namespace());
        }

        FromItem leftInput = isLeftPadded ? markRows(scope, left) : left;
        FromItem rightInput = isRightPadded ? markRows(scope, right) : right;
        PlanNode plan;
        if (join.isAsOf()) {
            plan = Errors.runAtPosition(join.position(), () -> {
                if (isLateral || !listPlaceholders(scope, condition).isEmpty()) {
                    throw AsofJoinPlanner.createUnsupportedError(
                            "ASOF JOIN with a LATERAL reference, or with a subquery in its condition,");
                }
                return AsofJoinPlanner.planJoin(scope, kind, leftInput.plan(), rightInput.plan(), condition);
            });
        } else if (kind == JoinKind.INNER) {
            plan = planInnerJoin(scope, left.plan(), right.plan(), condition, isLateral);
        } else {
            plan = planOuterJoin(scope, kind, leftInput, rightInput, condition, isLateral);
        }
        return new FromItem(
                plan,
                new Namespace(
                        leftInput
                                .namespace()
                                .concatenate(rightInput.namespace())
                                .items(),
                        clause.fields()));
    }

    private static FromItem markRows(Scope scope, FromItem paddedSide) {
        if (!scope.state().hasRowMarkers()) {
            return new FromItem(paddedSide.plan(), paddedSide.namespace().withRowMarker(null));
        }
        ProjectionBuilder projection = new ProjectionBuilder(scope, paddedSide.plan());
        projection.keepInputColumns();
        Column marker = projection.addUnique("is_present", Literal.TRUE);
        return new FromItem(projection.buildPlan(), paddedSide.namespace().withRowMarker(marker));
    }

    private static boolean canBeLateral(TableReference reference) {
        return switch (reference) {
            case NamedRelation _, SampledRelation _ -> false;
            case DerivedTable table -> table.isLateral();
            case FunctionTable _ -> true;
            case TableReference.Pivot pivot -> canBeLateral(pivot.source());
            case TableReference.Unpivot unpivot -> canBeLateral(unpivot.source());
            case JoinedTable join -> canBeLateral(join.right()) || canBeLateral(join.left());
        };
    }

    /** The merged columns come first, followed by the other columns of each side. */
    private static JoinClause bindUsing(Scope scope, JoinedTable join, FromItem leftItem, FromItem rightItem) {
        Namespace left = leftItem.namespace();
        Namespace right = rightItem.namespace();
        List<String> names = join.usingColumns();
        if (join.isNatural()) {
            Set<String> rightNames = Namespace.removeHidden(right.fields()).stream()
                    .map(Field::name)
                    .collect(Collectors.toSet());
            names = Namespace.removeHidden(left.fields()).stream()
                    .map(Field::name)
                    .filter(rightNames::contains)
                    .distinct()
                    .toList();
        }
        Set<String> mergedNames = new HashSet<>();
        List<Expression> conditions = new ArrayList<>();
        List<Field> fields = new ArrayList<>();
        for (String name : names) {
            if (!mergedNames.add(name)) {
                throw new NyalaException(
                        SqlState.DUPLICATE_COLUMN,
                        "column name \"" + name + "\" appears more than once in USING clause");
            }
            Field leftField = resolveUsingField(left, name, "left");
            Field rightField = resolveUsingField(right, name, "right");
            List<Expression> values = TypeCoercion.coerceToCommonType(
                    "JOIN/USING", List.of(scope.useField(leftField), scope.useField(rightField)));
            conditions.add(
                    TypeCoercion.buildComparison(ComparisonOperator.EQUAL, leftField.value(), rightField.value()));
            fields.add(
                    switch (join.type()) {
                        case INNER, LEFT, SEMI, ANTI ->
                            createMergedField(leftField, values.getFirst(), rightField, rightItem.plan());
                        case RIGHT -> createMergedField(rightField, values.getLast(), leftField, leftItem.plan());
                        case FULL ->
                            new Field(
                                    name, new Coalesce(values, values.getFirst().type()), null);
                    });
        }
        scope.namespace().fields().stream()
                .filter(field -> !mergedNames.contains(field.name()))
                .forEach(fields::add);
        return new JoinClause(Expressions.combineConjuncts(conditions), fields);
    }

    /** A new table keeps the modifiers of a numeric only if both inputs have declared the same ones. */
    private static Field createMergedField(Field source, Expression value, Field other, PlanNode otherPlan) {
        if (!value.equals(source.value())) {
            return new Field(source.name(), value, null);
        }
        boolean isComputed = value.type().containsKind(kind -> kind == TypeKind.NUMERIC)
                && (other.isComputed()
                        || !other.value().type().equals(value.type())
                        || !new StoredColumns(otherPlan).containsColumn(other.value()));
        return isComputed ? source.withComputed(true) : source;
    }

    private static Field resolveUsingField(Namespace namespace, String name, String side) {
        Field field = Namespace.findField(namespace.fields(), name);
        if (field == null) {
            throw new NyalaException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"" + name + "\" specified in USING clause does not exist in " + side + " table");
        }
        return field;
    }

    /** Plans a SEMI or ANTI join as EXISTS or NOT EXISTS. */
    private static PlanNode planExistenceJoin(
            Scope scope, JoinKind kind, PlanNode left, PlanNode right, Expression condition) {
        Column mark = scope.allocateColumn("match", DataType.BOOLEAN);
        PlanNode matches = DeferredPlanner.planFilter(scope, right, condition);
        return new Filter(
                new DependentJoin(JoinKind.MARK, left, matches, Literal.TRUE, mark),
                kind == JoinKind.SEMI ? mark : new Not(mark));
    }

    public static PlanNode planInnerJoin(
            Scope scope, PlanNode left, PlanNode right, Expression condition, boolean isLateral) {
        if (!isLateral && listPlaceholders(scope, condition).isEmpty()) {
            return new Join(JoinKind.INNER, left, right, List.of(), condition, null);
        }
        PlanNode product;
        if (!isLateral) {
            product = new Join(JoinKind.INNER, left, right, List.of(), Literal.TRUE, null);
        } else if (right instanceof Unnest unnest && unnest.input().equals(QueryPlan.createSingleRow())) {
            product = new Unnest(left, unnest.calls(), unnest.ordinality());
        } else {
            product = new DependentJoin(JoinKind.INNER, left, right, Literal.TRUE, null);
        }
        return DeferredPlanner.planFilter(scope, product, condition);
    }

    /**
     * A subquery in the condition is evaluated on the side that it refers to. If one refers to both sides, the whole
     * condition becomes a filter on the padded side, which then depends on the other. FULL has no such side.
     */
    public static PlanNode planOuterJoin(
            Scope scope, JoinKind kind, FromItem left, FromItem right, Expression condition, boolean isLateral) {
        List<Expression> leftPlaceholders = new ArrayList<>();
        List<Expression> rightPlaceholders = new ArrayList<>();
        boolean spansBothSides = false;
        Predicate<Expression> usesBothSides = expression -> {
            Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(List.of(expression));
            return !Collections.disjoint(columns, left.namespace().getColumns())
                    && !Collections.disjoint(columns, right.namespace().getColumns());
        };
        // FullJoinPlanner is slow, so a guard on both sides is ignored unless a subquery needs it.
        boolean ignoresGuards = kind == JoinKind.FULL
                && listGuardedPlaceholders(scope, condition, _ -> false).stream()
                        .noneMatch(guarded -> usesBothSides.test(guarded) && needsGuard(scope, guarded, usesBothSides));
        Predicate<Expression> isIgnored = ignoresGuards ? usesBothSides : _ -> false;
        if (ignoresGuards) {
            condition = inlineGuards(scope, condition, usesBothSides);
        }
        for (Expression placeholder : listGuardedPlaceholders(scope, condition, isIgnored)) {
            Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(List.of(placeholder));
            boolean usesLeft = !Collections.disjoint(columns, left.namespace().getColumns());
            (usesLeft ? leftPlaceholders : rightPlaceholders).add(placeholder);
            spansBothSides |= usesBothSides.test(placeholder);
        }
        if (spansBothSides) {
            if (kind == JoinKind.FULL) {
                List<Expression> joinConjuncts = new ArrayList<>();
                List<Expression> pairConjuncts = new ArrayList<>();
                for (Expression conjunct : Expressions.splitConjuncts(condition)) {
                    boolean needsPair = listGuardedPlaceholders(scope, conjunct, isIgnored).stream()
                            .anyMatch(usesBothSides);
                    (needsPair ? pairConjuncts : joinConjuncts).add(conjunct);
                }
                return FullJoinPlanner.planJoin(
                        scope,
                        left,
                        right,
                        Expressions.combineConjuncts(joinConjuncts),
                        Expressions.combineConjuncts(pairConjuncts));
            }
            PlanNode padded =
                    DeferredPlanner.planFilter(scope, (kind == JoinKind.LEFT ? right : left).plan(), condition);
            return new DependentJoin(
                    JoinKind.LEFT, (kind == JoinKind.LEFT ? left : right).plan(), padded, Literal.TRUE, null);
        }
        PlanNode leftPlan = DeferredPlanner.planDeferred(scope, left.plan(), leftPlaceholders);
        PlanNode rightPlan = DeferredPlanner.planDeferred(scope, right.plan(), rightPlaceholders);
        return isLateral
                ? new DependentJoin(kind, leftPlan, rightPlan, condition, null)
                : new Join(kind, leftPlan, rightPlan, List.of(), condition, null);
    }

    /** Whether expression has a computation that can fail for some rows of the side on which it would be evaluated. */
    private static boolean needsGuard(Scope scope, Expression expression, Predicate<Expression> usesBothSides) {
        Placeholders placeholders = scope.state().getPlaceholders();
        return placeholders.listPending(List.of(expression)).stream()
                .anyMatch(column -> switch (placeholders.findPending(column)) {
                    case DeferredExpression.Subquery subquery -> canFailOnRow(scope, subquery);
                    case DeferredExpression.SharedValue shared ->
                        !usesBothSides.test(column) && FunctionRegistry.canFail(shared.value());
                    case null, default -> false;
                });
    }

    /** An uncorrelated subquery runs once in any case. */
    private static boolean canFailOnRow(Scope scope, DeferredExpression.Subquery subquery) {
        PlanNode plan = subquery.plan();
        boolean mayReturnExtraRows = subquery.kind() == JoinKind.SINGLE && !PlanErrors.hasAtMostOneRow(plan);
        return FunctionRegistry.canFail(subquery.condition())
                || (PlanExpressions.hasOuterReferences(plan)
                        && (mayReturnExtraRows || new PlanErrors(scope).canFailAnywhere(plan)));
    }

    /**
     * A volatile guard is a shared value only for the sake of its subqueries. If none of them needs it, and it uses both
     * sides of a FULL JOIN, the join can evaluate it, provided that it has a single use.
     */
    private static Expression inlineGuards(Scope scope, Expression condition, Predicate<Expression> usesBothSides) {
        Placeholders placeholders = scope.state().getPlaceholders();
        for (Column column : listPlaceholders(scope, condition)) {
            if (placeholders.findPending(column) instanceof DeferredExpression.SharedValue shared
                    && usesBothSides.test(column)
                    && countUses(condition, column) == 1) {
                Expression inlined = Expressions.replaceColumns(condition, Map.of(column, shared.value()));
                if (!placeholders.listPending(List.of(inlined)).contains(column)) {
                    placeholders.removePending(shared);
                    return inlineGuards(scope, inlined, usesBothSides);
                }
            }
        }
        return condition;
    }

    private static int countUses(Expression expression, Column column) {
        return expression.equals(column)
                ? 1
                : expression.getChildren().stream()
                        .mapToInt(child -> countUses(child, column))
                        .sum();
    }

    /** Returns the placeholders of expression, each within its outermost CASE or COALESCE that isIgnored does not match. */
    private static List<Expression> listGuardedPlaceholders(
            Scope scope, Expression expression, Predicate<Expression> isIgnored) {
        if (listPlaceholders(scope, expression).isEmpty()) {
            return List.of();
        }
        boolean isGuard = expression instanceof Expression.Case || expression instanceof Coalesce;
        return expression instanceof Column || (isGuard && !isIgnored.test(expression))
                ? List.of(expression)
                : expression.getChildren().stream()
                        .flatMap(child -> listGuardedPlaceholders(scope, child, isIgnored).stream())
                        .toList();
    }

    private static List<Column> listPlaceholders(Scope scope, Expression condition) {
        Placeholders placeholders = scope.state().getPlaceholders();
        return placeholders.hasPending()
                ? Expressions.getColumns(condition).stream()
                        .filter(column -> placeholders.findPending(column) != null)
                        .toList()
                : List.of();
    }
}
