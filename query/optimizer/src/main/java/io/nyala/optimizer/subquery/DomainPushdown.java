package io.nyala.optimizer.subquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;
import static io.nyala.optimizer.tree.Plans.concatenate;
import static io.nyala.optimizer.tree.Plans.mapList;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.RowOrder;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a correlated subquery for all outer values at once, after Neumann and Kemper, "Unnesting Arbitrary
 * Queries". Every row gains binding columns with the outer values that it belongs to. They come from a join with the
 * domain, or from the inner columns that the subquery equates with the outer ones.
 */
final class DomainPushdown {
    private final DomainSource domainSource;
    private final List<Column> outerColumns;
    private final Set<Column> outerColumnSet;
    private final boolean canSubstitute;
    private final PlanningContext context;
    private final ColumnAllocator allocator;
    private final Set<Integer> boundWorkTableIds = new HashSet<>();

    /**
     * @param bindings the column of node for each outer column
     * @param isNeverNull whether no row has a NULL binding
     */
    record Bound(PlanNode node, List<Column> bindings, boolean isNeverNull) {
        Bound withNode(PlanNode newNode) {
            return new Bound(newNode, bindings, isNeverNull);
        }

        /** Returns the conditions that match rows to the outer values in columns. */
        List<Expression> matchBindings(List<Column> columns) {
            List<Expression> conjuncts = new ArrayList<>();
            for (int index = 0; index < columns.size(); index++) {
                conjuncts.add(new Comparison(
                        isNeverNull ? ComparisonOperator.EQUAL : ComparisonOperator.NOT_DISTINCT,
                        columns.get(index),
                        bindings.get(index)));
            }
            return conjuncts;
        }
    }

    DomainPushdown(DomainSource domainSource, PlanNode subquery, PlanningContext context) {
        this.domainSource = domainSource;
        this.outerColumns = domainSource.getColumns();
        this.outerColumnSet = new HashSet<>(outerColumns);
        this.context = context;
        this.allocator = context.columnAllocator();
        // Substitution evaluates the subquery for values that no outer row has, which must not raise an error.
        this.canSubstitute = context.isEnabled(OptionalRule.SIMPLIFY_SUBQUERIES)
                && !PlanTraversal.containsNode(subquery, node -> canRaiseError(node) && isCorrelated(node));
    }

    Bound bindPlan(PlanNode node) {
        LiftedPredicates lifted =
                readsBoundWorkTable(node) ? null : LiftedPredicates.liftPredicates(node, outerColumnSet);
        if (lifted != null) {
            Bound substituted = canSubstitute ? substituteBindings(lifted) : null;
            return substituted != null ? substituted : joinDomain(lifted);
        }
        return switch (node) {
            case Aggregate aggregate
            when aggregate.keys().isEmpty() -> {
                Bound domain = createDomain();
                yield domain.withNode(joinScalarAggregate(domain::node, domain.bindings, aggregate));
            }
            case Limit limit -> bindLimit(RowOrder.exposeOrder(limit.input()), limit.offset(), limit.rowCount());
            case TopN topN -> bindLimit(new RowOrder(topN.input(), topN.keys()), 0, topN.rowCount());
            case Unary unary -> bindUnary(unary, bindPlan(unary.input()));
            case Values values -> {
                Expand expand = new Expand(new Values(List.of(), List.of(List.of())), values.outputs(), values.rows());
                yield bindUnary(expand, createDomain());
            }
            case Join join -> bindJoin(join.kind() == JoinKind.RIGHT ? Plans.swapInputs(join) : join);
            case DependentJoin join -> bindNestedSubquery(join);
            case UnionAll union -> bindUnion(union);
            case RecursiveUnion union -> bindRecursion(union);
            case WorkTableScan scan -> {
                List<Column> bindings = Plans.allocateCopies(outerColumns, allocator);
                yield new Bound(
                        new WorkTableScan(scan.workTableId(), concatenate(scan.outputs(), bindings)), bindings, false);
            }
            default -> throw new IllegalStateException("unexpected outer reference in " + PlanPrinter.formatNode(node));
        };
    }

