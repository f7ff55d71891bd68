package io.nyala.testing.sql.random;

import io.nyala.optimizer.OptionalRule;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.PostgresServer;
import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs seeded random queries over one seeded schema on Nyala and PostgreSQL, and collects the differences. */
public final class DifferentialRun {
    /**
     * @param comparedCount the queries that PostgreSQL answered, each of which Nyala ran twice
     * @param nonEmptyCount those of them that returned rows
     * @param skippedCount the other queries that met a timeout or a run-time error on PostgreSQL, which depends on its plan
     */
    public record Report(int comparedCount, int nonEmptyCount, int skippedCount, List<String> differences) {}

    private static final Pattern PLAN_DEPENDENT_STATE = Pattern.compile("57014|2[12]...");

    /** What docs/differences.md lists as accepted here and refused by PostgreSQL. */
    private static final Pattern ACCEPTED_REFUSAL =
            Pattern.compile("FULL JOIN is only supported with|aggregate functions are not allowed in FILTER");

    private static final Set<OptionalRule> SHUFFLE_AVOIDING_RULES =
            Set.of(OptionalRule.REPLICATE_SCANS, OptionalRule.BROADCAST_JOINS, OptionalRule.GATHER_SMALL_INPUTS);
    /** Without these, a correlated subquery over large tables needs too much time and memory. */
    private static final Set<OptionalRule> CROSS_PRODUCT_AVOIDING_RULES = Set.of(
            OptionalRule.PUSH_PREDICATES,
            OptionalRule.INFER_PREDICATES,
            OptionalRule.SIMPLIFY_SUBQUERIES,
            OptionalRule.REORDER_JOINS);

    /** Three of them change their offset near a generated timestamp. */
    private static final List<String> TIME_ZONES =
            List.of("UTC", "America/New_York", "Europe/Berlin", "Asia/Tokyo", "Asia/Kathmandu", "America/Havana");

    private static final Pattern INTEGER_LITERAL = Pattern.compile("(?<![\\w)])\\(-?\\d\\)");

    /**
     * A way to run a query.
     *
     * @param setup statements that define a view or a prepared statement, and set the time zone
     */
    private record Invocation(List<String> setup, String sql, boolean isOrdered) {}

    private final Connection nyala;
    private final Connection postgres;
    private final long schemaSeed;

    public DifferentialRun(Connection nyala, Connection postgres, long schemaSeed) {
        this.nyala = nyala;
        this.postgres = postgres;
        this.schemaSeed = schemaSeed;
    }

    /** Runs each query with all optimizer rules, and again with all or a random subset of them disabled. */
    public Report compareQueries(int queryCount) throws SQLException {
        RandomSchema schema = new RandomSchema(schemaSeed);
        loadSchema(schema);
        List<String> differences = new ArrayList<>();
        int comparedCount = 0;
        int nonEmptyCount = 0;
        int skippedCount = 0;
        for (long seed = schemaSeed << 32; comparedCount < queryCount && !nyala.isClosed(); seed++) {
            QueryGenerator.GeneratedQuery query = new QueryGenerator(schema, seed).generateStatement();
            Invocation invocation = chooseInvocation(new Choices(-seed), query);
            QueryOutcome expected = executeInvocation(postgres, invocation);
            if (postgres.isClosed()) {
                throw new SQLException(expected.errorMessage(), expected.sqlState());
            } else if (!expected.isError()) {
                comparedCount++;
                nonEmptyCount += expected.rows().isEmpty() ? 0 : 1;
            } else if (PLAN_DEPENDENT_STATE.matcher(expected.sqlState()).matches()) {
                skippedCount++;
                continue;
            } else {
                LocalCluster.executeSql(nyala, "SET disabled_optimizer_rules = ''");
                QueryOutcome actual = executeInvocation(nyala, invocation);
                if (actual.isError()
                        || !ACCEPTED_REFUSAL.matcher(expected.errorMessage()).find()) {
                    if (!Objects.equals(expected.sqlState(), actual.sqlState())) {
                        differences.add("expected %s, received %s %s%n  SET search_path = random_%d; %s;"
                                .formatted(
                                        expected.errorMessage(),
                                        actual.sqlState(),
                                        actual.errorMessage(),
                                        schemaSeed,
                                        invocation.sql()));
                    }
                    continue;
                }
                // Without an oracle, the answer must at least not depend on the optimizer's rules.
                expected = actual;
            }
            for (String disabledRules : List.of("", chooseDisabledRules(new Choices(~seed), query))) {
                LocalCluster.executeSql(nyala, "SET disabled_optimizer_rules = '" + disabledRules + "'");
                QueryOutcome actual = executeInvocation(nyala, invocation);
                String difference = OutcomeComparison.findDifference(expected, actual, invocation.isOrdered());
                if (difference != null) {
                    differences.add("%s%n  SET search_path = random_%d; SET disabled_optimizer_rules = '%s';%n  %s; %s;"
                            .formatted(
                                    difference,
                                    schemaSeed,
                                    disabledRules,
                                    String.join("; ", invocation.setup()),
                                    invocation.sql()));
                    break;
                }
            }
        }
        return new Report(comparedCount, nonEmptyCount, skippedCount, differences);
    }

