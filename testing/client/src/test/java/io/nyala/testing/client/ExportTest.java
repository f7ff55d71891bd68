package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

class ExportTest extends ClientTestBase {
    @TempDir
    Path directory;

    @Test
    void copyWritesAQueryAsOneParquetFile() throws Exception {
        String source =
                "SELECT i AS id, md5(i::text) AS note, round(nullif(i, 7) / 3.0, 20) AS share, ARRAY[i, NULL] AS pair, to_jsonb(i) AS document,"
                        + " interval '1 day' * i AS age FROM generate_series(1, 150000) AS i";
        Path file = directory.resolve("rows.parquet");
        try (OutputStream output = Files.newOutputStream(file)) {
            assertThat(connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyOut("COPY (" + source + ") TO STDOUT (FORMAT parquet)", output))
                    .isEqualTo(150_000);
        }

        assertThat(runCommand("load", "copy", file, "--create")).isZero();

        assertThat(query("SELECT count(*) FROM (SELECT c::text FROM copy c INTERSECT SELECT s::text FROM (" + source
                        + ") s) AS common"))
                .containsExactly("150000");
        assertFails("COPY (SELECT 1 AS a, 2 AS a) TO STDOUT (FORMAT parquet)", "42701");
        assertFails("COPY copy TO STDOUT (FORMAT parquet, HEADER)", "0A000");
    }

    @Test
    void exportedTreeLoadsBackWithEveryPartitionValue() throws Exception {
        for (String name : List.of("t", "copy")) {
            execute("CREATE TABLE " + name
                    + " (\".Site=\" text, id int, at timestamptz, ok boolean) PARTITIONED BY (\".Site=\", at, ok)");
        }
        assertThat(runCommand("export", "t", directory.resolve("empty"))).isZero();
        assertThat(runCommand("load", "copy", directory.resolve("empty"))).isZero();
        execute(
                "INSERT INTO t SELECT site, id, timestamptz '2026-01-01 10:00:00.5+02' + interval '1 day' * nullif(id % 3, 0), id % 2 = 0"
                        + " FROM unnest(ARRAY['a/b c+%41', ' ', NULL, 'NULL', '__HIVE_DEFAULT_PARTITION__', '..', 'it''s \\ é']) AS site, generate_series(1, 3) AS id");
        Path tree = directory.resolve("tree");

        assertThat(runCommand("export", "t", tree)).isZero();

        assertThat(runCommand("load", "copy", tree)).isZero();
        assertThat(query("SELECT c::text FROM copy c ORDER BY 1"))
                .hasSize(21)
                .isEqualTo(query("SELECT t::text FROM t ORDER BY 1"));
        assertThat(runCommand("export", "t", tree)).isOne();
        assertThat(runCommand("export", "absent", directory.resolve("absent"))).isOne();
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("empty", "tree");
    }

    @ParameterizedTest
    @CsvSource({
        "interval,1 mon,30 days",
        "numeric,1.0,1.00",
        "float8,0,-0",
        "json,[1],[ 1]",
        "numeric[],{1.0},{1.00}",
        "date,5874897-12-31,4714-11-24 BC",
        "char(3),'a  ','ab '",
        "bpchar,a,'a '",
        "\"char\",a,''"
    })
    void keepsPartitionValuesApartThatCompareAsEqual(String type, String first, String second) throws Exception {
        for (String name : List.of("t", "copy")) {
            execute("CREATE TABLE %s (id int, key %s) PARTITIONED BY (key)".formatted(name, type));
        }
        execute("INSERT INTO t VALUES (1, '%s'), (2, '%s'), (3, NULL)".formatted(first, second));
        assertThat(runCommand("export", "t", directory.resolve("tree"))).isZero();
        assertThat(runCommand("load", "copy", directory.resolve("tree"))).isZero();
        assertThat(query("SELECT id, CASE WHEN key IS NOT NULL THEN concat(key) END FROM copy ORDER BY id"))
                .containsExactly("1|" + first, "2|" + second, "3|null");
    }

    @Test
    void loadsAnExportedCharAbove127() throws Exception {
        execute(
                "CREATE TABLE t (flag \"char\", key \"char\") PARTITIONED BY (key)",
                "INSERT INTO t VALUES ('\\200', '\\377')");
        assertThat(runCommand("export", "t", directory.resolve("tree"))).isZero();
        assertThat(runCommand("load", "t", directory.resolve("tree")))
                .as("the export loads")
                .isZero();
        assertThat(query("SELECT flag, key, count(*) FROM t GROUP BY flag, key"))
                .containsExactly("\\200|\\377|2");
    }

