package io.nyala.optimizer;

import static io.nyala.optimizer.PlannerFixture.explainQuery;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Checks that numbers of mixed scales stay unboxed. select/numeric_scale.slt checks the results. */
final class NumericScalesTest {
    @Test
    void sumsTheValueAndTheScaleSeparately() {
        assertThat(explainQuery("SELECT sum(CASE WHEN status = 1 THEN weight * 0.25 ELSE 0 END) FROM shipments"))
                .containsOnlyOnce("$with_scale")
                .containsSubsequence("$with_scale(sum, max)", "Final Aggregate", "ELSE 0.00 END");
    }

    @Test
    void omitsAScaleThatNothingObserves() {
        assertThat(explainQuery("""
                        SELECT round(sum(x), 2) FROM (SELECT coalesce(weight * 0.25, 0) AS x FROM shipments
                        UNION ALL SELECT delay FROM events) u WHERE x > 5""")).doesNotContain("_scale(x", "x_scale", "max(");
    }

    @Test
    void selectsWideSumsOnlyWhereThirtyEightDigitsMayNotSuffice() {
        String sql = "SELECT sum(weight::numeric(36,32)), avg(DISTINCT weight::numeric(38,2)) FROM shipments";
        assertThat(explainQuery(sql)).contains("$wide_sum(", "$wide_avg(");
        assertThat(explainQuery("SELECT sum(weight::numeric(38,12)), avg(weight::numeric(26,20)) FROM shipments"))
                .doesNotContain("$wide_");
    }

    @Test
    void groupsByArithmeticOnARoundedQuotientInAFixedScale() {
        assertThat(explainQuery("SELECT floor(weight / 2.5) * 2.5 + 1, count(*) FROM shipments GROUP BY 1"))
                .containsPattern("\\+ 1\\)::numeric\\(\\d+,1\\)");
    }

    @Test
    void computesAnOperandOfTheBuildSideBeforeTheJoin() {
        String sql = """
                SELECT count(*) FROM shipments
                JOIN (SELECT depot_id, avg(delay) AS mean, stddev(delay) AS deviation FROM events GROUP BY 1) e USING (depot_id)
                WHERE weight > %s""";

        assertThat(explainQuery(sql.formatted("mean + 3 * deviation"))).contains("::numeric > expression");
        assertThat(explainQuery(sql.formatted("mean / deviation"))).contains("> (avg / stddev)");
    }

    @Test
    void keepsAVolatileChoiceInOneExpression() {
        assertThat(explainQuery("SELECT sum(CASE WHEN random() < 0.5 THEN 0.25 ELSE 0 END) FROM shipments"))
                .containsOnlyOnce("random()")
                .doesNotContain("$with_scale");
    }
}
