package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random queries with derived data on and off, between random writes, schema changes, crashes and damage. */
class DerivedDataDifferentialTest extends DerivedDataTestBase {
    private static final int ROUND_COUNT = Integer.getInteger("nyala.derived.rounds", 28);
    private static final int QUERIES_PER_ROUND = 12;
    private static final int LOOKUPS_PER_ROUND = 6;
    private static final int JOINS_PER_ROUND = 4;
    private static final int FAILING_QUERIES_PER_ROUND = 3;
    private static final int EVENT_COUNT = 14;
    private static final List<String> FAILING_CALLS = List.of(
            "sum(CASE WHEN kind = 1 AND part = 0 THEN 1.7e308 ELSE 1 END::float8)",
            "max(CASE WHEN kind = 2 AND part = 0 THEN 2147483647 ELSE 1 END + id)");
    private static final List<String> ZONES = List.of("Europe/Berlin", "Europe/Berlin", "UTC", "Asia/Kathmandu");
    private static final List<String> KEYS = List.of(
            "kind",
            "status",
            "part",
            "kind % 2",
            "upper(status)",
            "at::date",
            "date_trunc('month', at)",
            "date_trunc('hour', at)",
            "date_trunc('week', local_at)",
            "extract(year FROM local_at)",
            "coalesce(kind, part)",
            "ratio > 0",
            "ratio::text");
    private static final List<String> CALLS = List.of(
            "count(*)",
            "sum(price)",
            "avg(price)",
            "count(price)",
            "max(price)",
            "min(code)",
            "avg(quantity)",
            "round(stddev(quantity), 6)",
            "round(var_pop(quantity), 6)",
            "count(DISTINCT customer)",
            "count(DISTINCT kind)",
            "sum(kind)",
            "count(status)",
            "max(status)",
            "max_by(code, id)",
            "sum(price) FILTER (WHERE kind > 2)",
            "count(*) FILTER (WHERE quantity > 3)",
            "sum(coalesce(price, 0))",
            "approx_count_distinct(quantity)",
            "sum(ratio) + 0",
            "count(DISTINCT customer) FILTER (WHERE status = 's0')");
    private static final List<String> CONDITIONS = List.of(
            "kind > 2",
            "kind IS NULL",
            "status IN ('s0', 's2')",
            "part <> 1",
            "part = 2",
            "(kind = 1 OR part = 3)",
            "at >= '2025-03-30'",
            "at < '2025-03-31'",
            "at < '2025-03-30 03:00'",
            "at >= '2025-04-01 05:00'",
            "local_at >= '2025-01-01'",
            "local_at <= '2025-01-01'",
            "quantity > 3",
            "kind IN (SELECT factor FROM kinds)",
            "kind NOT IN (SELECT factor FROM kinds WHERE factor > 3)",
            "kind < (SELECT avg(factor) FROM kinds)",
            "NOT EXISTS (SELECT FROM statuses other WHERE other.status = f.status)");
    private static final List<String> JOINS =
            List.of("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");

    private final Random random = new Random(Long.getLong("nyala.derived.seed", 1));
    /** A generator of its own, so that the joins do not change the sequence of the other queries and the events. */
    private final Random failureRandom = new Random(3);

    private final Random joinRandom = new Random(Long.getLong("nyala.derived.seed", 1));

    private final List<String> versions = new ArrayList<>();
    private int nextId = 10_000;
    private int pricePrecision = 8;

