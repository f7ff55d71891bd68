package io.nyala.analyzer;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import java.util.ArrayList;
import java.util.List;

/**
 * A plan that also emits the columns by which its rows are sorted, so that an aggregate can restore that order after
 * the rows have been exchanged between nodes.
 *
 * @param keys empty if the plan has no order
 */
record OrderedPlan(PlanNode plan, List<SortKey> keys) {
    static OrderedPlan exposeOrder(PlanNode node) {
        if (node instanceof Sort sort) {
            return new OrderedPlan(sort, sort.keys());
        }
        if (!(node instanceof Project || node instanceof Filter || node instanceof Limit)) {
            return new OrderedPlan(node, List.of());
        }
        OrderedPlan input = exposeOrder(node.getInputs().getFirst());
        if (!(node instanceof Project project)) {
            return new OrderedPlan(PlanTraversal.replaceInputs(node, List.of(input.plan)), input.keys);
        }
        List<Column> outputs = new ArrayList<>(project.outputs());
        List<Expression> expressions = new ArrayList<>(project.expressions());
        for (SortKey key : input.keys) {
            if (!outputs.contains(key.column())) {
                outputs.add(key.column());
                expressions.add(key.column());
            }
        }
        return new OrderedPlan(new Project(input.plan, outputs, expressions), input.keys);
    }
}
