package io.nyala.optimizer.subquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;
import static io.nyala.optimizer.tree.Plans.concatenate;
import static io.nyala.optimizer.tree.Plans.mapList;
import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.rule.PushPredicates;
import io.nyala.optimizer.rule.SimplifyOuterJoins;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces every DependentJoin by ordinary joins. A subquery whose correlated conditions can move to its top becomes a
 * join on those conditions; any other goes to DomainPushdown. Inner subqueries come first, unless they are deferred.
 */
public final class DecorrelateSubqueries implements OptimizerRule {
    /** ANY reads its subquery twice, and a guard its outer query, so nested ones would double the plan at each level. */
    static final int MAX_COPIED_NODE_COUNT = 100;

    private final PlanningContext context;
    private final ColumnAllocator allocator;
    private final SharedPlans sharedPlans;

    public DecorrelateSubqueries(PlanningContext context, SharedPlans sharedPlans) {
        this.context = context;
        this.sharedPlans = sharedPlans;
        this.allocator = context.columnAllocator();
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        if (root instanceof DependentJoin join) {
            // No query encloses this one, so it is never deferred.
            return decorrelateJoin((DependentJoin)
                    PlanTraversal.replaceInputs(join, List.of(rewritePlan(join.left()), rewriteNested(join.right()))));
        }
        return PlanTraversal.rewriteInputs(root, this::rewritePlan);
    }

