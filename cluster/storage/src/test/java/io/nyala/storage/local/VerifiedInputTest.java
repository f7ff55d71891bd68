package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteWindow;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VerifiedInputTest {
    private final Random random = new Random(1);
    private final byte[] content = createContent();
    private final ByteWindow window = new ByteWindow();
    private final VerifiedInput input = new VerifiedInput(
            new ContentReader(),
            BlockChecksums.computeChecksums(content),
            e -> new NyalaException(SqlState.IO_ERROR, e.getMessage()));
    private long readByteCount;

    @Test
    void readsEachBlockOnceWhileAWindowAdvances() {
        for (int position = 0, length; position < content.length; position += length) {
            length = Math.min(content.length - position, 1 + random.nextInt(30_000));
            assertAdvances(position, length);
        }
        assertThat(readByteCount).isEqualTo(content.length);
    }

    @Test
    void advancesFromAnyRangeOfTheFile() {
        for (int trial = 0; trial < 2000; trial++) {
            int position = random.nextInt(content.length);
            int length = Math.min(content.length - position, 1 + random.nextInt(90_000));
            if (random.nextBoolean()) {
                System.arraycopy(content, position, window.prepareRange(position, length), 0, length);
            } else {
                assertAdvances(position, length);
            }
        }
    }

    @Test
    void verifiesTheBlocksAfterTheKeptOnes() {
        assertAdvances(0, 10_000);
        content[16_384] ^= 1;
        assertThatThrownBy(() -> input.advanceWindow(window, 10_000, 10_000))
                .hasMessageContaining("the block at byte 16384");
        assertThat(window.containsRange(10_000, 1)).isFalse();
    }

    private void assertAdvances(int position, int length) {
        input.advanceWindow(window, position, length);
        int index = window.getIndex(position);
        assertThat(Arrays.mismatch(window.getBytes(), index, index + length, content, position, position + length))
                .isEqualTo(-1);
    }

    private byte[] createContent() {
        byte[] bytes = new byte[300_001];
        random.nextBytes(bytes);
        return bytes;
    }

    private final class ContentReader implements RangeReader {
        @Override
        public long getSizeBytes() {
            return content.length;
        }

        @Override
        public void readBytes(long position, byte[] target, int targetStart, int length) {
            System.arraycopy(content, (int) position, target, targetStart, length);
            readByteCount += length;
        }

        @Override
        public void close() {}
    }
}
