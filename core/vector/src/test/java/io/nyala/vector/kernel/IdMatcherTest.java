package io.nyala.vector.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.RowBitmaps;
import java.util.BitSet;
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
            assertThat(matcher.matchPackedIds(bytes, 3, firstIndex, count, bits, firstRow))
                    .isTrue();
            assertThat(BitSet.valueOf(bits).stream().toArray())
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
            assertThat(matcher.matchPackedIds(bytes, 0, 0, index, bits, 0)).isTrue();
            assertThat(bits[0]).isEqualTo((1L << index) - 1);
            assertThat(matcher.matchPackedIds(bytes, 0, 0, 16, new long[2], 0)).isFalse();
        });
    }
}
