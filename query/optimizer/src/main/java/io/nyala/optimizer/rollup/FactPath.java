package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ExpressionPrinter;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The operators from a scan up to an aggregate, if each treats all rows of the scan alike that agree in the values that it uses.
 * They then repeat or drop whole groups of a rollup.
 */
final class FactPath {
    private static final int MAX_DEPTH = 64;
    /** Nested projections can double an expression at each level. */
    private static final int MAX_EXPRESSION_NODE_COUNT = 1000;

    final TableScan scan;
    /** From the consumer of scan to the input of the aggregate. */
    final List<PlanNode> operators;

    private final Map<Column, Expression> sourceValues = new HashMap<>();
    private final Map<Column, Column> namedColumns = new HashMap<>();

    private FactPath(TableScan scan, List<PlanNode> operators) {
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
        return operators.stream()
                .anyMatch(node -> node instanceof PlanNode.SecurityBarrier barrier && barrier.hidesRows());
    }

    /** Returns the inlined conjuncts of the scan's filter. */
    List<Expression> listScanConjuncts() {
        return Plans.mapList(
                Expressions.splitConjuncts(scan.filter()),
                conjunct -> inlineExpression(DeferredConditions.unwrapCondition(conjunct)));
    }

    /** Formats an inlined expression with the names of the query. */
    String formatExpression(Expression expression) {
        return ExpressionPrinter.formatExpression(Expressions.replaceColumns(expression, namedColumns));
    }

    private static void collectPaths(
            PlanNode node, Deque<PlanNode> operators, Predicate<TableScan> isCandidate, List<FactPath> paths) {
        if (node instanceof TableScan scan && scan.rollup() == null && isCandidate.test(scan)) {
            paths.add(new FactPath(scan, List.copyOf(operators)));
        }
        if (operators.size() < MAX_DEPTH) {
            operators.push(node);
            listFactInputs(node).forEach(input -> collectPaths(input, operators, isCandidate, paths));
            operators.pop();
        }
    }

    /** Omits an input whose rows node extends with NULL, since such a row belongs to no group. */
    private static List<PlanNode> listFactInputs(PlanNode node) {
        return switch (node) {
            case Project _, Filter _ -> node.getInputs();
            case PlanNode.SecurityBarrier barrier when barrier.permitsPruning() -> node.getInputs();
            case Join join when join.kind() == JoinKind.INNER -> node.getInputs();
            case Join join when join.kind() == JoinKind.RIGHT -> List.of(join.right());
            case Join join when Plans.isLeftDriven(join.kind()) -> List.of(join.left());
            default -> List.of();
        };
    }

    private boolean tryInlineColumns() {
        for (ScanColumn column : scan.columns()) {
            if (SystemColumns.isSystemColumn(column) || !column.fieldPath().isEmpty()) {
                return false;
            }
            Column source = RollupDefinition.createSourceColumn(column).column();
            sourceValues.put(column.column(), source);
            namedColumns.put(source, column.column());
        }
        for (PlanNode node : operators) {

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
        return !FunctionRegistry.isVolatile(scan.filter());
    }
}
