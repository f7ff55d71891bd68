package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class AggregatePlanningTest {
    @Test
    void splitsDistinctAggregatesIntoTwoLevels() {
        assertThat(explainQuery("SELECT count(DISTINCT customer_id), sum(weight) FROM shipments"))
                .contains("output: hash(customer_id)")
                .doesNotContain("DISTINCT", "Expand");
    }

    @Test
    void countsCompositeValuesWithTheMixedHash() {
        assertThat(explainQuery("SELECT approx_count_distinct(ARRAY[weight]) FROM shipments"))
                .contains("Partial Aggregate [$approx_count_distinct(");
    }

    @Test
    void scansOneColumnPerDistinctAggregateIfTheInputIsCheap() {
        assertThat(explainQuery(
                        "SELECT count(DISTINCT customer_id), count(DISTINCT depot_id), avg(weight) FROM shipments"))
                .contains("Scan shipments [customer_id]", "Scan shipments [depot_id]", "Scan shipments [weight]")
                .doesNotContain("DISTINCT", "Expand");
    }

    @Test
    void expandsRowsForDistinctAggregatesIfTheInputIsExpensiveOrVolatile() {
        String sql = "SELECT count(DISTINCT s.status), count(DISTINCT s.depot_id), avg(weight) FROM shipments s %s";

        assertThat(explainQuery(sql.formatted("JOIN events e ON e.shipment_id = s.id")))
                .contains("projections: 3")
                .containsOnlyOnce("Scan events");
        assertThat(explainQuery(sql.formatted("WHERE random() < 0.5")))
                .contains("projections: 3")
                .containsOnlyOnce("Scan shipments");
    }

    @Test
    void removesConstantAndEqualKeysButNotTheLast() {
        assertThat(explainQuery(
                        "SELECT count(*) FROM shipments WHERE status = 1 AND id = weight GROUP BY status, id, weight"))
                .contains("Partial Aggregate [count()] by id\n");
        assertThat(explainQuery("SELECT count(*) FROM shipments WHERE status = 1 AND id = 2 GROUP BY status, id"))
                .contains("Partial Aggregate [count()] by id\n");
    }

    @Test
    void keepsAKeyThatAnOuterJoinCanMakeNull() {
        assertThat(explainQuery("""
                SELECT stddev(weight) FROM shipments s LEFT JOIN depots d ON d.id = s.depot_id AND d.region_id = 1
                GROUP BY s.depot_id, d.id, d.region_id""")).contains("by depot_id, id, region_id");
    }

    @Test
    void sharesAnAggregateTogetherWithItsHavingCondition() {
        assertThat(explainQuery("""
                WITH frequent AS (SELECT customer_id FROM shipments GROUP BY 1 HAVING count(*) > 150)
                SELECT * FROM frequent a JOIN frequent b ON a.customer_id = b.customer_id + 1""")).containsOnlyOnce("Filter count > 150");
    }

    @Test
    void expandsGroupsInsteadOfRowsForGroupingSets() {
        assertThat(explainQuery("SELECT status, depot_id, avg(weight) FROM shipments GROUP BY ROLLUP (1, 2)"))
                .containsSubsequence("Merge Aggregate", "Expand", "Partial Aggregate", "Scan shipments");
    }

    @Test
    void computesManyGroupsOfARollupFromTheNextFinerSet() {
        assertThat(explainQuery(
                        "SELECT avg(weight), count(*) FROM shipments GROUP BY ROLLUP (customer_id, status, depot_id)"))
                .containsOnlyOnce("Scan shipments")
                .containsOnlyOnce("output: hash(customer_id)")
                .doesNotContain("Expand");
    }

    @Test
    void computesTheScaleOfAnArgumentBeforeItExpandsRows() {
        String sql = "SELECT sum(coalesce(weight * 0.5, 0)) FROM shipments GROUP BY ROLLUP (%s, status)";

        assertThat(explainQuery(sql.formatted("customer_id"))).doesNotContain("Expand");
        assertThat(explainQuery(sql.formatted("depot_id")))
                .containsSubsequence("Expand", "Partial Aggregate", "Scan shipments");
    }

    @Test
    void sumsOfShiftedValuesShareOneSum() {
        assertThat(PlannerFixture.explainQuery(
                        "SELECT sum(weight + 1), sum(2 + weight), sum(weight - 3), sum(weight * 4) FROM shipments"))
                .contains("Partial Aggregate [sum(weight), count(weight), min(weight), max(weight)]");
        assertThat(PlannerFixture.explainQuery(
                        "SELECT sum(weight + 1), sum(weight + 2), sum(weight + id), sum(weight / 4) FROM shipments"))
                .doesNotContain("min(weight)");
    }

    @Test
    void averagesThatNoSortKeyNeedsAreDividedAfterTheTopN() {
        String sql =
                "SELECT customer_id, count(*), avg(weight) FROM shipments GROUP BY 1 HAVING count(*) > 1 ORDER BY %d LIMIT 5";

        assertThat(PlannerFixture.explainQuery(sql.formatted(2)))
                .doesNotContain("avg(")
                .containsSubsequence(" / ", "Top 5");
        assertThat(PlannerFixture.explainQuery(sql.formatted(3))).contains("avg(weight)");
    }
}
