package io.nyala.optimizer.share;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.rule.ImpliedOrder;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.RowOrder;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Turns the analyzer's plan into a tree. The analyzer puts one node object, under a Project, at each reference of a CTE.
 * One that could give other rows when it runs again is shared. Any other is copied, so that filters can specialize it.
 */
public final class SeparateRepeatedPlans implements OptimizerRule {
    /** Nested CTEs that each use the previous one twice would otherwise expand exponentially. */
    private static final int MAX_COPIED_NODE_COUNT = 500;

    private final SharedPlans sharedPlans;
    private final ColumnAllocator allocator;
    private final IdentityHashMap<PlanNode, Integer> referenceCounts = new IdentityHashMap<>();
    private final IdentityHashMap<PlanNode, PlanNode> templates = new IdentityHashMap<>();

    public SeparateRepeatedPlans(SharedPlans sharedPlans, ColumnAllocator allocator) {
        this.sharedPlans = sharedPlans;
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return countReferences(root) ? rewriteNode(root) : root;
    }

    /** Returns whether any node is repeated. */
    private boolean countReferences(PlanNode node) {
        if (referenceCounts.merge(node, 1, Integer::sum) > 1) {
            return true;
        }
        boolean hasRepetition = false;
        for (PlanNode input : node.getInputs()) {
            hasRepetition |= countReferences(input);
        }
        return hasRepetition;
    }

    private PlanNode rewriteNode(PlanNode node) {
        if (!(node instanceof Project project) || referenceCounts.getOrDefault(project.input(), 1) == 1) {
            return PlanTraversal.rewriteInputs(node, this::rewriteNode);
        }
        PlanNode template = templates.get(project.input());
        if (template == null) {
            template = createTemplate(rewriteNode(project.input()));
            templates.put(project.input(), template);
        }
        ColumnRenamer renamer = ColumnRenamer.createForCopy(template, allocator);
        return new Project(
                renamer.renamePlan(template),
                project.outputs(),
                Plans.mapList(project.expressions(), renamer::renameExpression));
    }

    /** Shared rows have no order, so those of a sorted plan are numbered. Both steps are pruned where no order is needed. */
    private PlanNode sharePlan(PlanNode plan) {
        RowOrder order = new ImpliedOrder(allocator).exposeOrder(plan);
        if (order.keys().isEmpty()) {
            return sharedPlans.sharePlan(plan);
        }
        Column rowNumber = allocator.allocateColumn("row_number", DataType.BIGINT);
        PlanNode scan = sharedPlans.sharePlan(Plans.numberRows(order.node(), List.of(), order.keys(), rowNumber));
        return Plans.selectColumns(
                new Sort(scan, List.of(new SortKey(rowNumber, false, false))), plan.getOutputColumns());
    }

    private PlanNode createTemplate(PlanNode plan) {
        boolean isLarge = PlanTraversal.listNodes(plan).size() > MAX_COPIED_NODE_COUNT;
        if (!isLarge && PlanProperties.isDeterministic(plan)) {
            return plan;
        }
        if (PlanProperties.isSelfContained(plan)) {
            return sharePlan(plan);
        }
        throw new NyalaException(
                isLarge ? SqlState.STATEMENT_TOO_COMPLEX : SqlState.FEATURE_NOT_SUPPORTED,
                "a WITH query that refers to an outer query cannot be used twice if it "
                        + (isLarge
                                ? "is larger than " + MAX_COPIED_NODE_COUNT + " operators"
                                : "is volatile or depends on row order"));
    }
}
