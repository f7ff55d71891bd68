package io.nyala.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryOriginTest {
    @Test
    void onlyALaterCopyIsDetectedUntilItIsMarked(@TempDir Path root) throws IOException {
        Path original = Files.createDirectory(root.resolve("original"));
        assertThat(DirectoryOrigin.detectCopy(original)).isFalse();
        Path renamed = Files.move(original, root.resolve("renamed"));
        assertThat(DirectoryOrigin.detectCopy(renamed)).isFalse();

        // The copy of a directory that was created a minute ago.
        Path copy = Files.createDirectory(root.resolve("copy"));
        Files.writeString(
                copy.resolve("origin"),
                (Long.parseLong(Files.readString(renamed.resolve("origin")).strip()) - 60_000) + "\n");
        assertThat(DirectoryOrigin.detectCopy(copy)).isTrue();
        assertThat(DirectoryOrigin.detectCopy(copy)).isTrue();
        DirectoryOrigin.markOriginal(copy);
        assertThat(DirectoryOrigin.detectCopy(copy)).isFalse();
    }
}
