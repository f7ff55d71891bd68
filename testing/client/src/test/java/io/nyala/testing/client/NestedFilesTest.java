package io.nyala.testing.client;

import static io.nyala.testing.client.ParquetFixtures.createRow;
import static io.nyala.testing.client.ParquetFixtures.writeFile;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

/** Loads, imports, scans and exports of structs, maps and arrays of them. */
class NestedFilesTest extends LoadTestBase {
    private static final String CREATE_TRIPS = """
            CREATE TABLE trips AS SELECT i AS id,
              CASE WHEN i % 7 > 0 THEN named_struct('mile', nullif(i, 5), 'note', md5(i::text)) END AS gps,
              map(ARRAY['k' || i % 3], ARRAY[to_jsonb(i)]) AS tags,
              array_fill(named_struct('code', i % 100, 'note', md5(i::text)), ARRAY[i % 3]) AS stops
            FROM generate_series(1, 100000) AS i ORDER BY i""";

    @Test
    void infersTheUnionOfTheFieldsOfAllFiles() throws Exception {
        Path tree = getImportPath("");
        writeStops(tree.resolve("old.parquet"), List.of("Code"), List.of(DataType.SMALLINT), 1L);
        writeStops(
                tree.resolve("recent.parquet"),
                List.of("note", "code"),
                List.of(DataType.TEXT, DataType.BIGINT),
                "x",
                2L);
        assertThat(assertLoadSucceeds(tree, "--create")).contains("field \"stops.note\" is missing from a file");
        execute("CREATE TABLE imported FROM FILES '" + schemaName + "'");
        for (String table : List.of("t", "imported")) {
            assertThat(query("SELECT code, note FROM " + table + ", unnest(stops) ORDER BY 1"))
                    .containsExactly("1|null", "2|x");
            assertThat(query("DESCRIBE " + table).getFirst()).contains("struct(\"Code\" bigint, note text)[]");
        }
    }

    @Test
    void refusesALostFieldAndARoundedValue() throws Exception {
        execute("CREATE TABLE t (stops struct(code integer)[])");
        Path extra = writeStops(
                getImportPath("extra.parquet"),
                List.of("code", "note"),
                List.of(DataType.INTEGER, DataType.TEXT),
                1L,
                "x");
        String importStatement = "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "'";
        assertLoadFails(extra, "extra.parquet\": field \"stops.note\" is not in the table");
        assertFails(importStatement, "42703").hasMessageContainingAll("extra.parquet", "stops.note");
        Path fraction =
                writeStops(directory.resolve("fraction.parquet"), List.of("code"), List.of(DataType.DOUBLE), 4.6);
        assertLoadFails(fraction, "fraction.parquet\": column \"stops\": type integer cannot hold \"4.6\" exactly");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");

        execute(importStatement + " (EXCLUDE_COLUMNS (\"stops.note\"))");
        assertLoadSucceeds(extra, "--exclude-column", "stops.note");
        assertLoadSucceeds(fraction, "--allow-rounding");
        assertThat(query("SELECT stops[1].code FROM t ORDER BY 1")).containsExactly("1", "1", "5");
    }

    @Test
    void anExcludedFieldIsNullAfterTheTableGainsItsName() throws Exception {
        execute("CREATE TABLE t (stops struct(code integer)[])");
        writeStops(
                getImportPath("0.parquet"),
                List.of("note", "code", "mile"),
                List.of(DataType.TEXT, DataType.INTEGER, DataType.INTEGER),
                "x",
                1L,
                7L);
        execute(
                "ALTER TABLE t IMPORT FILES FROM '" + schemaName + "' (EXCLUDE_COLUMNS *)",
                "ALTER TABLE t ALTER COLUMN stops TYPE struct(code integer, mile integer, note date)[]");
        assertThat(query("SELECT stops[1].mile FROM t")).containsExactly("null");
        assertThat(query("SELECT stops[1] FROM t")).containsExactly("{\"code\":1,\"mile\":null,\"note\":null}");
        execute("UPDATE t SET stops = stops");
        assertThat(query("SELECT code, mile, note FROM t, unnest(stops)")).containsExactly("1|null|null");
    }