    @Test
    void storesAKeyInTheFilesIfAValueIsTooLongForADirectoryName() throws Exception {
        for (String name : List.of("t", "copy")) {
            execute("CREATE TABLE " + name + " (id int, site text, day int) PARTITIONED BY (site, day)");
        }
        execute("INSERT INTO t VALUES (1, repeat('東京', 15), 1), (2, 'Oslo', 1), (3, NULL, 2)");
        Path tree = directory.resolve("tree");

        assertThat(runCommand("export", "t", tree)).isZero();

        assertThat(tree.toFile().list()).containsExactlyInAnyOrder("day=1", "day=2");
        assertThat(runCommand("load", "copy", tree)).isZero();
        assertThat(query("TABLE copy ORDER BY id")).isEqualTo(query("TABLE t ORDER BY id"));
    }

    @Test
    void writesNumericsAsDecimalsOfOneSchema() throws Exception {
        execute(
                "CREATE TABLE t (day int, revenue numeric, parts struct(share numeric, wide numeric)[], padded numeric) PARTITIONED BY (day)",
                "INSERT INTO t VALUES (1, 9998.5, ARRAY[ROW(0.125, 1e30)], 1e30), (2, 20300.77, ARRAY[ROW(-2, 1e-30), NULL], 0.50000000000000000000), (3, NULL, NULL, NULL)");
        Path tree = directory.resolve("tree");
        assertThat(runCommand("export", "t", tree)).isZero();
        for (int day = 1; day <= 3; day++) {
            assertThat(readLeafTypes(tree.resolve("day=" + day + "/data.parquet")))
                    .containsExactly(
                            DataType.ofNumeric(38, 2),
                            DataType.ofNumeric(38, 3),
                            DataType.NUMERIC,
                            DataType.ofNumeric(38, 7));
        }
        assertThat(runCommand("load", "copy", tree, "--create")).isZero();
        assertThat(
                        query(
                                "SELECT count(*) FROM (TABLE t INTERSECT SELECT day, revenue, parts, padded FROM copy) AS common"))
                .containsExactly("3");
        execute("INSERT INTO copy (revenue) VALUES (0.0001)");
        assertThat(query("SELECT min(revenue) FROM copy")).containsExactly("0.0001");

        Path file = directory.resolve("rows.parquet");
        try (OutputStream output = Files.newOutputStream(file)) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut(
                            "COPY (SELECT revenue, padded, (parts[1]).wide FROM t) TO STDOUT (FORMAT parquet)", output);
        }
        assertThat(readLeafTypes(file))
                .containsExactly(DataType.ofNumeric(38, 2), DataType.ofNumeric(38, 7), DataType.NUMERIC);
        assertThat((Throwable) connection.getWarnings()).hasMessageContaining("column \"wide\"");
    }

    @Test
    void writesNoDirectoryThatOtherEnginesMisread() throws Exception {
        execute(
                "CREATE TABLE t (id int, region text, code text) PARTITIONED BY (region, code)",
                "INSERT INTO t VALUES (1, '', 'NULL'), (2, NULL, 'null'), (3, 'north', 'null')");
        Path tree = directory.resolve("tree");
        assertThat(runCommand("export", "t", tree)).isZero();
        assertThat(tree.toFile().list()).containsExactlyInAnyOrder("code=%4EULL", "code=%6Eull");
        assertThat(runCommand("load", "copy", tree, "--create")).isZero();
        assertThat(query("SELECT c::text FROM copy c ORDER BY id"))
                .isEqualTo(query("SELECT t::text FROM t ORDER BY id"));
    }

    /** A numeric that is stored as text has no precision. */
    private static List<DataType> readLeafTypes(Path file) throws IOException {
        try (ChannelInput input = new ChannelInput(file)) {
            return FooterParser.readFooter(input).schema().columns().stream()
                    .flatMap(column -> ((FileColumn.Supported) column).listLeaves().stream())
                    .map(leaf -> leaf.scalar().type())
                    .toList();
        }
    }

    private int runCommand(String command, String tableName, Path path, String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                command, "--url", cluster.getSqlUrl(0), "--table", schemaName + "." + tableName, path.toString()));
        arguments.addAll(List.of(options));
        return NyalaCommand.createCommandLine().execute(arguments.toArray(String[]::new));
    }
}
