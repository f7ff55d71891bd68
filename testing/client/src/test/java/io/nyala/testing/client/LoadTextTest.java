package io.nyala.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that only resembles CSV with a header is loaded as its writer meant it, or refused with the option that decides. */
class LoadTextTest extends LoadTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\": 1, \"a\": 2}\n{\"id\": 2, \"a\": 3}\n",
                "\uFEFF\n{\"id\":1}\n",
                "[\n {\n \"id\": 1\n }\n]",
                "{'id': 1, 'a': 2}\n{'id': 2, 'a': 3}\n",
                "[null,\"a\"]\n[1,\"b\"]\n",
                "[1,2]\n[3,4]\n"
            })
    void refusesJsonWithoutASuffix(String content) throws Exception {
        assertLoadFails(writeText("events", content), "its content is JSON", "--create");
        assertLoadFails(writeGzip("events.gz", content), "its content is JSON", "--create", "--no-header");
    }

    @Test
    void loadsJsonAsTheValueOfAField() throws Exception {
        execute("CREATE TABLE t (event jsonb)");
        assertLoadSucceeds(
                writeText("events", "{\"id\": 1, \"a\": 2}\n"), "--no-header", "--no-quotes", "--delimiter", "\t");
        execute("ALTER TABLE t ADD weight int");
        assertLoadSucceeds(writeText("events", "{\"id\": 2}\t5\n"), "--no-header");
        assertThat(query("SELECT event ->> 'id', weight FROM t ORDER BY 1")).containsExactly("1|null", "2|5");
    }

    @ParameterizedTest
    @CsvSource({
        "4f52431100000a06, ORC",
        "4f52430a061204, ORC",
        "4f626a010416, Avro",
        "5345510621, SequenceFile",
        "1f8b0800, gzip",
        "3c3f786d6c20, XML"
    })
    void namesTheFormatOfAFileWithoutASuffix(String hexContent, String formatName) throws Exception {
        Path file = Files.write(directory.resolve("000000_0"), HexFormat.of().parseHex(hexContent));
        assertLoadFails(file, "its content is " + formatName, "--create");
        assertLoadFails(file, "its content is " + formatName, "--create", "--no-header", "--encoding", "windows-1252");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORCID,name\nx,a\ny,b\n",
                "SEQ\n1\n2\n",
                "t,f\n1,2\n3,4\n",
                "NA,EU\n1,2\n3,4\n",
                ",name\n0,a\n1,b\n",
                "[id],[name]\n1,a\n2,b\n",
                "word,count\nword,5\nthe,9\n",
                "name,address\nAda,\"Main St 1\nOslo, Norway\"\nBo,\"a\n\"\n",
                "\"id\",\"tags\"\n1,\"a\nb,c\"\n2,d\n",
                "id\tnote\tweight\n1\t\"two\nlines\"\t5\n2\t\"a\tb\"\t6\n",
                "zip,street\n10115,5\n01067,6\n"
            })
    void loadsOrdinaryFilesWithoutAWarning(String content) throws Exception {
        assertThat(assertLoadSucceeds(writeText("data", content), "--create"))
                .contains("Loaded 2 rows")
                .doesNotContain("warning");
    }

    @Test
    void loadsHiveText() throws Exception {
        Path file = writeText("000000_0", "OSL\001Oslo\nRIX\001\\N\nTKU\001\"Åbo\"\n");
        assertLoadFails(file, "Use --header or --no-header", "--create");
        assertLoadFails(file, "line 2, column column2: \\N could be NULL", "--create", "--no-header");
        assertLoadSucceeds(file, "--create", "--no-header", "--no-quotes", "--null", "\\N");
        assertThat(query("TABLE t ORDER BY 1")).containsExactly("OSL|Oslo", "RIX|null", "TKU|\"Åbo\"");
        assertLoadSucceeds(file, "--no-header", "--keep-backslash-n");
        assertLoadSucceeds(writeText("a.csv", "GDN,\"\\N\"\n"), "--no-header");
        assertThat(query("SELECT column1 FROM t WHERE column2 = '\\N' ORDER BY 1"))
                .containsExactly("GDN", "RIX");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id\tcargo\tweight\n1\t\"Nordic pine\t10\n2\tbirch\t20\n3\tpipe 12\"\t30\n",
                "id|cargo|weight\r\n1|\"|10\r\n\r\n2|\"|20\r\n3|oak|30\r\n",
                "id,weight,cargo\n1,10,\"pine\n2,20,12\"\n3,30,oak\n"
            })
    void refusesQuotesThatMayMergeRecords(String content) throws Exception {
        Path file = writeText("a.txt", content);
        assertLoadFails(file, "line 2, column cargo: a quoted field spans several lines", "--create");
        assertLoadSucceeds(file, "--create", "--no-quotes");
        assertThat(query("SELECT id, weight FROM t ORDER BY 1")).containsExactly("1|10", "2|20", "3|30");
        assertLoadFails(file, "--no-quotes");
        assertThat(assertLoadSucceeds(file, "--quotes")).doesNotContain("Loaded 3 rows");
    }

    @Test
    void refusesQuotesThatMayMergePaddedRecordsBelowAnUnpaddedHeader() throws Exception {
        Path file = writeText("a.csv", "id,cargo,weight\n1, \"Nordic pine, 10\n2, pipe 12\", 20\n");
        assertLoadFails(file, "line 2, column cargo: a quoted field spans several lines", "--create");
    }

    @Test
    void aLiteralQuoteDoesNotHideTheSeparator() throws Exception {
        Path file = writeText("000000_0", "1\t\"Nordic pine\n" + "2\toak\n".repeat(60_000));
        assertLoadFails(file, "--no-quotes", "--create", "--no-header");
        assertLoadSucceeds(file, "--create", "--no-header", "--no-quotes");
        assertThat(query("SELECT sum(column1) FROM t")).containsExactly("120001");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "OSL,Oslo RIX,Riga|TKU,Turku GDN,Gdansk",
                "code,city RIX,Riga|TKU,Turku GDN,Gdansk",
                "OSL,open RIX,closed|TKU,open GDN,closed",
                "OSL,sea,open RIX,sea,closed|TKU,sea,open GDN,air,closed",
                "OSL,true RIX,false|TKU,true GDN,false",
                "OSL,,a RIX,5,b|TKU,,c GDN,6,d"
            })
    void refusesPartsWhoseFirstRecordMayBeData(String firstRecords, String secondRecords) throws Exception {
        writeText("part-0.csv", firstRecords.replace(' ', '\n'));
        writeText("part-1.csv", secondRecords.replace(' ', '\n'));
        assertLoadFails(directory, "Use --header or --no-header", "--create");
        assertThat(assertLoadSucceeds(directory, "--create", "--no-header")).contains("Loaded 4 rows");
    }

    @ParameterizedTest
    @CsvSource({
        "NULL, 5",
        "NaN, 5.5",
        ".5, 5.5",
        "1.0E7, 5.5",
        "t, f",
        "2026-01-01 10:00:00 UTC, 2026-01-02 10:00:00 UTC",
        "c8283929-4e0c-4944-b4a8-5725bb81e2c2, 708726cf-c403-45f1-8896-5566012b4442",
        "a@example.com, b@example.com"
    })
    void refusesANameThatCouldBeAValueOfItsColumn(String firstValue, String secondValue) throws Exception {
        Path file = writeText("a.csv", "OSL,%s\nTKU,%s\n".formatted(firstValue, secondValue));
        assertLoadFails(file, "\"" + firstValue + "\" could be a column name or a value", "--create");
        assertThat(assertLoadSucceeds(file, "--create", "--header")).contains("Loaded 1 rows");
    }

    @Test
    void loadsPartsWhoseColumnsDiffer() throws Exception {
        writeText("a.csv", "code,city\nOSL,Oslo\n");
        writeText("b.csv", "City,Code,country\nRiga,RIX,LV\n");
        writeText("c.csv", "port,depth\nTurku,10\n");
        assertThat(assertLoadSucceeds(directory, "--create")).contains("Loaded 3 rows");
        execute("DROP TABLE t");
        writeText("d.csv", "owner\nAda\n");
        assertThat(assertLoadSucceeds(directory, "--create", "--header")).contains("Loaded 4 rows");
    }

    @Test
    void refusesAControlCharacterInTheHeader() throws Exception {
        assertLoadFails(writeText("a.txt", "code\037city\nOSL\037Oslo\n"), "control character U+001F", "--create");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "anna,berlin\nkim,oslo\nlee,turku\n",
                "Anna Lind,Mexico City\nKim,Oslo\nLee,Turku\n",
                "anna,Berlin\nKim,Oslo\nLee,Turku\n",
                "OSL\nRIX\nTKU\n"
            })
    void keepsTheFirstRecordOfTextWithoutAHeader(String text) throws Exception {
        Path file = writeText("people.csv", text);
        assertLoadFails(file, "Use --header or --no-header", "--create");
        assertLoadSucceeds(file, "--create", "--no-header");
        assertThat(query("TABLE t")).hasSize(3);
    }

    @Test
    @KnownBug(id = "lake-1483", failure = "the rows of the file without a header")
    void keepsAFirstRecordThatHasACommonColumnName() throws Exception {
        assertLoadSucceeds(writeText("words.csv", "address\nberry\ncamel\n"), "--create");

        assertThat(query("TABLE t")).as("the rows of the file without a header").hasSize(3);
    }

    @Test
    void skipsTheEmptyPartsOfATree() throws Exception {
        writeText("day=1/part-0.csv", "");
        writeText("day=1/000001_0", "");
        writeGzip("day=1/part-2.csv.gz", "");
        assertLoadFails(directory, "no column to load", "--create");
        writeText("day=2/part-3.csv", "8,16\n");
        assertLoadSucceeds(directory, "--create", "--no-header");
        assertThat(assertLoadSucceeds(directory.resolve("day=1")))
                .contains("empty files are skipped: 3 of 3", "Loaded 0 rows");
        assertThat(query("TABLE t")).containsExactly("8|16|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-1.csv.gz", "part-1.csv.zst"})
    void refusesACompressedPartWithoutBytes(String fileName) throws Exception {
        writeGzip("part-0.csv.gz", "8,16\n");
        writeText(fileName, "");
        assertLoadFails(directory, "has 0 bytes", "--create", "--no-header");
    }

    @Test
    void skipsAnEmptyPartBesideParquetFiles() throws Exception {
        Files.copy(Path.of("src/test/resources/pyarrow-duration.parquet"), directory.resolve("000000_0"));
        writeText("000001_0", "");
        assertThat(assertLoadSucceeds(directory, "--create")).contains("Loaded 1 rows");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0E-18 0.100000000000000000 0.200000000000000000|numeric(38,18)|0.300000000000000000",
                "0E-18|numeric(38,18)|0.000000000000000000",
                "-1.5E-7 12.12345678|numeric(18,8)|12.12345663",
                "0.10 0.20 1.0E-7|numeric|0.30000010",
                "0E-8 0.1 0.2|numeric|0.30000000",
                "0.5 1.0E-7|double precision|0.5000001",
                "1.50e+00 2.50e+00|double precision|4",
                "0.50 NaN|double precision|NaN"
            })
    void tellsDecimalsWithAnExponentFromFloats(String values, String expectedType, String expectedSum)
            throws Exception {
        List<String> fields = List.of(values.split(" ", -1));
        for (int index = 0; index < fields.size(); index++) {
            writeText(index + ".csv", "amount\n" + fields.get(index) + "\n");
        }
        assertThat(assertLoadSucceeds(directory, "--create")).contains("amount " + expectedType + ")");
        assertThat(query("SELECT sum(amount)::text FROM t")).containsExactly(expectedSum);
    }

    @ParameterizedTest
    @CsvSource({
        "9;#DIV/0!;10, #DIV/0!",
        "kg;9;10.5, kg",
        "n/a;n/a;7;n/a, n/a",
        "1;2;Total, Total",
        "2026-01-05;unknown, unknown",
        "5 Jan 2026;6 Jan 2026, 5 Jan 2026"
    })
    void warnsOfTheValueThatMakesAColumnText(String values, String expectedValue) throws Exception {
        assertThat(assertLoadSucceeds(writeText("a.csv", "v\n" + values.replace(';', '\n')), "--create", "--header"))
                .contains("column \"v\" is text because of \"" + expectedValue + "\"");
    }

    private Path writeGzip(String relativePath, String content) throws IOException {
        Path file = writeText(relativePath, "");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(content.getBytes(UTF_8));
        }
        return file;
    }
}
