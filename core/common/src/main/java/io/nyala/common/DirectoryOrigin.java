package io.nyala.common;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a copy of a directory from its original, by a file that holds its own creation time. An image of a whole file system,
 * or a copy on one without creation times, may pass for the original.
 */
public final class DirectoryOrigin {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryOrigin.class);
    private static final String FILE_NAME = "origin";
    /** Some file systems round the times that they store. */
    private static final Duration TIME_RESOLUTION = Duration.ofSeconds(2);

    private DirectoryOrigin() {}

    /** Marks directory as the original unless it is known to be a copy, and returns whether it is one. */
    public static boolean detectCopy(Path directory) throws IOException {
        if (readMark(directory).isEmpty()) {
            try {
                markOriginal(directory);
            } catch (IOException e) {
                // A node must start on a full disk too.
                LOG.warn("Cannot write {}; the next start tries again: {}", directory.resolve(FILE_NAME), e.toString());
            }
        }
        return readCopyMillis(directory) != 0;
    }

    /** Returns the time at which directory was created as a copy of a marked one, or 0 if it is not known to be a copy. */
    public static long readCopyMillis(Path directory) throws IOException {
        OptionalLong markMillis = readMark(directory);
        if (markMillis.isEmpty()) {
            return 0;
        }
        long creationMillis = readCreationTime(directory.resolve(FILE_NAME)).toMillis();
        return creationMillis - markMillis.getAsLong() > TIME_RESOLUTION.toMillis() ? creationMillis : 0;
    }

    private static OptionalLong readMark(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        String content =
                FileLookups.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1) : "";
        return content.matches("[0-9]{1,18}\n")
                ? OptionalLong.of(Long.parseLong(content.strip()))
                : OptionalLong.empty();
    }

    /** A file that a power loss leaves empty is written again at the next start. */
    public static void markOriginal(Path directory) throws IOException {
        deleteMark(directory);
        Path file = Files.createFile(directory.resolve(FILE_NAME));
        FileTime creationTime = readCreationTime(file);
        Files.writeString(file, creationTime.toMillis() + "\n");
        // Without creation times, Java reports this one instead.
        Files.setLastModifiedTime(file, creationTime);
    }

    /** Makes the next detectCopy take directory for the original. */
    public static void deleteMark(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
    }

    private static FileTime readCreationTime(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }
}