    /**
     * Appends the results of an aggregate without keys to each row of the left input, whose outer values are in leftColumns. A
     * row without a group gets the results for an empty input, such as a count of 0.
     */
    PlanNode joinScalarAggregate(Supplier<PlanNode> leftSupplier, List<Column> leftColumns, Aggregate aggregate) {
        Bound input = bindPlan(aggregate.input());
        PlanNode left = leftSupplier.get();
        List<AggregateCall> calls = new ArrayList<>();
        Map<Column, Expression> assignments = Plans.createPassThrough(left.getOutputColumns());
        for (AggregateCall call : aggregate.calls()) {
            Column output = call.outputs().getFirst();
            Column groupResult = allocator.allocateColumn(output.name(), output.type());
            calls.add(AggregateCalls.replaceOutput(call, groupResult));
            assignments.put(output, AggregateCalls.applyEmptyResult(call, groupResult, context.evaluationContext()));
        }
        PlanNode groups = new Aggregate(input.node, input.bindings, calls, AggregateStep.SINGLE);
        return Plans.createProject(
                Plans.createJoin(JoinKind.LEFT, left, groups, input.matchBindings(leftColumns)), assignments);
    }

    private static boolean canRaiseError(PlanNode node) {
        return (node instanceof Join join && join.kind() == JoinKind.SINGLE)
                || (node instanceof DependentJoin nested
                        && (nested.kind() == JoinKind.SINGLE
                                || PlanTraversal.containsNode(nested.right(), DomainPushdown::canRaiseError)))
                || node instanceof RecursiveUnion
                || NodeExpressions.containsExpression(node, Predicates::needsGuard);
    }

    private boolean isCorrelated(PlanNode node) {
        return Correlation.isCorrelated(node, outerColumnSet) || readsBoundWorkTable(node);
    }

    private boolean readsBoundWorkTable(PlanNode root) {
        return !boundWorkTableIds.isEmpty()
                && PlanTraversal.containsNode(
                        root,
                        node -> node instanceof WorkTableScan scan && boundWorkTableIds.contains(scan.workTableId()));
    }

    private Bound createDomain() {
        PlanNode domain = domainSource.createDomain();
        return new Bound(domain, domain.getOutputColumns(), false);
    }

    private Expression bindExpression(Expression expression, List<Column> bindings) {
        return Expressions.replaceColumns(expression, Plans.<Column>zipColumns(outerColumns, bindings));
    }

    private Bound joinDomain(LiftedPredicates lifted) {
        Bound domain = createDomain();
        List<Expression> conjuncts =
                mapList(lifted.predicates(), predicate -> bindExpression(predicate, domain.bindings));
        return new Bound(
                Plans.createJoin(JoinKind.INNER, lifted.node(), domain.node, conjuncts),
                domain.bindings,
                Predicates.getNullRejectedColumns(combineConjuncts(conjuncts)).containsAll(domain.bindings));
    }

    /** Returns null unless the predicates equate every outer column with an inner expression. */
    private @Nullable Bound substituteBindings(LiftedPredicates lifted) {
        List<Expression> remaining = new ArrayList<>(lifted.predicates());
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        for (Column outerColumn : outerColumns) {
            Expression value = removeEquality(remaining, outerColumn);
            if (value == null) {
                return null;
            }
            assignments.put(allocator.allocateColumn(outerColumn.name(), value.type()), value);
        }
        List<Column> bindings = List.copyOf(assignments.keySet());
        List<Expression> conjuncts = concatenate(
                mapList(bindings, Predicates::createIsNotNull),
                mapList(remaining, predicate -> bindExpression(predicate, bindings)));
        return new Bound(Plans.addFilter(Plans.appendColumns(lifted.node(), assignments), conjuncts), bindings, true);
    }

    /** Removes a predicate "outerColumn = value" from predicates, and returns value. */
    private @Nullable Expression removeEquality(List<Expression> predicates, Column outerColumn) {
        for (Expression predicate : predicates) {
            if (predicate instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
                    && operator == ComparisonOperator.EQUAL
                    && (left.equals(outerColumn) || right.equals(outerColumn))) {
                Expression value = left.equals(outerColumn) ? right : left;
                if (!Predicates.usesAny(value, outerColumnSet) && !FunctionRegistry.isVolatile(value)) {
                    predicates.remove(predicate);
                    return value;
                }
            }
        }
        return null;
    }

    private Bound bindUnary(Unary original, Bound input) {
        List<Column> bindings = input.bindings;
        PlanNode node = ExpressionRewrites.rewriteExpressions(
                PlanTraversal.replaceInput(original, input.node), expression -> bindExpression(expression, bindings));
        return input.withNode(
                switch (node) {
                    case Project project ->
                        new Project(
                                input.node,
                                concatenate(project.outputs(), bindings),
                                concatenate(project.expressions(), bindings));
                    case Expand expand ->
                        new Expand(
                                input.node,
                                concatenate(expand.outputs(), bindings),
                                mapList(expand.projections(), row -> concatenate(row, bindings)));
                    case Aggregate aggregate ->
                        new Aggregate(
                                input.node,
                                concatenate(aggregate.keys(), bindings),
                                aggregate.calls(),
                                aggregate.step());
                    case Window window ->
                        new Window(
                                input.node,
                                concatenate(window.partitionBy(), bindings),
                                window.orderBy(),
                                window.calls());
                    case Sort _ -> input.node;
                    default -> node;
                });
    }

