package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HiddenEntriesTest {
    @Test
    void readsADirectoryAgainOnlyAfterAChange(@TempDir Path directory) throws IOException {
        HiddenEntries entries = new HiddenEntries(InstantSource.fixed(Instant.MAX));
        Files.createDirectory(directory.resolve("orders"));
        Path marker = Files.createFile(directory.resolve("_started_1"));
        Files.setLastModifiedTime(directory, FileTime.fromMillis(0));
        List<Path> listing = entries.listEntries(directory);

        assertThat(entries.listEntries(directory)).containsExactly(marker).isSameAs(listing);

        Path stagingDirectory = Files.createDirectory(directory.resolve(".moving-a"));
        assertThat(entries.listEntries(directory)).containsExactlyInAnyOrder(marker, stagingDirectory);
    }

    @Test
    void cachesNoDirectoryWhoseNextChangeMayKeepItsTimestamps(@TempDir Path directory) throws IOException {
        Files.createFile(directory.resolve("_started_1"));
        HiddenEntries entries = new HiddenEntries(
                InstantSource.fixed(SourceVersion.readFrom(directory).changeTime()));
        List<Path> listing = entries.listEntries(directory);

        assertThat(entries.listEntries(directory)).isEqualTo(listing).isNotSameAs(listing);
    }
}
