package io.nyala.execution.join;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * How the sides of a join are partitioned when the build side does not fit in memory.
 *
 * <p>The key of IN gives an unknown result with any row whose key is NULL, wherever that row's hash sends it. If it is
 * the only key and there is no condition, one NULL row and one arbitrary row decide all unknown results, so every
 * partition gets a copy of those samples. Otherwise the sides are partitioned by the other keys alone.
 */
final class JoinPartitioning {
    private final PlanNode.Join join;
    private final List<JoinKey> keys;
    private final boolean needsSamples;

    JoinPartitioning(PlanNode.Join join) {
        this.join = join;
        int unknownKeyIndex = JoinTable.findUnknownKeyIndex(join);
        needsSamples = unknownKeyIndex >= 0 && join.keys().size() == 1 && !PairFinder.hasCondition(join);
        keys = new ArrayList<>(join.keys());
        if (unknownKeyIndex >= 0 && !needsSamples) {
            keys.remove(unknownKeyIndex);
        }
    }

    JoinSide createBuildSide(List<Column> columns, PlanNodeContext context) {
        return createSide(columns, JoinKey::right, JoinKind.MARK, context);
    }

    JoinSide createProbeSide(List<Column> columns, PlanNodeContext context) {
        return createSide(columns, JoinKey::left, JoinKind.RIGHT_MARK, context);
    }

    private JoinSide createSide(
            List<Column> columns, Function<JoinKey, Column> keyColumn, JoinKind sampledKind, PlanNodeContext context) {
        int[] keyIndexes =
                Columns.getIndexes(columns, keys.stream().map(keyColumn).toList());
        return new JoinSide(Columns.getTypes(columns), keyIndexes, needsSamples && join.kind() == sampledKind, context);
    }
}
