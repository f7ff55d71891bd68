package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Removes each grouping key that is computed from other keys, or that a condition equates with a constant or another key. */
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
        PlanNode result = removeComputedKeys(aggregate);
        return result instanceof PlanNode.Project project
                ? PlanTraversal.replaceInput(project, removeEqualKeys((Aggregate) project.input()))
                : removeEqualKeys(aggregate);
    }

    /** Computes a key once per group if its expression reads only columns that are keys themselves. */
    private static PlanNode removeComputedKeys(Aggregate aggregate) {
        if (!(aggregate.input() instanceof PlanNode.Project project)) {
            return aggregate;
        }
        Map<Column, Expression> values = Plans.getAssignments(project);
        Map<Column, Column> keysBySource = new HashMap<>();
        for (Column key : aggregate.keys()) {
            if (values.get(key) instanceof Column source && Predicates.hasExactEquality(key.type())) {
                keysBySource.putIfAbsent(source, key);
            }
        }
        Map<Column, Expression> assignments = Plans.createPassThrough(aggregate.getOutputColumns());
        List<Column> keys = new ArrayList<>();
        for (Column key : aggregate.keys()) {
            Expression value = Objects.requireNonNull(values.get(key));
            if (value instanceof Column
                    || !Predicates.usesOnly(value, keysBySource.keySet())
                    || Predicates.needsGuard(value)
                    || FunctionRegistry.isVolatile(value)) {
                keys.add(key);
            } else {
                assignments.put(key, Expressions.replaceColumns(value, keysBySource));
            }
        }
        return keys.isEmpty() ? aggregate : replaceKeys(aggregate, keys, assignments);
    }

    private static PlanNode removeEqualKeys(Aggregate aggregate) {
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
        return replaceKeys(aggregate, keys, assignments);
    }

    private static PlanNode replaceKeys(Aggregate aggregate, List<Column> keys, Map<Column, Expression> assignments) {
        return keys.size() == aggregate.keys().size()
                ? aggregate
                : Plans.createProject(
                        new Aggregate(aggregate.input(), keys, aggregate.calls(), aggregate.step()), assignments);
    }
}
