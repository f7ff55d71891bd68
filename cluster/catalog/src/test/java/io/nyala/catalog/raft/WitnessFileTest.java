package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessFileTest {
    private static final List<String> NAMES = List.of("worker-1", "worker-2");

    @TempDir
    Path directory;

    @Test
    void ignoresAFileWithAFlippedBit() throws IOException {
        new WitnessFile(directory).saveNames(NAMES);
        assertThat(new WitnessFile(directory).getNames()).isEqualTo(NAMES);
        byte[] content = Files.readAllBytes(directory.resolve("witnesses"));

        for (int bitIndex = 0; bitIndex < content.length * Byte.SIZE; bitIndex++) {
            byte[] damagedContent = content.clone();
            damagedContent[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(directory.resolve("witnesses"), damagedContent);

            assertThat(new WitnessFile(directory).getNames())
                    .as("bit %d", bitIndex)
                    .isEmpty();
        }
    }

    @Test
    void readsVersion1AndAddsItsChecksum() throws IOException {
        Files.writeString(directory.resolve("witnesses"), "format-version 1\nworker-1\nworker-2\n");
        WitnessFile file = new WitnessFile(directory);
        assertThat(file.getNames()).isEqualTo(NAMES);

        file.saveNames(NAMES);

        assertThat(Files.readString(directory.resolve("witnesses"))).startsWith("format-version 2\n");
    }
}
