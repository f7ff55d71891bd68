package io.nyala.optimizer.tree;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.List;

/**
 * The conjuncts of a scan's filter that come from above a security barrier. They select files only once the plan is final.
 * Otherwise the plan, which shows in the order of rows and in errors, would tell whether a hidden row matches them.
 */
public final class DeferredConditions {
    private static final String FUNCTION_NAME = "$deferred";

    private DeferredConditions() {}

    public static Expression deferCondition(Expression condition) {
        return new Call(FUNCTION_NAME, List.of(condition), DataType.BOOLEAN);
    }

    public static boolean isDeferred(Expression conjunct) {
        return conjunct instanceof Call call && call.name().equals(FUNCTION_NAME);
    }

    public static Expression unwrapCondition(Expression conjunct) {
        return isDeferred(conjunct) ? conjunct.getChildren().getFirst() : conjunct;
    }

    public static PlanNode unwrapScans(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> node instanceof TableScan scan ? unwrapScan(scan) : node);
    }

    /** Returns scan itself if none of its conjuncts is deferred. */
    public static TableScan unwrapScan(TableScan scan) {
        List<Expression> conjuncts = splitConjuncts(scan.filter());
        return conjuncts.stream().anyMatch(DeferredConditions::isDeferred)
                ? ExpressionRewrites.replaceFilter(
                        scan, combineConjuncts(Plans.mapList(conjuncts, DeferredConditions::unwrapCondition)))
                : scan;
    }
}
