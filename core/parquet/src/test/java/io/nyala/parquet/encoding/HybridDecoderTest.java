package io.nyala.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.RowBitmaps;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Decodes random mixes of repeated and bit-packed runs in steps of random lengths. */
class HybridDecoderTest {
    private final Random random = new Random(1);

    @Test
    void returnsTheEncodedValuesAndTheirMatches() {
        for (int trial = 0; trial < 1500; trial++) {
            int bitWidth = random.nextInt(random.nextBoolean() ? 4 : 32);
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            int[] values = IntStream.range(0, 200)
                    .flatMap(_ -> IntStream.of(writeRun(bitWidth, output)))
                    .toArray();
            byte[] bytes = Arrays.copyOf(output.toByteArray(), output.size() + ByteCursor.PADDING_BYTES);
            HybridDecoder decoder = new HybridDecoder(new ByteCursor(bytes, 0, output.size()), bitWidth);
            for (int start = 0; start < values.length; ) {
                int[] expected =
                        Arrays.copyOfRange(values, start, Math.min(values.length, start + 1 + random.nextInt(700)));
                checkStep(decoder, expected);
                start += expected.length;
            }
        }
    }

    private void checkStep(HybridDecoder decoder, int[] expected) {
        if (random.nextBoolean()) {
            int[] actual = new int[expected.length];
            decoder.readValues(actual, actual.length);
            assertThat(actual).isEqualTo(expected);
            return;
        }
        int value = expected[random.nextInt(expected.length)];
        BitSet expectedBits = new BitSet();
        IntStream.range(0, expected.length)
                .filter(index -> expected[index] == value)
                .forEach(expectedBits::set);
        long[] bits = random.longs(RowBitmaps.getWordCount(expected.length)).toArray();
        decoder.readMatches(value, bits, expected.length);
        assertThat(BitSet.valueOf(bits)).isEqualTo(expectedBits);
    }

    /** Returns the values of the run. */
    private int[] writeRun(int bitWidth, ByteArrayOutputStream output) {
        boolean isPacked = random.nextInt(4) == 0;
        int length = 1 + random.nextInt(random.nextInt(5) == 0 && !isPacked ? 300 : 20);
        int header = 2 * length + (isPacked ? 1 : 0);
        output.writeBytes(
                header < 128 ? new byte[] {(byte) header} : new byte[] {(byte) (header | 128), (byte) (header >> 7)});
        int[] stored = random.longs(isPacked ? 8L * length : 1, 0, 1L << bitWidth)
                .mapToInt(Math::toIntExact)
                .toArray();
        BitSet bits = new BitSet();
        for (int bit = 0; bit < stored.length * bitWidth; bit++) {
            bits.set(bit, ((stored[bit / bitWidth] >> (bit % bitWidth)) & 1) != 0);
        }
        output.writeBytes(Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(stored.length * bitWidth, 8)));
        return isPacked
                ? stored
                : IntStream.generate(() -> stored[0]).limit(length).toArray();
    }
}
