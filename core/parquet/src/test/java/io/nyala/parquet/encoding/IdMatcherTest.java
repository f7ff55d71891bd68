package io.nyala.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.vector.RowBitmaps;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IdMatcherTest {
    static IntStream listBitWidths() {
        return IntStream.rangeClosed(1, IdMatcher.MAX_BIT_WIDTH);
    }

    @ParameterizedTest
    @MethodSource("listBitWidths")
    void matchesUnpackedIdsAtAnyAlignment(int bitWidth) {
        Random random = new Random(bitWidth);
        byte[] bytes = new byte[1024];
        random.nextBytes(bytes);
        byte[] entryFlags = new byte[1 << bitWidth];
        IntStream.range(0, entryFlags.length).forEach(id -> entryFlags[id] = (byte) (id < 2 ? id : random.nextInt(2)));
        IdMatcher matcher = new IdMatcher(entryFlags, entryFlags.length, bitWidth);
        for (int count = 1; count < 300; count++) {
            int firstIndex = random.nextInt(20);
            int firstRow = random.nextInt(70);
            int rowCount = firstRow + count;
            long[] bits = new long[RowBitmaps.getWordCount(rowCount)];
            matcher.matchPackedIds(bytes, 3, firstIndex, count, bits, firstRow);
            int selectedCount = RowBitmaps.intersectBits(bits, bits, rowCount);
            int[] selectedRows = new int[selectedCount + RowBitmaps.SPARE_ROW_COUNT];
            RowBitmaps.selectRows(bits, rowCount, selectedRows);
            assertThat(Arrays.copyOf(selectedRows, selectedCount))
                    .isEqualTo(IntStream.range(firstRow, rowCount)
                            .filter(row ->
                                    entryFlags[BitUnpacker.unpackValue(bytes, 3, bitWidth, firstIndex + row - firstRow)]
                                            == 1)
                            .toArray());
        }
    }

    @ParameterizedTest
    @MethodSource("listBitWidths")
    void rejectsIdBeyondDictionaryExceptInPadding(int bitWidth) {
        IdMatcher matcher = new IdMatcher(new byte[] {1, 1}, 1, bitWidth);
        IntStream.range(0, 16).forEach(index -> {
            byte[] bytes = new byte[64];
            bytes[index * bitWidth / 8] = (byte) (1 << (index * bitWidth % 8));
            long[] bits = new long[2];
            matcher.matchPackedIds(bytes, 0, 0, index, bits, 0);
            assertThat(bits[0]).isEqualTo((1L << index) - 1);
            assertThatThrownBy(() -> matcher.matchPackedIds(bytes, 0, 0, 16, new long[2], 0))
                    .hasMessageContaining("exceeds the dictionary");
        });
    }
}