    /** Rewrites a plan that may refer to the columns of enclosing queries. */
    private PlanNode rewriteNested(PlanNode root) {
        if (PlanProperties.findOuterReferences(root).isEmpty()) {
            return rewritePlan(root);
        }
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof DependentJoin join && !isDeferred(join) ? decorrelateJoin(join) : node);
    }

    /**
     * Whether join must wait until the enclosing subquery has bound its outer references. Otherwise references to two
     * levels would give a cross product of their domains, and a nondeterministic input could not be shared.
     */
    private static boolean isDeferred(DependentJoin join) {
        if (PlanProperties.findOuterReferences(join).isEmpty() || PlanProperties.readsWorkTable(join.right())) {
            return false;
        }
        if (containsSubquery(join.left()) || containsSubquery(join.right()) || findGuard(join) != null) {
            return true;
        }
        PlanNode matches = new Filter(join.right(), join.condition());
        return isCorrelated(matches, join.left())
                && (!Plans.getOutputSet(join.left()).containsAll(PlanProperties.findOuterReferences(matches))
                        || !PlanProperties.isDeterministic(join));
    }

    private static boolean containsSubquery(PlanNode root) {
        return PlanTraversal.containsNode(root, DependentJoin.class::isInstance);
    }

    /** Conditions move down first, because the domain of a deferred subquery copies its left input. */
    private PlanNode decorrelateDeferred(PlanNode root) {
        if (!containsSubquery(root)) {
            return root;
        }
        return rewriteNested(
                context.isEnabled(OptionalRule.PUSH_PREDICATES)
                        ? new PushPredicates(context.evaluationContext()).rewritePlan(root)
                        : root);
    }

    private PlanNode decorrelateJoin(DependentJoin join) {
        context.checkCancellation();
        if (PlanProperties.readsWorkTable(join.left())
                && PlanProperties.isVolatile(join.left())
                && isCorrelated(join.right(), join.left())) {
            return StoredOuterRows.decorrelateJoin(join, allocator, this::decorrelateJoin);
        }
        Column guard = findGuard(join);
        if (guard != null && (join.kind() == JoinKind.MARK || isCorrelated(join.right(), join.left()))) {
            return decorrelateGuarded(join, guard);
        }
        PlanNode left = join.left();
        PlanNode right = simplifyFullJoins(join.right());
        if (join.kind() == JoinKind.MARK) {
            Column mark = requireNonNull(join.mark());
            return join.condition().equals(Literal.TRUE)
                    ? decorrelateExists(left, right, mark)
                    : decorrelateQuantified(left, right, join.condition(), mark);
        }
        List<Expression> conjuncts = splitConjuncts(join.condition());
        if (join.kind() == JoinKind.INNER || (conjuncts.isEmpty() && PlanProperties.hasExactlyOneRow(right))) {
            return decorrelateInner(left, right, conjuncts);
        }
        JoinKind kind = PlanProperties.isUniqueOn(right, Set.of()) ? JoinKind.LEFT : join.kind();
        return decorrelateOuter(Plans.createJoin(kind, left, right, conjuncts));
    }

    private static @Nullable Column findGuard(DependentJoin join) {
        if (join.kind() == JoinKind.MARK || join.kind() == JoinKind.SINGLE) {
            for (Expression conjunct : splitConjuncts(join.condition())) {
                if (conjunct instanceof Column column
                        && join.left().getOutputColumns().contains(column)) {
                    return column;
                }
            }
        }
        return null;
    }

    /** Evaluates the subquery for the distinct outer values of the rows that guard admits, and joins the results back. */
    private PlanNode decorrelateGuarded(DependentJoin join, Column guard) {
        Expression condition = combineConjuncts(
                Plans.filterList(splitConjuncts(join.condition()), conjunct -> !conjunct.equals(guard)));
        if (!isCorrelated(join.right(), join.left())) {
            return decorrelateJoin(new DependentJoin(join.kind(), join.left(), join.right(), condition, join.mark()));
        }
        DomainSource source =
                new DomainSource(join.left(), new Filter(join.right(), condition), sharedPlans, allocator);
        // The subquery's own conditions must not move down to the rows that guard excludes.
        PlanNode domain =
                new SecurityBarrier(source.createDomain(guard), "guard", BarrierPruning.UNRESTRICTED, Set.of(), false);
        Map<Column, Column> bindings = Plans.zipColumns(source.getColumns(), domain.getOutputColumns());
        UnaryOperator<Expression> binder = expression -> Expressions.replaceColumns(expression, bindings);
        PlanNode subquery = PlanTraversal.rewriteBottomUp(
                join.right(), node -> ExpressionRewrites.rewriteExpressions(node, binder));
        PlanNode results =
                rewriteNested(new DependentJoin(join.kind(), domain, subquery, binder.apply(condition), join.mark()));
        List<Expression> conjuncts =
                new DomainPushdown.Bound(results, domain.getOutputColumns(), false).matchBindings(source.getColumns());
        return Plans.createJoin(JoinKind.LEFT, source.getOuter(), results, conjuncts);
    }

    /** A correlated FULL join needs a cross product of the domain with each input, which a one-sided join avoids. */
    private PlanNode simplifyFullJoins(PlanNode subquery) {
        return context.isEnabled(OptionalRule.PUSH_PREDICATES)
                        && PlanTraversal.containsNode(
                                subquery, node -> node instanceof Join join && join.kind() == JoinKind.FULL)
                ? new SimplifyOuterJoins(context.evaluationContext()).rewritePlan(subquery)
                : subquery;
    }

    private PlanNode decorrelateExists(PlanNode left, PlanNode right, Column mark) {
        return switch (right) {
            case Project _, Sort _ -> decorrelateExists(left, ((Unary) right).input(), mark);
            case Aggregate aggregate
            when !aggregate.keys().isEmpty() -> decorrelateExists(left, aggregate.input(), mark);
            case Limit limit
            when limit.offset() == 0 && limit.rowCount() > 0 && isCorrelated(right, left) ->
                decorrelateExists(left, limit.input(), mark);
            default -> {
                PlanNode rows = isCorrelated(right, left) || PlanProperties.readsWorkTable(right)
                        ? right
                        : new Limit(right, 0, 1);
                yield resolveJoin(new Join(JoinKind.MARK, left, rows, List.of(), Literal.TRUE, mark));
            }
        };
    }

    /** Decorrelates IN or ANY, whose mark is the three-valued OR of comparison over the rows of right. */
    private PlanNode decorrelateQuantified(PlanNode left, PlanNode right, Expression comparison, Column mark) {
        Set<Column> rightColumns = Plans.getOutputSet(right);
        if (comparison instanceof Comparison(ComparisonOperator operator, Expression first, Expression second)
                && operator == ComparisonOperator.EQUAL) {
            boolean isReversed = Predicates.usesAny(first, rightColumns);
            Expression leftValue = isReversed ? second : first;
            Expression rightValue = isReversed ? first : second;
            if (!Predicates.usesAny(leftValue, rightColumns) && Predicates.usesOnly(rightValue, rightColumns)) {
                Map<Column, Expression> leftAssignments = new LinkedHashMap<>();
                Map<Column, Expression> rightAssignments = new LinkedHashMap<>();
                JoinKey key = new JoinKey(
                        assignOuterValue(leftValue, left, leftAssignments),
                        Plans.assignColumn(rightValue, rightAssignments, allocator),
                        NullMatching.UNKNOWN);
                return resolveJoin(new Join(
                        JoinKind.MARK,
                        Plans.appendColumns(left, leftAssignments),
                        Plans.appendColumns(right, rightAssignments),
                        List.of(key),
                        Literal.TRUE,
                        mark));
            }
        }
        Column hasTrue = allocator.allocateColumn("has_true", DataType.BOOLEAN);
        PlanNode rows = (!PlanProperties.isDeterministic(right)
                                || PlanTraversal.listNodes(right).size() > MAX_COPIED_NODE_COUNT)
                        && PlanProperties.isSelfContained(right)
                ? sharedPlans.sharePlan(right)
                : right;
        PlanNode marked = decorrelateExists(left, new Filter(rows, comparison), hasTrue);
        List<Expression> disjuncts = new ArrayList<>(List.of(hasTrue));
        for (Expression condition : UnknownComparisons.listConditions(comparison, rightColumns)) {
            Column hasNull = allocator.allocateColumn("has_null", DataType.BOOLEAN);
            PlanNode nullRows = new Filter(rows, condition);
            marked = decorrelateExists(
                    marked, ColumnRenamer.createForCopy(nullRows, allocator).renamePlan(nullRows), hasNull);
            disjuncts.add(new And(List.of(hasNull, new Literal(null, DataType.BOOLEAN))));
        }
        return Plans.appendColumns(marked, Map.of(mark, new Or(disjuncts)));
    }

    /** Like Plans.assignColumn, but a column of an enclosing query is projected too, since a key cannot refer to it. */
    private Column assignOuterValue(Expression value, PlanNode left, Map<Column, Expression> assignments) {
        if (value instanceof Column column && !left.getOutputColumns().contains(column)) {
            Column copy = allocator.allocateColumn(column.name(), column.type());
            assignments.put(copy, column);
            return copy;
        }
        return Plans.assignColumn(value, assignments, allocator);
    }

    /** Moves the row-wise operators at the top of right above the join, where the outer columns are available. */
    private PlanNode decorrelateInner(PlanNode left, PlanNode right, List<Expression> conjuncts) {
        if (!isCorrelated(right, left) && !isConstantRow(right)) {
            return Plans.createJoin(JoinKind.INNER, left, right, conjuncts);
        }
        List<Column> leftColumns = left.getOutputColumns();
        return switch (right) {
            case Filter filter ->
                decorrelateInner(left, filter.input(), concatenate(splitConjuncts(filter.condition()), conjuncts));
            case Project project -> {
                PlanNode input = decorrelateInner(left, project.input(), List.of());
                yield Plans.addFilter(
                        new Project(
                                input,
                                concatenate(leftColumns, project.outputs()),
                                concatenate(leftColumns, project.expressions())),
                        conjuncts);
            }
            case Unnest unnest ->
                Plans.addFilter(
                        PlanTraversal.replaceInput(unnest, decorrelateInner(left, unnest.input(), List.of())),
                        conjuncts);
            case Values values
            when values.rows().size() == 1 ->
                Plans.addFilter(
                        Plans.appendColumns(
                                left,
                                Plans.zipColumns(values.outputs(), values.rows().getFirst())),
                        conjuncts);
            case Values values -> {
                List<List<Expression>> rows = mapList(values.rows(), row -> concatenate(leftColumns, row));
                yield Plans.addFilter(new Expand(left, concatenate(leftColumns, values.outputs()), rows), conjuncts);
            }
            case Aggregate aggregate
            when aggregate.keys().isEmpty() -> {
                Join join = hoistOuterOperands(Plans.createJoin(JoinKind.INNER, left, aggregate, List.of()));
                DomainSource domain = createDomainSource(join);
                DomainPushdown pushdown = new DomainPushdown(domain, join.right(), context);
                yield Plans.addFilter(
                        decorrelateDeferred(pushdown.joinScalarAggregate(
                                domain::getOuter, domain.getColumns(), (Aggregate) join.right())),
                        conjuncts);
            }
            case DependentJoin _ ->
                resolveJoin(Plans.createJoin(JoinKind.INNER, left, Plans.addFilter(right, conjuncts), List.of()));
            default -> resolveJoin(Plans.createJoin(JoinKind.INNER, left, right, conjuncts));
        };
    }

    /** Evaluates the select list of a LEFT or SINGLE subquery after the join, for matched rows only. */
    private PlanNode decorrelateOuter(Join join) {
        Set<Column> leftColumns = Plans.getOutputSet(join.left());
        if (!(join.right() instanceof Project project)
                || Predicates.usesAny(join.condition(), Plans.getOutputSet(project))
                || !isCorrelated(project, join.left())
                || project.expressions().stream()
                        .allMatch(value -> value instanceof Column column && !leftColumns.contains(column))) {
            return resolveJoin(join);
        }
        Column isMatched = allocator.allocateColumn("is_matched", DataType.BOOLEAN);
        PlanNode right = Plans.appendColumns(project.input(), Map.of(isMatched, Literal.TRUE));
        Map<Column, Expression> assignments =
                Plans.createPassThrough(join.left().getOutputColumns());
        Plans.getAssignments(project)
                .forEach((output, value) -> assignments.put(
                        output,
                        value.equals(output)
                                ? value
                                : new Case(
                                        List.of(isMatched),
                                        List.of(value),
                                        new Literal(null, value.type()),
                                        value.type())));
        return Plans.createProject(
                resolveJoin(Plans.createJoin(join.kind(), join.left(), right, splitConjuncts(join.condition()))),
                assignments);
    }

    /** Removes the references of join's right input to its left input. */
    private PlanNode resolveJoin(Join dependent) {
        LiftedPredicates lifted =
                LiftedPredicates.liftPredicates(dependent.right(), Plans.getOutputSet(dependent.left()));
        if (lifted != null && (lifted.predicates().isEmpty() || context.isEnabled(OptionalRule.SIMPLIFY_SUBQUERIES))) {
            return replaceInputs(dependent, dependent.left(), lifted.node(), lifted.predicates());
        }
        PlanNode asofJoin = context.isEnabled(OptionalRule.SIMPLIFY_SUBQUERIES)
                ? AsofSubqueries.convertJoin(dependent, allocator)
                : null;
        if (asofJoin != null) {
            return asofJoin;
        }
        Join join = hoistOuterOperands(dependent);
        DomainSource domain = createDomainSource(join);
        DomainPushdown.Bound bound = new DomainPushdown(domain, join.right(), context).bindPlan(join.right());
        return replaceInputs(
                join, domain.getOuter(), decorrelateDeferred(bound.node()), bound.matchBindings(domain.getColumns()));
    }

    private DomainSource createDomainSource(Join join) {
        return new DomainSource(join.left(), join.right(), sharedPlans, allocator);
    }

    private static Join replaceInputs(Join join, PlanNode left, PlanNode right, List<Expression> conjuncts) {
        Expression condition = combineConjuncts(concatenate(conjuncts, splitConjuncts(join.condition())));
        Join result = new Join(join.kind(), left, right, join.keys(), condition, join.mark());
        return join.kind() == JoinKind.SINGLE && PlanProperties.hasAtMostOneMatch(result)
                ? new Join(JoinKind.LEFT, left, right, join.keys(), condition, null)
                : result;
    }

    /** Computes f(outer) of each "inner = f(outer)" in the left input, so that the equality can supply a binding. */
    private Join hoistOuterOperands(Join join) {
        Set<Column> leftColumns = Plans.getOutputSet(join.left());
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        UnaryOperator<Expression> hoistOperand = operand -> Predicates.dependsOnlyOn(operand, leftColumns)
                        && !Predicates.needsGuard(operand)
                        && !FunctionRegistry.isVolatile(operand)
                ? Plans.assignColumn(operand, assignments, allocator)
                : operand;
        UnaryOperator<Expression> hoistFromCondition = condition -> combineConjuncts(mapList(
                splitConjuncts(condition),
                conjunct -> Predicates.isEquality(conjunct) && !Predicates.usesOnly(conjunct, leftColumns)
                        ? conjunct.withChildren(mapList(conjunct.getChildren(), hoistOperand))
                        : conjunct));
        PlanNode right = PlanTraversal.rewriteBottomUp(
                join.right(),
                node -> node instanceof Filter
                        ? ExpressionRewrites.rewriteExpressions(node, hoistFromCondition)
                        : node);
        return (Join) PlanTraversal.replaceInputs(join, List.of(Plans.appendColumns(join.left(), assignments), right));
    }

    private static boolean isConstantRow(PlanNode node) {
        return !NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile)
                && (node instanceof Project project
                        ? isConstantRow(project.input())
                        : node instanceof Values && PlanProperties.hasExactlyOneRow(node));
    }

    private static boolean isCorrelated(PlanNode right, PlanNode left) {
        return Correlation.isCorrelated(right, Plans.getOutputSet(left));
    }
}
