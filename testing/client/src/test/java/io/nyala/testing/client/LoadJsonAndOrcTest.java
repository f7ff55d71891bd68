package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** nyala load of JSON lines, and of ORC files that Spark 4.1 has written in the zone Europe/Oslo. */
class LoadJsonAndOrcTest extends LoadTestBase {
    @Test
    void infersJsonTypesWithoutChangingAValue() throws Exception {
        writeText("tree/k=1/a.jsonl", "\uFEFF" + """
                {"id": 9007199254740993, "zip": "10115", "kg": 1.25, "day": "2026-01-02", "ok": true, "note": "a\\tb\\\\N", "gps": {"lat": 0.10000000000000000001}}\r

                {"zip": "7", "id": 2, "kg": 3, "note": "", "gps": "none", "day": null}""");
        writeText("tree/k=2/b.json", "[\n {\"id\": 3,\n  \"k\": 2}\n]");
        writeText("tree/k=2/empty.ndjson", "");
        assertThat(assertLoadSucceeds(directory.resolve("tree"), "--create"))
                .contains("id bigint", "zip text", " date,", "ok boolean", "gps jsonb")
                .doesNotContain("warning");
        assertThat(query("SELECT id, zip, kg::float8, day, ok, note, gps, k FROM t ORDER BY id"))
                .containsExactly(
                        "2|7|3|null|null||\"none\"|1",
                        "3|null|null|null|null|null|null|2",
                        "9007199254740993|10115|1.25|2026-01-02|t|a\tb\\N|{\"lat\": 0.10000000000000000001}|1");
    }

    @Test
    void spellingOfAJsonNumberDoesNotMakeItText() throws Exception {
        assertThat(assertLoadSucceeds(writeText("a.jsonl", """
                        {"a": 0, "b": 1.5, "c": 1e5, "d": NaN}
                        {"a": 0.0, "b": 1.50, "c": 2, "d": -Infinity}"""), "--create"))
                .contains("a numeric", "b numeric", "c double precision", "d double precision");
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("0.0|1.5|100000|NaN", "0.0|1.50|2|-Infinity");
    }

