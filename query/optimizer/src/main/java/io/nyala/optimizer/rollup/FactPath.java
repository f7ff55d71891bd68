package io.nyala.optimizer.rollup;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.partition.ProjectedScans;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.ExpressionPrinter;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The operators from a scan up to an aggregate, if each treats all rows of the scan alike that agree in the values that it uses.
 * They then repeat or drop whole groups of a rollup. A path may also start at an inner join of two scans by equal columns.
 */
final class FactPath {
    private static final int MAX_DEPTH = 64;
    /** Nested projections can double an expression at each level. */
    private static final int MAX_EXPRESSION_NODE_COUNT = 1000;

    final TableScan scan;
    final @Nullable JoinedScan joined;

    /** The join of scan with joined, or else scan. */
    final PlanNode start;

    /** From the consumer of start to the input of the aggregate. */
    final List<PlanNode> operators;

    private final Map<Column, Expression> sourceValues = new HashMap<>();
    private final Map<Column, Column> namedColumns = new HashMap<>();

    private FactPath(TableScan scan, @Nullable JoinedScan joined, PlanNode start, List<PlanNode> operators) {
        this.joined = joined;
        this.start = start;
        this.scan = scan;
        this.operators = operators;
    }

    static List<FactPath> findPaths(PlanNode aggregatedRows, Predicate<TableScan> isCandidate) {
        List<FactPath> paths = new ArrayList<>();
        collectPaths(aggregatedRows, new ArrayDeque<>(), isCandidate, paths);
        return Plans.filterList(paths, FactPath::tryInlineColumns);
    }

    /** Returns expression with everything that is computed from the scan expressed in source columns. */
    Expression inlineExpression(Expression expression) {
        return Expressions.replaceColumns(expression, sourceValues);
    }

    Measure createMeasure(AggregateCall call) {
        return new Measure(
                        call.name(),
                        List.copyOf(call.arguments()),
                        call.filter() == null ? Literal.TRUE : call.filter())
                .rewriteExpressions(this::inlineExpression);
    }

    /** Whether the scan reads rows that the aggregate's expressions may not see. */
    boolean hidesRows() {
        return operators.stream().anyMatch(FactPath::isHidingBarrier);
    }

    List<TableScan> listScans() {
        return joined == null ? List.of(scan) : List.of(scan, joined.scan());
    }

    /** Returns the inlined conjuncts of the filters of listScans. */
    List<Expression> listScanConjuncts() {
        return listScans().stream()
                .flatMap(source -> Expressions.splitConjuncts(source.filter()).stream())
                .map(conjunct -> inlineExpression(DeferredConditions.unwrapCondition(conjunct)))
                .toList();
    }

    /** Returns the inlined keys of joined. */
    List<JoinKey> listJoinKeys() {
        return joined == null
                ? List.of()
                : Plans.mapList(
                        joined.keys(),
                        key -> new JoinKey(
                                (Column) inlineExpression(key.left()),
                                (Column) inlineExpression(key.right()),
                                key.nullMatching()));
    }

    /** Whether this path and definition join the same second table by the same keys, or neither has one. */
    boolean hasJoinOf(RollupDefinition definition) {
        JoinedScan defined = definition.joined();
        if (joined == null || defined == null) {
            return joined == null && defined == null;
        }
        return (int) joined.scan().tableId() == defined.scan().tableId()
                && Set.copyOf(listJoinKeys()).equals(Set.copyOf(defined.keys()));
    }

    /** Formats an inlined expression with the names of the query. */
    String formatExpression(Expression expression) {
        return ExpressionPrinter.formatExpression(Expressions.replaceColumns(expression, namedColumns));
    }