    @Test
    void resultsDoNotDependOnDerivedData() throws Exception {
        execute("""
                CREATE ROLLUP wide AS SELECT kind, status, at::date, local_at::date, avg(price), max(price), min(code), avg(quantity), variance(quantity),
                    count(DISTINCT customer), max_by(code, id), count(*) FILTER (WHERE quantity > 3), sum(coalesce(price, 0)),
                    approx_count_distinct(quantity), sum(ratio)
                FROM facts GROUP BY 1, 2, 3, 4;
                CREATE INDEX ON facts (code); CREATE INDEX ON facts (id); CREATE INDEX ON facts (kind); CREATE INDEX ON facts (at);
                CREATE ROLLUP hourly AS SELECT date_trunc('hour', at), ratio, avg(price), count(DISTINCT customer) FROM facts GROUP BY 1, 2;
                CREATE ROLLUP filtered AS SELECT kind, status, avg(price), avg(quantity), min(code) FROM facts WHERE quantity > 3 GROUP BY 1, 2""");
        // Each fails for one kind in the first partition, so that some files are covered and others fail at every scan.
        execute("CREATE ROLLUP failing AS SELECT kind, status, %s FROM facts GROUP BY 1, 2"
                .formatted(String.join(", ", FAILING_CALLS)));
        createScanTable();
        execute("""
        CREATE ROLLUP scanned AS SELECT dock, kind, status, at::date, sum(fee), avg(price), min(code), count(DISTINCT customer)
        FROM scans JOIN facts ON id = fact_id GROUP BY 1, 2, 3, 4;
        CREATE ROLLUP docked AS SELECT dock, kind, sum(fee), avg(price), avg(quantity)
        FROM facts JOIN scans ON id = fact_id WHERE fee > 50 GROUP BY 1, 2""");
        Set<String> outcomes = new HashSet<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            versions.add(LocalCluster.executeSql(session, "SELECT max(metadata_version) FROM system.queries")
                    .getFirst()
                    .getFirst());
            execute("SET TIME ZONE '%s'; SET query_cache = %s".formatted(choose(ZONES), random.nextInt(3) == 0));
            execute("SET disabled_optimizer_rules = '%s'"
                    .formatted(choose(
                            List.of("", "check_benefits", "replicate_scans,broadcast_joins,gather_small_inputs"))));
            execute(random.nextBoolean() ? "SET deletion_vectors = always" : "RESET deletion_vectors");
            applyEvent(round % EVENT_COUNT);
            for (int index = 0; index < QUERIES_PER_ROUND; index++) {
                checkResult(generateAggregation());
            }
            for (int index = 0; index < JOINS_PER_ROUND; index++) {
                checkResult(generateJoin());
            }
            execute("SET disabled_optimizer_rules = check_benefits");
            for (int index = 0; index < LOOKUPS_PER_ROUND; index++) {
                checkResult(generateLookup());
            }
            execute(random.nextBoolean() ? "COMMIT" : "ROLLBACK");
            for (int index = 0; index < FAILING_QUERIES_PER_ROUND; index++) {
                outcomes.add(checkOutcome(generateFailingAggregation()));
            }
            if (round % 4 == 0) {
                execute(
                        round % 8 == 0
                                ? "DELETE FROM scans WHERE fee = " + round
                                : "INSERT INTO scans " + selectScans(2 * nextId - 900, 2 * nextId + 900));
            }
        }
        assertThat(outcomes).contains("22003").anyMatch(outcome -> outcome.startsWith("["));
        assertThat(execute(
                        "SELECT min(use_count) > 0, sum(use_count) FILTER (WHERE rollup_name IN ('wide', 'hourly', 'filtered')) > %d FROM system.rollups"
                                .formatted(ROUND_COUNT * QUERIES_PER_ROUND / 3)))
                .as(execute("SELECT rollup_name, use_count FROM system.rollups"))
                .isEqualTo("[[t, t]]");
        assertThat(execute("SELECT min(use_count) > 0 FROM system.indexes")).isEqualTo("[[t]]");
    }

    private void applyEvent(int event) throws SQLException, IOException {
        switch (event) {
            case 0 -> execute("DELETE FROM facts WHERE id % 17 = " + random.nextInt(17));
            case 1, 5, 9, 12 ->
                Await.waitUntil(
                        "all files are covered",
                        () -> execute(
                                        "SELECT coverage FROM system.rollups WHERE rollup_name <> 'failing' UNION SELECT coverage FROM system.indexes")
                                .equals("[[1]]"));
            case 2 -> damageDerivedFiles(random);
            case 3 -> execute("INSERT OVERWRITE facts " + selectNewFacts(2000, Integer.toString(random.nextInt(4))));
            case 4 ->
                execute("UPDATE facts SET price = price + 1, kind = 3 WHERE customer % 5 = 0 AND part = "
                        + random.nextInt(4));
            case 6 ->
                execute("BEGIN; DELETE FROM facts WHERE kind = 1 AND part = 2; INSERT INTO facts "
                        + selectNewFacts(300, "i % 2"));
            case 8 ->
                execute("ALTER TABLE facts ALTER kind TYPE bigint, ALTER price TYPE numeric(%d,2)"
                        .formatted(Math.min(38, pricePrecision += 6)));
            case 10 -> {
                cluster.killNodes(cluster.getWorkerNames().getLast());
                checkResult(generateAggregation());
                damageDerivedFiles(random);
                cluster.startNodes(cluster.getWorkerNames().getLast());
            }
            default -> {
                // Enough small files for a compaction.
                for (int index = 0; index < 8; index++) {
                    execute("INSERT INTO facts " + selectNewFacts(50, "i % 2 + 3"));
                }
            }
        }
    }

    private String selectNewFacts(int rowCount, String partExpression) {
        nextId += rowCount;
        return selectFacts(nextId - rowCount, nextId - 1, partExpression);
    }

    private String generateAggregation() {
        // Two thirds of the queries avoid most of what one of the narrow rollups lacks.
        int target = random.nextInt(3);
        String excludedPattern = List.of(
                        "^$",
                        "kind|status|quantity|code|local_at|max|coalesce|sum.ratio",
                        "at\\b|ratio|customer|max|round|approx|coalesce")
                .get(target);
        List<String> keys = chooseSeveral(KEYS, excludedPattern, random.nextInt(3));
        List<String> calls = chooseSeveral(CALLS, excludedPattern, 1 + random.nextInt(3));
        String source = chooseTableVersion();
        if (random.nextInt(3) == 0) {
            source += " " + choose(JOINS) + " kinds USING (kind)";
            keys.add("name");
            calls.add(
                    choose(List.of("sum(factor)", "avg(factor)", "count(name)", "min(factor)", "sum(factor * part)")));
        }
        if (random.nextInt(5) == 0) {
            source += " " + choose(JOINS) + " statuses USING (status)";
            keys.add("is_open");
        }
        List<String> conditions = chooseSeveral(CONDITIONS, excludedPattern, random.nextInt(3));
        conditions.add(target == 2 ? "quantity > 3" : "true");
        calls.addAll(keys);
        return "SELECT %s FROM %s WHERE %s GROUP BY %s(%s)"
                .formatted(
                        String.join(", ", calls),
                        source,
                        String.join(" AND ", conditions),
                        keys.isEmpty() ? "" : choose(List.of("", "", "", "ROLLUP ", "CUBE ")),
                        String.join(", ", keys));
    }

    private String generateJoin() {
        Function<List<String>, String> chooser = choices -> choices.get(joinRandom.nextInt(choices.size()));
        return "SELECT %s, %s, sum(fee) FROM facts %s f JOIN scans ON id = fact_id WHERE %s AND %s GROUP BY 1"
                .formatted(
                        chooser.apply(
                                List.of("dock", "shift", "kind + dock", "part", "status", "date_trunc('month', at)")),
                        chooser.apply(List.of(
                                "count(*)",
                                "avg(price)",
                                "sum(kind)",
                                "min(code)",
                                "avg(quantity)",
                                "count(DISTINCT customer)")),
                        joinRandom.nextInt(6) == 0 ? "FOR SYSTEM_VERSION AS OF " + chooser.apply(versions) : "",
                        chooser.apply(List.of("fee > 50", "fee > 50", "dock <> 1", "shift > 0")),
                        joinRandom.nextBoolean() ? "true" : chooser.apply(CONDITIONS));
    }

    private String generateFailingAggregation() {
        return "SELECT status, %s FILTER (WHERE kind <> %d) FROM facts f WHERE %s GROUP BY 1"
                .formatted(
                        FAILING_CALLS.get(failureRandom.nextInt(FAILING_CALLS.size())),
                        failureRandom.nextInt(4),
                        CONDITIONS.get(failureRandom.nextInt(CONDITIONS.size())));
    }

    private String generateLookup() {
        List<Integer> ids = Stream.generate(
                        () -> random.nextBoolean() ? random.nextInt(8000) : nextId - random.nextInt(3000))
                .limit(1 + random.nextInt(5))
                .toList();
        String idList = ids.stream().map(Object::toString).collect(Collectors.joining(", "));
        String condition = choose(List.of(
                "id IN (%s)".formatted(idList),
                "code IN (%s)"
                        .formatted(ids.stream()
                                .map(id -> "'code " + id * 7919L % 100003 + "'")
                                .collect(Collectors.joining(", "))),
                "code IN (SELECT 'code ' || i::bigint * 7919 %% 100003 FROM unnest(ARRAY[%s]) i)".formatted(idList),
                "kind = " + random.nextInt(8),
                "at = timestamptz '2025-03-29 00:00Z' + interval '%d minutes'".formatted(random.nextInt(5760))));
        return "SELECT id, code, price FROM %s WHERE %s AND %s"
                .formatted(chooseTableVersion(), condition, random.nextBoolean() ? "true" : choose(CONDITIONS));
    }

    private String chooseTableVersion() {
        return "facts" + (random.nextInt(6) == 0 ? " FOR SYSTEM_VERSION AS OF " + choose(versions) : "") + " f";
    }

    private String choose(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private List<String> chooseSeveral(List<String> choices, String excludedPattern, int count) {
        return new ArrayList<>(Stream.generate(() -> choose(choices))
                .filter(Pattern.compile(excludedPattern).asPredicate().negate())
                .distinct()
                .limit(count)
                .toList());
    }
}