    @Test
    void notationOptionsApplyToJson() throws Exception {
        execute("CREATE TABLE t (id int, day date, kg numeric, price numeric, city text, note text, month int)");
        Path file = Files.createDirectories(directory.resolve("month=02")).resolve("a.json");
        Files.writeString(file, """
                {"id": 0}
                {"id": 7.0, "day": "01/02/2026", "kg": 1.5, "price": "1.234", "city": "Åbo", "note": NaN, "month": 2}""", StandardCharsets.ISO_8859_1);
        assertLoadFails(file, "--encoding");
        String options = "--encoding latin1 --skip-lines 1 --date-order dmy --decimal-comma --null NaN";
        assertLoadSucceeds(file, options.split(" ", -1));
        assertThat(query("TABLE t")).containsExactly("7|2026-02-01|1.5|1234|Åbo|null|2");
        execute("DROP TABLE t");
        assertThat(assertLoadSucceeds(file, (options + " --create --exclude-column month").split(" ", -1)))
                .contains(" date,", "kg numeric", "price text");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            interval | 86400000 | has no unit
            timestamp | 1767261600000 | has no unit
            bytea | "AP8=" | Base64
            text | NaN | --null NaN
            """)
    void ambiguousJsonValueIsRefused(String type, String value, String expectedText) throws Exception {
        execute("CREATE TABLE t (a " + type + ")");
        assertThat(runLoad(writeText("a.jsonl", "{\"a\": " + value + "}")).output())
                .contains("record 1", "\"a\"", expectedText);
        assertThat(query("TABLE t")).isEmpty();
    }

    @Test
    void warnsOfADocumentThatWrapsItsRows() throws Exception {
        assertThat(assertLoadSucceeds(writeText("a.json", "{\"id\": {\"0\": 1, \"1\": 2}}"), "--create"))
                .contains("warning", "one row");
    }

    @Test
    void lowerCaseNullDirectoryKeepsTheTypeOfItsColumn() throws Exception {
        writeText("tree/k=1/a.csv", "id\n1\n");
        writeText("tree/k=null/b.csv", "id,k\n2,\n");
        writeText("tree/k=null/c.jsonl", "{\"id\": 3}");
        assertThat(assertLoadSucceeds(directory.resolve("tree"), "--create")).contains("k bigint");
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("1|1", "2|null", "3|null");
        execute("DROP TABLE t; CREATE TABLE t (id int, k text)");
        assertLoadSucceeds(directory.resolve("tree"));
        assertThat(query("SELECT id FROM t WHERE k IS NULL")).containsExactly("2");
        execute("DROP TABLE t; CREATE TABLE t (id int, k jsonb)");
        assertLoadSucceeds(directory.resolve("tree/k=null/c.jsonl"));
        assertThat(query("SELECT k IS NULL FROM t")).containsExactly("f");
    }

    @Test
    void loadsJsonIntoArraysAndStructs() throws Exception {
        execute("CREATE TABLE t (tags text[], stops struct(code int)[])");
        assertLoadSucceeds(
                writeText("000000_0", "{\"tags\": [\"a\\\"\", null, \"NULL\"], \"stops\": [{\"code\": 1}]}"), "--json");
        assertThat(query("SELECT tags[1], tags[2], tags[3], (stops[1]).code FROM t"))
                .containsExactly("a\"|null|NULL|1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"id": 1.5} | 1.5
            {"id": 1, "id": 2} | Duplicate
            {"other": 1} | "other" is not in the table
            {"id": 1 | invalid JSON
            [1] | not a JSON object
            """)
    void badRecordIsNamedAndNothingIsLoaded(String record, String expectedText) throws Exception {
        execute("CREATE TABLE t (id int)");
        writeText("tree/a.jsonl", "{\"id\": 1}\n");
        writeText("tree/b.jsonl", "{\"id\": 1}\n" + record);
        assertThat(runLoad(directory.resolve("tree")).output()).contains("b.jsonl", "record 2", expectedText);
        assertThat(query("TABLE t")).isEmpty();
    }

    @Test
    void loadsOrcOfEveryType() throws Exception {
        Path file = Files.createDirectories(directory.resolve("k=1")).resolve("000000_0");
        Files.copy(Path.of("src/test/resources/orc/types.orc"), file);
        assertLoadSucceeds(directory, "--create");
        assertThat(query("SELECT to_json(t) FROM t ORDER BY b NULLS LAST").getFirst())
                .isEqualTo("""
                {"b":true,"i1":-1,"i4":2,"i8":3,"f":0.5,"d":-12.34,"s":"Åbo","bytes":"\\\\x61","day":"1500-01-02","seen":"2026-07-01T23:00:00.123456",\
                "list":[1,null],"tags":{"k":2},"gps":{"lat":1.5},"k":1}""");
        assertThat(query("SELECT count(*), count(gps), count(list) FROM t")).containsExactly("2|1|1");
    }

    /** pyarrow has written this file. */
    @Test
    void loadsOrcTimestampBefore1970WithAFraction() throws Exception {
        assertLoadSucceeds(Path.of("src/test/resources/orc/before-1970.orc"), "--create");
        assertThat(query("TABLE t")).containsExactly("1969-12-31 23:59:59.5");
    }

    /** pyarrow has written this file. */
    @Test
    void orcNanosecondsNeedRounding() throws Exception {
        Path file = Path.of("src/test/resources/orc/nanoseconds.orc");
        assertLoadFails(file, "nanoseconds", "--create");
        assertLoadSucceeds(file, "--create", "--allow-rounding");
        assertThat(query("SELECT seen, instant = '2026-01-01 00:00:00.000001Z' FROM t"))
                .containsExactly("2026-01-01 00:00:00.000001|t");
    }
}
