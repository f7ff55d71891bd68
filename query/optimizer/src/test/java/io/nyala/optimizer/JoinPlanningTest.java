package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JoinPlanningTest {
    @Test
    void joinsTheSelectiveDimensionsFirstAndBuildsTheSmallSide() {
        String sql = """
                SELECT c.id, s.id FROM regions r, customers c, depots d, shipments s
                WHERE c.id = s.customer_id AND d.id = s.depot_id AND r.id = d.region_id AND zone = 1""";

        assertThat(explainQuery(sql))
                .containsSubsequence(
                        "Join on depot_id = id",
                        "Scan shipments",
                        "Join on region_id = id",
                        "Scan depots",
                        "Scan regions")
                .doesNotContain("Inner Join\n");
        assertThat(explainQuery(sql, OptionalRule.REORDER_JOINS)).contains("Inner Join\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(VALUES (3), (500), (70000))", "unnest(ARRAY[3, 500, 70000])", "generate_series(1, 3)"})
    void treatsAShortListOfKeysAsSelective(String keyList) {
        String sql =
                "SELECT delay, weight FROM events e JOIN shipments s ON s.id = shipment_id JOIN %s v(id) ON v.id = customer_id"
                        .formatted(keyList);

        assertThat(explainQuery(sql)).doesNotContain("hash(");
    }

    @ParameterizedTest
    @ValueSource(strings = {"date_trunc('week', day)", "id % 12", "id / 10000000"})
    void sharesAnAggregateByAFunctionWithFewResults(String key) {
        String sql =
                "WITH t AS (SELECT depot_id, %s AS k, sum(weight) AS w FROM shipments GROUP BY 1, 2) SELECT * FROM t a JOIN t b ON a.w = b.depot_id"
                        .formatted(key);

        assertThat(planQuery(sql).plan().fragments())
                .filteredOn(fragment -> fragment.placement() == Fragment.Placement.SOURCE)
                .hasSize(1);
    }

    @Test
    void joinsTheTotalsOfFewLargePartitions() {
        assertThat(explainQuery(
                        "SELECT id, avg(weight) OVER (), max(weight) OVER (PARTITION BY depot_id) FROM shipments"))
                .doesNotContain("Window");
        assertThat(explainQuery("SELECT max(weight) OVER (PARTITION BY id) FROM shipments"))
                .contains("Window");
        assertThat(explainQuery("SELECT max(weight) OVER () FROM shipments WHERE random() < 0.9"))
                .contains("Window");
    }

    @Test
    void ordersAChainOf64TablesWithoutCrossProducts() {
        List<Integer> order = new ArrayList<>(IntStream.range(0, 64).boxed().toList());
        Collections.shuffle(order, new Random(1));
        String tables = order.stream().map("depots d%d"::formatted).collect(Collectors.joining(", "));
        String conditions = IntStream.range(1, 64)
                .mapToObj(index -> "d%d.capacity = d%d.id".formatted(index - 1, index))
                .collect(Collectors.joining(" AND "));

        assertThat(
                        planQuery("SELECT d0.id FROM " + tables + " WHERE d5.id = 3 AND " + conditions)
                                .plan()
                                .fragments()
                                .stream()
                                .flatMap(fragment -> PlanTraversal.findNodes(fragment.root(), Join.class).stream()))
                .filteredOn(join -> !join.keys().isEmpty())
                .hasSize(63);
    }

    @Test
    void aggregatesBeforeAJoinOnlyIfThatShrinksItsInput() {
        String join = "SELECT c.id, count(s.weight) FROM customers c LEFT JOIN shipments s ON c.id = s.%s GROUP BY 1";

        assertThat(explainQuery(join.formatted("customer_id")))
                .contains("Partial Aggregate [count(weight)] by customer_id");
        assertThat(explainQuery(join.formatted("id"))).doesNotContain("sum(");
    }

    @Test
    void countsNullExtendedRowsAfterTheJoin() {
        assertThat(
                        explainQuery(
                                "SELECT c.id, count(*) FROM customers c LEFT JOIN shipments s ON c.id = s.customer_id GROUP BY 1"))
                .doesNotContain("by customer_id");
    }

    @Test
    void sendsSelectiveBuildKeysBelowTheShuffle() {
        String sql = """
                SELECT id FROM customers c WHERE %s
                AND EXISTS (SELECT FROM shipments s WHERE s.customer_id = c.id AND s.id > c.segment)""";

        assertThat(explainQuery(sql.formatted("region_id = 2")))
                .containsSubsequence(
                        "output: hash(customer_id)",
                        "Semi Join on customer_id = id",
                        "Scan shipments",
                        "Right Semi Join");
        assertThat(explainQuery(sql.formatted("true"))).containsOnlyOnce("Semi Join");
    }

    @Test
    void buildsTheInvariantSideOfARecursiveJoin() {
        assertThat(explainQuery("""
                        WITH RECURSIVE t (n) AS (SELECT 1::bigint UNION SELECT c.id FROM customers c JOIN t ON c.region_id = t.n)
                        SELECT * FROM t""")).containsSubsequence("Inner Join", "Work Table Scan", "Receive");
    }

    @Test
    void evaluatesANondeterministicCommonTableOnceForTheRowsThatAnyReferenceKeeps() {
        PlannedQuery query = planQuery("""
                WITH t AS (SELECT day, sum(weight::float8) w FROM shipments GROUP BY 1)
                SELECT * FROM t a, t b WHERE a.day = '2026-01-01' AND a.w > 1 AND b.day IN ('2026-01-08', '2026-01-09')""");

        assertThat(query.scans())
                .singleElement()
                .satisfies(scan -> assertThat(scan.files().listFiles()).hasSize(3));
        assertThat(planQuery("WITH s AS (SELECT id FROM depots LIMIT 9) SELECT * FROM s a JOIN s b USING (id)")
                        .scans())
                .hasSize(1);
    }

    @Test
    void sharesEqualSubplansOnly() {
        String sql =
                "WITH t AS (SELECT customer_id, sum(weight) w FROM shipments GROUP BY 1) SELECT * FROM t a, t b WHERE a.w = b.w";

        assertThat(explainQuery(sql)).containsOnlyOnce("Scan shipments");
        assertThat(planQuery(sql + " AND a.customer_id = 1").scans()).hasSize(2);
    }

    @Test
    void doesNotShareAJoinThatMultipliesRows() {
        assertThat(explainQuery("""
                WITH pairs AS (SELECT a.id FROM depots a JOIN depots b ON a.region_id = b.region_id)
                SELECT id FROM pairs UNION ALL SELECT id FROM pairs""", OptionalRule.REPLICATE_SCANS)).doesNotContain("Shared Scan");
    }

    @Test
    void comparesWithAScalarSubqueryBeforeTheJoinsUnlessTheyPadTheColumn() {
        String sql = """
                SELECT weight FROM shipments s %s JOIN depots d ON d.id = s.depot_id
                WHERE d.region_id IS NOT DISTINCT FROM (SELECT id FROM regions WHERE zone = 1)""";

        assertThat(explainQuery(sql.formatted("INNER"))).containsSubsequence("Inner Join", "Single Join");
        assertThat(explainQuery(sql.formatted("LEFT"))).containsSubsequence("Single Join", "Left Join");
    }

    @Test
    void severalSelectiveConditionsAreNotAssumedIndependent() {
        PlannedQuery query =
                PlannerFixture.planQuery("SELECT id FROM shipments WHERE depot_id = 1 AND weight = 2 AND status = 3");

        // Independence gives 4 rows, and the most selective condition alone 20,000.
        assertThat(query.estimatedRowCounts().values())
                .isNotEmpty()
                .allMatch(rowCount -> rowCount > 100 && rowCount < 20_000);
    }

    @Test
    void millionsOfKeysAreNotBroadcastToReduceAShuffle() {
        String sql = """
        SELECT sum(a.weight * b.weight) FROM shipments a JOIN shipments b USING (id, customer_id, depot_id)
        WHERE b.weight <= 625""";

        assertThat(PlannerFixture.formatPlan(PlannerFixture.planQuery(sql, 3, Set.of(OptionalRule.BROADCAST_JOINS))))
                .doesNotContain("Semi Join");
    }
}
