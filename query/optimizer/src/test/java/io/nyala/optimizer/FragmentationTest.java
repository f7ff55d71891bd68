package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static io.nyala.optimizer.PlannerFixture.formatPlan;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FragmentationTest {
    @Test
    void runsADashboardQueryInTwoFragmentsOn250Workers() {
        String sql = """
                SELECT d.region_id, sum(weight) FROM shipments s JOIN depots d ON d.id = s.depot_id
                WHERE day < '2026-02-01' GROUP BY 1 ORDER BY 2 DESC LIMIT 3""";

        assertThat(planQuery(sql, 250, Set.of()).plan().fragments()).hasSize(2);
        assertThat(formatPlan(planQuery(sql, 250, Set.of(OptionalRule.AGGREGATE_EAGERLY))))
                .isEqualTo("""
                Fragment 0 on coordinator, output: result
                  Top 3 by sum DESC
                    Final Aggregate [sum(weight)] by region_id
                      Receive from fragment 1
                Fragment 1 on source nodes, output: broadcast
                  Partial Aggregate [sum(weight)] by region_id
                    Project [region_id, weight]
                      Inner Join on depot_id = id
                        Scan shipments [depot_id, weight]
                        Replicated Scan depots [id, region_id]
                """);
    }

    @Test
    void shufflesManyGroupsAndSendsOnlyTheTopRowsToTheCoordinator() {
        assertThat(explainQuery("SELECT customer_id, count(*) FROM shipments GROUP BY 1 ORDER BY 2 LIMIT 5 OFFSET 2"))
                .containsSubsequence(
                        "Limit 5 offset 2",
                        "Top 7",
                        "output: hash(customer_id)",
                        "on hash nodes",
                        "Top 7",
                        "Final Aggregate");
    }

    @Test
    void reusesThePartitioningOfAJoin() {
        String join =
                "SELECT %s, stddev(e.delay + s.weight) FROM shipments s %s JOIN events e ON e.shipment_id = s.id GROUP BY 1";

        assertThat(explainQuery(join.formatted("e.shipment_id", "INNER"))).doesNotContain("Partial");
        assertThat(explainQuery(join.formatted("e.shipment_id", "LEFT"))).contains("Partial");
    }

    @Test
    void doesNotAssumeThatAPartitionIsOnOneNode() {
        assertThat(explainQuery("SELECT day, count(*) FROM shipments GROUP BY day"))
                .contains("Final Aggregate");
    }

    @Test
    void neverReplicatesANondeterministicSubplanOrAPreservedBuildSide() {
        String join = "SELECT 1 FROM shipments s %s JOIN (SELECT id FROM depots %s) d ON d.id = s.depot_id";

        assertThat(explainQuery(join.formatted("INNER", ""))).contains("Replicated");
        assertThat(explainQuery(join.formatted("INNER", "WHERE random() < 0.5")))
                .doesNotContain("Replicated");
        assertThat(explainQuery(join.formatted("INNER", "LIMIT 5"))).doesNotContain("Replicated");
        assertThat(explainQuery(join.formatted("FULL", ""))).doesNotContain("Replicated");
    }

    @Test
    void evaluatesSessionFunctionsOnTheCoordinator() {
        assertThat(explainQuery("SELECT id FROM depots WHERE pg_table_is_visible(id::oid) AND capacity = 1"))
                .containsSubsequence("Filter pg_table_is_visible", "Fragment 1", "where capacity = 1");
    }

    @Test
    void filtersRanksBeforeTheExchangeOnlyIfNoCallNeedsTheOtherRows() {
        String sql =
                "SELECT * FROM (SELECT id, %s r FROM shipments WINDOW w AS (PARTITION BY depot_id ORDER BY weight DESC)) t WHERE r <= 3";

        assertThat(explainQuery(sql.formatted("rank() OVER w")))
                .containsSubsequence("on source nodes", "Rank Filter 3 by weight DESC per [depot_id]", "Scan");
        assertThat(explainQuery(sql.formatted("dense_rank() OVER w"))).doesNotContain("Rank Filter");
        assertThat(explainQuery(sql.formatted("lead(id) OVER w, rank() OVER w")))
                .doesNotContain("Rank Filter");
    }

    @Test
    void partitionsAnAggregateByTheKeysOfTheWindowAboveItIfTheyAreMany() {
        String sql =
                "SELECT %s, rank() OVER (PARTITION BY %1$s ORDER BY sum(weight)) FROM shipments GROUP BY customer_id, status";

        assertThat(explainQuery(sql.formatted("customer_id")))
                .containsOnlyOnce("output: hash(")
                .contains("hash(customer_id)");
        assertThat(explainQuery(sql.formatted("status"))).contains("hash(customer_id, status)", "hash(status)");
    }

    @Test
    void keepsTheOrderOfASortedSubqueryOnlyWhereItIsVisible() {
        assertThat(explainQuery("SELECT array_agg(id) FROM (SELECT id FROM depots ORDER BY capacity) t"))
                .contains("array_agg(id ORDER BY capacity)");
        assertThat(explainQuery("SELECT sum(id) FROM (SELECT id FROM depots ORDER BY capacity) t"))
                .doesNotContain("capacity");
    }

    @Test
    void writesEachPartitionFromOneNode() {
        assertThat(explainWrite("SELECT id, day FROM shipments WHERE weight = 1", 1))
                .containsSubsequence("Fragment 0", "Write", "Fragment 1");
        assertThat(explainWrite("SELECT id, day FROM shipments", 1))
                .containsSubsequence("output: hash(day)", "on hash nodes", "Write");
        assertThat(explainWrite("SELECT id, day FROM shipments", -1))
                .containsSubsequence("on source nodes", "Write", "Scan");
    }

    @Test
    void spreadsOnePartitionOverSeveralWritersOnlyIfManyNodesSupplyIt() {
        String sql = "SELECT id, 7 FROM shipments WHERE id % 64 = 0";

        assertThat(explainWrite(sql, 1, 64)).containsSubsequence("output: hash(id)", "on hash nodes", "Write");
        assertThat(explainWrite(sql, 1, 8)).doesNotContain("hash(id)");
    }

    private static String explainWrite(String sql, int keyPosition) {
        return explainWrite(sql, keyPosition, 4);
    }

    /** @param keyPosition the position of the partition key in the result of sql, or -1 */
    private static String explainWrite(String sql, int keyPosition, int nodeCount) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery source = PlannerFixture.analyzeQuery(sql, allocator);
        List<ScanColumn> columns = IntStream.range(0, source.columns().size())
                .mapToObj(index ->
                        new ScanColumn(source.getResultColumns().get(index), index + 1, index == keyPosition ? 0 : -1))
                .toList();
        Column output = allocator.allocateColumn("files", DataType.BYTEA);
        PlanNode write =
                new TableWrite(source.root(), 1, columns, source.getColumnNames(), List.of(), List.of(), output);
        return formatPlan(PlannerFixture.planRoot(write, List.of(output), allocator, nodeCount, Set.of()));
    }

    @Test
    void recursionWhoseStepIsEmptyStaysOnTheCoordinator() {
        assertThat(PlannerFixture.explainQuery("""
        WITH RECURSIVE w (id) AS (SELECT id FROM regions
        UNION SELECT s.id FROM w JOIN shipments s USING (id) WHERE day = date '2000-01-01')
        SELECT weight, w.id FROM shipments LEFT JOIN w ON w.id = depot_id"""))
                .containsPattern("on coordinator, output: broadcast\\s+(Project.*\\s+)?Recursive Union");
    }
}
