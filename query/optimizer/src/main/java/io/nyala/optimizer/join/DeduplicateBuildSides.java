package io.nyala.optimizer.join;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import java.util.List;

/** Removes repeated rows from the build side of a semi, anti or mark join where they are, before they are exchanged. */
public final class DeduplicateBuildSides implements OptimizerRule {
    private static final double MAX_DISTINCT_SHARE = 0.25;
    /** Below this, the additional stage costs more than the repeated rows. */
    private static final double MIN_ROW_COUNT = 100_000;

    private final PlanningState state;

    public DeduplicateBuildSides(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> {
            if (!(node instanceof Join join) || join.kind().emitsRightColumns()) {
                return node;
            }
            Estimate build = state.estimator().estimateNode(join.right());
            List<Column> columns = join.right().getOutputColumns();
            // Without columns, an aggregate would turn an empty input into a row.
            boolean isValid = !columns.isEmpty()
                    && (join.condition().equals(Literal.TRUE)
                            || columns.stream().allMatch(column -> Predicates.hasExactEquality(column.type())));
            boolean isBeneficial = build.rowCount() >= MIN_ROW_COUNT
                    && build.columns().estimateGroupCount(columns, build.rowCount())
                            <= MAX_DISTINCT_SHARE * build.rowCount();
            return isValid && state.context().acceptsRewrite(isBeneficial)
                    ? PlanTraversal.replaceInputs(
                            join, List.of(join.left(), Plans.createDistinct(join.right(), columns)))
                    : node;
        });
    }
}
