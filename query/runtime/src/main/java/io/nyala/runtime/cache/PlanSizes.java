package io.nyala.runtime.cache;

import io.nyala.function.expression.Expression;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.codec.ValueCodec;
import java.util.List;

/** Estimates the heap that cached plans retain. */
final class PlanSizes {
    static final int BYTES_PER_OBJECT = 128;

    /** Most outputs are references to the columns of an input. */
    private static final long BYTES_PER_COLUMN = 32;

    private PlanSizes() {}

    static long estimatePlanBytes(DistributedPlan plan) {
        return plan.fragments().stream()
                .mapToLong(fragment -> estimateTreeBytes(fragment.root()))
                .sum();
    }

    static long estimateTreeBytes(PlanNode root) {
        return PlanTraversal.listNodes(root).stream()
                .mapToLong(node -> BYTES_PER_OBJECT
                        + BYTES_PER_COLUMN * node.getOutputColumns().size()
                        + estimateExpressionBytes(NodeExpressions.getExpressions(node)))
                .sum();
    }

    private static long estimateExpressionBytes(List<Expression> expressions) {
        long byteCount = 0;
        for (Expression expression : expressions) {
            byteCount += BYTES_PER_OBJECT
                    + (expression instanceof Expression.Literal literal
                            ? 16L * ValueCodec.encodeValue(literal.value()).size()
                            : estimateExpressionBytes(expression.getChildren()));
        }
        return byteCount;
    }
}
