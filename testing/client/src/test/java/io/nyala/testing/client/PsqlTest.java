package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PsqlTest extends ClientTestBase {
    @Test
    void describesTablesAndViews() throws Exception {
        execute(
                "CREATE TABLE shipments (id bigint NOT NULL, weight numeric(12,2), tags text[], day date) PARTITIONED BY (day)",
                "CREATE VIEW heavy AS SELECT id FROM shipments WHERE weight > 100");

        assertThat(runPsql("\\d shipments")).isEqualTo("""
                id|bigint||not null|
                weight|numeric(12,2)|||
                tags|text[]|||
                day|date|||
                """);
        assertThat(runPsql("\\d"))
                .isEqualTo("%1$s|heavy|view|admin\n%1$s|shipments|table|admin\n".formatted(schemaName));
        assertThat(runPsql("\\dt+ ship*"))
                .isEqualTo(schemaName + "|shipments|table|admin|permanent|parquet|0 bytes|\n");
        assertThat(runPsql("\\pset tuples_only off\n\\pset format aligned\n\\d+ heavy\n\\d+ shipments"))
                .contains("WHERE weight > 100", "Access method: parquet");
        assertThat(runPsql("\\sv heavy")).contains("CREATE OR REPLACE VIEW", "SELECT id FROM shipments");
    }

    @Test
    void listsDatabasesSchemasRolesAndPrivileges() throws Exception {
        execute("CREATE TABLE t (n int)", "GRANT SELECT ON t TO PUBLIC");

        assertThat(runPsql("\\l+")).startsWith("nyala|admin|UTF8|");
        assertThat(runPsql("\\dn+")).contains(schemaName + "|admin|");
        assertThat(runPsql("\\du+")).contains("admin|Superuser");
        assertThat(runPsql("\\dp t")).contains("=r/admin");
        assertThat(runPsql("\\dconfig sync_m*")).isEqualTo("sync_mode|on\n");
        assertThat(runPsql("\\dTS int4")).startsWith("pg_catalog|integer|");
        assertThat(runPsql("\\di\n\\ds\n\\dm\n\\df\n\\dx\n\\db\n\\dT\n\\dE")).doesNotContain("ERROR");
    }

    @Test
    void copiesDataAndFetchesThroughACursor() throws Exception {
        assertThat(runPsql("""
                CREATE TABLE t (n int, note text);
                COPY t FROM STDIN;
                1\tone
                2\t\\N
                \\.
                \\copy t from stdin csv header
                n,note
                3,"a,b"
                \\.
                \\copy (SELECT * FROM t ORDER BY n) to stdout csv
                \\set FETCH_COUNT 2
                SELECT n FROM t ORDER BY n DESC;
                """)).isEqualTo("1,one\n2,\n3,\"a,b\"\n3\n2\n1\n");
    }

    @Test
    void pointsAtTheErrorAndContinuesAfterItsSavepoint() throws Exception {
        assertThat(runPsql("""
                \\set ON_ERROR_STOP off
                \\set ON_ERROR_ROLLBACK on
                BEGIN;
                SELECT absent;
                SELECT 2;
                COMMIT;
                """)).endsWith("""
                ERROR:  column "absent" does not exist
                LINE 1: SELECT absent;
                               ^
                2
                """);
    }

    private String runPsql(String script) throws IOException, InterruptedException {
        ProcessResult result = runClient(
                script, "psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=on");
        assertThat(result.exitStatus()).as(result.output()).isZero();
        return result.output();
    }
}
