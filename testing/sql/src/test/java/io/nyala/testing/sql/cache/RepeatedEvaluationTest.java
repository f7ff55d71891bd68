package io.nyala.testing.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.FunctionKind;
import io.nyala.function.library.BuiltInLibrary;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Needs no oracle: whatever a function returns for ties or at the current time, it does so consistently. */
class RepeatedEvaluationTest extends CacheTestBase {
    /** Each column has ties in each group. Those of the last four types have equal values that print differently. */
    private static final String CREATE_READINGS = """
            CREATE TABLE readings PARTITIONED BY (part) AS
            SELECT i AS id, i % 20 AS device, i % 7 AS part, i % 3 AS day, i % 11 = 0 AS flag, 'word ' || i AS word,
                1 / (i + 0.1)::float8 AS ratio, round((i % 3)::numeric, i % 7) AS amount,
                make_interval(days => i % 7, hours => -24 * (i % 7)) AS span, ('a' || repeat(' ', i % 7))::bpchar AS code
            FROM generate_series(1, 2000) i""";

    private static final List<String> COLUMNS = List.of("id", "flag", "word", "ratio", "amount", "span", "code");

    /** The last four name a setting of the transaction, and sessions and a query that do not exist. */
    private static final List<String> VOLATILE_CALLS = List.of(
            "random()",
            "gen_random_uuid()",
            "clock_timestamp()",
            "set_config('test.word', word, true)",
            "pg_cancel_backend(0)",
            "pg_terminate_backend(0)",
            "cancel_query(word)");

    @Test
    void everyAggregateOfAWithQueryEqualsItself() throws SQLException {
        execute(CREATE_READINGS);
        execute("SET query_cache = off");
        SoftAssertions softly = new SoftAssertions();
        for (String name : new BuiltInLibrary().getNames()) {
            FunctionKind kind = FunctionRegistry.findKind(name).orElseThrow();
            if (name.startsWith("$")
                    || (kind != FunctionKind.AGGREGATE && kind != FunctionKind.ORDERED_SET_AGGREGATE)) {
                continue;
            }
            List<String> calls = listValidCalls(name, kind);
            assertThat(calls).as(name).isNotEmpty();
            for (String call : calls) {
                checkEqualsItself(softly, "SELECT device, " + call + " AS value FROM %s GROUP BY device");
                if (kind == FunctionKind.AGGREGATE && call.contains("(id")) {
                    checkEqualsItself(
                            softly, "SELECT id AS device, " + call + " OVER (PARTITION BY device) AS value FROM %s");
                }
            }
        }
        softly.assertAll();
    }

    @Test
    void volatileFunctionsOfAWithQueryEqualThemselves() throws SQLException {
        execute(CREATE_READINGS);
        SoftAssertions softly = new SoftAssertions();
        BuiltInLibrary library = new BuiltInLibrary();
        assertThat(library.getNames())
                .filteredOn(name -> !name.startsWith("$")
                        && library.findOverloads(name).stream()
                                .anyMatch(overload -> overload.declaration().isVolatile()))
                .containsExactlyInAnyOrderElementsOf(VOLATILE_CALLS.stream()
                        .map(call -> call.substring(0, call.indexOf('(')))
                        .toList());
        for (String call : VOLATILE_CALLS) {
            checkEqualsItself(softly, "SELECT id AS device, " + call + " AS value FROM %s");
        }
        softly.assertAll();
    }

    @Test
    void partsAddUpToTheirTotal() throws SQLException {
        execute(CREATE_READINGS);
        execute("SET query_cache = off");
        for (String call :
                List.of("max_by(id, day)", "min_by(id, day)", "any_value(id)", "max((random() * id)::int)")) {
            for (int repetition = 0; repetition < 10; repetition++) {
                assertThat(execute("""
                                WITH latest AS (SELECT device, %s AS id FROM readings GROUP BY 1)
                                SELECT (SELECT sum(id) FROM latest WHERE device < 10) + (SELECT sum(id) FROM latest WHERE device >= 10)
                                    - (SELECT sum(id) FROM latest)""".formatted(call))).as(call).isEqualTo("[[0]]");
            }
        }
    }

