package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.parquet.read.InexactValueException;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dates and timestamps that other writers count differently. */
class CalendarTest {
    private static final String SPARK_MARKER = "org.apache.spark.legacyDateTime";

    @TempDir
    Path directory;

    private record Result(@Nullable Object value, ValueBounds bounds) {}

    @ParameterizedTest
    @CsvSource({
        "org.apache.spark.legacyDateTime,'',-719164,0001-01-01",
        "org.apache.spark.legacyDateTime,'',-141428,1582-10-04",
        "org.apache.spark.legacyDateTime,'',-141427,1582-10-15",
        "org.apache.spark.version,2.4.8,-171300,1500-12-21",
        "org.apache.spark.version,3.5.1,-171300,1500-12-31",
        "writer.date.proleptic,false,-171300,1500-12-21",
        "writer.date.proleptic,true,-171300,1500-12-31"
    })
    void rebasesMarkedDatesAndTheirBounds(String key, String marker, long storedDay, LocalDate expected)
            throws IOException {
        Result result = readValue(DataType.DATE, storedDay, addKeys(Map.of(key, marker)), true);
        assertThat(result.value()).isEqualTo(expected.toEpochDay());
        assertThat(result.bounds().minimum()).isEqualTo(expected.toEpochDay());
        assertThat(result.bounds().maximum()).isEqualTo(expected.toEpochDay());
    }

    @Test
    void rebasesTimestampsInTheWritersZone() throws IOException {
        // Midnight of the Julian 0001-01-01 at -08:00. The zone's local mean time is -07:52:58.
        long storedMicros = (-719_164 * 86_400L + 8 * 3600) * 1_000_000 + 7;
        Consumer<FileMetaData> markers =
                addKeys(Map.of(SPARK_MARKER, "", "org.apache.spark.timeZone", "America/Los_Angeles"));
        Result result = readValue(DataType.TIMESTAMPTZ, storedMicros, markers, true);
        assertThat(result.value())
                .isEqualTo(Instant.parse("0001-01-01T07:52:58Z").getEpochSecond() * 1_000_000 + 7);
        assertThat(result.bounds().maximum()).isNull();
        assertThat(readValue(DataType.TIMESTAMPTZ, 7, markers, true).bounds().maximum())
                .isEqualTo(7L);
        assertThat(readValue(DataType.TIMESTAMP, storedMicros, markers, true).value())
                .isEqualTo(storedMicros);
    }

    @Test
    void refusesToLoadAJulianLeapDay() throws IOException {
        long storedDay = LocalDate.of(1500, 3, 10).toEpochDay();
        Consumer<FileMetaData> marker = addKeys(Map.of(SPARK_MARKER, ""));
        assertThatThrownBy(() -> readValue(DataType.DATE, storedDay, marker, true))
                .hasMessageContaining("column \"c\": the Julian date 1500-02-29");
        assertThat(readValue(DataType.DATE, storedDay, marker, false).value())
                .isEqualTo(LocalDate.of(1500, 3, 1).toEpochDay());
    }

    @Test
    void refusesToLoadNanoseconds() throws IOException {
        Consumer<FileMetaData> nanosecondUnit = metadata ->
                metadata.getSchema().get(1).getLogicalType().getTIMESTAMP().setUnit(TimeUnit.NANOS(new NanoSeconds()));
        assertThat(readValue(DataType.TIMESTAMP, -2000, nanosecondUnit, true).value())
                .isEqualTo(-2L);
        assertThat(readValue(DataType.TIMESTAMP, 2001, nanosecondUnit, false).value())
                .isEqualTo(2L);
        assertThatThrownBy(() -> readValue(DataType.TIMESTAMP, 2001, nanosecondUnit, true))
                .isInstanceOf(InexactValueException.class);
    }

    private static Consumer<FileMetaData> addKeys(Map<String, String> values) {
        return metadata ->
                values.forEach((key, value) -> metadata.addToKey_value_metadata(new KeyValue(key).setValue(value)));
    }

    private Result readValue(DataType type, long storedValue, Consumer<FileMetaData> footerEdit, boolean isExact)
            throws IOException {
        Path path = directory.resolve("file");
        Files.deleteIfExists(path);
        try (BatchFileWriter writer = new BatchFileWriter(path, List.of("c"), List.of(type))) {
            writer.writeBatch(Batch.fromRows(List.of(type), List.of(List.<Object>of(storedValue))));
            writer.finishFile();
        }
        MemoryInput input = new MemoryInput(editFooter(Files.readAllBytes(path), footerEdit));
        ParquetFooter footer = FooterParser.readFooter(input);
        ColumnReader reader = new ColumnReader(
                (FileColumn.Supported) footer.schema().columns().getFirst(), type, isExact);
        reader.openRowGroup(input, footer.rowGroups().getFirst(), true);
        return new Result(
                reader.readRows(0, new int[] {0}, 1).getValue(type, 0),
                reader.getBounds(footer.rowGroups().getFirst()));
    }

    private static byte[] editFooter(byte[] content, Consumer<FileMetaData> footerEdit) throws IOException {
        ByteBuffer tail = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
        int footerStart = content.length - 8 - tail.getInt(content.length - 8);
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(content, footerStart, content.length));
        footerEdit.accept(metadata);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(content, 0, footerStart);
        Util.writeFileMetaData(metadata, output);
        tail.putInt(content.length - 8, output.size() - footerStart);
        output.write(content, content.length - 8, 8);
        return output.toByteArray();
    }
}
