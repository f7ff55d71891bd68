package io.nyala.optimizer.subquery;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.ColumnRenamer;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Builds the domain of a subquery: the distinct values, or a superset of them, of the outer columns that it uses. */
final class DomainSource {
    private final List<Column> columns;
    private final SharedPlans sharedPlans;
    private final ColumnAllocator allocator;
    private PlanNode outer;

    DomainSource(PlanNode outer, PlanNode subquery, SharedPlans sharedPlans, ColumnAllocator allocator) {
        this.outer = outer;
        this.columns = new ArrayList<>(Correlation.findReferences(subquery, Plans.getOutputSet(outer)));
        this.sharedPlans = sharedPlans;
        this.allocator = allocator;
        if (PlanProperties.isVolatile(subquery)
                || (exposesRepresentation(subquery) && PlanProperties.isSelfContained(outer))) {
            // Outer rows with equal values must get independent results, so each is a domain value of its own.
            if (!PlanProperties.isSelfContained(outer)) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "a correlated subquery with a volatile function is not supported inside another correlated subquery or a recursive query");
            }
            columns.add(allocator.allocateColumn("row_number", DataType.BIGINT));
            this.outer = Plans.numberRows(outer, List.of(), List.of(), columns.getLast());
        }
    }

    /** Whether the result may differ between equal outer values, such as 1.0 and 1.00, or 1 day and 24 hours. */
    private boolean exposesRepresentation(PlanNode subquery) {
        Predicate<Expression> isAmbiguous = operand ->
                operand instanceof Column column && columns.contains(column) && hasEqualRepresentations(column.type());
        Predicate<Expression> usesValue = root -> computesWith(root, isAmbiguous);
        return PlanTraversal.containsNode(
                subquery,
                node -> NodeExpressions.containsExpression(node, usesValue)
                        || (node instanceof Project project
                                && project.expressions().stream()
                                        .anyMatch(value -> isAmbiguous.test(value)
                                                && !project.outputs().contains(value))));
    }

    private static boolean computesWith(Expression expression, Predicate<Expression> isOperand) {
        return expression.getChildren().stream()
                .anyMatch(child -> (isOperand.test(child) && !(expression instanceof Expression.Condition))
                        || computesWith(child, isOperand));
    }

    private static boolean hasEqualRepresentations(DataType type) {
        return type.equals(DataType.NUMERIC)
                || type.equals(DataType.INTERVAL)
                || type.kind().isFloatingPoint()
                || type.children().stream().anyMatch(DomainSource::hasEqualRepresentations);
    }

    List<Column> getColumns() {
        return columns;
    }

    /** Returns the outer query to join with. Call it after the last createDomain, which may replace it. */
    PlanNode getOuter() {
        return outer;
    }

    /** Returns a plan with new columns, which emits one column per outer column. */
    PlanNode createDomain() {
        PlanNode source = findSource(outer);
        if (!PlanProperties.isDeterministic(source)) {
            source = stabilizeSource(source);
        }
        ColumnRenamer renamer = ColumnRenamer.createForCopy(source, allocator);
        return Plans.createDistinct(renamer.renamePlan(source), renamer.renameColumns(columns));
    }

    /** Skips the joins of earlier subqueries, or the plan would double with each one. */
    private PlanNode findSource(PlanNode node) {
        boolean keepsAllRows = node instanceof Project
                || (node instanceof Join join
                        && (join.kind() == JoinKind.LEFT
                                || join.kind() == JoinKind.SINGLE
                                || join.kind() == JoinKind.MARK));
        return keepsAllRows && hasColumns(node.getInputs().getFirst())
                ? findSource(node.getInputs().getFirst())
                : node;
    }

    /**
     * A second execution of source could give other values, so its rows are shared. If it depends on an enclosing query
     * and so cannot be, the operators that select rows are skipped, which gives a superset.
     */
    private PlanNode stabilizeSource(PlanNode source) {
        if (PlanProperties.isSelfContained(source)) {
            PlanNode scan = sharedPlans.sharePlan(source);
            outer = PlanTraversal.rewriteBottomUp(outer, node -> node == source ? scan : node);
            return scan;
        }
        boolean keepsValues = source instanceof Join join
                ? Plans.isLeftDriven(join.kind())
                : source instanceof Unary && !(source instanceof Expand);
        if (keepsValues && hasColumns(source.getInputs().getFirst())) {
            PlanNode input = source.getInputs().getFirst();
            return PlanProperties.isDeterministic(input) ? input : stabilizeSource(input);
        }
        if (PlanProperties.isVolatile(source)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a nested subquery cannot refer to columns that a correlated subquery computes with a volatile function");
        }
        return source;
    }

    private boolean hasColumns(PlanNode node) {
        return node.getOutputColumns().containsAll(columns);
    }
}
