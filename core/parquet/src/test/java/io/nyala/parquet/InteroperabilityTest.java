package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.BoundsVerifier;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.write.PageCompression;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Files of other writers give the values that DuckDB reads from them, and DuckDB reads ours. */
class InteroperabilityTest {
    static final Path PYARROW_DIRECTORY = Path.of("src/test/resources/pyarrow");
    static final Path NESTED_DIRECTORY = Path.of("src/test/resources/pyarrow-nested");

    /** The data files of the apache/parquet-testing repository, if they are beside the checkout. */
    private static final Path PUBLIC_DIRECTORY =
            Path.of(System.getProperty("nyala.home")).resolveSibling("shared").resolve("parquet-files");

    @TempDir
    Path directory;

    @TestFactory
    Stream<DynamicTest> readsThePublicTestFiles() throws IOException {
        assumeTrue(Files.isDirectory(PUBLIC_DIRECTORY));
        return listFiles(PUBLIC_DIRECTORY).stream()
                .map(path -> DynamicTest.dynamicTest(path.getFileName().toString(), () -> verifyFile(path, path)));
    }

    @TestFactory
    Stream<DynamicTest> readsEveryEncodingOfPyarrow() throws IOException {
        Path reference = PYARROW_DIRECTORY.resolve("plain.parquet");
        return listFiles(PYARROW_DIRECTORY).stream()
                .map(path -> DynamicTest.dynamicTest(path.getFileName().toString(), () -> verifyFile(path, reference)));
    }

    @ParameterizedTest
    @CsvSource({"V1,snappy", "V2,zstd", "V1,lz4_raw", "V2,gzip", "V2,brotli", "V1,uncompressed"})
    void readsEveryTypeOfDuckDb(String version, String codec) throws Exception {
        Path path = directory.resolve("duckdb.parquet");
        DuckDbOracle.executeSql("""
                COPY (SELECT i %% 3 = 0 AS flag, (i %% 200 - 100)::TINYINT AS i8, nullif(i %% 7, 0)::SMALLINT AS i16,
                    (i * 40000 - 200000000)::INTEGER AS i32, hash(i) AS u64, (hash(i) >> 1)::BIGINT AS i64,
                    (hash(i) >> 32)::UINTEGER AS u32, (i / 7)::FLOAT AS f32, if(i %% 5 = 0, NULL, i / 3) AS f64,
                    (i / 9 - 500)::DECIMAL(9,2) AS dec9, (i * 1e9 / 7)::DECIMAL(18,3) AS dec18,
                    (i * -1e25 / 7)::DECIMAL(38,5) AS dec38, md5(i::TEXT) AS hash, nullif('é' || i %% 11, 'é1') AS word,
                    unhex(md5(i::TEXT)) AS bytes, md5(i::TEXT)::UUID AS id, DATE '1960-01-01' + i::INTEGER AS day,
                    TIME '00:00' + to_microseconds(i * 999999) AS clock, make_timestamp(i * i * 9999999 - 1) AS moment,
                    make_timestamp(i * 1000)::TIMESTAMP_MS AS millis, to_months((i %% 30)::INTEGER) + to_milliseconds(i) AS span,
                    (['a', 'b'][i %% 3])::ENUM('a', 'b') AS choice, if(i %% 9 = 0, NULL, [i, NULL, 2][:i %% 4]) AS numbers
                FROM range(9000) AS rows (i)) TO '%s' (PARQUET_VERSION %s, COMPRESSION %s, ROW_GROUP_SIZE 6000)
                """.formatted(path, version, codec));
        verifyFile(path, path);
    }

    @ParameterizedTest
    @EnumSource
    void duckDbReadsOurFiles(PageCompression compression) throws Exception {
        Path path = directory.resolve("nyala.parquet");
        List<List<Object>> rows = RandomValues.createRows(20_000, 5000, 0.1);
        TestFiles.writeRows(path, RandomValues.TYPES, rows, compression);
        ParquetInput input = new MemoryInput(Files.readAllBytes(path));
        List<FileColumn.Supported> columns = TestFiles.getSupportedColumns(FooterParser.readFooter(input)).stream()
                .filter(column -> !column.getType().equals(DataType.INTERVAL))
                .toList();
        assertThat(DuckDbOracle.readRows(path, columns))
                .isEqualTo(rows.stream()
                        .map(row -> columns.stream()
                                .map(column ->
                                        row.get(column.listLeaves().getFirst().chunkIndex()))
                                .toList())
                        .toList());
        verifyStatistics(input);
    }

    @ParameterizedTest
    @CsvSource({"V1,0.2,5000", "V2,0,30"})
    void exchangesNestedColumnsWithDuckDb(String version, double nullFraction, int distinctCount) throws Exception {
        Path ownPath = directory.resolve("nyala.parquet");
        List<List<Object>> rows =
                RandomValues.createRows(RandomValues.NESTED_TYPES, 20_000, distinctCount, nullFraction);
        TestFiles.writeRows(ownPath, RandomValues.NESTED_TYPES, rows);
        Path rewrittenPath = directory.resolve("duckdb.parquet");
        DuckDbOracle.executeSql("COPY (FROM '%s') TO '%s' (PARQUET_VERSION %s, ROW_GROUP_SIZE 12000)"
                .formatted(ownPath, rewrittenPath, version));
        for (Path path : List.of(ownPath, rewrittenPath)) {
            ParquetInput input = new MemoryInput(Files.readAllBytes(path));
            assertThat(TestFiles.readRows(input)).isEqualTo(rows);
            RoundTripTest.verifyRandomSelections(input, rows);
            verifyStatistics(input);
        }
    }

    @TestFactory
    Stream<DynamicTest> readsNestedFilesOfPyarrow() throws IOException {
        return listFiles(NESTED_DIRECTORY).stream()
                .map(path -> DynamicTest.dynamicTest(path.getFileName().toString(), () -> verifyFile(path, path)));
    }

    static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.toString().endsWith(".parquet"))
                    .sorted()
                    .toList();
        }
    }

    private static void verifyFile(Path path, Path reference) throws IOException, SQLException {
        try (ChannelInput input = new ChannelInput(path)) {
            List<FileColumn.Supported> columns = TestFiles.getSupportedColumns(FooterParser.readFooter(input));
            List<List<Object>> rows = TestFiles.readRows(input);
            assertThat(columns)
                    .hasSameSizeAs(FooterParser.readFooter(input).schema().columns());
            assertThat(rows).isEqualTo(DuckDbOracle.readRows(reference, columns));
            RoundTripTest.verifyRandomSelections(input, rows);
            verifyStatistics(input);
        }
    }

    private static void verifyStatistics(ParquetInput input) {
        ParquetFooter footer = FooterParser.readFooter(input);
        for (FileColumn.Supported column : TestFiles.getSupportedColumns(footer)) {
            ColumnReader reader = new ColumnReader(column, column.getType());
            for (RowGroup rowGroup : footer.rowGroups()) {
                BoundsVerifier verifier = new BoundsVerifier(reader, column.getType(), input, rowGroup);
                BatchFileReader batches = new BatchFileReader(input, List.of(rowGroup), List.of(reader));
                for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                    assertThat(verifier.verifyRows(batch.getColumn(0).toFlat()))
                            .as(column.name())
                            .isTrue();
                }
            }
        }
    }
}
