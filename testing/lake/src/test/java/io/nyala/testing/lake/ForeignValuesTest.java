package io.nyala.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.external.store.ConnectionsFile;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.parquet.ByteRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values, statistics and directories of a Parquet tree give the right answer, or an error. */
class ForeignValuesTest extends LakeTestBase {
    @BeforeAll
    static void startServers() throws IOException {
        startCluster(1, "", Map.of());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'infinity'::timestamptz        | false
            '-infinity'::date              | true
            {'ends': ['infinity'::date]}   | false
            """)
    void valueOutsideTheRangeOfItsTypeIsRefused(String value, boolean allowsRounding) throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id, " + value + " AS c");
        execute(formatCreate() + " WITH (allow_rounding = " + allowsRounding + ")");
        assertThat(queryRows("SELECT id FROM e")).containsExactly("1");
        assertFails("CREATE TABLE copied AS TABLE e", "22008").hasMessageContaining("column \"c");
    }

    @Test
    void truncatedNanosecondsDecideNoCondition() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT '2026-01-01 00:00:00.0000005'::timestamp_ns AS seen");
        execute(formatCreate());
        assertFails("SELECT count(*) FROM e WHERE seen > '2026-01-01'", "22000");
        assertFails("SELECT count(*) FROM e WHERE seen <= '2026-01-01'", "22000");
        assertThat(queryRows("SELECT count(*) FROM e WHERE seen > '2026-01-02'"))
                .containsExactly("0");
    }

    @Test
    void statisticsOfADurationDecideNoConditionOnANumber() throws Exception {
        Files.copy(Path.of("../client/src/test/resources/pyarrow-durations.parquet"), directory.resolve("a.parquet"));
        execute(formatCreate().replace(" STORED", " (ms bigint) STORED"));
        assertFails("SELECT count(*) FROM e WHERE ms > 100000", "22000");
        assertFails("SELECT max(ms) FROM e", "22000");
    }

    @ParameterizedTest
    @CsvSource({"pyarrow-5-dictionary, status", "required-dictionary-field, customs.status"})
    void wrongNullCountOfArrowIsIgnored(String name, String column) throws Exception {
        copyResource(name);
        execute(formatCreate());
        assertThat(queryRows("SELECT id FROM e WHERE " + column + " = 'held' ORDER BY 1"))
                .containsExactly("1", "3");
        assertThat(queryRows("SELECT id FROM e WHERE " + column + " IS NULL ORDER BY 1"))
                .containsExactly("2", "4");
    }

    /** The minimum of 1.0 is 2.0 here, as if its page had a NaN. */
    @Test
    void floatBoundsOfPolarsAreIgnored() throws Exception {
        byte[] bound = ByteBuffer.allocate(Double.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putDouble(2)
                .array();
        editFooter(writeParquet(directory.resolve("a.parquet"), "SELECT unnest([1, 2])::double AS reading"), footer -> {
            footer.setCreated_by("Polars (python) version 1.44.2");
            footer.getRow_groups()
                    .getFirst()
                    .getColumns()
                    .getFirst()
                    .getMeta_data()
                    .setStatistics(new Statistics()
                            .setMin_value(bound)
                            .setMax_value(bound)
                            .setMin(bound)
                            .setMax(bound));
        });
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e WHERE reading < 2")).containsExactly("1");
    }

    @Test
    void timestampBoundsOfParquetNetAreIgnored() throws Exception {
        editFooter(writeParquet(directory.resolve("a.parquet"), "SELECT TIMESTAMP '2026-01-01' AS seen"), footer -> {
            footer.setCreated_by("Parquet.Net version 4.25.0");
            footer.getRow_groups()
                    .getFirst()
                    .getColumns()
                    .getFirst()
                    .getMeta_data()
                    .setStatistics(new Statistics()
                            .setMin_value(new byte[8])
                            .setMax_value(new byte[8])
                            .setMin(new byte[8])
                            .setMax(new byte[8]));
        });
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e WHERE seen > '2025-01-01'"))
                .containsExactly("1");
    }

    @Test
    void signExtendedUnsignedIntegerIsNotNegative() throws Exception {
        editFooter(
                writeParquet(directory.resolve("a.parquet"), "SELECT (-56)::tinyint AS level"),
                footer -> footer.getSchema().get(1).setLogicalType(null).setConverted_type(ConvertedType.UINT_8));
        execute(formatCreate() + " WITH (allow_rounding = true)");
        assertThat(queryRows("SELECT level FROM e WHERE level = 200")).containsExactly("200");
        assertFails("ALTER EXTERNAL TABLE e SET (allow_rounding = false); TABLE e", "22000")
                .hasMessageContaining("stored as -56");
    }

    @Test
    void directoriesMaySpellAValueOfTheirFilesInTwoWays() throws Exception {
        for (String text : List.of("2026-01-01", "2026-01-01 00%3A00%3A00")) {
            writeParquet(directory.resolve("k=" + text + "/a.parquet"), "SELECT 1 AS id, TIMESTAMP '2026-01-01' AS k");
        }
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e WHERE k = '2026-01-01'")).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"01, 1, integer", "1.0, 1::double, double precision"})
    void keyThatEveryFileStoresAsANumberHasThatType(String text, String value, String expectedType) throws Exception {
        writeParquet(directory.resolve("k=" + text + "/a.parquet"), "SELECT 1 AS id, " + value + " AS k");
        writeParquet(directory.resolve("k=007/a.parquet"), "SELECT 2 AS id, 7 * " + value + " AS k");
        execute(formatCreate());
        assertThat(queryRows("SELECT k, pg_typeof(k) FROM e ORDER BY id"))
                .containsExactly("1|" + expectedType, "7|" + expectedType);
    }

    @ParameterizedTest
    @CsvSource({"7, 007", "1.1, 1.10"})
    void refreshMergesNoDirectories(String first, String second) throws Exception {
        writeParquet(directory.resolve("k=" + first + "/a.parquet"), "SELECT 1 AS id");
        execute(formatCreate());
        writeParquet(directory.resolve("k=08/a.parquet"), "SELECT 2 AS id");
        execute("REFRESH TABLE e");
        writeParquet(directory.resolve("k=" + second + "/a.parquet"), "SELECT 3 AS id");
        assertFails("REFRESH TABLE e", "22000").hasMessageContainingAll("\"k=" + first + "\"", "\"k=" + second + "\"");
        assertThat(queryRows("SELECT id FROM e WHERE k = '" + first + "'")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"tree, day=1", "tree/day=1, day=1", "tree/a.parquet, day=1/a.parquet"})
    void linkIntoADeltaTableIsRefused(String linkPath, String targetPath) throws Exception {
        writeParquet(directory.resolve("delta/day=1/a.parquet"), "SELECT 1 AS id");
        Files.writeString(
                Files.createDirectories(directory.resolve("delta/_delta_log")).resolve("0.json"), "{}");
        Files.createDirectories(directory.resolve(linkPath).getParent());
        Files.createSymbolicLink(directory.resolve(linkPath), directory.resolve("delta/" + targetPath));
        assertFails("CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "/tree'", "0A000")
                .hasMessageContaining("Delta Lake");
    }

    @Test
    void excludedColumnSuppliesNoOther() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS n, 'secret' AS _id");
        writeParquet(directory.resolve("b.parquet"), "SELECT 2 AS n, 'secret' AS _id, 'B' AS id");
        execute(formatCreate() + " WITH (exclude_columns = '_id')");
        assertThat(queryRows("SELECT n, id FROM e ORDER BY n")).containsExactly("1|null", "2|B");
    }

    @Test
    void fieldWithoutValuesGetsTheTypeOfALaterFile() throws Exception {
        copyResource("null-fields");
        execute(formatCreate());
        writeParquet(directory.resolve("b.parquet"), "SELECT {'lat': 2.5::double, 'alt': 7} AS gps, [3] AS stops");
        assertThat(execute("REFRESH TABLE e")).hasSize(2);
        assertThat(queryRows("SELECT gps.lat, gps.alt + 1, stops FROM e ORDER BY 1"))
                .containsExactly("1.5|null|{}", "2.5|8|{3}");
    }

    @Test
    void refreshIntervalWithoutAUnitIsInSeconds() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS id");
        execute(formatCreate() + " WITH (refresh_interval = '3600')");
        assertFails("ALTER EXTERNAL TABLE e SET (refresh_interval = '0.5')", "22023");
    }

    @Test
    void refreshWidensIntegersToFractions() throws Exception {
        writeParquet(directory.resolve("a.parquet"), "SELECT 1 AS price, 1 AS kg");
        execute(formatCreate());
        writeParquet(directory.resolve("b.parquet"), "SELECT 2.25::decimal(5,2) AS price, 2.5::real AS kg");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT sum(price), sum(kg) FROM e")).containsExactly("3.25|3.5");
        writeParquet(directory.resolve("c.parquet"), "SELECT 9000000000000 AS price");
        execute("REFRESH TABLE e");
        assertThat(queryRows("SELECT sum(price) FROM e")).containsExactly("9000000000003.25");
    }

    /** Each footer has 40,000 column chunks. */
    @Test
    void largeFootersFitTheHeap() throws Exception {
        Path file = writeParquet(
                directory.resolve("0.parquet"),
                "SELECT "
                        + IntStream.range(0, 200)
                                .mapToObj(index -> "1 AS sensor_" + index)
                                .collect(Collectors.joining(", ")));
        editFooter(
                file,
                footer -> footer.setRow_groups(
                        Collections.nCopies(200, footer.getRow_groups().getFirst())));
        for (int index = 1; index < 64; index++) {
            Files.createLink(directory.resolve(index + ".parquet"), file);
        }
        execute(formatCreate());
        assertThat(queryRows("SELECT count(*) FROM e")).containsExactly("12800");
    }

    /** A rewrite within the same tick of the file system's clock would keep the version of the cached bytes. */
    @Test
    void fileIsNotReadWithinTheTickOfItsChangeTime() throws Exception {
        ObjectStores stores =
                new ObjectStores(List.of(ObjectUrl.parseUrl(directory.toString())), new ConnectionsFile(null));
        for (int index = 0; index < 5; index++) {
            ObjectInfo object = stores.getObject(ObjectUrl.parseUrl(
                    Files.writeString(directory.resolve("a"), "x").toString()));
            stores.readBytes(object, new ByteRange(0, 1));
            assertThat(Instant.now())
                    .isAfter(Instant.EPOCH.plusNanos(object.version()).plusMillis(10));
        }
    }

    private String formatCreate() {
        return "CREATE EXTERNAL TABLE e STORED AS PARQUET LOCATION 'file://" + directory + "'";
    }

    private void copyResource(String name) throws IOException {
        Files.copy(Path.of("src/test/resources", name + ".parquet"), directory.resolve("a.parquet"));
    }

    private static void editFooter(Path path, Consumer<FileMetaData> editor) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        ByteBuffer trailer = ByteBuffer.wrap(Arrays.copyOfRange(bytes, bytes.length - 8, bytes.length))
                .order(ByteOrder.LITTLE_ENDIAN);
        int footerPosition = bytes.length - 8 - trailer.getInt(0);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerPosition, trailer.getInt(0)));
        editor.accept(footer);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(bytes, 0, footerPosition);
        Util.writeFileMetaData(footer, output);
        output.write(trailer.putInt(0, output.size() - footerPosition).array());
        Files.write(path, output.toByteArray());
    }
}
