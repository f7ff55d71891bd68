package io.nyala.storage.importing;

import io.nyala.metadata.blob.BlobId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Changes with each write to a file, and with each link or rename. Unlike the modification time, no program can set the
 * change time.
 *
 * @param key a hash of the inode, the size and both times
 */
record SourceVersion(long key, Instant changeTime) {
    /** A second write within the resolution of the file system's clock leaves the change time as it is. */
    private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(2);

    static SourceVersion readFrom(Path source) throws IOException {
        Map<String, Object> attributes =
                new TreeMap<>(Files.readAttributes(source, "unix:dev,ino,size,lastModifiedTime,ctime"));
        return new SourceVersion(
                hashText(attributes.toString()),
                ((FileTime) Objects.requireNonNull(attributes.get("ctime"))).toInstant());
    }

    static long hashText(String text) {
        return BlobId.computeId(StandardCharsets.UTF_8.encode(text)).high();
    }

    /** Whether every write from now on gives the file another version. */
    boolean isSettled(Instant now) {
        return !changeTime.plus(TIMESTAMP_RESOLUTION).isAfter(now);
    }
}
