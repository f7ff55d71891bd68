package io.nyala.vector.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCodecTest {
    private static final List<DataType> TYPES = List.of(
            DataType.BIGINT,
            DataType.DOUBLE,
            DataType.ofNumeric(38, 1),
            DataType.TEXT,
            DataType.ofArray(DataType.BIGINT),
            DataType.ofMap(
                    DataType.TEXT, DataType.ofStruct(List.of("counts"), List.of(DataType.ofArray(DataType.BIGINT)))));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 9, 13, 14, 17, 32, 55, 56, 63})
    void keepsEveryValueInEveryEncoding(int bitCount) {
        Random random = new Random(bitCount);
        for (int rowCount : new int[] {0, 1, 9, 128, 503}) {
            Batch flatBatch = createBatch(rowCount, bitCount, random);
            assertRoundTrip(flatBatch);
            if (rowCount > 0) {
                int[] ids = random.ints(300, 0, rowCount).toArray();
                assertRoundTrip(
                        wrapColumns(flatBatch, ids.length, column -> new DictionaryVector(column, ids, ids.length)));
                assertRoundTrip(wrapColumns(flatBatch, 5, column -> new ConstantVector(column, 5)));
            }
        }
    }

    @Test
    void sendsNarrowIntegersAndOnlyReferencedStrings() {
        long[] values =
                LongStream.range(0, 1000).map(row -> Long.MAX_VALUE - row % 200).toArray();
        BytesVector strings = new BytesVector(new byte[1 << 20], new int[] {0, 100}, new int[] {100, 500_000}, null, 2);
        Vector[] columns = {new LongVector(values, null, 1000), new DictionaryVector(strings, new int[1000], 1000)};
        assertThat(BatchCodec.encodeBatch(new Batch(columns, 1000)).size()).isLessThan(1200);
    }

    @Test
    void keepsIntegersWithCommonDivisorsAndAscendingRuns() {
        Random random = new Random(1);
        for (int trial = 0; trial < 5000; trial++) {
            long[] values = new long[1 + random.nextInt(400)];
            long base = random.nextLong() >> random.nextInt(Long.SIZE);
            long divisor = (random.nextLong() >>> random.nextInt(Long.SIZE)) << random.nextInt(4);
            int codeShift = 1 + random.nextInt(Long.SIZE - 1);
            boolean isCumulative = random.nextBoolean();
            for (int row = 0; row < values.length; row++) {
                values[row] = base + divisor * (random.nextLong() >>> codeShift) + (random.nextInt(300) == 0 ? 1 : 0);
                base = isCumulative ? values[row] : base;
            }
            Batch decoded = BatchCodec.decodeBatch(encodeIntegers(values));
            assertThat(((LongVector) decoded.getColumn(0)).values()).isEqualTo(values);
        }
    }

    @Test
    void storesStridesAndDivisorsOncePerBlock() {
        assertThat(encodeIntegers(LongStream.range(0, 1024)
                                .map(row -> 5_000_000 + 48 * row)
                                .toArray())
                        .size())
                .isLessThan(64);
        assertThat(encodeIntegers(new Random(1)
                                .longs(1024, 0, 256)
                                .map(second -> second * 1_000_000)
                                .toArray())
                        .size())
                .isLessThan(1024 + 100);
    }

    @Test
    void reportsTruncatedInputAsCorrupt() {
        ByteString bytes = BatchCodec.encodeBatch(createBatch(20, 20, new Random(1)));
        for (int length = 0; length < bytes.size(); length++) {
            ByteString prefix = bytes.substring(0, length);
            assertThatThrownBy(() -> BatchCodec.decodeBatch(prefix))
                    .isInstanceOfSatisfying(
                            NyalaException.class,
                            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED));
        }
    }

    private static ByteString encodeIntegers(long[] values) {
        return BatchCodec.encodeBatch(
                new Batch(new Vector[] {new LongVector(values, null, values.length)}, values.length));
    }

    private static Batch createBatch(int rowCount, int bitCount, Random random) {
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            long value = (random.nextLong() >> (63 - bitCount)) * Integer.signum(bitCount);
            BigDecimal number = new BigDecimal(BigInteger.valueOf(value).shiftLeft(40), 1);
            List<Object> map =
                    List.of(Arrays.asList("a", null), List.of("b", List.of(Collections.nCopies(row % 4, value))));
            List<Object> values =
                    Arrays.asList(value, value / 3.0, number, "é" + value, Arrays.asList(value, null), map);
            values.replaceAll(field -> random.nextInt(10) == 0 ? null : field);
            rows.add(values);
        }
        return Batch.fromRows(TYPES, rows);
    }

    private static Batch wrapColumns(Batch batch, int rowCount, Function<FlatVector, Vector> wrapper) {
        return new Batch(
                Arrays.stream(batch.columns()).map(Vector::toFlat).map(wrapper).toArray(Vector[]::new), rowCount);
    }

    private static void assertRoundTrip(Batch batch) {
        Batch decodedBatch = BatchCodec.decodeBatch(BatchCodec.encodeBatch(batch));
        assertThat(decodedBatch.rowCount()).isEqualTo(batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            assertThat(decodedBatch.getRow(TYPES, row)).isEqualTo(batch.getRow(TYPES, row));
        }
    }
}
