package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.encoding.ByteCursor;
import io.nyala.parquet.encoding.ByteSink;
import io.nyala.parquet.encoding.DeltaEncoder;
import io.nyala.parquet.encoding.ValueDecoders;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.Batch;
import io.nyala.vector.ListVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules of the format that no file of another writer exercises. */
class SpecificationTest {
    private static final int TAIL_BYTES = 8;

    @TempDir
    Path directory;

    private byte[] pages;
    private FileMetaData footer;

    @Test
    void localTimesAlsoHaveTheLegacyAnnotations() throws IOException {
        writeColumn(DataType.TIME, 1L);
        assertThat(footer.getSchema().getLast().getConverted_type()).isEqualTo(ConvertedType.TIME_MICROS);
        writeColumn(DataType.TIMESTAMP, 1L);
        assertThat(footer.getSchema().getLast().getConverted_type()).isEqualTo(ConvertedType.TIMESTAMP_MICROS);
        assertThat(TestFiles.getSupportedColumns(parseFooter(encodeFooter())))
                .extracting(FileColumn.Supported::getType)
                .containsExactly(DataType.TIMESTAMP);
    }

    @Test
    void boundsInAnUnknownOrderAreIgnored() throws IOException {
        writeColumn(DataType.BIGINT, 1L, 5L);
        byte[] bytes = encodeFooter();
        assertThat(readBounds(bytes).maximum()).isEqualTo(5L);

        // The footer ends with the one column order: the header of union field 1, and three stop bytes.
        assertThat(bytes[bytes.length - 4]).isEqualTo((byte) 0x1C);
        bytes[bytes.length - 4] = (byte) 0xFC;

        assertThat(readBounds(bytes).maximum()).isNull();
    }

    @Test
    void legacyBoundsCountOnlyForSignedNumbers() throws IOException {
        writeColumn(DataType.BIGINT, -1L, 5L);
        assertThat(readLegacyBounds()).isEqualTo(new ValueBounds(-1L, 5L, false, true));
        writeColumn(DataType.BIGINT, -1L, 5L);
        footer.getSchema().getLast().setConverted_type(ConvertedType.UINT_64);
        assertThat(readLegacyBounds()).isEqualTo(new ValueBounds(null, null, false, true));
        writeColumn(DataType.TEXT, "a", "ü");
        assertThat(readLegacyBounds()).isEqualTo(new ValueBounds(null, null, false, true));
    }

    @Test
    void floatBoundsCoverBothZerosAndAreOmittedBesideNaN() throws IOException {
        writeColumn(DataType.DOUBLE, 0.0);
        assertThat(getStatistics().getMin_value()).containsExactly(0, 0, 0, 0, 0, 0, 0, 0x80);
        writeColumn(DataType.DOUBLE, -0.0);
        assertThat(getStatistics().getMax_value()).containsOnly(0);
        writeColumn(DataType.DOUBLE, 1.0, Double.NaN);
        assertThat(getStatistics().isSetMin_value() || getStatistics().isSetMax_value())
                .isFalse();
    }

