package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyQueryTest {
    private static final String CALENDAR =
            "(SELECT date '2026-01-01' + id::int AS day, region_id FROM depots WHERE capacity = 1) c";
    private static final long FIRST_DAY = PlannerFixture.FIRST_DAY.toEpochDay();

    @Test
    void keysSelectThePartitionsBelowAnAggregate() {
        PlannedQuery query = PlannerFixture.planQuery(
                "SELECT * FROM (SELECT day, sum(weight) FROM shipments GROUP BY day) s JOIN " + CALENDAR
                        + " USING (day)",
                4,
                Set.of(OptionalRule.REDUCE_PROBE_SIDES));

        assertThat(query.keyQueries())
                .singleElement()
                .extracting(KeyQuery::describeTargets)
                .isEqualTo("shipments.day");
        assertThat(countFiles(query, List.of(List.of(FIRST_DAY), List.of(FIRST_DAY + 7), Arrays.asList((Object) null))))
                .isEqualTo(2);
        assertThat(countFiles(query, List.of())).isZero();
        assertThat(countFiles(query, Collections.nCopies(10_001, List.of(FIRST_DAY))))
                .as("a truncated list restricts nothing")
                .isEqualTo(100);
    }

    @Test
    void scalarSubqueryBoundsThePartitions() {
        PlannedQuery query = PlannerFixture.planQuery(
                "SELECT sum(weight) FROM shipments WHERE day > (SELECT day FROM " + CALENDAR + ")");

        assertThat(countFiles(query, List.of(List.of(FIRST_DAY + 96, FIRST_DAY + 96))))
                .isEqualTo(3);
        assertThat(countFiles(query, List.of(Arrays.asList(null, null)))).isZero();
    }

    @Test
    void filterWithinAFragmentSufficesOnFewWorkers() {
        String sql = "SELECT weight, region_id FROM shipments JOIN " + CALENDAR + " USING (day)";

        assertThat(PlannerFixture.planQuery(sql, 4, Set.of()).keyQueries()).isEmpty();
        assertThat(PlannerFixture.planQuery(sql, 100, Set.of()).keyQueries()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM shipments LEFT JOIN " + CALENDAR + " USING (day)",
                "SELECT * FROM shipments WHERE day NOT IN (SELECT day FROM " + CALENDAR + ")",
                "SELECT * FROM (SELECT * FROM shipments LIMIT 50000000) s JOIN " + CALENDAR + " USING (day)",
                "SELECT * FROM shipments JOIN (SELECT day FROM " + CALENDAR + " WHERE random() < 0.5) d USING (day)",
                "SELECT * FROM shipments JOIN (SELECT day FROM " + CALENDAR + " LIMIT 3) d USING (day)",
                "SELECT * FROM shipments s JOIN depots d ON d.id = s.depot_id WHERE capacity = 1",
                "SELECT id FROM shipments ORDER BY customer_id LIMIT 10"
            })
    void otherStatementsHaveNone(String sql) {
        assertThat(PlannerFixture.planQuery(sql, 100, Set.of()).keyQueries()).isEmpty();
    }

    @Test
    void wideTopNFindsItsLastValueFirst() {
        PlannedQuery query = PlannerFixture.planQuery("SELECT * FROM shipments ORDER BY customer_id DESC LIMIT 2");
        KeyQuery keyQuery = query.keyQueries().getFirst();

        assertThat(PlannerFixture.formatPlan(keyQuery.getQuery())).contains("Scan shipments [customer_id]");
        assertThat(PlannerFixture.formatPlan(keyQuery.restrictScans(query, List.of(List.of(9L), List.of(8L)))))
                .contains("where customer_id >= 8");
    }

    private static int countFiles(PlannedQuery query, List<List<Object>> rows) {
        return query.keyQueries().getFirst().restrictScans(query, rows).scans().stream()
                .filter(scan -> scan.table().getName().equals("shipments"))
                .mapToInt(scan -> scan.files().getFileCount())
                .sum();
    }
}