    private static void collectPaths(
            PlanNode node, Deque<PlanNode> operators, Predicate<TableScan> isCandidate, List<FactPath> paths) {
        if (node instanceof TableScan scan && scan.rollup() == null && isCandidate.test(scan)) {
            paths.add(new FactPath(scan, null, scan, List.copyOf(operators)));
        } else if (node instanceof Join join
                && join.kind() == JoinKind.INNER
                && join.keys().isEmpty()) {
            for (List<PlanNode> inputs :
                    List.of(join.getInputs(), join.getInputs().reversed())) {
                TableScan first = ProjectedScans.findScan(inputs.getFirst());
                JoinedScan second =
                        first == null || first.rollup() != null ? null : findJoinedScan(join, first, inputs.getLast());
                // A missing entry would reveal which hidden files a reader's conditions have selected.
                if (first != null
                        && second != null
                        && operators.stream().noneMatch(FactPath::isHidingBarrier)
                        && isCandidate.test(first)) {
                    paths.add(new FactPath(first, second, join, List.copyOf(operators)));
                }
            }
        }
        if (operators.size() < MAX_DEPTH) {
            operators.push(node);
            listFactInputs(node).forEach(input -> collectPaths(input, operators, isCandidate, paths));
            operators.pop();
        }
    }

    private static boolean isHidingBarrier(PlanNode node) {
        return node instanceof PlanNode.SecurityBarrier barrier && barrier.hidesRows();
    }

    private static boolean hasDeferredCondition(TableScan scan) {
        return Expressions.splitConjuncts(scan.filter()).stream().anyMatch(DeferredConditions::isDeferred);
    }

    /** Returns null unless input is a scan, and the condition of join consists of equalities between its columns and those of first. */
    private static @Nullable JoinedScan findJoinedScan(Join join, TableScan first, PlanNode input) {
        TableScan second = ProjectedScans.findScan(input);
        if (second == null
                || second.rollup() != null
                // PartitionPruner caches by table and conjuncts, and the rollup's scan takes over those of second.
                || (int) second.tableId() == (int) first.tableId()
                || hasDeferredCondition(first)
                || hasDeferredCondition(second)) {
            return null;
        }
        List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
        List<JoinKey> keys = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Comparison(ComparisonOperator operator, Column left, Column right)
                    && operator == ComparisonOperator.EQUAL
                    && left.type().equals(right.type())
                    && left.type().hasExactEquality()) {
                JoinKey key = first.outputs().contains(left)
                        ? new JoinKey(left, right, JoinKey.NullMatching.NEVER)
                        : new JoinKey(right, left, JoinKey.NullMatching.NEVER);
                if (first.outputs().contains(key.left()) && second.outputs().contains(key.right())) {
                    keys.add(key);
                }
            }
        }
        return !keys.isEmpty() && keys.size() == conjuncts.size() ? new JoinedScan(second, keys) : null;
    }

    /** Omits an input whose rows node extends with NULL, since such a row belongs to no group. */
    private static List<PlanNode> listFactInputs(PlanNode node) {
        return switch (node) {
            case Project _, Filter _ -> node.getInputs();
            case PlanNode.SecurityBarrier barrier when barrier.pruning() != BarrierPruning.NONE -> node.getInputs();
            case Join join when join.kind() == JoinKind.INNER -> node.getInputs();
            case Join join when join.kind() == JoinKind.RIGHT -> List.of(join.right());
            case Join join when Plans.isLeftDriven(join.kind()) -> List.of(join.left());
            default -> List.of();
        };
    }

    private boolean tryInlineColumns() {
        if (!tryAddColumns(scan, RollupDefinition::createSourceColumn)
                || (joined != null && !tryAddColumns(joined.scan(), RollupDefinition::createJoinedColumn))) {
            return false;
        }
        for (PlanNode node : Plans.concatenate(PlanTraversal.listNodes(start).reversed(), operators)) {

            Map<Column, Expression> assignments =
                    node instanceof Project project ? Plans.getAssignments(project) : Map.of();
            for (Map.Entry<Column, Expression> assignment : assignments.entrySet()) {
                Expression value = inlineExpression(assignment.getValue());
                if (Expressions.countNodes(value) > MAX_EXPRESSION_NODE_COUNT) {
                    return false;
                }
                sourceValues.put(assignment.getKey(), value);
            }
            if (NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile)) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAddColumns(TableScan table, UnaryOperator<ScanColumn> sourceCreator) {
        for (ScanColumn column : table.columns()) {
            if (SystemColumns.isSystemColumn(column) || !column.fieldPath().isEmpty()) {
                return false;
            }
            Column source = sourceCreator.apply(column).column();
            sourceValues.put(column.column(), source);
            namedColumns.put(source, column.column());
        }
        return true;
    }
}
