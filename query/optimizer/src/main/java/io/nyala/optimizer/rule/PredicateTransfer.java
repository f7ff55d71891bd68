package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Window;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides whether a condition on the output of a single-input node can be applied to its input instead. */
public final class PredicateTransfer {
    /** Bounds the growth of a condition through nested projections that use a column several times. */
    private static final int MAX_ADDED_NODE_COUNT = 200;

    private final Map<Column, Expression> inputValues;
    private final boolean isBarrier;

    /** Whether the node treats rows with equal values of inputValues alike. */
    private final boolean groupsRows;

    public PredicateTransfer(Unary node) {
        isBarrier = switch (node) {
            case Limit _, TopN _, TableWrite _ -> true;
            case Aggregate aggregate -> aggregate.keys().isEmpty();
            case SecurityBarrier barrier -> barrier.hidesRows();
            default -> false;
        };
        groupsRows = node instanceof Aggregate || node instanceof Window || node instanceof RankFilter;
        inputValues = switch (node) {
            case Project project -> Plans.getAssignments(project);
            case Aggregate aggregate -> Plans.createPassThrough(aggregate.keys());
            case Window window -> Plans.createPassThrough(window.partitionBy());
            case RankFilter filter -> Plans.createPassThrough(filter.partitionBy());
            case Expand expand -> Plans.getCommonValues(expand);
            default -> Plans.createPassThrough(node.input().getOutputColumns());
        };
    }

    /** Returns the equivalent of conjunct in terms of the input, or null if there is none. */
    public @Nullable Expression transferConjunct(Expression conjunct) {
        if (isBarrier || !Predicates.usesOnly(conjunct, inputValues.keySet()) || canSplitGroup(conjunct)) {
            return null;
        }
        Expression transferred = Expressions.replaceColumns(conjunct, inputValues);
        if (transferred == conjunct) {
            return conjunct;
        }
        boolean isTooLarge =
                Expressions.countNodes(transferred) > Expressions.countNodes(conjunct) + MAX_ADDED_NODE_COUNT;
        return isTooLarge || FunctionRegistry.isVolatile(transferred) ? null : transferred;
    }

    /** Whether conjunct can differ for equal keys, such as 1 day and 24 hours. A bare column stands for a comparison. */
    private boolean canSplitGroup(Expression conjunct) {
        return groupsRows
                && !(conjunct instanceof Column)
                && Expressions.getColumns(conjunct).stream()
                        .anyMatch(
                                key -> !Predicates.hasExactEquality(key.type()) && Predicates.usesValue(conjunct, key));
    }
}
