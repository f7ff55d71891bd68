package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsofPlanningTest {
    private static final String LATERAL = """
            SELECT d.id, r.weight FROM depots d LEFT JOIN LATERAL
            (SELECT weight FROM shipments WHERE depot_id = d.id AND %s) r ON true""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id <= d.capacity ORDER BY id DESC LIMIT 1",
                "d.capacity < id ORDER BY id LIMIT 1",
                "id BETWEEN d.capacity - 10 AND d.capacity ORDER BY id DESC, weight LIMIT 1"
            })
    void nearestRowSubqueryBecomesAnAsofJoin(String clauses) {
        assertThat(PlannerFixture.explainQuery(LATERAL.formatted(clauses))).contains("Asof Join on id = depot_id");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id <= d.capacity ORDER BY id LIMIT 1",
                "id <= d.capacity ORDER BY id DESC LIMIT 2",
                "id <= d.capacity ORDER BY id DESC LIMIT 1 OFFSET 1",
                "id <= d.capacity ORDER BY weight DESC LIMIT 1",
                "id <= d.capacity AND id < d.region_id ORDER BY id DESC LIMIT 1",
                "id <= d.capacity AND weight > d.region_id ORDER BY id DESC LIMIT 1"
            })
    void otherSubqueriesDoNot(String clauses) {
        assertThat(PlannerFixture.explainQuery(LATERAL.formatted(clauses))).doesNotContain("Asof");
    }

    @Test
    void largeRightInputIsReducedWhereItIsScanned() {
        assertThat(
                        PlannerFixture.explainQuery(
                                "SELECT weight FROM depots d ASOF JOIN shipments s ON d.id = s.depot_id AND d.capacity >= s.id"))
                .containsSubsequence(
                        "Rank Filter 1 by id DESC",
                        "Asof Join on depot_id = id nearest id <= capacity",
                        "Scan shipments");
    }

    @Test
    void smallRightInputIsReadByEveryNode() {
        assertThat(PlannerFixture.explainQuery(
                        "SELECT region_id FROM shipments s ASOF JOIN depots d ON s.weight >= d.capacity"))
                .containsSubsequence("Asof Join nearest weight >= capacity", "Scan shipments", "Replicated Scan depots")
                .doesNotContain("Rank Filter");
    }
}
