package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks plan shapes. The SQL logic tests and the differential tests check the results. */
final class DecorrelationTest {
    @Test
    void turnsFiltersIntoSemiAndAntiJoins() {
        String exists = "EXISTS (SELECT FROM regions r WHERE r.id = d.region_id AND zone < capacity)";

        assertThat(explainQuery("SELECT id FROM depots d WHERE " + exists))
                .contains("Semi Join on region_id = id where zone < capacity");
        assertThat(explainQuery("SELECT id FROM depots d WHERE NOT " + exists)).contains("Anti Join on region_id = id");
        assertThat(explainQuery("SELECT id FROM depots d WHERE id = 1 OR " + exists))
                .contains("Mark Join on region_id = id");
    }

    @Test
    void keepsNotInNullAwareAndSendsEveryDistinctValueToEveryNode() {
        assertThat(explainQuery("SELECT id FROM events e, depots WHERE id NOT IN (SELECT customer_id FROM shipments)"))
                .contains("Mark Join on id IN customer_id", "Final Aggregate [] by customer_id")
                .doesNotContain("hash(id)");
    }

    @Test
    void numbersTheRowsOfAFullJoinOnlyForAGuardedSubqueryThatCanFail() {
        String format =
                "SELECT d.id FROM depots d FULL JOIN regions r ON CASE WHEN capacity < zone THEN r.id = (%s) END";

        assertThat(explainQuery(format.formatted("SELECT id FROM customers"))).doesNotContain("row_number");
        assertThat(explainQuery(format.formatted("SELECT max(id) FROM customers c WHERE c.region_id = d.id")))
                .doesNotContain("row_number");
        assertThat(explainQuery(format.formatted("SELECT max(id / capacity) FROM customers")))
                .contains("row_number");
    }

    @Test
    void countsZeroForAnOuterRowWithoutAGroup() {
        assertThat(explainQuery("SELECT (SELECT count(*) FROM depots WHERE region_id = r.id) FROM regions r"))
                .contains("coalesce(count, 0)")
                .containsOnlyOnce("Scan regions");
    }

    @Test
    void joinsTheDomainForAnInequality() {
        assertThat(planQuery("SELECT (SELECT max(capacity) FROM depots WHERE region_id < r.id) FROM regions r")
                        .scans())
                .extracting(scan -> scan.table().getName())
                .containsExactlyInAnyOrder("regions", "regions", "depots");
    }

    @Test
    void evaluatesAFailingSelectListOnMatchedRowsOnly() {
        assertThat(explainQuery("SELECT (SELECT 100 / zone FROM regions r WHERE r.id = d.region_id) FROM depots d"))
                .contains("CASE WHEN is_matched THEN 100 / zone", "Single Join");
    }

    @Test
    void sharesANondeterministicOuterQueryWithItsDomain() {
        assertThat(explainQuery("""
                        SELECT (SELECT max(capacity) FROM depots WHERE region_id < r.id)
                        FROM (SELECT id FROM regions WHERE random() < 0.5) r""")).containsOnlyOnce("random()").contains("Shared Scan");
    }

    @Test
    void evaluatesAVolatileSubqueryForEachOuterRow() {
        assertThat(
                        explainQuery(
                                "SELECT (SELECT id FROM depots WHERE region_id = r.zone ORDER BY random() LIMIT 1) FROM regions r"))
                .containsSubsequence("partition by zone, row_number", "random()", "Join on ");
    }

    @Test
    void separatesEqualOuterValuesOnlyIfTheSubqueryCanDistinguishThem() {
        String sql =
                "SELECT (SELECT %s FROM depots WHERE capacity < r.x) FROM (SELECT zone::float8 AS x FROM regions) r";

        assertThat(explainQuery(sql.formatted("max(r.x::text || id)"))).contains("x_text");
        assertThat(explainQuery(sql.formatted("max(id)"))).doesNotContain("x_text");
    }

    @Test
    void joinsOnKeysWhenASubqueryRefersToTwoLevels() {
        assertThat(explainQuery("""
                        SELECT count(*) FROM shipments s LEFT JOIN customers c ON c.id = s.customer_id
                        AND 0 NOT IN (SELECT s.weight FROM events e WHERE e.depot_id = c.region_id)""").lines())
                .filteredOn(line -> line.contains("Join"))
                .isNotEmpty()
                .allMatch(line -> line.contains("Join on "));
    }

    @Test
    void refusesACorrelatedCteWhoseReferencesCouldDisagree() {
        String sql =
                "SELECT (WITH d AS (SELECT id FROM depots WHERE region_id = r.zone LIMIT 1) SELECT count(*) FROM d a JOIN d b USING (id)) FROM regions r";

        assertThatThrownBy(() -> explainQuery(sql)).hasMessageContaining("cannot be used twice");
    }

    @Test
    void doesNotDoubleThePlanWithEachSubquery() {
        String subqueries = IntStream.range(0, 30)
                .mapToObj("(SELECT max(capacity + %d) FROM depots WHERE region_id < r.id)"::formatted)
                .collect(Collectors.joining(", "));

        assertThat(planQuery("SELECT " + subqueries + " FROM regions r").scans())
                .hasSizeLessThanOrEqualTo(61);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT zone FROM regions WHERE id < d.id ORDER BY zone LIMIT 2 OFFSET 1",
                "SELECT zone FROM regions WHERE id = d.id UNION SELECT d.capacity",
                "SELECT zone FROM regions WHERE id = d.id EXCEPT ALL SELECT capacity FROM depots",
                "SELECT rank() OVER (ORDER BY zone + d.capacity) FROM regions",
                "SELECT count(*) FROM regions WHERE zone > d.id GROUP BY ROLLUP (zone)",
                "SELECT sum(zone) FROM regions WHERE id = d.id HAVING count(*) < d.capacity",
                "SELECT r.zone FROM regions r FULL JOIN (SELECT * FROM customers WHERE id = d.id) c ON c.region_id = r.id",
                "SELECT r.zone FROM regions r RIGHT JOIN customers c ON c.region_id = r.id AND c.id = d.id",
                "SELECT x FROM (VALUES (d.id), (d.capacity)) v (x)",
                "SELECT x FROM generate_series(1, d.capacity) x",
                "SELECT (SELECT max(c.id) FROM customers c WHERE c.region_id = r.id AND c.segment = d.id) FROM regions r",
                "SELECT id FROM regions r WHERE d.id NOT IN (SELECT c.id FROM customers c WHERE c.region_id = r.id)",
                "WITH RECURSIVE t (n) AS (SELECT d.id UNION SELECT n + 1 FROM t WHERE n < d.capacity) SELECT n FROM t"
            })
    void producesValidPlansInEveryPosition(String subquery) {
        List<String> templates = List.of(
                "SELECT (%s) FROM depots d",
                "SELECT EXISTS (%s) FROM depots d",
                "SELECT id FROM depots d WHERE capacity NOT IN (%s)",
                "SELECT capacity > ALL (%s) FROM depots d",
                "SELECT * FROM depots d, LATERAL (%s) t",
                "SELECT * FROM depots d LEFT JOIN LATERAL (%s) t (x) ON x > d.id");
        for (String template : templates) {
            for (Set<OptionalRule> disabledRules : List.of(Set.<OptionalRule>of(), EnumSet.allOf(OptionalRule.class))) {
                assertThat(PlannerFixture.formatPlan(planQuery(template.formatted(subquery), 4, disabledRules)))
                        .doesNotContain("Dependent");
            }
        }
    }
}
