package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceChecksumsTest {
    private static final Clock LATER = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));
    private static final Clock EARLIER = Clock.offset(Clock.systemUTC(), Duration.ofHours(-1));

    @TempDir
    Path directory;

    private int readCount;

    @Test
    void readsASourceAgainOnlyIfItMayHaveChanged() throws IOException {
        Path source = Files.writeString(directory.resolve("source"), "first");
        assertThat(listSource(source, EARLIER)).isEqualTo(1);
        assertThat(listSource(source, LATER))
                .as("a recent change time is not cached")
                .isEqualTo(2);
        assertThat(listSource(source, LATER)).isEqualTo(2);

        FileTime modifiedTime = Files.getLastModifiedTime(source);
        Object changeTime = Files.getAttribute(source, "unix:ctime");
        while (Files.getAttribute(source, "unix:ctime").equals(changeTime)) {
            Files.setLastModifiedTime(Files.writeString(source, "other"), modifiedTime);
        }
        assertThat(listSource(source, LATER)).isEqualTo(3);

        byte[] cache = Files.readAllBytes(directory.resolve("cache"));
        cache[cache.length - 5] ^= 1;
        Files.write(directory.resolve("cache"), cache);
        assertThat(listSource(source, LATER)).as("a damaged cache is ignored").isEqualTo(4);
    }

    private int listSource(Path source, Clock clock) throws IOException {
        SourceChecksums checksums = new SourceChecksums(clock);
        checksums.loadChecksums(directory.resolve("cache"));
        SourceChecksums.Checksums value =
                checksums.getChecksums(source, _ -> new SourceChecksums.Checksums(++readCount, -readCount));
        checksums.saveChecksums(directory.resolve("cache"));
        assertThat(value.digest()).isEqualTo(-value.checksum());
        return value.checksum();
    }
}
