package io.nyala.testing.client;

import static io.nyala.testing.client.ParquetFixtures.createRow;
import static io.nyala.testing.client.ParquetFixtures.writeFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class LoadCommandTest extends LoadTestBase {
    private static final String CREATE_TABLE =
            "CREATE TABLE t (id integer, full_name text, weight numeric(8,2), day date)";
    private static final List<String> EXPECTED_ROWS = List.of("1|Zoë, \"Z\"|1234.50|2026-02-01", "2|null|null|null");

    @Test
    void createsAPartitionedTableFromFilesThatDiffer() throws Exception {
        writeFile(
                directory.resolve("day=2026-01-01/a.parquet"),
                "ID,tags",
                List.of(DataType.INTEGER, DataType.ofArray(DataType.TEXT)),
                createRow(1L, Arrays.asList("a", null)));
        writeFile(
                directory.resolve("day=2026-01-02/b.parquet"),
                "weight,id",
                List.of(DataType.REAL, DataType.BIGINT),
                createRow(0.5, 5_000_000_000L));
        Files.writeString(directory.resolve("day=2026-01-02/c.csv"), "id,weight\n3,1.5\n");

        assertThat(runLoad(directory, "--create", "--label", "it's").output())
                .contains(
                        "(id bigint, tags text[], weight real, day date) PARTITIONED BY (day)",
                        "Loaded 3 rows from 3 files");
        assertThat(runLoad(directory, "--create", "--label", "it's").output()).contains("Nothing loaded");
        assertThat(query("SELECT * FROM t ORDER BY id"))
                .containsExactly(
                        "1|{a,NULL}|null|2026-01-01", "3|null|1.5|2026-01-02", "5000000000|null|0.5|2026-01-02");
    }

    @Test
    void usesTheLabelOfTheUrl() throws Exception {
        Path file = writeText("a.csv", "id\n1\n");
        String url = cluster.getSqlUrl(1) + "?options=-c%20load_label%3Dmonday";

        assertThat(loadTable(url, "t", file, "--create").output()).contains("Loaded 1 rows");
        assertThat(loadTable(url, "t", file).output()).contains("Nothing loaded");
        assertThat(query("SELECT * FROM t")).containsExactly("1");
    }

    @Test
    void convertsValuesAndSplitsOneFileIntoPartitions() throws Exception {
        execute(CREATE_TABLE + " PARTITIONED BY (day)");
        Path path = writeFile(
                directory.resolve("a.parquet"),
                "id,weight,day",
                List.of(DataType.BIGINT, DataType.DOUBLE, DataType.TEXT),
                createRow(1L, 0.25, "2026-01-01"),
                createRow(2L, null, "2026-01-02"));
        try (InputStream input = Files.newInputStream(path)) {
            assertThat(connection
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn("COPY t FROM STDIN (FORMAT parquet)", input))
                    .isEqualTo(2);
        }
        assertThat(query("SELECT * FROM t ORDER BY id"))
                .containsExactly("1|null|0.25|2026-01-01", "2|null|null|2026-01-02");
        assertThat(query("SHOW PARTITIONS t")).hasSize(2);
    }

    @Test
    void aFailedLoadStoresNothing() throws Exception {
        writeFile(directory.resolve("a.parquet"), "id", List.of(DataType.BIGINT), createRow(1L));
        Files.writeString(directory.resolve("b.csv"), "id\n\0\n");
        assertLoadFails(directory, "b.csv", "--create");
        assertFails("SELECT * FROM t", "42P01");

        execute(CREATE_TABLE);
        Files.delete(directory.resolve("b.csv"));
        Path wide = writeFile(directory.resolve("b.parquet"), "id", List.of(DataType.BIGINT), createRow(1L << 40));
        assertLoadFails(directory, "b.parquet\": column \"id\": integer out of range");
        Files.write(wide, Arrays.copyOf(Files.readAllBytes(wide), 100));
        assertLoadFails(directory, "truncated");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,full_name,weight,day\n1,\"Zoë, \"\"Z\"\"\",1234.5,2026-02-01\n2,,,",
                "\uFEFFID;Full Name;Weight;Day;\r\n1;\"Zoë, \"\"Z\"\"\";1234.5;2026-02-01;\r\n\r\n2;;;;\r\n",
                "\r\rday\tweight\tfull_name\tid\r2026-02-01\t1234.5\tZoë, \"Z\"\t1\r\t\t\t2\r",
                "sep=|\n\"id\"|\"full_name\"|\"weight\"|\"day\"\n1 |Zoë, \"Z\"| 1234.5 | 2026-02-01\n\"2\"||\"\"|\"\"\n",
                "id | full_name | weight | day\n1 | Zoë, \"Z\" | 1234.5 | 2026-02-01\n2 | | | \n"
            })
    void readsCsvAsPeopleSaveIt(String content) throws Exception {
        assertThat(runLoad(writeCsv(content, UTF_8), "--create").output()).contains("weight numeric(18,1)");
        assertThat(query("SELECT id, full_name, weight::numeric(8,2), day FROM t ORDER BY id"))
                .isEqualTo(EXPECTED_ROWS);
        execute("DROP TABLE t", CREATE_TABLE);
        assertThat(runLoad(writeCsv("\uFEFF" + content.replace("\uFEFF", ""), UTF_16LE))
                        .exitStatus())
                .isZero();
        assertThat(query("SELECT * FROM t ORDER BY id")).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void skipsTitleLinesOnlyWhenAsked() throws Exception {
        Path path = writeCsv("Shipments of \"May\n\nid;weight\n1;2\n2;3\n3\n", UTF_8);
        assertLoadFails(path, "--skip-lines", "--create");
        assertLoadFails(path, "line 6: it has no field", "--create", "--skip-lines", "1");
    }

    @Test
    void asksForAnOptionWhereCsvIsAmbiguous() throws Exception {
        execute(CREATE_TABLE);
        Path path = writeCsv("1;Zoë, \"Z\";1.234,5;01.02.2026\n2;NA;NA;NA\n", ISO_8859_1);
        List<String> options = new ArrayList<>();
        for (String option : List.of("--encoding windows-1252", "--no-header", "--date-order dmy", "--decimal-comma")) {
            assertLoadFails(path, option, options.toArray(String[]::new));
            options.addAll(List.of(option.split(" ")));
        }
        options.add("--null=NA");
        assertThat(runLoad(path, options.toArray(String[]::new)).exitStatus()).isZero();
        assertThat(query("SELECT * FROM t ORDER BY id")).isEqualTo(EXPECTED_ROWS);
    }

    @Test
    void readsNumbersAsPandasAndSpreadsheetsWriteThem() throws Exception {
        execute(CREATE_TABLE);
        assertLoadFails(writeCsv("id,weight\n1,\"1,234\"\n", UTF_8), "--decimal-comma");
        assertThat(runLoad(writeCsv("id,weight\n1.0,\"1,234.5\"\n", UTF_8)).exitStatus())
                .isZero();
        assertThat(query("SELECT id, weight FROM t")).containsExactly("1|1234.50");
    }

    @Test
    void keepsTheValuesOfLongAndMultilineHeaders() throws Exception {
        String content = "é".repeat(40) + "\t\"Total\r\nWeight\"\tok\n\"a\"\t\tt\n b \t \" c \" \tf\n";
        Path path = Files.write(directory.resolve("input.tsv.zst"), Zstd.compress(content.getBytes(UTF_8)));
        assertThat(runLoad(path, "--create").output())
                .contains("total_weight text, ok boolean")
                .doesNotContain("warning");
        assertThat(query("SELECT * FROM t ORDER BY 1")).containsExactly(" b | c |f", "a|null|t");
    }

    @Test
    void refusesFilesThatAreNoText() throws Exception {
        assertLoadFails(Files.writeString(directory.resolve("a.xlsx"), "PK"), "format .xlsx", "--create");
        assertLoadFails(writeCsv("a,b\n1,2\n", UTF_16LE), "--encoding UTF-16LE", "--create");
        assertLoadFails(writeCsv("größe,b\n1,2\n", ISO_8859_1), "line 1: the header is not UTF-8", "--create");
    }

    @Test
    void warnsOfDoubtfulInferences() throws Exception {
        assertThat(assertLoadSucceeds(
                        writeCsv("7;b;c;d\n1.5;NA;1,5;1.2.2026\n1.5;1;2;\n", UTF_8), "--create", "--header"))
                .contains("see --null 'NA'", "see --decimal-comma", "see --date-order");
    }

    @Test
    void namesTheLineAndColumnOfACsvError() throws Exception {
        execute(CREATE_TABLE);
        String start = "id,full_name\n\n1,\"two\nlines\"\n";
        assertLoadFails(writeCsv(start + "x,a\n", UTF_8), "line 5, column id");
        assertLoadFails(writeCsv(start + "2,a\n\n".repeat(300_000) + "x,a\n", UTF_8), "line 600005, column id");
        assertLoadFails(writeCsv(start + "2\n", UTF_8), "line 5: it has no field for column \"full_name\"");
        assertLoadFails(writeCsv(start + "2,a,b\n", UTF_8), "line 5: it has 3 fields, and the header has 2");
        assertLoadFails(writeCsv(start + "2,\"open\n3,b\n", UTF_8), "line 5: a quoted field is not closed");
        assertLoadFails(writeCsv("", UTF_8), "it is empty");
        assertThat(query("SELECT count(*) FROM t")).containsExactly("0");
    }

    private Path writeCsv(String content, Charset charset) throws IOException {
        return Files.writeString(directory.resolve("input.csv"), content, charset);
    }
}
