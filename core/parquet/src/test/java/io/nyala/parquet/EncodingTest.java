package io.nyala.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.parquet.encoding.ByteCursor;
import io.nyala.parquet.encoding.ByteSink;
import io.nyala.parquet.encoding.DeltaEncoder;
import io.nyala.parquet.encoding.HybridDecoder;
import io.nyala.parquet.encoding.HybridEncoder;
import io.nyala.parquet.encoding.ValueDecoder;
import io.nyala.parquet.encoding.ValueDecoders;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.vector.LongVector;
import io.nyala.vector.kernel.KernelSwitch;
import io.nyala.vector.kernel.Selection;
import io.nyala.vector.type.DataType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every bit width of the integer encodings, read in ranges that start anywhere in a run. */
class EncodingTest {
    private final Random random = new Random(1);

    @Test
    void hybridRunsSurviveEveryBitWidth() {
        for (int bitWidth = 1; bitWidth <= 31; bitWidth++) {
            long[] values = createRuns(3000, bitWidth);
            ByteSink bytes = new ByteSink();
            HybridEncoder.writeValues(bytes, values, values.length, bitWidth);
            HybridDecoder decoder = new HybridDecoder(createCursor(bytes), bitWidth);
            for (int start = 0, count; start < values.length; start += count) {
                count = Math.min(values.length - start, random.nextInt(200));
                int[] decoded = new int[count];
                decoder.readValues(decoded, count);
                assertThat(Arrays.stream(decoded).asLongStream().toArray())
                        .isEqualTo(Arrays.copyOfRange(values, start, start + count));
            }
        }
    }

    @Test
    void deltasSurviveEveryBitWidth() {
        for (int bitWidth = 1; bitWidth <= 64; bitWidth++) {
            for (Type type : List.of(Type.INT32, Type.INT64)) {
                long[] values = Arrays.stream(createRuns(1 + random.nextInt(3000), bitWidth))
                        .map(value -> type == Type.INT32 ? (int) value : value)
                        .toArray();
                ByteSink bytes = new ByteSink();
                DeltaEncoder.writeValues(bytes, values, values.length, type == Type.INT32);
                ValueDecoder decoder = ValueDecoders.createDecoder(
                        Encoding.DELTA_BINARY_PACKED, type, 0, createCursor(bytes), values.length);
                for (int start = 0, count; start < values.length; start += count) {
                    count = Math.min(values.length - start, random.nextInt(400));
                    assertThat(((LongVector) decoder.readValues(count)).values())
                            .isEqualTo(Arrays.copyOfRange(values, start, start + count));
                }
            }
        }
    }

    /** The decoder starts with 32-bit offsets, and these values leave their range at any row, gradually or by one delta. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void selectedDeltasSurviveTheOverflowOfOffsets(boolean usesSimd) {
        KernelSwitch.forceKernels(usesSimd);
        for (int trial = 0; trial < 1000; trial++) {
            long[] values = new long[1 + random.nextInt(6000)];
            int changeIndex = random.nextInt(values.length);
            long spread = 1L << random.nextInt(1, 33);
            long drift = (random.nextInt(3) - 1L) << random.nextInt(18, 34);
            values[0] = random.nextBoolean() ? random.nextLong() : Long.MAX_VALUE - random.nextInt(1000);
            for (int index = 1; index < values.length; index++) {
                values[index] = values[index - 1]
                        + (index < changeIndex ? random.nextInt(9) : drift + random.nextLong(-spread, spread));
            }
            ByteSink bytes = new ByteSink();
            // As some writers do, this computes the deltas of INT32 with 64 bits.
            DeltaEncoder.writeValues(bytes, values, values.length, false);
            Type type = trial % 3 == 0 ? Type.INT32 : Type.INT64;
            ValueDecoder decoder = ValueDecoders.createDecoder(
                    Encoding.DELTA_BINARY_PACKED, type, 0, createCursor(bytes), values.length);
            for (int start = 0, count; start < values.length; start += count) {
                count = Math.min(values.length - start, 1 + random.nextInt(3000));
                double density = Math.pow(random.nextDouble(1.3), 3);
                int[] rows = IntStream.range(0, count)
                        .filter(_ -> random.nextDouble() < density)
                        .toArray();
                int usedCount = rows.length == 0 ? 0 : rows[rows.length - 1] + 1;
                if (rows.length > 0) {
                    LongVector actual = (LongVector) decoder.readSelection(Selection.ofRows(rows, rows.length));
                    int firstIndex = start;
                    assertThat(Arrays.copyOf(actual.values(), actual.size()))
                            .isEqualTo(IntStream.of(rows)
                                    .mapToLong(row -> values[firstIndex + row])
                                    .map(value -> type == Type.INT32 ? (int) value : value)
                                    .toArray());
                }
                decoder.skipValues(count - usedCount);
            }
        }
    }

    @AfterEach
    void restoreKernels() {
        KernelSwitch.forceKernels(false);
    }

    @Test
    void duckDbReadsOurDeltasAndRunsOfEveryBitWidth(@TempDir Path directory) throws Exception {
        List<DataType> types = new ArrayList<>(Collections.nCopies(64, DataType.BIGINT));
        types.addAll(Collections.nCopies(32, DataType.INTEGER));
        List<List<Object>> rows = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            long[] values = createRuns(17_000, 1 + column % 64);
            for (int row = 0; row < values.length; row++) {
                if (column == 0) {
                    rows.add(new ArrayList<>());
                }
                rows.get(row)
                        .add(
                                row / 300 % 9 == column % 9
                                        ? null
                                        : Long.valueOf(column < 64 ? values[row] : (int) values[row]));
            }
        }
        Path path = directory.resolve("widths.parquet");
        TestFiles.writeRows(path, types, rows);
        ParquetInput input = new MemoryInput(Files.readAllBytes(path));
        List<FileColumn.Supported> columns = TestFiles.getSupportedColumns(FooterParser.readFooter(input));
        assertThat(DuckDbOracle.readRows(path, columns)).isEqualTo(rows);
        RoundTripTest.verifyRandomSelections(input, rows);
    }

    /** Mostly random values of bitWidth bits, with a few long repetitions. */
    private long[] createRuns(int count, int bitWidth) {
        long[] values = new long[count];
        for (int index = 0, length; index < count; index += length) {
            length = random.nextInt(200) == 0 ? random.nextInt(300) : 1;
            Arrays.fill(values, index, Math.min(count, index + length), random.nextLong() >>> (Long.SIZE - bitWidth));
        }
        return values;
    }

    private static ByteCursor createCursor(ByteSink bytes) {
        return new ByteCursor(
                Arrays.copyOf(bytes.getBytes(), bytes.size() + ByteCursor.PADDING_BYTES), 0, bytes.size());
    }
}
