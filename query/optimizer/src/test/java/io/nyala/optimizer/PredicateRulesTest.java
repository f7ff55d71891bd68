package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PredicateRulesTest {
    @Test
    void normalizesConditions() {
        assertThat(explainQuery("SELECT id FROM depots WHERE NOT (capacity <= 2 * 5 OR region_id <> 1)"))
                .contains("where (capacity > 10) AND (region_id = 1)");
        assertThat(explainQuery("SELECT id FROM depots WHERE capacity = 1 OR capacity = 2 OR NULL"))
                .contains("where capacity IN (1, 2)\n");
    }

    @Test
    void extractsJoinKeysAndTableFiltersFromADisjunction() {
        assertThat(explainQuery("""
                        SELECT 1 FROM shipments s, depots d
                        WHERE (s.depot_id = d.id AND weight = 1 AND capacity = 2) OR (s.depot_id = d.id AND weight = 3 AND capacity = 4)"""))
                .contains("Join on depot_id = id", "where weight IN (1, 3)", "where capacity IN (2, 4)");
    }

    @Test
    void pushesConditionsOnKeysOnly() {
        assertThat(
                        explainQuery(
                                "SELECT * FROM (SELECT region_id, count(*) n FROM depots GROUP BY 1) t WHERE region_id = 1 AND n > 2"))
                .contains("where region_id = 1", "Filter count > 2");
        assertThat(explainQuery("""
                        SELECT * FROM (SELECT region_id, capacity, rank() OVER (PARTITION BY region_id ORDER BY id) FROM depots) t
                        WHERE region_id = 1 AND capacity = 2""")).contains("where region_id = 1\n", "Filter capacity = 2");
    }

    @Test
    void keepsConditionsAboveLimitsAndVolatileExpressions() {
        assertThat(explainQuery("SELECT * FROM (SELECT id FROM depots LIMIT 5) t WHERE id = 1"))
                .doesNotContain("where");
        assertThat(explainQuery("SELECT * FROM (SELECT random() r FROM depots) t WHERE r < 0.5"))
                .containsOnlyOnce("random()");
    }

    @Test
    void infersIntoTheNullableSideOnly() {
        assertThat(explainQuery(
                        "SELECT * FROM depots d LEFT JOIN regions r ON r.id = d.region_id WHERE d.region_id = 3"))
                .contains("Scan regions [id, zone] where id = 3");
        assertThat(explainQuery("SELECT * FROM depots d LEFT JOIN regions r ON r.id = d.region_id AND r.id = 3"))
                .contains("Scan depots [id, region_id, capacity]\n");
    }

    @Test
    void doesNotInferConditionsThatCanFail() {
        assertThat(explainQuery("SELECT 1 FROM depots d JOIN regions r ON r.id = d.region_id WHERE 10 / r.id = 1"))
                .containsOnlyOnce("10 /");
    }

    @Test
    void simplifiesOuterJoinsWhoseNullsAreRejected() {
        String join = "SELECT * FROM depots d FULL JOIN regions r ON r.id = d.region_id WHERE ";

        assertThat(explainQuery(join + "zone = 1 AND capacity = 1")).contains("Inner Join");
        assertThat(explainQuery(join + "coalesce(zone, 0) = 1 AND capacity = 1"))
                .contains("Inner Join");
        assertThat(explainQuery(join + "capacity = 1")).containsPattern("(Left|Right) Join");
        assertThat(explainQuery(join + "coalesce(zone, 1) = 1 AND capacity IS NULL"))
                .contains("Full Join");
    }

    @Test
    void removesAnUnusedJoinOnlyIfItCannotRepeatRows() {
        assertThat(
                        explainQuery(
                                "SELECT d.id FROM depots d LEFT JOIN (SELECT DISTINCT id FROM regions) r ON r.id = d.region_id"))
                .doesNotContain("regions");
        assertThat(explainQuery("SELECT d.id FROM depots d LEFT JOIN regions r ON r.id = d.region_id"))
                .contains("regions");
    }
}
