package io.nyala.optimizer.subquery;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds the domain of a subquery: the distinct values, or a superset of them, of the outer columns that it uses. */
final class DomainSource {
    private final List<Column> valueColumns;
    /** The text forms that separate equal outer values, such as 1.0 and 1.00, if the subquery can distinguish them. */
    private final Map<Column, Expression> representationKeys = new LinkedHashMap<>();

    private final SharedPlans sharedPlans;
    private final ColumnAllocator allocator;
    private PlanNode outer;

    DomainSource(PlanNode outer, PlanNode subquery, SharedPlans sharedPlans, ColumnAllocator allocator) {
        this.outer = outer;
        this.valueColumns = new ArrayList<>(Correlation.findReferences(subquery, Plans.getOutputSet(outer)));
        this.sharedPlans = sharedPlans;
        this.allocator = allocator;
        if (PlanProperties.isVolatile(subquery)) {
            // Outer rows with equal values must get independent results, so each is a domain value of its own.
            valueColumns.add(allocator.allocateColumn("row_number", DataType.BIGINT));
            this.outer = Plans.numberRows(outer, List.of(), List.of(), valueColumns.getLast());
            return;
        }
        for (Column column : valueColumns) {
            if (!Predicates.hasExactEquality(column.type()) && exposesRepresentation(subquery, column)) {
                representationKeys.put(
                        allocator.allocateColumn(column.name() + "_text", DataType.TEXT),
                        new Cast(column, DataType.TEXT, true));
            }
        }
    }

    private static boolean exposesRepresentation(PlanNode subquery, Column column) {
        return PlanTraversal.containsNode(
                subquery,
                node -> NodeExpressions.containsExpression(node, value -> Predicates.usesValue(value, column)));
    }

    /** Returns the outputs of getOuter that identify a domain value. */
    List<Column> getColumns() {
        return Plans.concatenate(valueColumns, representationKeys.keySet());
    }

    /** Returns the outer query to join with. Call it after the last createDomain, which may replace it. */
    PlanNode getOuter() {
        return Plans.appendColumns(outer, representationKeys);
    }

    /** Returns a plan with new columns, which emits one column per entry of getColumns. */
    PlanNode createDomain() {
        return createDomain(Literal.TRUE);
    }

    /** @param guard the condition of the outer rows whose values the domain has */
    PlanNode createDomain(Expression guard) {
        List<Column> columns = Plans.concatenate(
                valueColumns,
                Plans.filterList(List.copyOf(Expressions.getColumns(guard)), column -> !valueColumns.contains(column)));
        PlanNode source = findSource(outer, columns);
        PlanNode stableSource = !guard.equals(Literal.TRUE)
                        && PlanTraversal.listNodes(source).size() > DecorrelateSubqueries.MAX_COPIED_NODE_COUNT
                        && PlanProperties.isSelfContained(source)
                ? sharedPlans.sharePlan(source)
                : shareNondeterministicPlans(source);
        outer = PlanTraversal.rewriteBottomUp(outer, node -> node == source ? stableSource : node);
        PlanNode rows = Plans.appendColumns(
                Plans.addFilter(
                        new DeterministicSuperset(allocator).buildPlan(stableSource, columns),
                        Expressions.splitConjuncts(guard)),
                representationKeys);
        ColumnRenamer renamer = ColumnRenamer.createForCopy(rows, allocator);
        return Plans.createDistinct(renamer.renamePlan(rows), renamer.renameColumns(getColumns()));
    }

    /** Skips the joins of earlier subqueries, or the plan would double with each one. */
    private static PlanNode findSource(PlanNode node, List<Column> columns) {
        boolean keepsAllRows =
                node instanceof Project || (node instanceof Join join && Plans.keepsEveryLeftRow(join.kind()));
        return keepsAllRows && node.getInputs().getFirst().getOutputColumns().containsAll(columns)
                ? findSource(node.getInputs().getFirst(), columns)
                : node;
    }

    /** Shares each largest subplan whose second execution could give other rows, unless it depends on its context. */
    private PlanNode shareNondeterministicPlans(PlanNode node) {
        if (PlanProperties.isDeterministic(node)) {
            return node;
        }
        return PlanProperties.isSelfContained(node)
                ? sharedPlans.sharePlan(node)
                : PlanTraversal.rewriteInputs(node, this::shareNondeterministicPlans);
    }
}
