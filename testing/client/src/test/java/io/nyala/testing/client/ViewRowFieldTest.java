package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.testing.harness.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that select fields from whole rows. */
class ViewRowFieldTest extends ClientTestBase {
    @BeforeEach
    void createTables() throws SQLException {
        execute(
                "CREATE TABLE parcels AS SELECT 2 AS kg, 2000 AS grams",
                "CREATE TABLE staging AS SELECT 3 AS grams, 3000 AS kg, 0 AS added",
                "CREATE VIEW parcel_rows AS SELECT parcels FROM parcels");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (parcels).kg FROM parcel_rows",
                "SELECT (p).kg FROM parcels p (grams, kg)",
                "SELECT (p).*, (p.*).grams AS last FROM parcels p (mass)",
                "SELECT (p).mass, (p).grams, (coalesce(p)).kg, p.grams AS last FROM parcels p (mass)",
                "SELECT (p).kg, (s).kg AS last FROM parcels p LEFT JOIN staging s (kg, grams) ON true",
                "SELECT (p).*, added FROM parcels p, staging s (a, b)",
                "SELECT (parcels).*, 7 AS last FROM parcel_rows",
                "SELECT (coalesce(parcels)).*, 7 AS last FROM parcel_rows",
                "SELECT DISTINCT ((ARRAY[parcels, NULL])[1]).* FROM parcel_rows",
                "SELECT to_json(p) IS NULL AS is_null, (ARRAY[CASE WHEN kg < 9 THEN p END])[1].* FROM parcels p",
                "SELECT kg FROM (SELECT (parcels).kg::text, (parcels).grams FROM parcel_rows) s",
                "SELECT (max_by(parcels, 1)).kg, ((array_agg(parcels))[1]).grams FROM parcel_rows",
                "SELECT (lag(parcels, 0) OVER ()).kg, (coalesce(NULL, parcels)).grams FROM parcel_rows",
                "SELECT ((array_agg(parcels))[1]).* FROM parcel_rows",
                "SELECT (max_by(p, kg)).*, to_json(min_by(p, kg)) IS NULL AS is_null FROM parcels p",
                "SELECT (lag(parcels, 0) OVER ()).* FROM parcel_rows",
                "SELECT (r).kg FROM (SELECT NULL AS r UNION ALL TABLE parcel_rows) s",
                "SELECT (r.parcels).kg, p.grams FROM parcel_rows r, parcels p",
                "SELECT grams AS second, u.* FROM unnest((SELECT array_agg(parcels) FROM parcels)) WITH ORDINALITY u (first)",
                "SELECT u.* FROM parcel_rows, unnest(ARRAY[parcels]) u",
                "SELECT unnest.kg, grams, to_json(unnest) AS whole FROM unnest((SELECT array_agg(parcels) FROM parcel_rows))",
                "SELECT * FROM (SELECT 1 AS added) s LEFT JOIN LATERAL unnest(ARRAY(TABLE parcel_rows)) WITH ORDINALITY u (first) ON true",
                "SELECT c.*, p.kg AS last FROM parcel_rows r, coalesce(r.parcels) c, parcels p",
                "SELECT u.* FROM parcel_rows, ROWS FROM (unnest(ARRAY[parcels])) u",
                "SELECT u.* FROM parcel_rows, unnest(ARRAY[7, 8], ARRAY[parcels]) WITH ORDINALITY u",
                "SELECT u.* FROM parcel_rows, unnest(ARRAY[parcels], ARRAY[NULL, parcels], ARRAY[7], ARRAY[8]) u (a, b, c, d, e)",
                "SELECT unnest.*, p.kg AS last FROM parcel_rows r, LATERAL ROWS FROM (unnest(ARRAY[r.parcels]), json_each('{\"a\": 1}')), parcels p",
                "SELECT u.*, (p).kg AS last FROM parcels p, parcel_rows r, unnest(ARRAY[p], ARRAY[7]) u",
                "SELECT u.*, to_json(p) IS NULL AS is_null FROM parcels p, parcel_rows r, ROWS FROM (generate_series(7, 8), coalesce(r.parcels)) u",
                "SELECT u.* FROM parcel_rows, (SELECT 1 AS a, 2 AS b) s, unnest(ARRAY[s], ARRAY[parcels]) u",
                "SELECT (unnest(ARRAY[parcels, NULL])).* FROM parcel_rows",
                "SELECT generate_series(1, 3) AS n, (unnest(array_agg(p))).* FROM parcels p",
                "SELECT (unnest(ARRAY[unnest(ARRAY[parcels, NULL]), parcels])).* FROM parcel_rows ORDER BY 2",
                "SELECT (p).kg FROM (SELECT p, s FROM parcels p, staging s) pair",
                "SELECT (s).kg FROM (SELECT s, p FROM parcels p, staging s) pair",
                "SELECT (s).kg FROM (SELECT 5 AS grams, 6 AS kg, 0 AS added) s, parcels WHERE to_json(parcels) IS NOT NULL",
                "SELECT (parcels).kg::text, to_json(parcels) IS NULL AS is_null FROM parcels",
                "SELECT to_json(%1$s.parcels.*) IS NULL AS is_null FROM %1$s.parcels"
            })
    void viewAndItsDefinitionKeepTheirFieldsWhenNamesAreSwapped(String sql) throws SQLException {
        execute("CREATE VIEW v AS " + sql.formatted(schemaName));
        List<String> expectedRows = query("SELECT to_json(v) FROM v");

        execute(
                "ALTER TABLE parcels RENAME kg TO spare",
                "ALTER TABLE parcels RENAME grams TO kg",
                "ALTER TABLE parcels RENAME spare TO grams",
                "ALTER TABLE parcels ADD COLUMN added int",
                "ALTER TABLE parcels RENAME TO consignments");

        assertThat(query("SELECT to_json(v) FROM v")).containsExactlyInAnyOrderElementsOf(expectedRows);
        String definition = query("SELECT pg_get_viewdef('v')").getFirst();
        execute("CREATE VIEW restored AS " + definition);
        assertThat(query("SELECT to_json(restored) FROM restored"))
                .as(definition)
                .containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void viewDependsOnAFieldThatItSelectsFromAnotherView() throws SQLException {
        execute(
                "ALTER TABLE parcels ADD COLUMN rate numeric(6,1), ADD COLUMN note text",
                "CREATE VIEW rates AS SELECT (parcels).rate FROM parcel_rows");

        assertFails("ALTER TABLE parcels ALTER rate TYPE numeric(9,3)", "0A000");
        assertFails("ALTER TABLE parcels DROP COLUMN rate", "2BP01");
        execute("ALTER TABLE parcels DROP COLUMN note");
    }

    /** A repeated subquery or volatile call could return another row for each field. The last text has no fixed column positions. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT parcels FROM parcel_rows).*",
                "SELECT (unnest(ARRAY(TABLE parcel_rows))).*",
                "SELECT (unnest(ARRAY[CASE WHEN random() < 2 THEN parcels END])).* FROM parcel_rows",
                "SELECT u.kg, u.grams FROM parcels p, parcel_rows r, unnest(ARRAY[p], ARRAY[r.parcels]) u (a, b)"
            })
    void definitionThatCannotListTheFieldsOfAnotherViewDoesNotRestore(String sql) throws SQLException {
        execute("CREATE VIEW v AS " + sql, "ALTER TABLE parcels ADD COLUMN added int");

        assertThat(query("TABLE v")).containsExactly("2|2000");
        assertFails(
                "CREATE VIEW restored AS " + query("SELECT pg_get_viewdef('v')").getFirst(), "42601");
    }

    @Test
    @KnownBug(id = "load-43", failure = "the restore")
    void definitionThatListsTheFieldsOfAnotherViewRestores() throws SQLException {
        execute(
                "CREATE VIEW v AS SELECT (SELECT parcels FROM parcel_rows).*",
                "ALTER TABLE parcels ADD COLUMN added int");
        String definition = query("SELECT pg_get_viewdef('v')").getFirst();

        assertThatCode(() -> execute("CREATE VIEW restored AS " + definition))
                .as("the restore")
                .doesNotThrowAnyException();
    }

    @Test
    void theTableBehindAnotherViewDoesNotHideATableOfTheSameName() throws SQLException {
        String analyst = schemaName + "_analyst";
        execute(
                "CREATE ROLE " + analyst,
                "CREATE SCHEMA %1$s_mart; GRANT ALL ON SCHEMA %1$s_mart TO %2$s".formatted(schemaName, analyst),
                "CREATE TABLE %s_mart.parcels AS SELECT 9 AS kg".formatted(schemaName),
                "CREATE VIEW %s_mart.public_rows AS TABLE parcel_rows".formatted(schemaName),
                "GRANT SELECT ON parcels, %1$s_mart.parcels, %1$s_mart.public_rows TO %2$s"
                        .formatted(schemaName, analyst),
                "SET search_path = %1$s, %1$s_mart; SET ROLE %2$s".formatted(schemaName, analyst),
                "CREATE VIEW %s_mart.report AS SELECT (r.parcels).grams, p.kg FROM public_rows r, parcels p"
                        .formatted(schemaName));

        assertThat(query("TABLE report")).containsExactly("2000|9");
    }

    @Test
    void fieldOfAWholeRowFollowsTheColumnAliases() throws SQLException {
        assertThat(query("SELECT (p).kg FROM parcels p (grams, kg)"))
                .as("the aliased field")
                .containsExactly("2000");
        assertThat(query("SELECT to_json(s) FROM (SELECT (p).*, (p.*).mass AS last FROM parcels p (mass)) s"))
                .containsExactly("{\"mass\":2,\"grams\":2000,\"last\":2}");
        assertThat(query("SELECT (SELECT (p).kg), (coalesce(p)).kg FROM parcels p (grams, kg)"))
                .containsExactly("2000|2");
        assertThat(query("SELECT (p).kg FROM (SELECT p FROM parcels p (grams, kg)) s"))
                .containsExactly("2");
        assertFails("SELECT (p).kg FROM parcels p (mass)", "42703");
    }

    @Test
    void fieldOfAWholeRowIsTheSameKeyAsItsColumn() throws SQLException {
        for (String sql : List.of(
                "SELECT (p).kg FROM parcels p GROUP BY p.kg",
                "SELECT p.kg FROM parcels p GROUP BY (p).kg",
                "SELECT (p).kg FROM parcels p GROUP BY p",
                "SELECT (p).grams FROM parcels p (grams, kg) GROUP BY grams",
                "SELECT (p).kg FROM (TABLE parcels) p GROUP BY kg",
                "SELECT (p).kg FROM staging LEFT JOIN parcels p ON true GROUP BY p.kg",
                "SELECT (SELECT (p).kg) FROM parcels p GROUP BY p.kg",
                "SELECT DISTINCT (p).kg FROM parcels p ORDER BY p.kg")) {
            execute("CREATE OR REPLACE VIEW v (result) AS " + sql);
            assertThat(query(sql)).as(sql).containsExactly("2");
            assertThat(query("TABLE v")).as(sql).containsExactly("2");
        }
        assertThat(query("SELECT (p).kg, grouping((p).kg) FROM parcels p GROUP BY ROLLUP (p.kg) ORDER BY 2"))
                .containsExactly("2|0", "null|1");
        assertFails("SELECT (p).grams FROM parcels p GROUP BY p.kg", "42803");
        assertFails("SELECT (CASE WHEN grams < 0 THEN p END).kg FROM parcels p GROUP BY p.kg", "42803");
    }

    @Test
    void viewWithAWholeRowCanBeReplacedAfterItsTableHasGainedAColumn() throws SQLException {
        execute("ALTER TABLE parcels ADD COLUMN note text");

        assertThatCode(() -> execute("CREATE OR REPLACE VIEW parcel_rows AS SELECT parcels FROM parcels"))
                .as("the replacement")
                .doesNotThrowAnyException();
        assertThat(query("SELECT (parcels).kg, (parcels).note FROM parcel_rows"))
                .containsExactly("2|null");
        assertFails("CREATE OR REPLACE VIEW parcel_rows AS SELECT ROW(1) AS parcels", "42P16");
    }

    @Test
    void replacementCannotChangeTheTableOfAWholeRow() throws SQLException {
        execute("CREATE TABLE other AS TABLE parcels", "CREATE VIEW weights AS SELECT (parcels).kg FROM parcel_rows");

        assertThat(catchThrowable(
                        () -> execute("CREATE OR REPLACE VIEW parcel_rows AS SELECT parcels FROM other parcels")))
                .as("the replacement")
                .hasFieldOrPropertyWithValue("SQLState", "42P16");
    }

    @Test
    void selectingAFieldFromAViewNeedsNoPrivilegeOnItsTable() throws SQLException {
        String analyst = schemaName + "_analyst";
        execute(
                "CREATE ROLE " + analyst,
                "GRANT ALL ON SCHEMA %s TO %s".formatted(schemaName, analyst),
                "GRANT SELECT ON parcel_rows TO " + analyst,
                "SET ROLE " + analyst,
                "CREATE VIEW weights AS SELECT (parcels).kg FROM parcel_rows");

        assertThat(query("SELECT kg, (parcels).* FROM weights, parcel_rows")).containsExactly("2|2|2000");
    }
}
