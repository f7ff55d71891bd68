package io.nyala.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.CollectingSink;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.TestEngine;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.type.DataType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A frozen table takes no new group, also if it was frozen at the last batch of its instance. */
class FrozenTableTest {
    @Test
    void keepsTheGroupsOfAnInstanceThatStartsAfterATableWasFrozen() {
        Random random = new Random(1);
        List<List<Object>> visits = Stream.generate(() ->
                        List.<Object>of("/page/" + (long) Math.min(Math.pow(random.nextDouble(), -10), 1e9)))
                .limit(131_072)
                .toList();
        // A binary search for the smallest input that freezes the table, which its last row then does.
        int unfrozenCount = 0;
        int frozenCount = visits.size();
        assertThat(checkDistinctPages(visits)).as("whether a table was frozen").isTrue();
        while (frozenCount - unfrozenCount > 1) {
            int rowCount = (unfrozenCount + frozenCount) / 2;
            if (checkDistinctPages(visits.subList(0, rowCount))) {
                frozenCount = rowCount;
            } else {
                unfrozenCount = rowCount;
            }
        }
    }

    /** The pages without a visit reach the aggregation in a later pipeline. Returns whether a table was frozen. */
    private static boolean checkDistinctPages(List<List<Object>> visits) {
        Set<List<Object>> pages = new HashSet<>(visits);
        IntStream.range(0, 100).forEach(index -> pages.add(List.of("/new/" + index)));
        try (TestEngine engine = new TestEngine()) {
            PlanNode left = engine.createTable(List.of(DataType.TEXT), visits);
            PlanNode right = engine.createTable(List.of(DataType.TEXT), List.copyOf(pages));
            JoinKey key = new JoinKey(
                    left.getOutputColumns().getFirst(),
                    right.getOutputColumns().getFirst(),
                    JoinKey.NullMatching.NEVER);
            PlanNode join = new PlanNode.Join(JoinKind.RIGHT, left, right, List.of(key), Literal.TRUE, null);
            PlanNode plan = new PlanNode.Aggregate(join, right.getOutputColumns(), List.of(), AggregateStep.SINGLE);
            CollectingSink sink = new CollectingSink(1);
            QueryHandle query = engine.getEngine()
                    .startQuery(List.of(TestEngine.assignPlan(plan, Map.of(), sink, 1)), TestEngine.CONTEXT);
            query.getCompletionFuture().join();
            assertThat(sink.getRows(0, List.of(DataType.TEXT)).size())
                    .as("the groups of %d visits", visits.size())
                    .isEqualTo(pages.size());
            return query.getStatistics().sumCounter("frozen tables") > 0;
        }
    }
}