    @Test
    void textThatNamesTheCurrentTimeIsNotCached() throws SQLException {
        for (String value : List.of(
                "TRY_CAST(word AS timestamp)",
                "TRY_CAST(ARRAY[word] AS timestamptz[])",
                "TRY_CAST(lower('NOW') AS timestamp)")) {
            String sql = "SELECT max(" + value + ") FROM facts";
            execute("DEALLOCATE ALL; PREPARE prepared_query AS " + sql);
            List<String> results = new ArrayList<>();
            for (int repetition = 0; repetition < 5; repetition++) {
                results.add(execute(sql));
                results.add(execute("EXECUTE prepared_query"));
            }
            assertThat(results).as(sql).doesNotHaveDuplicates();
        }
        String truncation = "SELECT max(date_trunc('day', at AT TIME ZONE 'UTC')) FROM facts";
        execute(truncation);
        execute(truncation);
        assertThat(checkQuery(truncation).isCacheUsed()).isTrue();
    }

    @Test
    void approximateCountHoldsForStructuredKeys() throws SQLException {
        execute("CREATE TABLE keys (high int, low int, reading numeric)");
        execute(
                "INSERT INTO keys SELECT i % 500, i / 500, i % 500 * 4294967296 + i / 500 FROM generate_series(0, 249999) i");
        Await.waitUntil(
                "the feature level selects the mixed hash",
                () -> execute("EXPLAIN SELECT approx_count_distinct(reading) FROM keys")
                        .contains("$approx_count_distinct"));
        for (String key : List.of(
                "reading",
                "(high * 18446744073709551616 + low * 133143986176)::numeric(38,0)",
                "ROW(reading, 1)",
                "ARRAY[reading]",
                "ROW(high, low)",
                "make_interval(days => high * 500 + low)")) {
            String estimate = LocalCluster.executeSql(session, "SELECT approx_count_distinct(" + key + ") FROM keys")
                    .getFirst()
                    .getFirst();
            assertThat(Long.parseLong(estimate)).as(key).isBetween(240_000L, 260_000L);
        }
        assertThat(
                        execute(
                                "SELECT approx_count_distinct(x), approx_count_distinct(ROW(x)) FROM (VALUES (1.0), (1.00), (10)) v (x)"))
                .isEqualTo("[[2, 2]]");
    }

    private List<String> listValidCalls(String name, FunctionKind kind) {
        List<String> forms = kind == FunctionKind.AGGREGATE
                ? List.of("(%s)", "(%s, day)", "(%s, 0.5)", "(%s, ',')")
                : List.of("() WITHIN GROUP (ORDER BY %s)", "(0.5) WITHIN GROUP (ORDER BY %s)");
        return COLUMNS.stream()
                .flatMap(column -> forms.stream()
                        .map(form -> name + form.formatted(column))
                        .filter(this::isValidCall)
                        .limit(1))
                .toList();
    }

    private boolean isValidCall(String call) {
        try {
            execute("SELECT " + call + " FROM readings WHERE id < 4");
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    /**
     * The references have different filters, so that the planner would specialize copies. Copies are allowed only if the
     * rows arrive in any order with the same result. The hashes of two parts must also add up to those of the whole.
     */
    private void checkEqualsItself(SoftAssertions softly, String queryFormat) throws SQLException {
        String query = queryFormat.formatted("readings");
        String sql = """
                WITH result AS (%s)
                SELECT device, value::text FROM result WHERE device < 10 EXCEPT SELECT device, value::text FROM result""".formatted(query);
        softly.assertThat(execute(sql)).as(sql).isEqualTo("[]");
        String remainder = """
                WITH result AS (SELECT device, ('x' || left(md5(coalesce(value::text, '')), 8))::bit(32)::int AS hash FROM (%s) call)
                SELECT (SELECT sum(hash) FROM result WHERE device < 10) + (SELECT sum(hash) FROM result WHERE device >= 10)
                    - (SELECT sum(hash) FROM result)""".formatted(query);
        softly.assertThat(execute(remainder)).as(remainder).isEqualTo("[[0]]");
        if (!execute("EXPLAIN " + sql).contains("Shared Scan")) {
            String format = "SELECT md5(string_agg(device || value::text, ',' ORDER BY device)) FROM (%s) result";
            String ascending = queryFormat.formatted("(SELECT * FROM readings ORDER BY id LIMIT 9999) sorted");
            softly.assertThat(execute(format.formatted(ascending)))
                    .as("a copied query in both row orders: %s", query)
                    .isEqualTo(execute(format.formatted(ascending.replace("id LIMIT", "id DESC LIMIT"))));
        }
    }
}
