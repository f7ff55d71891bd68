package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Removes each grouping key that the conditions below the aggregate equate with a constant or with another key. */
public final class RemoveRedundantKeys implements OptimizerRule {

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Aggregate aggregate && aggregate.keys().size() > 1
                        ? removeKeys(aggregate)
                        : node);
    }

    private static PlanNode removeKeys(Aggregate aggregate) {
        RowFacts facts = new RowFacts();
        facts.addPlan(aggregate.input());
        Map<Column, Expression> assignments = Plans.createPassThrough(aggregate.getOutputColumns());
        List<Column> keys = new ArrayList<>();
        for (Column key : aggregate.keys()) {
            Expression substitute = facts.findSubstitute(key, keys);
            // Without any key, an empty input would give a row.
            if (substitute == null
                    || (keys.isEmpty() && key.equals(aggregate.keys().getLast()))) {
                keys.add(key);
            } else {
                assignments.put(key, substitute);
            }
        }
        return keys.size() == aggregate.keys().size()
                ? aggregate
                : Plans.createProject(
                        new Aggregate(aggregate.input(), keys, aggregate.calls(), aggregate.step()), assignments);
    }
}
