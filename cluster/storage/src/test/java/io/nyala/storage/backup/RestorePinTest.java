package io.nyala.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    @Test
    @Timeout(60)
    void onlyTheOriginalDirectoryDeletesItsPin() throws IOException, InterruptedException {
        Path pin = Files.createFile(directory.resolve("pin"));
        Path original = Files.createDirectory(directory.resolve("original"));
        RestorePin.savePath(original, pin);
        Path copy = Files.createDirectory(directory.resolve("copy"));
        Path linkedCopy = Files.createDirectory(directory.resolve("linked"));
        Path symbolicCopy = Files.createDirectory(directory.resolve("symbolic"));
        try (Stream<Path> files = Files.list(original)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
                Files.createLink(linkedCopy.resolve(file.getFileName()), file);
                Files.createSymbolicLink(symbolicCopy.resolve(file.getFileName()), file);
            }
        }

        RestorePin.abandonPin(copy);
        RestorePin.abandonPin(linkedCopy);
        RestorePin.abandonPin(symbolicCopy);
        for (Path startedCopy : List.of(copy, linkedCopy, symbolicCopy)) {
            RestorePin.startRelease(startedCopy, () -> true);
            while (Files.exists(startedCopy.resolve("restore-pin"))) {
                Thread.sleep(10);
            }
        }
        assertThat(pin).exists();

        RestorePin.abandonPin(original);
        assertThat(pin).doesNotExist();
        assertThat(original).isEmptyDirectory();
    }
}
