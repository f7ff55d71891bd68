package io.nyala.testing.sql.random;

import io.nyala.optimizer.OptionalRule;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs seeded random transactions of DELETE, UPDATE and MERGE on Nyala and PostgreSQL. It compares each statement's row
 * count or returned rows, and then its whole table.
 */
public final class ModificationRun {
    /**
     * @param effectiveCount the statements that changed a row
     * @param difference the first one, which ends the run
     */
    public record Report(int effectiveCount, @Nullable String difference) {}

    private final Connection nyala;
    private final Connection postgres;
    private final long schemaSeed;

    public ModificationRun(Connection nyala, Connection postgres, long schemaSeed) {
        this.nyala = nyala;
        this.postgres = postgres;
        this.schemaSeed = schemaSeed;
    }

    /** A statement that PostgreSQL refuses does not count, unless it is a MERGE that affects a row twice. */
    public Report compareStatements(int statementCount) throws SQLException {
        RandomSchema schema = new RandomSchema(schemaSeed);
        new DifferentialRun(nyala, postgres, schemaSeed).loadSchema(schema);
        executeOnBoth("SET TIME ZONE 'UTC'");
        LocalCluster.executeSql(postgres, "SET statement_timeout = '10s'");
        LocalCluster.executeSql(nyala, "SET deletion_vectors = " + (schemaSeed % 3 == 0 ? "never" : "always"));
        executeOnBoth("BEGIN");
        int effectiveCount = 0;
        int comparedCount = 0;
        for (long seed = schemaSeed << 32; comparedCount < statementCount; seed++) {
            ModificationGenerator generator = new ModificationGenerator(
                    schema, seed, postgres.getMetaData().getDatabaseMajorVersion() >= 17);
            QueryGenerator.GeneratedQuery statement = generator.generateStatement();
            Choices choices = new Choices(~seed);
            String setRules = "SET disabled_optimizer_rules = '"
                    + (choices.chooseWithPercent(50)
                            ? choices.chooseFrom("", OptionalRule.CHECK_BENEFITS.name())
                            : DifferentialRun.chooseDisabledRules(choices, statement))
                    + "'";
            LocalCluster.executeSql(nyala, setRules);
            executeOnBoth("SAVEPOINT s");
            QueryOutcome expected = executeModification(postgres, statement.sql());
            if (!expected.isError() || expected.errorMessage().contains("cannot affect row a second time")) {
                comparedCount++;
                effectiveCount += expected.rows().isEmpty() ? 0 : 1;
                String difference =
                        findDifference(expected, executeModification(nyala, statement.sql()), generator.getTableName());
                if (difference != null) {
                    return new Report(
                            effectiveCount,
                            "%s%n  schema %d; %s;%n  %s;".formatted(difference, schemaSeed, setRules, statement.sql()));
                }
            }
            // Most deletions are undone, or the tables would soon be empty.
            if (expected.isError() || choices.chooseWithPercent(statement.sql().contains("DELETE") ? 90 : 30)) {
                executeOnBoth("ROLLBACK TO s");
            }
            if (choices.chooseWithPercent(30)) {
                executeOnBoth(choices.chooseFrom("COMMIT", "ROLLBACK") + " AND CHAIN");
            }
        }
        executeOnBoth("ROLLBACK; DROP SCHEMA random_" + schemaSeed + " CASCADE");
        return new Report(effectiveCount, null);
    }

    private @Nullable String findDifference(QueryOutcome expected, QueryOutcome actual, String tableName) {
        if (expected.isError()) {
            return Objects.equals(expected.sqlState(), actual.sqlState())
                    ? null
                    : "expected " + expected.errorMessage() + ", received " + actual;
        }
        String difference = OutcomeComparison.findDifference(expected, actual, false);
        return difference != null
                ? difference
                : OutcomeComparison.findDifference(
                        QueryOutcome.executeStatement(postgres, "TABLE " + tableName),
                        QueryOutcome.executeStatement(nyala, "TABLE " + tableName),
                        false);
    }

    /** Without RETURNING, the outcome has one row without columns per changed row. */
    private static QueryOutcome executeModification(Connection connection, String sql) {
        if (sql.contains(" RETURNING ")) {
            return QueryOutcome.executeStatement(connection, sql);
        }
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return new QueryOutcome(
                    List.of(), List.of(), Collections.nCopies(statement.executeUpdate(sql), List.of()), null, "");
        } catch (SQLException e) {
            return QueryOutcome.ofError(e);
        }
    }

    private void executeOnBoth(String sql) throws SQLException {
        LocalCluster.executeSql(nyala, sql);
        LocalCluster.executeSql(postgres, sql);
    }
}
