package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Changes files in place, so that a process which has mapped them sees the change. */
final class FileDamage {
    private FileDamage() {}

    /**
     * Returns the sorted files below directory whose names match namePattern. Unlike Files.walk, it tolerates the files
     * that a running node deletes or renames meanwhile.
     */
    static List<Path> listFiles(Path directory, String namePattern) {
        return Stream.ofNullable(directory.toFile().listFiles())
                .flatMap(Arrays::stream)
                .flatMap(file -> Stream.concat(
                        file.getName().matches(namePattern) ? Stream.of(file.toPath()) : Stream.empty(),
                        listFiles(file.toPath(), namePattern).stream()))
                .sorted()
                .toList();
    }

    static void flipBit(Path file, long offset) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(value ^ 1);
        }
    }

    /** Flips a bit in the last character of every occurrence of text, of which files must have at least one. */
    static void flipText(List<Path> files, String text) throws IOException {
        int flippedCount = 0;
        for (Path file : files) {
            String content = Files.readString(file, StandardCharsets.ISO_8859_1);
            for (int offset = content.indexOf(text); offset >= 0; offset = content.indexOf(text, offset + 1)) {
                flipBit(file, offset + text.length() - 1L);
                flippedCount++;
            }
        }
        assertThat(flippedCount).as("occurrences of %s in %s", text, files).isPositive();
    }
}
