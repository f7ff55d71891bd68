package io.nyala.optimizer.subquery;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins a long run of uncorrelated single-row subqueries with each other, in a balanced tree, and the outer rows with
 * that one row. In the analyzer's chain, each join would carry the columns of all earlier ones.
 */
public final class BalanceScalarSubqueries implements OptimizerRule {
    /** Shorter runs stay separate, so that each condition can move to a scan together with its own subquery. */
    private static final int MIN_SUBQUERY_COUNT = 32;

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        List<DependentJoin> joins = new ArrayList<>();
        PlanNode outer = root;
        while (outer instanceof DependentJoin join && isIndependentRow(join)) {
            joins.add(join);
            outer = join.left();
        }
        if (joins.isEmpty()) {
            return PlanTraversal.rewriteInputs(root, this::rewritePlan);
        }
        PlanNode result = rewritePlan(outer);
        List<PlanNode> rows = Plans.mapList(joins.reversed(), join -> rewritePlan(join.right()));
        for (PlanNode row : rows.size() < MIN_SUBQUERY_COUNT ? rows : List.of(joinRows(rows))) {
            result = new DependentJoin(JoinKind.SINGLE, result, row, Literal.TRUE, null);
        }
        return result;
    }

    private static boolean isIndependentRow(DependentJoin join) {
        return join.kind() == JoinKind.SINGLE
                && join.condition().equals(Literal.TRUE)
                && PlanProperties.hasExactlyOneRow(join.right())
                && PlanProperties.isSelfContained(join.right());
    }

    /** Uses SINGLE joins, which join ordering leaves in place. */
    private static PlanNode joinRows(List<PlanNode> rows) {
        int middle = rows.size() / 2;
        return middle == 0
                ? rows.getFirst()
                : Plans.createJoin(
                        JoinKind.SINGLE,
                        joinRows(rows.subList(0, middle)),
                        joinRows(rows.subList(middle, rows.size())),
                        List.of());
    }
}
