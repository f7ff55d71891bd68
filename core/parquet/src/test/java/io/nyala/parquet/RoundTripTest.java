package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundTripTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0,1,0", "1,1,0", "5000,3,1", "40000,1000000,0", "40000,1000000,0.3", "40000,700,0.001", "140000,9,0.5"
    })
    void readsWhatWasWritten(int rowCount, int distinctCount, double nullFraction) throws IOException {
        Path path = directory.resolve("file.parquet");
        List<List<Object>> rows = RandomValues.createRows(rowCount, distinctCount, nullFraction);
        WrittenFile written = TestFiles.writeRows(path, RandomValues.TYPES, rows);

        CRC32C checksum = new CRC32C();
        checksum.update(Files.readAllBytes(path));
        assertThat(written).isEqualTo(new WrittenFile(Files.size(path), rowCount, (int) checksum.getValue()));
        try (ChannelInput input = new ChannelInput(path)) {
            assertThat(TestFiles.readRows(input)).isEqualTo(rows);
            verifyRandomSelections(input, rows);
        }
    }

    @Test
    void widensValuesToTheTableType() throws IOException {
        Path path = directory.resolve("file.parquet");
        DataType small = DataType.ofNumeric(5, 2);
        BigDecimal number = new BigDecimal("-123.45");
        TestFiles.writeRows(
                path,
                List.of(DataType.INTEGER, DataType.INTEGER, DataType.BIGINT, small, small, small, DataType.TEXT),
                List.of(List.of(-7L, 8L, Long.MIN_VALUE, number, number, number, "a  ")));

        List<DataType> wideTypes = List.of(
                DataType.DOUBLE,
                DataType.ofNumeric(12, 2),
                DataType.ofNumeric(22, 3),
                DataType.ofNumeric(10, 4),
                DataType.ofNumeric(38, 30),
                DataType.NUMERIC,
                DataType.ofLength(TypeKind.CHAR, 3));
        MemoryInput input = new MemoryInput(Files.readAllBytes(path));
        assertThat(TestFiles.readRows(input, wideTypes))
                .containsExactly(List.of(
                        -7.0,
                        new BigDecimal("8.00"),
                        new BigDecimal("-9223372036854775808.000"),
                        number.setScale(4),
                        number.setScale(30),
                        number,
                        "a"));
        assertThatThrownBy(() -> TestFiles.readRows(input, List.of(DataType.SMALLINT)))
                .hasMessage("column \"c0\" has type integer in the file, which type smallint cannot hold exactly");
    }

    @Test
    void longValuesGetSmallPagesAndSmallBatches() throws IOException {
        Path path = directory.resolve("file.parquet");
        List<List<Object>> rows = IntStream.range(0, 300)
                .mapToObj(row -> List.<Object>of(row + "x".repeat(100_000)))
                .toList();
        TestFiles.writeRows(path, List.of(DataType.TEXT), rows);

        MemoryInput input = new MemoryInput(Files.readAllBytes(path));
        ParquetFooter footer = FooterParser.readFooter(input);
        ColumnReader reader =
                new ColumnReader(TestFiles.getSupportedColumns(footer).getFirst(), DataType.TEXT);
        assertThat(reader.readPageBounds(input, footer.rowGroups().getFirst())).hasSize(4);
        assertThat(reader.getMaxBatchRowCount(footer.rowGroups().getFirst())).isEqualTo(16);
        assertThat(TestFiles.readRows(input)).isEqualTo(rows);
    }

    /** Reads windows of random size and density, with gaps, as a filtered scan does. */
    static void verifyRandomSelections(ParquetInput input, List<List<Object>> rows) {
        ParquetFooter footer = FooterParser.readFooter(input);
        List<FileColumn.Supported> columns = TestFiles.getSupportedColumns(footer);
        Random random = new Random(1);
        for (int index = 0; index < columns.size(); index++) {
            int columnIndex = index;
            verifyColumnAndFields(
                    input,
                    columns.get(index),
                    rows.stream().map(row -> row.get(columnIndex)).toList(),
                    random);
        }
    }

    private static void verifyColumnAndFields(
            ParquetInput input, FileColumn.Supported column, List<Object> values, Random random) {
        DataType type = column.getType();
        verifySelections(input, column, values, random);
        DataType structType = type.findInnerStruct();
        if (structType != null) {
            for (String name : Stream.concat(structType.fieldNames().stream(), Stream.of("absent field"))
                    .toList()) {
                verifyColumnAndFields(
                        input,
                        column.selectField(name),
                        values.stream()
                                .map(value -> selectField(value, type, name))
                                .toList(),
                        random);
            }
        }
    }

    private static Object selectField(Object value, DataType type, String name) {
        if (!(value instanceof List<?> items)) {
            return null;
        }
        return switch (type.kind()) {
            case ARRAY ->
                items.stream()
                        .map(item -> selectField(item, type.getElementType(), name))
                        .toList();
            case MAP ->
                items.stream()
                        .map(item -> (List<?>) item)
                        .map(entry -> Arrays.asList(
                                entry.getFirst(), selectField(entry.getLast(), type.getValueType(), name)))
                        .toList();
            default ->
                type.fieldNames().contains(name) ? items.get(type.fieldNames().indexOf(name)) : null;
        };
    }

    private static void verifySelections(
            ParquetInput input, FileColumn.Supported column, List<Object> values, Random random) {
        DataType type = column.getType();
        ColumnReader reader = new ColumnReader(column, type);
        int groupStart = 0;
        for (RowGroup rowGroup : FooterParser.readFooter(input).rowGroups()) {
            reader.openRowGroup(input, rowGroup, false);
            for (int firstRow = 0; firstRow < rowGroup.rowCount(); ) {
                int rowCount = Math.min(rowGroup.rowCount() - firstRow, 1 << random.nextInt(15));
                double density = Math.pow(random.nextDouble() * 1.2, 4);
                int[] selectedRows = IntStream.range(0, rowCount)
                        .filter(_ -> random.nextDouble() < density)
                        .toArray();
                Vector vector =
                        selectedRows.length == 0 ? null : reader.readRows(firstRow, selectedRows, selectedRows.length);
                for (int index = 0; index < selectedRows.length; index++) {
                    assertThat(vector.getValue(type, index))
                            .isEqualTo(values.get(groupStart + firstRow + selectedRows[index]));
                }
                firstRow += rowCount;
            }
            groupStart += rowGroup.rowCount();
        }
    }
}
