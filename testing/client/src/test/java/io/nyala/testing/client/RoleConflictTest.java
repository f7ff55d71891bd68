package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of roles or owners fails an open transaction only if it takes something from the transaction's role. */
class RoleConflictTest extends ClientTestBase {
    private Connection reader;
    private Connection writer;

    @BeforeEach
    void beginTransactions() throws SQLException {
        administer("""
                CREATE ROLE @analyst LOGIN PASSWORD 'secret'; CREATE ROLE @team; CREATE ROLE @staff; CREATE ROLE @other;
                GRANT @team TO @analyst; GRANT @staff TO @team; ALTER ROLE @analyst SET max_concurrent_queries = 4;
                CREATE TABLE shipments AS SELECT 1 AS id; CREATE VIEW report AS TABLE shipments; CREATE TABLE unrelated (id int);
                GRANT ALL ON shipments, report TO @analyst; CREATE TABLE owned (id int); ALTER TABLE owned OWNER TO @analyst""");
        administer("GRANT USAGE ON SCHEMA " + schemaName + " TO PUBLIC");
        Map<String, String> login = Map.of("user", schemaName + "_analyst", "password", "secret");
        reader = openConnection(1, login);
        writer = openConnection(2, login);
        query(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE report");
        query(writer, "BEGIN; UPDATE shipments SET id = 2");
    }

    @AfterEach
    void closeConnections() throws SQLException {
        reader.close();
        writer.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GRANT @other TO @analyst",
                "GRANT @other TO @staff",
                "GRANT @staff TO @analyst; REVOKE @staff FROM @team",
                "ALTER ROLE @analyst SUPERUSER",
                "ALTER ROLE @analyst PASSWORD 'rotated'; ALTER ROLE @analyst SET max_concurrent_queries = 8",
                "ALTER ROLE @team SET TimeZone = 'Asia/Tokyo'",
                "ALTER TABLE unrelated OWNER TO @other",
                "ALTER TABLE owned OWNER TO @team",
                "GRANT SELECT ON shipments TO @other; ALTER VIEW report OWNER TO @other"
            })
    void changeThatTakesNothingIsNoConflict(String sql) throws SQLException {
        administer(sql);
        query(writer, "COMMIT");
        assertThat(query(reader, "TABLE report")).containsExactly("1");
        assertThat(query("TABLE shipments")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REVOKE @team FROM @analyst", "REVOKE @staff FROM @team", "DROP ROLE @staff"})
    void lostMembershipFailsBothTransactions(String sql) throws SQLException {
        administer("GRANT @other TO @analyst; " + sql);
        assertFails(writer, "COMMIT", "40001");
        assertFails(reader, "TABLE report", "40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE owned OWNER TO @other",
                "ALTER VIEW report OWNER TO @other",
                "ALTER ROLE @analyst NOLOGIN",
                "ALTER ROLE @analyst SET max_concurrent_queries = 1"
            })
    void pinnedSnapshotRetainsNoRight(String sql) throws SQLException {
        administer(sql);
        assertFails(reader, "TABLE report", "40001");
    }

    /** In sql, @ stands for the prefix of this test's role names. */
    private void administer(String sql) throws SQLException {
        execute(sql.replace("@", schemaName + "_"));
    }
}
