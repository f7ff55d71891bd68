package io.nyala.testing.sql.random;

import io.nyala.common.SqlState;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.QueryOutcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Repeats seeded random queries while another session writes to their tables. Each execution with query_cache = on is
 * compared with one with query_cache = off on the same snapshot.
 */
public final class CacheRun {
    private static final int REPEAT_COUNT = 6;
    private static final int QUERIES_PER_ROUND = 5;
    /** Without replicate_scans, dimensions arrive from other fragments. */
    private static final List<String> DISABLED_RULES = List.of("", "", "replicate_scans", "check_benefits");

    /**
     * @param resultHitCount the compared executions whose whole result came from the cache
     * @param stateHitCount those that used cached states of files
     */
    public record Report(int comparedCount, int resultHitCount, int stateHitCount, List<String> differences) {}

    private final List<Connection> readers;
    private final Connection writer;
    private final long schemaSeed;
    private final RandomSchema schema;
    private final List<String> differences = new ArrayList<>();
    private int comparedCount;
    private int resultHitCount;
    private int stateHitCount;

    /** @param readers sessions on different coordinators */
    public CacheRun(List<Connection> readers, Connection writer, long schemaSeed) {
        this.readers = readers;
        this.writer = writer;
        this.schemaSeed = schemaSeed;
        schema = new RandomSchema(schemaSeed);
    }

    public Report compareQueries(int queryCount) throws SQLException {
        String setSearchPath = "SET search_path = cached_" + schemaSeed;
        LocalCluster.executeSql(writer, "CREATE SCHEMA cached_" + schemaSeed + "; " + setSearchPath);
        for (String statement : schema.getStatements()) {
            LocalCluster.executeSql(writer, statement);
        }
        for (Connection reader : readers) {
            LocalCluster.executeSql(reader, setSearchPath + "; SET statement_timeout = '60s'");
        }
        long nextSeed = schemaSeed << 32;
        for (int doneCount = 0; doneCount < queryCount; doneCount += QUERIES_PER_ROUND) {
            List<Long> seeds = new ArrayList<>();
            for (; seeds.size() < QUERIES_PER_ROUND; nextSeed++) {
                if (seeds.isEmpty() || hasPartialAggregate(nextSeed)) {
                    seeds.add(nextSeed);
                }
            }
            repeatQueries(seeds);
        }
        return new Report(comparedCount, resultHitCount, stateHitCount, differences);
    }

    private boolean hasPartialAggregate(long seed) {
        String sql = "EXPLAIN "
                + new QueryGenerator(schema, seed).generateStatement().sql();
        return QueryOutcome.executeStatement(readers.getFirst(), sql)
                .rows()
                .toString()
                .contains("Partial Aggregate");
    }

    private void repeatQueries(List<Long> seeds) throws SQLException {
        for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
            List<String> statements = List.of(schema.generateWrite(), schema.generateWrite());
            CompletableFuture<Void> writes = CompletableFuture.runAsync(
                    () -> statements.forEach(this::executeWrite), Thread::startVirtualThread);
            for (long seed : seeds) {
                compareQuery(readers.get(repeat / 2 % readers.size()), seed);
            }
            writes.join();
        }
    }

    private void executeWrite(String statement) {
        QueryOutcome outcome = QueryOutcome.executeStatement(writer, statement);
        if (outcome.isError() && !SqlState.SERIALIZATION_FAILURE.getCode().equals(outcome.sqlState())) {
            throw new IllegalStateException(statement + " failed: " + outcome.errorMessage());
        }
    }

    private void compareQuery(Connection reader, long seed) throws SQLException {
        QueryGenerator.GeneratedQuery query = new QueryGenerator(schema, seed).generateStatement();
        Choices choices = new Choices(~seed);
        String settings = "SET disabled_optimizer_rules = '%s'; SET node_opening_micros = %d"
                .formatted(choices.chooseFrom(DISABLED_RULES), choices.chooseFrom(List.of(0, 4000)));
        LocalCluster.executeSql(reader, settings);
        LocalCluster.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL query_cache = off");
        QueryOutcome expected = QueryOutcome.executeStatement(reader, query.sql());
        if (expected.isError()) {
            LocalCluster.executeSql(reader, "ROLLBACK");
            return;
        }
        LocalCluster.executeSql(reader, "SET LOCAL query_cache = on");
        String comment = "/* %d %d */".formatted(schemaSeed, comparedCount++);
        QueryOutcome actual = QueryOutcome.executeStatement(reader, query.sql().replaceFirst(" ", comment));
        LocalCluster.executeSql(reader, "ROLLBACK");
        String difference = OutcomeComparison.findDifference(expected, actual, query.isOrdered());
        if (difference != null) {
            differences.add("%s%n  schema %d: %s; %s;".formatted(difference, schemaSeed, settings, query.sql()));
        }
        String countHits = """
                SELECT cached_result_count > 0, cached_file_count > 0 FROM system.queries
                WHERE state = 'finished' AND strpos(text, '%s') > 0""".formatted(comment);
        for (List<@Nullable String> row : LocalCluster.executeSql(reader, countHits)) {
            resultHitCount += "t".equals(row.getFirst()) ? 1 : 0;
            stateHitCount += "t".equals(row.getLast()) ? 1 : 0;
        }
    }
}
