package io.nyala.optimizer.numeric;

import static io.nyala.optimizer.tree.Plans.mapList;
import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.AsofKey;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * CASE, COALESCE and UNION over numbers of different scales give an unconstrained numeric, whose rows are boxed. This
 * rule replaces each such column by the parts of a ScaledValue, and joins them again where a row needs its exact form.
 * Column pruning then removes the scales that nothing observes. See journal/numeric-scale.md.
 */
public final class SplitNumericScales implements OptimizerRule {
    private final ColumnAllocator allocator;
    /** The parts that replace each column above the nodes that are rewritten so far. */
    private final Map<Column, ScaledValue> partsByColumn = new HashMap<>();
    /** The references of a CTE must still share one node afterwards. */
    private final IdentityHashMap<PlanNode, PlanNode> rewrittenNodes = new IdentityHashMap<>();

    private record Rows(List<Column> outputs, List<List<Expression>> rows) {}

    public SplitNumericScales(PlanningContext context) {
        this.allocator = context.columnAllocator();
    }

    /** @param root a Project over the analyzer's plan */
    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return ExpressionRewrites.rewriteExpressions(
                PlanTraversal.rewriteInputs(root, this::rewriteTree), this::rewriteExpression);
    }

    private PlanNode rewriteTree(PlanNode node) {
        PlanNode result = rewrittenNodes.get(node);
        if (result == null) {
            result = node instanceof RecursiveUnion
                    ? PlanTraversal.rewriteInputs(node, this::rewriteRecursionInput)
                    : rewriteNode(PlanTraversal.rewriteInputs(node, this::rewriteTree));
            rewrittenNodes.put(node, result);
        }
        return result;
    }

    /** A recursion reads the columns of input by position, and in their original types. */
    private PlanNode rewriteRecursionInput(PlanNode input) {
        PlanNode rewritten = rewriteTree(input);
        List<Column> columns = input.getOutputColumns();
        return rewritten == input
                ? input
                : new Project(rewritten, Plans.allocateCopies(columns, allocator), rewriteExpressions(columns));
    }

    private PlanNode rewriteNode(PlanNode node) {
        if (partsByColumn.isEmpty()
                && !NodeExpressions.containsExpression(node, SplitNumericScales::hasUnconstrainedNumeric)) {
            return node;
        }
        return switch (node) {
            case Project project -> splitProject(project.input(), Plans.getAssignments(project));
            case Values values -> {
                Rows split = splitRows(values.outputs(), values.rows());
                yield new Values(split.outputs, split.rows);
            }
            case Expand expand -> {
                Rows split = splitRows(expand.outputs(), expand.projections());
                yield new Expand(expand.input(), split.outputs, split.rows);
            }
            case UnionAll union -> splitUnion(union);
            case Aggregate aggregate -> splitAggregate(aggregate);
            case Window window -> splitWindow(window);
            case Sort sort -> new Sort(sort.input(), getSortValues(sort.keys()));
            case TopN topN -> new TopN(topN.input(), getSortValues(topN.keys()), topN.rowCount());
            case Unary unary ->
                restoreColumns((Unary) ExpressionRewrites.rewriteExpressions(unary, this::rewriteExpression));
            case Join join
            when join.asofKey() != null ->
                restoreAsofKey((Join) ExpressionRewrites.rewriteExpressions(join, this::rewriteExpression));
            default -> ExpressionRewrites.rewriteExpressions(node, this::rewriteExpression);
        };
    }

    private static boolean hasUnconstrainedNumeric(Expression expression) {
        for (Expression child : expression.getChildren()) {
            if (hasUnconstrainedNumeric(child)) {
                return true;
            }
        }
        return expression.type().equals(DataType.NUMERIC);
    }

    private Expression rewriteExpression(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> {
            ScaledValue parts = node instanceof Column column ? partsByColumn.get(column) : null;
            return parts != null ? parts.toExpression() : ScaledExpressions.rewriteNode(node);
        });
    }

    private List<Expression> rewriteExpressions(List<? extends Expression> expressions) {
        return mapList(expressions, this::rewriteExpression);
    }

    private PlanNode splitProject(PlanNode input, Map<Column, Expression> assignments) {
        Map<Column, Expression> passedParts = new LinkedHashMap<>();
        for (Column output : List.copyOf(assignments.keySet())) {
            ScaledValue parts = partsByColumn.get(output);
            if (parts != null) {
                assignments.remove(output);
                passedParts.putAll(Plans.createPassThrough(Expressions.getColumns(parts.toExpression())));
            }
        }
        assignments.putAll(passedParts);
        Rows split = splitRows(List.copyOf(assignments.keySet()), List.of(List.copyOf(assignments.values())));
        return new Project(input, split.outputs, split.rows.getFirst());
    }

    private PlanNode splitUnion(UnionAll union) {
        Rows split = splitRows(union.outputs(), union.inputColumns());
        List<PlanNode> inputs = new ArrayList<>();
        List<List<Column>> inputColumns = new ArrayList<>();
        for (List<Expression> row : split.rows) {
            Map<Column, Expression> assignments = new LinkedHashMap<>();
            inputColumns.add(mapList(row, value -> Plans.assignColumn(value, assignments, allocator)));
            inputs.add(Plans.appendColumns(union.inputs().get(inputs.size()), assignments));
        }
        return new UnionAll(inputs, inputColumns, split.outputs);
    }

    /** Rewrites rows, and replaces each of outputs that has parts in all of them. */
    private Rows splitRows(List<Column> outputs, List<? extends List<? extends Expression>> rows) {
        Rows split = new Rows(new ArrayList<>(), mapList(rows, _ -> new ArrayList<>()));
        for (int index = 0; index < outputs.size(); index++) {
            Column output = outputs.get(index);
            int columnIndex = index;
            List<Expression> values = mapList(rows, row -> rewriteExpression(row.get(columnIndex)));
            List<ScaledValue> alternatives =
                    output.type().equals(DataType.NUMERIC) ? ScaledValue.findAlignedParts(values) : null;
            if (alternatives == null) {
                appendColumn(split, output, values);
                continue;
            }
            Expression value = appendPart(split, output.name(), alternatives, ScaledValue::value);
            Expression scale = ScaledValue.findCommonScale(alternatives);
            if (scale == null) {
                scale = appendPart(split, output.name() + "_scale", alternatives, ScaledValue::scale);
            }
            partsByColumn.put(output, new ScaledValue(value, scale));
        }
        return split;
    }

    private Column appendPart(
            Rows rows, String name, List<ScaledValue> alternatives, Function<ScaledValue, Expression> selector) {
        List<Expression> values = mapList(alternatives, selector);
        Column output = allocator.allocateColumn(name, values.getFirst().type());
        appendColumn(rows, output, values);
        return output;
    }

    private static void appendColumn(Rows rows, Column output, List<Expression> values) {
        rows.outputs.add(output);
        for (int index = 0; index < values.size(); index++) {
            rows.rows.get(index).add(values.get(index));
        }
    }

    private PlanNode splitAggregate(Aggregate aggregate) {
        ScaledCalls splitter = new ScaledCalls(allocator);
        List<AggregateCall> calls = new ArrayList<>();
        Map<Column, Expression> results = new LinkedHashMap<>();
        for (AggregateCall call : aggregate.calls()) {
            if (call.name().equals("count")) {
                calls.add(new ColumnRenamer(Plans.zipColumns(call.arguments(), getValues(call.arguments())))
                        .renameAggregateCall(call));
                continue;
            }
            List<Expression> arguments = rewriteExpressions(call.arguments());
            Expression result = call.isDistinct() && !ScaledCalls.canSplitDistinctCall(call.name(), arguments)
                    ? null
                    : splitter.splitCall(
                            call.name(),
                            arguments,
                            call.filter(),
                            part -> calls.add(new AggregateCall(
                                    part.name(),
                                    part.arguments(),
                                    part.filter(),
                                    call.isDistinct(),
                                    List.of(),
                                    List.of(),
                                    List.of(part.output()))));
            if (result == null) {
                calls.add(call);
            } else {
                results.put(call.outputs().getFirst(), result);
            }
        }
        Map<Column, ScaledValue> keyParts = new HashMap<>();
        for (Column key : aggregate.keys()) {
            if (partsByColumn.get(key) instanceof ScaledValue(Expression value, Column scale)) {
                Column groupScale = allocator.allocateColumn(scale.name(), scale.type());
                calls.add(Plans.createAggregateCall("max", List.of(scale), null, groupScale));
                keyParts.put(key, new ScaledValue(value, groupScale));
            }
        }
        PlanNode input = Plans.appendColumns(aggregate.input(), splitter.getInputAssignments());
        PlanNode node = restoreColumns(new Aggregate(input, getValues(aggregate.keys()), calls, aggregate.step()));
        partsByColumn.putAll(keyParts);
        return appendResults(node, results);
    }

    private PlanNode splitWindow(Window window) {
        ScaledCalls splitter = new ScaledCalls(allocator);
        List<WindowCall> calls = new ArrayList<>();
        Map<Column, Expression> results = new LinkedHashMap<>();
        for (WindowCall call : window.calls()) {
            Expression result = splitter.splitCall(
                    call.name(),
                    rewriteExpressions(call.arguments()),
                    call.filter(),
                    part -> calls.add(
                            new WindowCall(part.name(), part.arguments(), part.filter(), call.frame(), part.output())));
            if (result == null) {
                calls.add(call);
            } else {
                results.put(call.output(), result);
            }
        }
        PlanNode input = Plans.appendColumns(window.input(), splitter.getInputAssignments());
        return appendResults(
                restoreColumns(
                        new Window(input, getValues(window.partitionBy()), getSortValues(window.orderBy()), calls)),
                results);
    }

    private PlanNode appendResults(PlanNode node, Map<Column, Expression> results) {
        if (results.isEmpty()) {
            return node;
        }
        Map<Column, Expression> assignments = Plans.createPassThrough(node.getOutputColumns());
        assignments.putAll(results);
        return splitProject(node, assignments);
    }

    /** Joins the parts of each replaced column that node still reads. */
    private PlanNode restoreColumns(Unary node) {
        Set<Column> usedColumns = new LinkedHashSet<>();
        NodeExpressions.collectUsedColumns(node, usedColumns);
        usedColumns.removeIf(column -> !partsByColumn.containsKey(column));
        if (usedColumns.isEmpty()) {
            return node;
        }
        List<Column> originals = List.copyOf(usedColumns);
        List<Column> copies = Plans.allocateCopies(originals, allocator);
        return PlanTraversal.replaceInput(
                (Unary) new ColumnRenamer(Plans.zipColumns(originals, copies)).renameNode(node),
                Plans.appendColumns(node.input(), Plans.zipColumns(copies, rewriteExpressions(originals))));
    }

    private PlanNode restoreAsofKey(Join join) {
        AsofKey key = requireNonNull(join.asofKey());
        Map<Column, Expression> leftAssignments = new LinkedHashMap<>();
        Map<Column, Expression> rightAssignments = new LinkedHashMap<>();
        AsofKey restored = new AsofKey(
                Plans.assignColumn(rewriteExpression(key.left()), leftAssignments, allocator),
                key.operator(),
                Plans.assignColumn(rewriteExpression(key.right()), rightAssignments, allocator));
        return new Join(
                join.kind(),
                Plans.appendColumns(join.left(), leftAssignments),
                Plans.appendColumns(join.right(), rightAssignments),
                join.keys(),
                join.condition(),
                null,
                restored);
    }

    private List<Column> getValues(List<Column> columns) {
        return mapList(columns, this::getValue);
    }

    private List<SortKey> getSortValues(List<SortKey> keys) {
        return mapList(keys, key -> new SortKey(getValue(key.column()), key.isDescending(), key.isNullsFirst()));
    }

    /** Returns a column that compares like column. */
    private Column getValue(Column column) {
        return partsByColumn.get(column) instanceof ScaledValue(Column value, Expression _) ? value : column;
    }
}
