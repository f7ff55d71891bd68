package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares both spellings of an as-of join, under several plans, with the domain join that other subqueries use. */
class AsofJoinTest extends ClientTestBase {
    private static final List<String> DISABLED_RULES =
            List.of("", "check_benefits", "check_benefits,replicate_scans,broadcast_joins,gather_small_inputs");
    private static final List<String> VALUES = List.of(
            "%s.t", "%s.t::text", "timestamp '2026-01-01' + %s.t * interval '1 minute'", "coalesce(%s.t * 0.5, 7)");
    private static final List<String> KEYS =
            List.of("true", "s.k = r.k", "s.k IS NOT DISTINCT FROM r.k AND r.v <> 1", "r.k + 1 = s.k AND s.id > 5");
    private static final List<String> CONSUMERS = List.of(
            "SELECT * FROM q",
            "SELECT * FROM q WHERE v = 2",
            "SELECT q.* FROM q JOIN (SELECT 2 AS v) f USING (v)",
            "SELECT k, count(*), sum(v) FROM q GROUP BY k",
            "SELECT * FROM q ORDER BY v, id LIMIT 7",
            "SELECT n, (SELECT count(*) FROM q WHERE v < n) FROM generate_series(1, 3) n");

    @Test
    void matchesTheDomainJoin() throws SQLException {
        execute("""
                CREATE TABLE s PARTITIONED BY (part) AS
                SELECT n AS id, nullif(n % 6, 5) AS k, nullif(n * 37 % 320, 37) AS t, n % 3 AS part FROM generate_series(1, 60) n""", """
                CREATE TABLE r PARTITIONED BY (part) AS
                SELECT nullif(n % 5, 4) AS k, n AS t, n % 7 AS v, n % 4 AS part FROM generate_series(20, 300) n""");
        Random random = new Random(1);
        for (int trial = 0; trial < Integer.getInteger("nyala.asof.trials", 40); trial++) {
            String operator = chooseElement(List.of("<", "<=", ">", ">="), random);
            String value = chooseElement(VALUES, random);
            String condition = "%s AND %s %s %s"
                    .formatted(
                            chooseElement(KEYS, random), value.replace("%s", "s"), operator, value.replace("%s", "r"));
            String kind = chooseElement(List.of("", "LEFT"), random);
            String consumer = chooseElement(CONSUMERS, random);
            String asofSql = "WITH q AS (SELECT s.id, s.k, r.t, r.v FROM s ASOF %s JOIN r ON %s) %s"
                    .formatted(kind, condition, consumer);
            String lateralSql = """
                    WITH q AS (SELECT s.id, s.k, r.t, r.v FROM s
                    %s JOIN LATERAL (SELECT * FROM r WHERE %s ORDER BY %s %s LIMIT 1) r ON true) %s""".formatted(
                    kind, condition, value.replace("%s", "r"), operator.startsWith(">") ? "DESC" : "", consumer);
            execute("SET disabled_optimizer_rules = 'all'");
            List<String> expectedRows = query(lateralSql);
            assertThat(query(asofSql)).as(asofSql).containsExactlyInAnyOrderElementsOf(expectedRows);
            for (String rules : DISABLED_RULES) {
                execute("SET disabled_optimizer_rules = '" + rules + "'");
                for (String sql : List.of(asofSql, lateralSql)) {
                    assertThat(query(sql))
                            .as("%s without %s", sql, rules)
                            .containsExactlyInAnyOrderElementsOf(expectedRows);
                }
            }
        }
    }

    private static String chooseElement(List<String> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