    /** Applies a limit to the rows of each outer value. */
    private Bound bindLimit(RowOrder order, long offset, long rowCount) {
        Bound input = bindPlan(order.node());
        Column rowNumber = allocator.allocateColumn("row_number", DataType.BIGINT);
        List<Expression> conjuncts = new ArrayList<>();
        if (offset > 0) {
            conjuncts.add(new Comparison(ComparisonOperator.GREATER, rowNumber, new Literal(offset, DataType.BIGINT)));
        }
        if (rowCount < Long.MAX_VALUE - offset) {
            conjuncts.add(new Comparison(
                    ComparisonOperator.LESS_OR_EQUAL, rowNumber, new Literal(offset + rowCount, DataType.BIGINT)));
        }
        return input.withNode(
                Plans.addFilter(Plans.numberRows(input.node, input.bindings, order.keys(), rowNumber), conjuncts));
    }

    private Bound bindJoin(Join join) {
        if (join.kind() != JoinKind.FULL && !isCorrelated(join.right())) {
            Bound left = bindPlan(join.left());
            return left.withNode(rebuildJoin(join, left.node, join.right(), left.bindings, List.of()));
        }
        Bound right = bindPlan(join.right());
        if (join.kind() == JoinKind.INNER && !isCorrelated(join.left())) {
            return right.withNode(rebuildJoin(join, join.left(), right.node, right.bindings, List.of()));
        }
        Bound left = bindPlan(join.left());
        PlanNode joined = rebuildJoin(join, left.node, right.node, left.bindings, right.matchBindings(left.bindings));
        if (join.kind() != JoinKind.FULL) {
            return left.withNode(joined);
        }
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        for (int index = 0; index < outerColumns.size(); index++) {
            Column column = outerColumns.get(index);
            assignments.put(
                    allocator.allocateColumn(column.name(), column.type()),
                    new Coalesce(List.of(left.bindings.get(index), right.bindings.get(index)), column.type()));
        }
        return new Bound(Plans.appendColumns(joined, assignments), List.copyOf(assignments.keySet()), false);
    }

    /** Makes the nested subquery refer to the bindings of its own left input instead of the outer columns. */
    private Bound bindNestedSubquery(DependentJoin join) {
        Bound left = bindPlan(join.left());
        UnaryOperator<Expression> binder = expression -> bindExpression(expression, left.bindings);
        PlanNode right = PlanTraversal.rewriteBottomUp(
                join.right(), node -> ExpressionRewrites.rewriteExpressions(node, binder));
        return left.withNode(
                new DependentJoin(join.kind(), left.node, right, binder.apply(join.condition()), join.mark()));
    }

    private Join rebuildJoin(
            Join join, PlanNode left, PlanNode right, List<Column> bindings, List<Expression> bindingConjuncts) {
        List<Expression> conjuncts =
                concatenate(bindingConjuncts, splitConjuncts(bindExpression(join.condition(), bindings)));
        return join.withInputs(left, right, combineConjuncts(conjuncts));
    }

    private Bound bindUnion(UnionAll union) {
        List<Bound> inputs = mapList(union.inputs(), this::bindPlan);
        List<List<Column>> inputColumns = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            inputColumns.add(concatenate(union.inputColumns().get(index), inputs.get(index).bindings));
        }
        List<Column> bindings = Plans.allocateCopies(outerColumns, allocator);
        return new Bound(
                new UnionAll(mapList(inputs, Bound::node), inputColumns, concatenate(union.outputs(), bindings)),
                bindings,
                inputs.stream().allMatch(Bound::isNeverNull));
    }

    private Bound bindRecursion(RecursiveUnion union) {
        PlanNode anchor = bindByPosition(union.anchor());
        boundWorkTableIds.add(union.workTableId());
        PlanNode step = bindByPosition(union.step());
        boundWorkTableIds.remove(union.workTableId());
        List<Column> bindings = Plans.allocateCopies(outerColumns, allocator);
        List<Column> outputs = concatenate(union.outputs(), bindings);
        return new Bound(
                new RecursiveUnion(union.workTableId(), anchor, step, union.isDistinct(), outputs), bindings, false);
    }

    private PlanNode bindByPosition(PlanNode node) {
        Bound bound = bindPlan(node);
        return Plans.selectColumns(bound.node, concatenate(node.getOutputColumns(), bound.bindings));
    }
}
