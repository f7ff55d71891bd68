package io.nyala.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.hash.DenseCode.RangeDigit;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DenseCodeTest {
    private static final int SIZE = 5;
    private static final int ROW_COUNT = 4;

    @ParameterizedTest
    @ValueSource(longs = {0, -3, Long.MIN_VALUE, Long.MAX_VALUE - 2})
    void encodesExactlyTheValuesOfARange(long base) {
        List<@Nullable Long> values = new ArrayList<>(Collections.singleton(null));
        for (long distance : new long[] {0, 1L << 31, 1L << 32, Long.MIN_VALUE}) {
            LongStream.range(-2, SIZE + 2).forEach(offset -> values.add(base + distance + offset));
        }
        for (boolean isNullable : new boolean[] {false, true}) {
            DenseCode code = new DenseCode(List.of(new RangeDigit(0, SIZE, base, isNullable)));
            for (Long value : values) {
                boolean hasCode =
                        value == null ? isNullable : value - base >= (isNullable ? 1 : 0) && value - base < SIZE;
                ConstantVector constant = ConstantVector.of(DataType.BIGINT, value, ROW_COUNT);
                LongVector flat = (LongVector) constant.toFlat();
                for (Vector column : List.of(
                        constant,
                        flat,
                        flat.withNulls(value == null ? flat.nulls() : new boolean[ROW_COUNT]),
                        new DictionaryVector(constant.value(), new int[ROW_COUNT], ROW_COUNT))) {
                    int[] codes = createEncoder(code).encodeRows(new Vector[] {column}, ROW_COUNT);

                    assertThat(codes != null)
                            .as("whether %s has a code in %s", value, code)
                            .isEqualTo(hasCode);
                    if (codes != null) {
                        assertThat(code.decodeColumns(codes, 0, ROW_COUNT)[0].getValue(DataType.BIGINT, 0))
                                .isEqualTo(value);
                    }
                }
            }
        }
    }

    @Test
    void splitsCodesAtEveryMultipleOfADigitsSize() {
        Random random = new Random(1);
        for (int trial = 0; trial < 20_000; trial++) {
            int size = Math.max(1, (random.nextBoolean() ? random.nextInt() >>> 1 : 1 << 30) >>> random.nextInt(31));
            int lastMultiple = Integer.MAX_VALUE / size * size;
            int[] codes = {0, size - 1, size, lastMultiple - 1, lastMultiple, Integer.MAX_VALUE, random.nextInt() >>> 1
            };
            DenseCode code = new DenseCode(
                    List.of(new RangeDigit(0, Integer.MAX_VALUE / size, 0, false), new RangeDigit(1, size, 0, false)));

            Vector[] columns = code.decodeColumns(codes, 0, codes.length);

            assertThat(((LongVector) columns[0]).values())
                    .isEqualTo(Arrays.stream(codes)
                            .mapToLong(value -> value / size)
                            .toArray());
            assertThat(((LongVector) columns[1]).values())
                    .isEqualTo(Arrays.stream(codes)
                            .mapToLong(value -> value % size)
                            .toArray());
        }
    }

    private static DenseCodeEncoder createEncoder(DenseCode code) {
        return new DenseCodeEncoder(
                code,
                List.of(DataType.BIGINT),
                new MemoryPool(1 << 24)
                        .createSharedReservation("codes", () -> CompletableFuture.completedFuture(null)));
    }
}
