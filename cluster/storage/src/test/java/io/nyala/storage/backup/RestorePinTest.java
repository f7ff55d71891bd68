package io.nyala.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestorePinTest {
    @TempDir
    Path directory;

    @Test
    void damagedPathDeletesNoOtherFile() throws IOException {
        Path pin = Files.createFile(directory.resolve("pin-2"));
        Path otherPin = Files.createFile(directory.resolve("pin-3"));
        RestorePin.savePath(directory, pin);
        Path file = directory.resolve("restore-pin");
        Files.writeString(file, Files.readString(file).replace("pin-2", "pin-3"), StandardCharsets.UTF_8);

        RestorePin.abandonPin(directory);

        assertThat(otherPin).exists();
    }
}
