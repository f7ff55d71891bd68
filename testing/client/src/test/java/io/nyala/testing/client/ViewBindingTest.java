package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
                "SELECT at FROM t UNION ALL SELECT '2026-01-05'",
                "SELECT '2025-01-01 12:00' AS at EXCEPT SELECT at FROM t",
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_json(t)::text FROM t",
                "SELECT row_to_json(t.*)::text, t.a FROM t WHERE b > 100",
                "SELECT t::text, * FROM t NATURAL JOIN u",
                "SELECT to_json(q)::text, x, b FROM ONLY t q (x, y)",
                "SELECT to_json(t)::text, (t).a, (t).b + 1 AS next FROM t",
                "SELECT to_json(t)::text, (t).* FROM t",
                "SELECT to_json(t)::text, to_json(u)::text AS other, c FROM t LEFT JOIN u USING (id)",
                "SELECT to_json(t)::text, s.* FROM t, (TABLE u) s",
                "SELECT (r).a, (r).id FROM (SELECT t AS r FROM t) s",
                "SELECT (r).* FROM (SELECT t AS r FROM t) s",
                "SELECT a FROM (SELECT (t).a FROM t) s",
                "SELECT (r).a, to_json(r)::text, c FROM (SELECT t AS r FROM t) s, u",
                "SELECT ((array_agg(t ORDER BY id))[1]).* FROM t",
                "SELECT to_json(j)::text FROM (t JOIN u USING (id)) j"
            })
    void shownDefinitionKeepsWholeRowsAfterChangesOfTheirTable(String sql) throws SQLException {
        execute(
                "CREATE VIEW v AS " + sql,
                "ALTER TABLE t RENAME a TO spare",
                "ALTER TABLE t RENAME b TO a",
                "ALTER TABLE t ADD COLUMN c int, ADD COLUMN t int",
                "ALTER TABLE u ADD COLUMN b int",
                "ALTER TABLE t RENAME TO parcels");

        assertThat(query(getDefinition("v")))
                .as(getDefinition("v"))
                .containsExactlyInAnyOrderElementsOf(query("TABLE v"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Europe/Berlin      | '2026-01-02' BETWEEN day AND at
            Europe/Berlin      | '2026-01-02' IN (at, day)
            Asia/Kathmandu     | '2026-01-02 01:00' IN (local, at)
            Europe/Berlin      | '2026-01-02 01:00-05' IN (at, local)
            Pacific/Kiritimati | 'today' BETWEEN day AND at
            Pacific/Pago_Pago  | 'tomorrow' IN (at, local)
            """)
    void shownDefinitionKeepsEachTypeOfALiteral(String zone, String condition) throws SQLException {
        execute(
                "CREATE TABLE rates AS SELECT start::date + n AS day, start + (n + 1) * interval '1 day' AS local,"
                        + " (start + (n + 2) * interval '1 day') AT TIME ZONE 'UTC' AS at"
                        + " FROM unnest(ARRAY[timestamp '2026-01-01 01:00', current_date]) start, generate_series(-3, 3) n",
                "SET TIME ZONE '" + zone + "'",
                "CREATE VIEW v AS SELECT * FROM rates WHERE " + condition,
                "SET TIME ZONE 'UTC'");
        assertThat(query(getDefinition("v"))).isNotEmpty().containsExactlyInAnyOrderElementsOf(query("TABLE v"));

        execute("ALTER TABLE rates RENAME day TO first_day", "ALTER TABLE rates RENAME local TO day");

        assertThat(query(getDefinition("v"))).containsExactlyInAnyOrderElementsOf(query("TABLE v"));
    }

    @Test
    void expandedAggregateOfWholeRowsRestoresAfterANewColumn() throws SQLException {
        execute("CREATE VIEW v AS SELECT json_agg(t), ((array_agg(t))[1]).* FROM t", "ALTER TABLE t ADD COLUMN c int");

        execute("CREATE VIEW restored AS " + getDefinition("v"));

        assertThat(query("TABLE restored")).hasSize(1).isEqualTo(query("TABLE v"));
    }

    @Test
    void definitionThatNoTextExpressesDoesNotRestore() throws SQLException {
        execute(
                "CREATE VIEW v AS SELECT id FROM t WHERE '2026-01-02' IN (a::text, at)",
                "ALTER TABLE t ADD COLUMN c int");

        assertThatThrownBy(() -> execute("CREATE VIEW restored AS " + getDefinition("v")))
                .hasMessageContaining("no text equals this view");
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