    /** The writer needs gigabytes for such a row group, so this test repeats the page of one long array. */
    @Test
    void readsAnOwnRowGroupWhoseLongArraysAreAdjacent() throws IOException {
        int elementCount = 1 << 20;
        int addedRowCount = 33;
        List<Object> values = new ArrayList<>(Collections.nCopies(30_000, List.of()));
        values.addFirst(Collections.nCopies(elementCount, true));
        writeColumn(DataType.ofArray(DataType.BOOLEAN), values.toArray());
        RowGroup rowGroup = footer.getRow_groups().getFirst();
        ColumnMetaData chunk = rowGroup.getColumns().getFirst().getMeta_data();
        int start = (int) chunk.getData_page_offset();
        ByteArrayInputStream remainder = new ByteArrayInputStream(pages, start, pages.length - start);
        remainder.skipNBytes(Util.readPageHeader(remainder).getCompressed_page_size());
        int pageBytes = pages.length - start - remainder.available();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(pages, 0, start);
        for (int count = 0; count < addedRowCount; count++) {
            output.write(pages, start, pageBytes);
        }
        output.write(pages, start, pages.length - start);
        pages = output.toByteArray();
        rowGroup.setNum_rows(rowGroup.getNum_rows() + addedRowCount);
        chunk.setNum_values(chunk.getNum_values() + (long) addedRowCount * elementCount)
                .setTotal_compressed_size(chunk.getTotal_compressed_size() + (long) addedRowCount * pageBytes);

        MemoryInput input = createInput(encodeFooter());
        ParquetFooter parsed = FooterParser.readFooter(input);
        FileColumn.Supported column = TestFiles.getSupportedColumns(parsed).getFirst();
        BatchFileReader reader =
                new BatchFileReader(input, parsed.rowGroups(), List.of(new ColumnReader(column, column.getType())));
        long readElementCount = 0;
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            readElementCount += Arrays.stream(((ListVector) batch.getColumn(0).toFlat()).lengths(), 0, batch.rowCount())
                    .sum();
        }
        assertThat(readElementCount).isEqualTo((addedRowCount + 1L) * elementCount);
    }

    @Test
    void deltaEncodedValueOfAnotherLengthThanItsFixedTypeIsRefused() {
        ByteSink page = new ByteSink();
        DeltaEncoder.writeValues(page, new long[] {0}, 1, true);
        DeltaEncoder.writeValues(page, new long[] {3}, 1, true);
        page.writeBytes(new byte[3], 0, 3);
        ByteCursor input =
                new ByteCursor(Arrays.copyOf(page.getBytes(), page.size() + ByteCursor.PADDING_BYTES), 0, page.size());
        assertThatThrownBy(() ->
                        ValueDecoders.createDecoder(Encoding.DELTA_BYTE_ARRAY, Type.FIXED_LEN_BYTE_ARRAY, 16, input, 1))
                .isInstanceOf(ParquetFormatException.class);
    }

    /** Sets pages and footer to the parts of a new file. */
    private void writeColumn(DataType type, Object... values) throws IOException {
        Path path = directory.resolve("column.parquet");
        TestFiles.writeRows(path, List.of(type), Stream.of(values).map(List::of).toList());
        byte[] file = Files.readAllBytes(path);
        int footerBytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - TAIL_BYTES);
        pages = Arrays.copyOf(file, file.length - TAIL_BYTES - footerBytes);
        footer = Util.readFileMetaData(new ByteArrayInputStream(file, pages.length, footerBytes));
    }

    private Statistics getStatistics() {
        return footer.getRow_groups()
                .getFirst()
                .getColumns()
                .getFirst()
                .getMeta_data()
                .getStatistics();
    }

    private ValueBounds readLegacyBounds() throws IOException {
        Statistics statistics = getStatistics();
        statistics.setMin(statistics.getMin_value()).setMax(statistics.getMax_value());
        statistics.unsetMin_value();
        statistics.unsetMax_value();
        footer.unsetColumn_orders();
        return readBounds(encodeFooter());
    }

    private byte[] encodeFooter() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, output);
        return output.toByteArray();
    }

    private ParquetFooter parseFooter(byte[] footerBytes) {
        return FooterParser.readFooter(createInput(footerBytes));
    }

    private MemoryInput createInput(byte[] footerBytes) {
        return new MemoryInput(ByteBuffer.allocate(pages.length + footerBytes.length + TAIL_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(pages)
                .put(footerBytes)
                .putInt(footerBytes.length)
                .put("PAR1".getBytes(StandardCharsets.US_ASCII))
                .array());
    }

    private ValueBounds readBounds(byte[] footerBytes) {
        ParquetFooter parsed = parseFooter(footerBytes);
        FileColumn.Supported column = TestFiles.getSupportedColumns(parsed).getFirst();
        return new ColumnReader(column, column.getType())
                .getBounds(parsed.rowGroups().getFirst());
    }
}