    /** A view or a prepared statement is defined in one time zone, and runs in another. */
    private static Invocation chooseInvocation(Choices choices, QueryGenerator.GeneratedQuery query) {
        String setFirstZone = "SET TIME ZONE '" + choices.chooseFrom(TIME_ZONES) + "'";
        String setSecondZone = "SET TIME ZONE '" + choices.chooseFrom(TIME_ZONES) + "'";
        if (choices.chooseWithPercent(10)) {
            return new Invocation(
                    List.of(setFirstZone, "DROP VIEW IF EXISTS v; CREATE VIEW v AS " + query.sql(), setSecondZone),
                    "SELECT * FROM v",
                    false);
        } else if (choices.chooseWithPercent(15)) {
            String argument = INTEGER_LITERAL
                    .matcher(query.sql())
                    .results()
                    .map(MatchResult::group)
                    .findFirst()
                    .orElse("(0)");
            String definition = "PREPARE p (integer) AS "
                    + INTEGER_LITERAL
                            .matcher(query.sql())
                            .replaceAll(literal -> literal.group().equals(argument) ? "(\\$1)" : "$0");
            return new Invocation(
                    List.of(setFirstZone, "DEALLOCATE ALL", definition, setSecondZone),
                    "EXECUTE p " + argument,
                    query.isOrdered());
        }
        return new Invocation(List.of(setFirstZone), query.sql(), query.isOrdered());
    }

    /** Returns the first error, or else the result of the query. */
    private static QueryOutcome executeInvocation(Connection connection, Invocation invocation) {
        for (String statement : invocation.setup()) {
            QueryOutcome outcome = QueryOutcome.executeStatement(connection, statement);
            if (outcome.isError()) {
                return outcome;
            }
        }
        return QueryOutcome.executeStatement(connection, invocation.sql());
    }

    void loadSchema(RandomSchema schema) throws SQLException {
        List<String> statements = new ArrayList<>(List.of(
                "DROP SCHEMA IF EXISTS random_" + schemaSeed + " CASCADE",
                "CREATE SCHEMA random_" + schemaSeed,
                "SET search_path = random_" + schemaSeed));
        statements.addAll(schema.getStatements());
        statements.add("SET statement_timeout = '60s'");
        for (String statement : statements) {
            LocalCluster.executeSql(nyala, statement);
            LocalCluster.executeSql(postgres, PostgresServer.removePartitioning(statement));
        }
        for (RandomSchema.Table table : schema.getLargeTables()) {
            LocalCluster.executeSql(
                    postgres,
                    "CREATE INDEX ON %1$s (id); CREATE INDEX ON %1$s (k); ANALYZE %1$s".formatted(table.name()));
        }
        LocalCluster.executeSql(postgres, "SET statement_timeout = '10s'");
    }

    /** Without CHECK_BENEFITS the optimizer applies its cost-based rewrites even to tiny tables. */
    static String chooseDisabledRules(Choices choices, QueryGenerator.GeneratedQuery query) {
        int percent = choices.chooseFrom(List.of(0, 15, 15, 50, 100));
        boolean isShuffled = choices.chooseWithPercent(40);
        boolean skipsBenefitChecks = percent == 0 || choices.chooseWithPercent(50);
        return Arrays.stream(OptionalRule.values())
                .filter(rule -> choices.chooseWithPercent(percent)
                        || (isShuffled && SHUFFLE_AVOIDING_RULES.contains(rule))
                        || (skipsBenefitChecks && rule == OptionalRule.CHECK_BENEFITS))
                .filter(rule -> !query.readsLargeTables() || !CROSS_PRODUCT_AVOIDING_RULES.contains(rule))
                .map(OptionalRule::name)
                .collect(Collectors.joining(","));
    }
}
