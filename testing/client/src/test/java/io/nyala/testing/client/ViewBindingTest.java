package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Renames below views, their shown definitions, and prepared statements of the protocol. */
class ViewBindingTest extends ClientTestBase {
    @BeforeEach
    void createTables() throws SQLException {
        execute(
                "CREATE TABLE t (id int, a int, b int, at timestamptz)",
                "INSERT INTO t VALUES (1, 10, 100, '2025-01-01 03:00+00'), (2, 20, 200, '2024-12-31 20:00+00')",
                "CREATE TABLE u (id int, c int)",
                "INSERT INTO u VALUES (1, 7), (3, 9)");
    }

    @Test
    void shownDefinitionFollowsRenames() throws SQLException {
        execute("CREATE VIEW v AS SELECT t.a, b + 1 AS next FROM t WHERE a > 10", "CREATE VIEW w AS SELECT * FROM u");
        assertThat(getDefinition("w")).isEqualTo("SELECT * FROM u");

        execute(
                "ALTER TABLE t RENAME TO parcels",
                "ALTER TABLE parcels RENAME a TO \"Weight\"",
                "ALTER TABLE u ADD COLUMN d int");

        assertThat(getDefinition("v"))
                .isEqualTo("SELECT parcels.\"Weight\" AS a, b + 1 AS next FROM parcels WHERE \"Weight\" > 10");
        assertThat(getDefinition("w")).isEqualTo("SELECT id, c FROM u");
        execute("SET search_path = public");
        assertThat(getDefinition("w")).isEqualTo("SELECT id, c FROM " + schemaName + ".u");
    }

    @Test
    void viewAndItsShownDefinitionKeepTheirRowsWhenNamesAreSwapped() throws SQLException {
        List<String> queries = List.of(
                "SELECT * FROM t",
                "TABLE t",
                "SELECT * FROM t JOIN u USING (id)",
                "SELECT * FROM ONLY t NATURAL LEFT JOIN u",
                "SELECT t.*, c FROM t, u WHERE t.id = u.id",
                "SELECT x, y FROM t AS q (x, y)",
                "SELECT %s.t.a::text FROM %s.t".formatted(schemaName, schemaName),
                "WITH u AS (SELECT a, b FROM t) SELECT b FROM u WHERE a = 10",
                "SELECT a, (SELECT max(c) FROM u WHERE c < a - 1) FROM t ORDER BY a",
                "SELECT b FROM (SELECT * FROM t) s WHERE a > 10 UNION SELECT c FROM u",
                "SELECT /* é😀 */ at >= '2025-01-01' AS is_new, sum(a) FROM t GROUP BY at >= '2025-01-01'");
        List<List<String>> expectedRows = new ArrayList<>();
        for (String sql : queries) {
            String viewName = "v" + expectedRows.size();
            execute("SET TIME ZONE 'Asia/Tokyo'", "CREATE VIEW " + viewName + " AS " + sql, "SET TIME ZONE 'UTC'");
            expectedRows.add(query("SELECT * FROM " + viewName));
        }

        execute(
                "ALTER TABLE t RENAME a TO spare",
                "ALTER TABLE t RENAME b TO a",
                "ALTER TABLE t RENAME spare TO b",
                "ALTER TABLE t ADD COLUMN c int",
                "ALTER TABLE u RENAME id TO a",
                "ALTER TABLE t RENAME TO spare",
                "ALTER TABLE u RENAME TO t",
                "ALTER TABLE spare RENAME TO u");

        for (int index = 0; index < queries.size(); index++) {
            String definition = getDefinition("v" + index);
            assertThat(query("SELECT * FROM v" + index))
                    .as(queries.get(index))
                    .containsExactlyInAnyOrderElementsOf(expectedRows.get(index));
            assertThat(query(definition)).as(definition).containsExactlyInAnyOrderElementsOf(expectedRows.get(index));
        }
    }

    @Test
    void viewFollowsItsTableToAnotherSchemaAndIsDroppedWithIt() throws SQLException {
        execute(
                "CREATE VIEW v AS SELECT a FROM t WHERE id = 1",
                "CREATE SCHEMA %s_old".formatted(schemaName),
                "ALTER TABLE t SET SCHEMA %s_old".formatted(schemaName),
                "ALTER SCHEMA %s_old RENAME TO %s_backup".formatted(schemaName, schemaName),
                "CREATE TABLE t AS SELECT 1 AS id, 99 AS a");

        assertThat(query("SELECT * FROM v")).containsExactly("10");
        assertThat(query("SELECT pg_get_viewdef('v'), pg_get_viewdef('v'::regclass)"))
                .containsExactly(getDefinition("v") + ";|" + getDefinition("v") + ";");
        assertThat(getDefinition("v")).isEqualTo("SELECT a FROM " + schemaName + "_backup.t WHERE id = 1");
        execute("DROP SCHEMA " + schemaName + "_backup CASCADE");
        assertFails("SELECT * FROM v", "42P01");
    }

    @Test
    void protocolStatementKeepsTheTimeZoneOfItsParse() throws SQLException {
        try (Connection client = openConnection(0, Map.of("prepareThreshold", "1"));
                PreparedStatement statement =
                        client.prepareStatement("SELECT count(*) FROM t WHERE at >= '2025-01-01'")) {
            for (String zone : List.of("UTC", "Asia/Tokyo")) {
                // The driver closes its statements after a SET, and not after set_config.
                query(client, "SELECT set_config('TimeZone', '" + zone + "', false)");
                try (ResultSet result = statement.executeQuery()) {
                    assertThat(result.next()).isTrue();
                    assertThat(result.getLong(1)).as(zone).isEqualTo(1);
                }
            }
        }
    }

    private String getDefinition(String viewName) throws SQLException {
        return query("SELECT definition FROM pg_views WHERE schemaname = '%s' AND viewname = '%s'"
                        .formatted(schemaName, viewName))
                .getFirst();
    }
}
