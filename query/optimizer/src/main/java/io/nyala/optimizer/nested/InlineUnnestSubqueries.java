package io.nyala.optimizer.nested;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates three kinds of subquery on the elements of an array within each row: LEFT JOIN unnest(...) ON true, a plain
 * aggregate, and an EXISTS or IN that compares the elements with one value. Decorrelation would join on the arrays.
 */
public final class InlineUnnestSubqueries implements OptimizerRule {
    /** Inlining a chain of projections could grow an expression exponentially. */
    private static final int MAX_INLINED_NODE_COUNT = 100;

    /** Their state has a small, fixed size. */
    private static final Set<String> INLINED_AGGREGATES =
            Set.of("count", "sum", "avg", WideSums.SUM, WideSums.AVERAGE, "min", "max", "bool_and", "bool_or");

    /** A subquery that filters and projects the rows of unnest. The expressions use its outputs and outer columns. */
    private record ElementQuery(Unnest unnest, List<Expression> conjuncts, Map<Column, Expression> outputs) {}

    private final ColumnAllocator allocator;

    public InlineUnnestSubqueries(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root, node -> node instanceof DependentJoin join ? rewriteJoin(join) : node);
    }

    private PlanNode rewriteJoin(DependentJoin join) {
        PlanNode aggregated = join.mark() == null && join.condition().equals(Literal.TRUE)
                ? inlineAggregate(join.left(), join.right())
                : null;
        if (aggregated != null) {
            return aggregated;
        }
        ElementQuery query = findElementQuery(join.right());
        if (query == null || PlanProperties.findOuterReferences(query.unnest).isEmpty()) {
            return join;
        }
        List<Expression> conjuncts = Plans.concatenate(
                query.conjuncts,
                Expressions.splitConjuncts(Expressions.replaceColumns(join.condition(), query.outputs)));
        if (join.kind() == JoinKind.LEFT && conjuncts.isEmpty()) {
            return planOuterUnnest(join.left(), query);
        }
        Column mark = join.mark();
        Expression test = mark != null && conjuncts.size() == 1 && conjuncts.getFirst() instanceof Comparison comparison
                ? findQuantifiedTest(query.unnest, comparison)
                : null;
        if (mark == null || test == null) {
            return join;
        }
        boolean isExists = join.condition().equals(Literal.TRUE);
        Expression result = isExists
                ? new Coalesce(List.of(test, Literal.FALSE), DataType.BOOLEAN)
                : new Case(List.of(createSizeTest(query.unnest)), List.of(test), Literal.FALSE, DataType.BOOLEAN);
        return Plans.appendColumns(join.left(), Map.of(mark, result));
    }

    /** Returns left with the outputs of subquery, or null unless that aggregates all elements of one array of left. */
    private static @Nullable PlanNode inlineAggregate(PlanNode left, PlanNode subquery) {
        if (subquery instanceof Project project) {
            PlanNode input = inlineAggregate(left, project.input());
            return input == null ? null : Plans.appendColumns(input, Plans.getAssignments(project));
        }
        if (!(subquery instanceof Aggregate aggregate) || !aggregate.keys().isEmpty()) {
            return null;
        }
        ElementQuery query = findElementQuery(aggregate.input());
        if (query == null
                || !query.conjuncts.isEmpty()
                || query.unnest.getOutputColumns().size() != 1
                || PlanProperties.findOuterReferences(query.unnest).isEmpty()) {
            return null;
        }
        SetCall unnest = query.unnest.calls().getFirst();
        Map<Column, Expression> results = new LinkedHashMap<>();
        for (AggregateCall call : aggregate.calls()) {
            Expression path = call.arguments().size() == 1
                    ? query.outputs.get(call.arguments().getFirst())
                    : null;
            if (path == null
                    || !unnest.outputs().getFirst().equals(FieldPaths.findRoot(path))
                    || !INLINED_AGGREGATES.contains(call.name())
                    || call.filter() != null
                    || call.isDistinct()
                    || !call.orderBy().isEmpty()) {
                return null;
            }
            Expression array = FieldPaths.replaceRoot(path, unnest.arguments().getFirst());
            Column output = call.outputs().getFirst();
            results.put(
                    output,
                    new Expression.Call(
                            "$aggregate_elements",
                            List.of(array, new Literal(call.name(), DataType.TEXT)),
                            output.type()));
        }
        return Plans.appendColumns(left, results);
    }

    private static @Nullable ElementQuery findElementQuery(PlanNode node) {
        if (node instanceof Unnest unnest) {
            boolean isSupported = unnest.input().equals(new Values(List.of(), List.of(List.of())))
                    && unnest.calls().stream()
                            .allMatch(call -> call.name().equals("unnest")
                                    && Predicates.isSafeToDuplicate(
                                            call.arguments().getFirst()));
            return isSupported
                    ? new ElementQuery(unnest, List.of(), Plans.createPassThrough(unnest.getOutputColumns()))
                    : null;
        }
        ElementQuery input = node instanceof Project || node instanceof Filter
                ? findElementQuery(node.getInputs().getFirst())
                : null;
        if (input == null || NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile)) {
            return null;
        }
        List<Expression> expressions = Plans.mapList(
                NodeExpressions.getExpressions(node), value -> Expressions.replaceColumns(value, input.outputs));
        if (expressions.stream().mapToInt(Expressions::countNodes).anyMatch(count -> count > MAX_INLINED_NODE_COUNT)) {
            return null;
        }
        return node instanceof Project project
                ? new ElementQuery(input.unnest, input.conjuncts, Plans.zipColumns(project.outputs(), expressions))
                : new ElementQuery(input.unnest, Plans.concatenate(input.conjuncts, expressions), input.outputs);
    }

    /** Unnest pads its shorter calls with NULL, so a further call with one row keeps the rows without elements. */
    private PlanNode planOuterUnnest(PlanNode left, ElementQuery query) {
        Column hasElements = allocator.allocateColumn("has_elements", DataType.BOOLEAN);

        SetCall oneRow = new SetCall(
                "unnest",
                List.of(new Literal(List.of(true), DataType.ofArray(DataType.BOOLEAN))),
                List.of(allocator.allocateColumn("padding", DataType.BOOLEAN)));
        Unnest unnest = new Unnest(
                Plans.appendColumns(left, Map.of(hasElements, createSizeTest(query.unnest))),
                Plans.concatenate(query.unnest.calls(), List.of(oneRow)),
                query.unnest.ordinality() == null ? null : allocator.allocateColumn("ordinality", DataType.BIGINT));
        Map<Column, Column> ordinalities = unnest.ordinality() == null
                ? Map.of()
                : Map.of(requireNonNull(query.unnest.ordinality()), unnest.ordinality());
        Map<Column, Expression> assignments = Plans.createPassThrough(left.getOutputColumns());
        query.outputs.forEach((output, value) -> {
            Column root = FieldPaths.findRoot(value);
            boolean isPadded = root != null
                    && query.unnest.calls().stream()
                            .anyMatch(call -> call.outputs().contains(root));
            assignments.put(
                    output,
                    isPadded
                            ? value
                            : new Case(
                                    List.of(hasElements),
                                    List.of(Expressions.replaceColumns(value, ordinalities)),
                                    new Literal(null, value.type()),
                                    value.type()));
        });
        return Plans.createProject(unnest, assignments);
    }

    /** Returns "value operator ANY (array)" if comparison is between an outer value and the elements or a field of them. */
    private static @Nullable Expression findQuantifiedTest(Unnest unnest, Comparison comparison) {
        Expression array = unnest.calls().getFirst().arguments().getFirst();
        Column element = unnest.getOutputColumns().getFirst();
        boolean isSwapped = element.equals(FieldPaths.findRoot(comparison.left()));
        Expression path = isSwapped ? comparison.left() : comparison.right();
        Expression value = isSwapped ? comparison.right() : comparison.left();
        ComparisonOperator operator = isSwapped ? comparison.operator().swapOperands() : comparison.operator();
        boolean isSupported = unnest.getOutputColumns().size() == 1
                && element.equals(FieldPaths.findRoot(path))
                && !Predicates.usesAny(value, Set.of(element))
                && Predicates.isSafeToDuplicate(value)
                && value.type().equals(path.type())
                && path.type().children().isEmpty()
                && !ComparisonKernels.isNullSafe(operator);
        return isSupported
                ? FunctionRegistry.resolveQuantifiedOperator(
                        operator.getSymbol(), value, FieldPaths.replaceRoot(path, array), false)
                : null;
    }

    /** Returns a condition that is true only if unnest emits a row. */
    private static Expression createSizeTest(Unnest unnest) {
        return Predicates.combineDisjuncts(Plans.mapList(
                unnest.calls(),
                call -> new Comparison(
                        ComparisonOperator.GREATER,
                        FunctionRegistry.resolveCall("cardinality", call.arguments()),
                        new Literal(0L, DataType.INTEGER))));
    }
}
