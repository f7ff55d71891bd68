package io.nyala.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.VersionedFile.Content;
import io.nyala.common.VersionedFile.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VersionedFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void everyFlippedBitCountsAsDamageAndNotAsAnotherVersion(Layout layout) throws IOException {
        VersionedFile format = new VersionedFile(layout, 3, null);
        Path file = directory.resolve("file");
        format.writeBody(file, "é\0crc32c 0\n");
        assertThat(format.findContent(file)).contains(new Content(3, "é\0crc32c 0\n"));

        byte[] content = Files.readAllBytes(file);
        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            byte[] damagedContent = content.clone();
            damagedContent[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(format.findContent(Files.write(file, damagedContent)))
                    .as("bit %d", bitIndex)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void laterVersionIsRefused(Layout layout) throws IOException {
        Path file = directory.resolve("file");
        new VersionedFile(layout, 4, null).writeBody(file, "body\n");
        assertThatThrownBy(() -> new VersionedFile(layout, 3, null).findContent(file))
                .hasMessageContainingAll("format-version 4", "up to 3");
    }

    /** The CRC32C of "123456789" is e3069283. */
    @Test
    void readsTheReleasedLayoutsWithNul() throws IOException {
        VersionedFile format = new VersionedFile(Layout.NUL_SEPARATED, 3, null);
        Path file = Files.writeString(directory.resolve("file"), String.join("\0", "2", "e3069283", "123456789"));
        assertThat(format.readContent(file)).isEqualTo(new Content(2, "123456789"));

        format.writeBody(file, String.join("\0", "7", "t", "t/a"));
        assertThat(Files.readString(file)).isEqualTo(String.join("\0", "3", "e263cb05", "7", "t", "t/a"));
    }
}
