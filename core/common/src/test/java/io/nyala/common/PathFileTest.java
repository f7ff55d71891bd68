package io.nyala.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"/backups/daily", "/backups/crc32c 0 ", "/backups/two\nlines\n"})
    void readsTheWrittenPath(String path) throws IOException {
        Path file = directory.resolve("path");
        assertThat(PathFile.readPath(file)).isEmpty();

        PathFile.writePath(file, Path.of(path));

        assertThat(PathFile.readPath(file)).contains(Path.of(path));
    }

    @Test
    void ignoresEveryFlippedBitAndEveryTruncation() throws IOException {
        Path file = directory.resolve("path");
        PathFile.writePath(file, Path.of("/backups/daily"));
        byte[] content = Files.readAllBytes(file);

        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = content.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(PathFile.readPath(Files.write(file, damaged))).isEmpty();
        }
        for (int length = 0; length < content.length; length++) {
            assertThat(PathFile.readPath(Files.write(file, Arrays.copyOf(content, length))))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/backups/daily", "/backups/daily\n"})
    void readsVersion1(String content) throws IOException {
        assertThat(PathFile.readPath(Files.writeString(directory.resolve("path"), content)))
                .contains(Path.of("/backups/daily"));
    }

    @Test
    void ignoresVersion1IfItHoldsNoValidPath() throws IOException {
        Path file = directory.resolve("path");

        assertThat(PathFile.readPath(Files.write(file, new byte[] {'/', 0}))).isEmpty();
        assertThat(PathFile.readPath(Files.write(file, new byte[] {'/', -1}))).isEmpty();
    }
}
