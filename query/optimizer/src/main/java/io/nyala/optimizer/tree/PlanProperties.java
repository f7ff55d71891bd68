package io.nyala.optimizer.tree;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.FunctionKind;
import io.nyala.function.OrderDependence;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.Padding;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Properties of subplans that follow from their structure, and so hold for any data. */
public final class PlanProperties {
    private PlanProperties() {}

    public static boolean hasExactlyOneRow(PlanNode node) {
        return switch (node) {
            case Values values -> values.rows().size() == 1;
            case Aggregate aggregate -> aggregate.keys().isEmpty();
            case Project _, Sort _, Window _ -> hasExactlyOneRow(((Unary) node).input());
            case Join join ->
                (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SINGLE)
                        && join.keys().isEmpty()
                        && join.condition().equals(Literal.TRUE)
                        && hasExactlyOneRow(join.right())
                        && hasExactlyOneRow(join.left());
            default -> false;
        };
    }

    /** Whether no two rows agree in all of columns. With no columns: whether there is at most one row. */
    public static boolean isUniqueOn(PlanNode node, Set<Column> columns) {
        return switch (node) {
            case Values values -> values.rows().size() <= 1;
            case Aggregate aggregate ->
                columns.containsAll(aggregate.keys())
                        || isUniqueOn(
                                aggregate.input(),
                                new HashSet<>(Plans.filterList(aggregate.keys(), columns::contains)));
            case Project project -> {
                Set<Column> inputColumns = new HashSet<>();
                Plans.getAssignments(project).forEach((output, expression) -> {
                    if (columns.contains(output) && expression instanceof Column column) {
                        inputColumns.add(column);
                    }
                });
                yield isUniqueOn(project.input(), inputColumns);
            }
            case Limit limit when limit.rowCount() <= 1 -> true;
            case TopN topN when topN.rowCount() <= 1 -> true;
            case Filter _, Sort _, Window _, Limit _, TopN _, SecurityBarrier _ ->
                isUniqueOn(((Unary) node).input(), columns);
            case Join join ->
                switch (join.kind()) {
                    case SEMI, ANTI, MARK, SINGLE, ASOF -> isUniqueOn(join.left(), columns);
                    case INNER, LEFT -> isUniqueOn(join.left(), columns) && hasAtMostOneMatch(join);
                    default -> false;
                };
            default -> false;
        };
    }

    /** Whether each left row of join matches at most one right row. */
    public static boolean hasAtMostOneMatch(Join join) {
        Set<Column> rightColumns = Plans.getOutputSet(join.right());
        Set<Column> keyColumns = new HashSet<>(Plans.mapList(join.keys(), JoinKey::right));
        for (Expression conjunct : splitConjuncts(join.condition())) {
            if (Predicates.isEquality(conjunct) && !FunctionRegistry.isVolatile(conjunct)) {
                List<Expression> operands = conjunct.getChildren();
                for (int side = 0; side < 2; side++) {
                    if (operands.get(side) instanceof Column column
                            && !Predicates.usesAny(operands.get(1 - side), rightColumns)) {
                        keyColumns.add(column);
                    }
                }
            }
        }
        return isUniqueOn(join.right(), keyColumns);
    }

    public static boolean isOrderSensitive(AggregateCall call) {
        return isOrderSensitive(call.name());
    }

    public static boolean isOrderSensitive(String functionName) {
        return FunctionRegistry.getOrderDependence(functionName) == OrderDependence.DEFINED;
    }

    /** Whether two executions of root give the same multiset of rows. */
    public static boolean isDeterministic(PlanNode root) {
        return !PlanTraversal.containsNode(root, PlanProperties::dependsOnArrivalOrder) && !isVolatile(root);
    }

    public static boolean isVolatile(PlanNode root) {
        return PlanTraversal.containsNode(
                root, node -> NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile));
    }

    /** Whether root refers to no column of an outer query and no work table of an enclosing recursion. */
    public static boolean isSelfContained(PlanNode root) {
        return findOuterReferences(root).isEmpty() && !readsWorkTable(root);
    }

    /** Returns the columns that root uses and does not define. */
    public static Set<Column> findOuterReferences(PlanNode root) {
        Set<Column> usedColumns = new HashSet<>();
        PlanTraversal.visitNodes(root, node -> NodeExpressions.collectUsedColumns(node, usedColumns));
        ColumnRenamer.listDefinedColumns(root).forEach(usedColumns::remove);
        return usedColumns;
    }

    /** Whether root reads the work table of an enclosing recursion. */
    public static boolean readsWorkTable(PlanNode root) {
        Set<Integer> ownIds = new HashSet<>();
        return PlanTraversal.containsNode(root, node -> {
            if (node instanceof RecursiveUnion union) {
                ownIds.add(union.workTableId());
            }
            return node instanceof WorkTableScan scan && !ownIds.contains(scan.workTableId());
        });
    }

    private static boolean dependsOnArrivalOrder(PlanNode node) {
        return switch (node) {
            case Limit _, TopN _, RankFilter _ -> true;
            case Join join -> join.kind() == JoinKind.ASOF;
            case Window window -> window.calls().stream().anyMatch(PlanProperties::dependsOnPeerOrder);
            case Aggregate aggregate ->
                hasInexactEquality(aggregate.keys())
                        || aggregate.calls().stream()
                                .anyMatch(call -> (call.isDistinct() && hasInexactEquality(call.outputs()))
                                        || dependsOnRowOrder(
                                                call.name(),
                                                call.outputs().getFirst().type()));
            case RecursiveUnion union -> union.isDistinct() && hasInexactEquality(union.outputs());
            default -> false;
        };
    }

    /** Whether an operator that keeps one of several equal values of columns has a choice, as between 1.0 and 1.00. */
    private static boolean hasInexactEquality(List<Column> columns) {
        for (Column column : columns) {
            if (!Predicates.hasExactEquality(column.type())) {
                return true;
            }
        }
        return false;
    }

    private static boolean dependsOnPeerOrder(WindowCall call) {
        if (FunctionRegistry.findKind(call.name()).orElseThrow() == FunctionKind.WINDOW) {
            return FunctionRegistry.getOrderDependence(call.name()) != OrderDependence.NONE;
        }
        return call.frame().unit() == FrameUnit.ROWS
                || dependsOnRowOrder(call.name(), call.output().type());
    }

    /** Floating-point addition is not associative. */
    private static boolean dependsOnRowOrder(String aggregateName, DataType resultType) {
        return switch (FunctionRegistry.getOrderDependence(aggregateName)) {
            case DEFINED, ARBITRARY -> true;
            case AMONG_EQUAL_VALUES -> !Predicates.hasExactEquality(resultType) || Padding.holdsPadding(resultType);
            case NONE -> resultType.kind().isFloatingPoint();
        };
    }
}
