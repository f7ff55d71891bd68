package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.parquet.footer.BloomFilterLocation;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.BoundsVerifier;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BloomFilterTest {
    private static final int ROW_COUNT = 20_000;

    @TempDir
    Path directory;

    /** The first column of a file with one row group. */
    private record OpenColumn(MemoryInput input, RowGroup rowGroup, ColumnReader reader, DataType type) {
        static OpenColumn openFile(Path path) throws IOException {
            MemoryInput input = new MemoryInput(Files.readAllBytes(path));
            ParquetFooter footer = FooterParser.readFooter(input);
            FileColumn.Supported column = TestFiles.getSupportedColumns(footer).getFirst();
            return new OpenColumn(
                    input, footer.rowGroups().getFirst(), new ColumnReader(column, column.getType()), column.getType());
        }

        boolean mayContain(Object value) {
            return reader.mayContainAny(
                    input, rowGroup, ConstantVector.of(type, value, 1).value());
        }

        FlatVector readValues() {
            reader.openRowGroup(input, rowGroup, true);
            return reader.readRows(0, RowRanges.getSequence(2000), 2000).toFlat();
        }

        boolean verifyValues() {
            return new BoundsVerifier(reader, type, input, rowGroup).verifyRows(readValues());
        }
    }

    @Test
    void findsEveryKeyAndFewOthers() throws Exception {
        checkKeys(DataType.TEXT, index -> "NY" + index * 7919);
        checkKeys(DataType.BIGINT, index -> index * 0x9E3779B97F4A7C15L);
        checkKeys(DataType.INTEGER, index -> (long) (int) (index * 0x9E3779B9L));
        checkKeys(DataType.of(TypeKind.UUID), index -> new UUID(index, -index).toString());
    }

    @Test
    void sizesTheFilterByTheDistinctValues() throws IOException {
        OpenColumn column = OpenColumn.openFile(writeKeys(DataType.BIGINT, index -> index % 5000 * 1000));
        assertThat(findBits(column).sizeBytes()).isEqualTo(8192);
        assertThat(LongStream.range(0, 5000)).allMatch(index -> column.mayContain(index * 1000));
    }

    @Test
    void writesNoFilterForColumnsThatAreNoKeys() throws IOException {
        assertNoFilter(DataType.BIGINT, index -> index * 1000);
        assertNoFilter(DataType.BIGINT, index -> index ^ 5);
        assertNoFilter(DataType.TEXT, index -> "status" + index % 10);
        assertNoFilter(DataType.TEXT, index -> "the parcel was left at door " + index);
        assertNoFilter(DataType.TIMESTAMP, index -> (index ^ 5) * 1000);
    }

    @Test
    void verificationNoticesAFilterThatWouldHideARow() throws IOException {
        OpenColumn column = OpenColumn.openFile(writeKeys(DataType.TEXT, index -> "key" + index));
        assertThat(column.verifyValues()).isTrue();
        int position = (int) findBits(column).position();
        Arrays.fill(column.input.content(), position, position + 256, (byte) 0);
        assertThat(column.verifyValues()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'key' || i",
                "(-i)::smallint",
                "i::integer",
                "(4294967295 - i)::uinteger",
                "hash(i)",
                "i * 5000000000",
                "(i / 8)::decimal(12, 3)",
                "DATE '2026-01-01' + i::integer",
                "make_timestamp(i)",
                "md5(i::text)::uuid"
            })
    void readsTheFiltersOfDuckDb(String expression) throws Exception {
        OpenColumn present = writeWithDuckDb(expression, 0);
        FlatVector absentValues = writeWithDuckDb(expression, 500).readValues();
        assertThat(present.verifyValues()).isTrue();
        assertThat(LongStream.range(0, 500)
                        .filter(row -> present.mayContain(
                                Objects.requireNonNull(absentValues.getValue(present.type, (int) row)))))
                .hasSizeLessThan(25);
    }

    private OpenColumn writeWithDuckDb(String expression, int firstIndex) throws IOException, SQLException {
        Path path = directory.resolve("duckdb" + firstIndex);
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "COPY (SELECT %s FROM (SELECT %d + range %% 500 AS i FROM range(20000))) TO '%s' (FORMAT parquet)"
                            .formatted(expression, firstIndex, path));
        }
        return OpenColumn.openFile(path);
    }

    private void checkKeys(DataType type, LongFunction<Object> keys) throws IOException, SQLException {
        Path path = writeKeys(type, keys);
        OpenColumn column = OpenColumn.openFile(path);
        assertThat(LongStream.range(0, ROW_COUNT).mapToObj(keys)).allMatch(column::mayContain);
        assertThat(LongStream.range(ROW_COUNT, 2 * ROW_COUNT).mapToObj(keys).filter(column::mayContain))
                .hasSizeLessThan(ROW_COUNT / 100);
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            for (long index = 0; index < ROW_COUNT; index += 1999) {
                try (ResultSet count = statement.executeQuery(
                        "SELECT count(*) FROM read_parquet('%s') WHERE c0 = '%s'".formatted(path, keys.apply(index)))) {
                    assertThat(count.next() && count.getLong(1) == 1).isTrue();
                }
            }
        }
    }

    private void assertNoFilter(DataType type, LongFunction<Object> values) throws IOException {
        assertThat(OpenColumn.openFile(writeKeys(type, values))
                        .rowGroup
                        .chunks()
                        .getFirst()
                        .bloomFilter())
                .isNull();
    }

    private static BloomFilterLocation.Bits findBits(OpenColumn column) {
        return Objects.requireNonNull(column.rowGroup.chunks().getFirst().bloomFilter())
                .findBits(column.input, new ByteWindow());
    }

    private Path writeKeys(DataType type, LongFunction<Object> keys) throws IOException {
        Path path = Files.createTempFile(directory, "keys", ".parquet");
        TestFiles.writeRows(
                path,
                List.of(type),
                LongStream.range(0, ROW_COUNT).mapToObj(keys).map(List::of).toList());
        return path;
    }
}
