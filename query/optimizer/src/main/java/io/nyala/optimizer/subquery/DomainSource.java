package io.nyala.optimizer.subquery;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionRegistry;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.ColumnRenamer;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanTraversal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Builds the domain of a subquery: the distinct values, or a superset of them, of the outer columns that it uses. */
final class DomainSource {
    private DomainSource() {}

    /** Returns a plan with new columns, which emits one column per entry of columns. */
    static PlanNode createDomain(PlanNode outer, List<Column> columns, ColumnAllocator allocator) {
        PlanNode source = findSource(outer, columns);
        ColumnRenamer renamer = ColumnRenamer.createForCopy(source, allocator);
        return Plans.createDistinct(renamer.renamePlan(source), renamer.renameColumns(columns));
    }

    /**
     * Skips the joins of earlier subqueries, or the plan would double with each one. Also skips operators that could
     * select other rows when they run a second time.
     */
    private static PlanNode findSource(PlanNode node, List<Column> columns) {
        if (node instanceof Join join
                && Plans.isLeftDriven(join.kind())
                && join.kind() != JoinKind.INNER
                && join.left().getOutputColumns().containsAll(columns)) {
            return findSource(join.left(), columns);
        }
        if (node instanceof Project project
                && project.input().getOutputColumns().containsAll(columns)) {
            return findSource(project.input(), columns);
        }
        if (PlanProperties.isDeterministic(node)) {
            return node;
        }
        return widenSource(node, columns);
    }

    private static PlanNode widenSource(PlanNode node, List<Column> columns) {
        if (node instanceof Project project
                && !NodeExpressions.containsExpression(project, FunctionRegistry::isVolatile)) {
            Map<Column, Expression> assignments = Plans.getAssignments(project);
            assignments.keySet().retainAll(columns);
            Set<Column> usedColumns = new LinkedHashSet<>();
            assignments.values().forEach(expression -> Expressions.collectColumns(expression, usedColumns));
            usedColumns.retainAll(Plans.getOutputSet(project.input()));
            return Plans.createProject(findSource(project.input(), List.copyOf(usedColumns)), assignments);
        }
        boolean keepsValues = node instanceof Join join
                ? join.kind() == JoinKind.INNER
                : node instanceof Unary && !(node instanceof Expand);
        for (PlanNode input : node.getInputs()) {
            if (keepsValues && input.getOutputColumns().containsAll(columns)) {
                return findSource(input, columns);
            }
        }
        if (PlanTraversal.containsNode(
                node, descendant -> NodeExpressions.containsExpression(descendant, FunctionRegistry::isVolatile))) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "this subquery refers to outer columns that are computed with a volatile function");
        }
        return node;
    }
}
