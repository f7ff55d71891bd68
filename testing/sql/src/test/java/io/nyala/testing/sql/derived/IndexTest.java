package io.nyala.testing.sql.derived;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class IndexTest extends DerivedDataTestBase {
    private static final String LOOKUP = "SELECT id, price FROM facts WHERE code = 'code 7919'";

    @Test
    void lookupReadsOneBlockOfOneFile() throws Exception {
        // Enough rows for two shards, and for two sources in one file.
        Path importDirectory = Files.createDirectories(
                cluster.getImportDirectory(cluster.getWorkerNames().getFirst()));
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute("""
        COPY (SELECT i, i * 7919 %% 2200013 AS code, least(i %% 16, 3) AS part FROM range(1, 2200001) r (i))
        TO '%s/parcels' (FORMAT parquet, PARTITION_BY part)""".formatted(importDirectory));
        }
        execute(
                "CREATE TABLE parcels (i bigint, code bigint, part int) PARTITIONED BY (part); ALTER TABLE parcels IMPORT FILES FROM 'parcels'");
        assertThat(execute("SELECT max(row_count) > 1 << 20 FROM system.files WHERE table_name = 'parcels'"))
                .isEqualTo("[[t]]");
        execute("CREATE INDEX ON parcels (code)");
        assertThat(execute("SELECT table_name, index_name, column_name, coverage, size_bytes > 0 FROM system.indexes"))
                .isEqualTo("[[parcels, parcels_code_idx, code, 1, t]]");
        for (long id : List.of(1L, 1_000_003L, 2_199_999L)) {
            String sql = "SELECT i FROM parcels WHERE code = " + id * 7919 % 2_200_013;
            assertThat(execute(sql)).isEqualTo("[[" + id + "]]");
            assertThat(execute("EXPLAIN " + sql))
                    .contains(
                            "files: 1 of",
                            "row_index",
                            "Index parcels_code_idx: files with a key: 1, files not covered: 0");
            assertThat(readCounter(sql, "rows pruned by statistics")).isGreaterThan(100_000);
            execute("BEGIN; INSERT INTO parcels VALUES (0, %d, 9)".formatted(id * 7919 % 2_200_013));
            assertThat(execute(sql + " ORDER BY 1")).isEqualTo("[[0], [" + id + "]]");
            execute("ROLLBACK");
        }
        assertThat(execute("EXPLAIN SELECT i FROM parcels WHERE code = 2200000 * 7919::bigint % 2200013 + 7919"))
                .doesNotContain("Scan");
        assertThat(execute(
                        "EXPLAIN ANALYZE SELECT i FROM (VALUES (7919), (-1)) v (code) LEFT JOIN parcels USING (code)"))
                .contains("files with a key: 1,");
        execute("CREATE TABLE changes AS SELECT 16 * 7919::bigint * i AS code FROM generate_series(1, 3) i");
        assertThat(execute("EXPLAIN ANALYZE SELECT i FROM parcels JOIN changes USING (code)"))
                .contains("files with a key: 1,");
        assertThat(
                        execute(
                                "EXPLAIN ANALYZE MERGE INTO parcels p USING changes c ON p.code = c.code WHEN MATCHED THEN UPDATE SET i = -i"))
                .contains("files with a key: 1,");
        assertThat(execute("SELECT i FROM parcels JOIN changes USING (code) ORDER BY 1"))
                .isEqualTo("[[-48], [-32], [-16]]");
    }

    @Test
    void damagedIndexIsRebuiltAndFrozenOwnerIsBypassed() throws Exception {
        execute("CREATE INDEX by_code ON facts (code); SET disabled_optimizer_rules = check_benefits");
        for (String name : cluster.getWorkerNames().subList(1, 3)) {
            cluster.freezeNodes(name);
            try {
                assertThat(execute("EXPLAIN " + LOOKUP)).contains("files not covered: 0");
            } finally {
                cluster.resumeNodes(name);
            }
        }
        damageDerivedFiles(new Random(2));
        execute("INSERT INTO facts " + selectFacts(1, 10, "4"));
        Await.waitUntil("all files are covered", () -> {
            checkResult(LOOKUP);
            return execute("EXPLAIN " + LOOKUP).contains("files with a key: 2, files not covered: 0");
        });
        execute("SET deletion_vectors = always; BEGIN; DELETE FROM facts WHERE id % 100 = 1 AND part = 1");
        assertThat(execute("EXPLAIN " + LOOKUP)).contains("files not covered: 0");
        assertThat(execute(LOOKUP)).isEqualTo("[[1, 3.25]]");
        execute("COMMIT; ALTER TABLE facts DROP code");
        Await.waitUntil(
                "the derived files are deleted", () -> listDerivedFiles().isEmpty());
    }

    @Test
    void lookupUsesTheMostSelectiveOfSeveralColumns() throws SQLException {
        assertThat(readNotice("CREATE INDEX by_code ON facts (kind, status, code)"))
                .isEmpty();
        assertThat(execute("SELECT column_name, coverage FROM system.indexes")).isEqualTo("[[kind, status, code, 1]]");
        execute("SET disabled_optimizer_rules = check_benefits");
        for (String sql : List.of(LOOKUP, "SELECT id FROM facts WHERE kind = 1 AND code = 'code 7919'")) {
            assertThat(execute("EXPLAIN " + sql)).contains("Index by_code: files with a key: 1, files not covered: 0");
            checkResult(sql);
        }
        assertThat(execute("EXPLAIN SELECT id FROM facts WHERE status = 's1'")).doesNotContain("Index");
    }

    @Test
    void otherHoldersSupplyTheFilesOfAStoppedWorker() throws SQLException {
        execute(
                "INSERT INTO facts (id, code, part) SELECT i, 'other ' || i, 4 + i % 24 FROM generate_series(1, 240000) i");
        String name = cluster.getWorkerNames().getLast();
        cluster.killNodes(name);
        try {
            execute("CREATE INDEX by_code ON facts (code)");
            Await.waitUntil(
                    "all files are covered",
                    () -> execute("EXPLAIN " + LOOKUP).contains("files with a key: 1, files not covered: 0"));
            checkResult(LOOKUP);
        } finally {
            cluster.startNodes(name);
        }
    }

    @Test
    void creationEndsDuringSteadyLoads() throws Exception {
        FutureTask<String> creation =
                new FutureTask<>(() -> readNotice("SET statement_timeout = '60s'; CREATE INDEX ON facts (code)"));
        Thread.startVirtualThread(creation);
        try (Connection loader = cluster.openConnection(1)) {
            for (int part = 10; !creation.isDone(); part++) {
                LocalCluster.executeSql(
                        loader,
                        "INSERT INTO %s.facts (code, part) VALUES ('code 7919', %d)".formatted(schemaName, part));
            }
        }
        assertThat(creation.get()).doesNotContain("continues in the background");
        execute("SET disabled_optimizer_rules = check_benefits");
        checkResult(LOOKUP);
    }

    @Test
    void acceptsEveryFormWithANoticeIfNothingIsBuilt() throws SQLException {
        assertThat(readNotice(
                        "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_id ON facts USING btree (id DESC NULLS LAST)"))
                .isEmpty();
        assertThat(readNotice("CREATE INDEX by_id ON facts (code)")).contains("already exists, skipping");
        assertThat(readNotice("CREATE INDEX ON facts (part, code, id)")).contains("has only the columns (code, id)");
        assertThat(readNotice("CREATE INDEX ON facts (code)")).isEmpty();
        assertThat(readNotice("CREATE INDEX ON facts (part, ratio)")).contains("no index was created");
        assertThat(readNotice("CREATE TEMP TABLE scratch (id int); CREATE INDEX ON scratch (id)"))
                .contains("no index was created");
        assertThat(execute("SELECT index_name FROM system.indexes ORDER BY 1"))
                .isEqualTo("[[by_id], [facts_code_idx], [facts_code_idx1]]");
        assertThat(execute("SELECT indexdef FROM pg_indexes WHERE indexname = 'by_id'"))
                .isEqualTo("[[CREATE INDEX by_id ON %s.facts USING btree (id)]]", schemaName);
        assertFails("CREATE UNIQUE INDEX ON facts (id)", "0A000", "unique");
        execute("DROP INDEX by_id, %s.facts_code_idx; DROP INDEX IF EXISTS by_id".formatted(schemaName));
        assertFails("DROP INDEX by_id", "42704", "does not exist");
    }

    private String readNotice(String sql) throws SQLException {
        try (Statement statement = session.createStatement()) {
            statement.execute(sql);
            return statement.getWarnings() == null
                    ? ""
                    : statement.getWarnings().getMessage();
        }
    }
}