    @Test
    void loadsJsonFromCsvExactly() throws Exception {
        execute("CREATE TABLE t (prices map(text, numeric(4,1)))");
        assertLoadFails(writeText("a.csv", "prices\n\"{\"\"a\"\": 1.25}\"\n"), "cannot hold \"1.25\" exactly");
        assertLoadSucceeds(writeText("b.csv", "prices\n\"{\"\"a\"\": 1.50}\"\n"));
        assertThat(query("SELECT prices FROM t")).containsExactly("{\"a\":1.5}");
    }

    @Test
    void aFieldIsReadAloneAndSurvivesAnExport() throws Exception {
        execute(CREATE_TRIPS);
        assertThat(countReadBytes("SELECT sum(gps.mile) FROM (SELECT * FROM trips LIMIT 1e6) AS limited"))
                .isLessThan(countReadBytes("SELECT max(gps::text) FROM trips") / 8);
        assertThat(countReadBytes("SELECT sum(code) FROM trips, unnest(stops)"))
                .isLessThan(countReadBytes("SELECT max(stops::text) FROM trips") / 8);
        assertThat(String.join("\n", query("EXPLAIN ANALYZE SELECT id FROM trips WHERE gps.mile > 100000")))
                .containsPattern("rows pruned by statistics\\D+100,?000");

        Path tree = directory.resolve("export");
        assertThat(NyalaCommand.createCommandLine()
                        .execute(
                                "export",
                                "--url",
                                cluster.getSqlUrl(0),
                                "--table",
                                schemaName + ".trips",
                                tree.toString()))
                .isZero();
        assertLoadSucceeds(tree, "--create");
        assertThat(query("DESCRIBE t")).isEqualTo(query("DESCRIBE trips"));
        assertThat(query("SELECT count(*) FROM t JOIN trips USING (id, stops) WHERE t::text = trips::text"))
                .containsExactly("100000");
    }

    @Test
    void parametersAndResultsAreJson() throws Exception {
        execute("CREATE TABLE t (gps struct(lat float8), tags map(text, integer))");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
            PGobject tags = new PGobject();
            tags.setType("json");
            tags.setValue("{\"k\": 3}");
            insert.setObject(1, "{\"lat\": \"NaN\"}", Types.OTHER);
            insert.setObject(2, tags);
            assertThat(insert.getParameterMetaData().getParameterTypeName(1)).isEqualTo("json");
            insert.execute();
        }
        try (PreparedStatement select = connection.prepareStatement("SELECT gps FROM t WHERE tags[?] = 3")) {
            select.setString(1, "k");
            try (ResultSet rows = select.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("json");
                assertThat(rows.getString(1)).isEqualTo("{\"lat\":\"NaN\"}");
            }
        }
    }

    @Test
    void aPreparedInsertFollowsAWidenedField() throws Exception {
        execute("CREATE TABLE t (gps struct(lat real))");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?)")) {
            insert.setObject(1, "{\"lat\": 0.123456789012}", Types.OTHER);
            for (int count = 0; count < 6; count++) {
                insert.execute();
            }
            cluster.executeSql(1, "ALTER TABLE " + schemaName + ".t ALTER COLUMN gps TYPE struct(lat float8)");
            insert.execute();
        }
        assertThat(query("SELECT count(*) FROM t WHERE gps.lat = 0.123456789012"))
                .containsExactly("1");
    }

    private long countReadBytes(String sql) throws SQLException {
        Matcher counter = Pattern.compile("bytes read\\D+([\\d,]*\\d)")
                .matcher(String.join("\n", query("EXPLAIN ANALYZE " + sql)));
        assertThat(counter.find()).isTrue();
        return Long.parseLong(counter.group(1).replace(",", ""));
    }

    private Path getImportPath(String name) {
        return cluster.getImportDirectory(cluster.getWorkerNames().getFirst()).resolve(schemaName, name);
    }

    /** Writes one row with an array of one struct. */
    private static Path writeStops(Path path, List<String> fieldNames, List<DataType> fieldTypes, Object... fieldValues)
            throws IOException {
        return writeFile(
                path,
                "stops",
                List.of(DataType.ofArray(DataType.ofStruct(fieldNames, fieldTypes))),
                createRow(List.of(List.of(fieldValues))));
    }
}
