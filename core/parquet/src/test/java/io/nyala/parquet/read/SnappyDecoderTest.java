package io.nyala.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.read.PageDecompressor.Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

/** Compares the decoder with the native library. */
class SnappyDecoderTest {
    private static final int GUARD_BYTES = 40;

    @Test
    void decodesWhatTheNativeLibraryEncodes() throws IOException {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            byte[] page = createPage(random.nextInt(trial % 100 == 0 ? 300_000 : 2000), random);
            assertThat(decodeBlock(Snappy.compress(page), page.length)).isEqualTo(page);
        }
    }

    @Test
    void agreesWithTheNativeLibraryOnDamagedBlocks() throws IOException {
        Random random = new Random(2);
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] page = createPage(200 + random.nextInt(300), random);
            byte[] block = Snappy.compress(page);
            block[2 + random.nextInt(block.length - 2)] = (byte) random.nextInt();
            byte[] expectedPage = Snappy.isValidCompressedBuffer(block) ? Snappy.uncompress(block) : new byte[0];
            assertThat(decodeBlock(block, page.length)).isEqualTo(expectedPage);
        }
    }

    @Test
    void decodesCopiesWithFourByteOffsets() {
        byte[] block = {7, 1 << 2, 'a', 'b', (4 << 2) | 3, 2, 0, 0, 0};
        assertThat(new String(decodeBlock(block, 7), StandardCharsets.US_ASCII)).isEqualTo("abababa");
    }

    @Test
    void decodesLongAndDamagedBlocksInSteps() throws IOException {
        Random random = new Random(3);
        for (int trial = 0; trial < 1500; trial++) {
            byte[] page = createPage(1 + random.nextInt(70_000), random);
            byte[] block = Snappy.compress(page);
            if (trial % 3 > 0) {
                block[random.nextInt(block.length)] = (byte) random.nextInt();
            }
            boolean isValid = Snappy.isValidCompressedBuffer(block) && Snappy.uncompressedLength(block) == page.length;
            assertThat(decodeInSteps(block, page.length, random))
                    .isEqualTo(isValid ? Snappy.uncompress(block) : new byte[0]);
        }
    }

    /** Copies each part as soon as the decoder reports it. Returns no bytes if block is refused. */
    private static byte[] decodeInSteps(byte[] block, int length, Random random) {
        byte[] target = new byte[GUARD_BYTES + length];
        byte[] page = new byte[length];
        try {
            SnappyDecoder decoder = new SnappyDecoder(
                    new Range(block, 0, block.length), new Range(target, GUARD_BYTES, length), random.nextBoolean());
            for (int start = GUARD_BYTES; start < target.length; ) {
                int end = decoder.decodeUpTo(Math.min(target.length, start + 1 + random.nextInt(9000)));
                System.arraycopy(target, start, page, start - GUARD_BYTES, end - start);
                start = end;
            }
        } catch (ParquetFormatException _) {
            return new byte[0];
        }
        return page;
    }

    /** Returns no bytes if block is refused. Checks that the bytes around the target are untouched. */
    private static byte[] decodeBlock(byte[] block, int length) {
        byte[] target = new byte[length + 2 * GUARD_BYTES];
        int decodedLength;
        try {
            decodedLength = SnappyDecoder.decodeBlock(
                    new Range(block, 0, block.length), new Range(target, GUARD_BYTES, length));
        } catch (ParquetFormatException _) {
            decodedLength = -1;
        }
        assertThat(Arrays.copyOf(target, GUARD_BYTES)).isEqualTo(new byte[GUARD_BYTES]);
        assertThat(Arrays.copyOfRange(target, GUARD_BYTES + length, target.length))
                .isEqualTo(new byte[GUARD_BYTES]);
        return decodedLength == length ? Arrays.copyOfRange(target, GUARD_BYTES, GUARD_BYTES + length) : new byte[0];
    }

    /** Mixes small and ascending numbers, noise, and repetitions with short and long periods. */
    private static byte[] createPage(int length, Random random) {
        ByteBuffer page = ByteBuffer.allocate(length + 400).order(ByteOrder.LITTLE_ENDIAN);
        page.put((byte) 1);
        while (page.position() < length) {
            int kind = random.nextInt(9);
            long number = random.nextLong();
            long maxStep = 1L << random.nextInt(1, 30);
            int period = 1 + random.nextInt(Math.min(page.position(), kind == 0 ? 12 : 5000));
            for (int count = random.nextInt(random.nextBoolean() ? 8 : 45); count > 0; count--) {
                switch (kind) {
                    case 0, 1, 2 -> page.put(page.get(page.position() - period));
                    case 8 -> page.putLong(number += random.nextLong(maxStep));
                    case 3 -> page.putShort((short) random.nextInt());
                    default -> page.putLong(random.nextLong(1L << (8 * (kind - 3))));
                }
            }
        }
        return Arrays.copyOf(page.array(), length);
    }
}
