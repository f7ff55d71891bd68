package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static io.nyala.optimizer.PlannerFixture.formatPlan;
import static io.nyala.optimizer.PlannerFixture.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TopGroupPlanningTest {
    private static final String GROUPING = "SELECT customer_id, 1 / sum(weight) FROM shipments GROUP BY customer_id ";

    @ParameterizedTest
    @ValueSource(strings = {"sum(weight) DESC, customer_id", "count(*) DESC", "max(day) DESC", "min(weight)"})
    void filtersTheStates(String order) {
        String sql = GROUPING + "ORDER BY " + order + " LIMIT 10 OFFSET 5";
        assertThat(explainQuery(sql))
                .containsSubsequence(
                        "Group Bounds of fragment 3", "Candidate Buckets", "Top Group Filter 15", "Partial Aggregate");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                GROUPING + "ORDER BY sum(weight) LIMIT 10",
                GROUPING + "ORDER BY min(weight) DESC LIMIT 10",
                GROUPING + "ORDER BY avg(weight) DESC LIMIT 10",
                GROUPING + "ORDER BY sum(weight) % 7 DESC LIMIT 10",
                GROUPING + "ORDER BY customer_id DESC, count(*) DESC LIMIT 10",
                GROUPING + "HAVING count(*) < 5 ORDER BY sum(weight) DESC LIMIT 10",
                GROUPING + "ORDER BY count(*) DESC LIMIT 100000",
                "SELECT depot_id FROM shipments GROUP BY depot_id ORDER BY count(*) DESC LIMIT 10"
            })
    void omitsAFilterThatIsInvalidOrSavesLittle(String sql) {
        assertThat(explainQuery(sql)).doesNotContain("Top Group Filter");
    }

    @Test
    void omitsTheFilterIfTheReportsOfManyWorkersCostMoreThanTheStates() {
        String sql = GROUPING + "ORDER BY count(*) DESC LIMIT ";
        assertThat(formatPlan(planQuery(sql + 100, 250, Set.of()))).contains("Top Group Filter");
        assertThat(formatPlan(planQuery(sql + 2000, 250, Set.of()))).doesNotContain("Top Group Filter");
    }
}
