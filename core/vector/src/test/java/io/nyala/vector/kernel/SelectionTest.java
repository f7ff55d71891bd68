package io.nyala.vector.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.ArrayPool;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowBitmaps;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SelectionTest {
    private final Random random = new Random(1);

    @Test
    void narrowsByRowsAndBitmapsInAnyOrder() {
        Selection selection = new Selection();
        Selection passed = new Selection();
        for (int trial = 0; trial < 5000; trial++) {
            int rowCount = 1 + random.nextInt(400);
            int[] expected = IntStream.range(0, rowCount).toArray();
            selection.selectAll(rowCount);
            while (expected.length > 0) {
                expected = narrowSelection(selection, passed, expected);
                assertThat(selection.getSize()).isEqualTo(expected.length);
                if (expected.length > 0 && random.nextBoolean()) {
                    assertThat(selection.getFirstRow()).isEqualTo(expected[0]);
                    LongVector rows =
                            new LongVector(LongStream.range(0, rowCount).toArray(), null, rowCount);
                    LongVector values = (LongVector) selection.selectValues(rows, ArrayPool.UNPOOLED);
                    assertThat(Arrays.copyOf(values.values(), values.size()))
                            .isEqualTo(IntStream.of(expected).asLongStream().toArray());
                    assertThat(Arrays.copyOf(selection.getRows(), expected.length))
                            .isEqualTo(expected);
                }
            }
        }
    }

    @Test
    void extractsTheBitsOfAMask() {
        for (int trial = 0; trial < 5000; trial++) {
            int rowCount = 1 + random.nextInt(400);
            int[] maskRows = chooseRows(rowCount);
            int[] rows = chooseRows(rowCount);
            long[] actual = new long[RowBitmaps.getWordCount(maskRows.length)];
            RowBitmaps.extractBits(createBits(rowCount, rows), createBits(rowCount, maskRows), rowCount, actual);
            assertThat(actual)
                    .isEqualTo(KernelComparison.createBits(
                            maskRows.length, index -> Arrays.binarySearch(rows, maskRows[index]) >= 0));
        }
    }

    private int[] narrowSelection(Selection selection, Selection passed, int[] rows) {
        int[] indexes = chooseRows(rows.length);
        int[] keptRows = IntStream.of(indexes).map(index -> rows[index]).toArray();
        int form = random.nextInt(3);
        if (form == 0) {
            selection.retainBits(createBits(selection.getRowCount(), keptRows));
            return keptRows;
        } else if (form == 1) {
            long[] bits = passed.prepareBits(rows.length);
            Arrays.fill(bits, -1);
            System.arraycopy(createBits(rows.length, indexes), 0, bits, 0, Math.ceilDiv(rows.length, Long.SIZE));
            passed.acceptBits(rows.length);
        } else {
            System.arraycopy(indexes, 0, passed.prepareRows(indexes.length), 0, indexes.length);
            passed.acceptRows(rows.length, indexes.length);
        }
        selection.retainIndexes(passed);
        return keptRows;
    }

    private int[] chooseRows(int rowCount) {
        double density = random.nextDouble(1.3);
        return IntStream.range(0, rowCount)
                .filter(_ -> random.nextDouble() < density)
                .toArray();
    }

    private static long[] createBits(int rowCount, int[] rows) {
        return KernelComparison.createBits(rowCount, row -> Arrays.binarySearch(rows, row) >= 0);
    }
}
