package io.nyala.common;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that stores one absolute path, between a version line and a checksum line. */
public final class PathFile {
    private static final Logger LOG = LoggerFactory.getLogger(PathFile.class);
    private static final String HEADER = "format-version 2\n";

    /** Version 1 is the path alone. U+FFFD stands for bytes that are not UTF-8. */
    private static final Pattern UNCHECKED_CONTENT = Pattern.compile("/[^\n\uFFFD]*\n?");

    private PathFile() {}

    public static void writePath(Path file, Path path) throws IOException {
        DurableFiles.replaceFile(
                file,
                ChecksummedText.appendChecksum(HEADER + path.toAbsolutePath() + "\n")
                        .getBytes(StandardCharsets.UTF_8));
    }

    /** Returns an empty value if file does not exist, is damaged or has an unknown version. */
    public static Optional<Path> readPath(Path file) throws IOException {
        if (!FileLookups.exists(file)) {
            return Optional.empty();
        }
        Optional<Path> path = parseContent(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        if (path.isEmpty()) {
            LOG.warn("{} is damaged or has an unknown version, and is ignored", file);
        }
        return path;
    }

    private static Optional<Path> parseContent(String content) {
        Optional<String> line = UNCHECKED_CONTENT.matcher(content).matches()
                ? Optional.of(content)
                : ChecksummedText.findVerifiedLines(content)
                        .filter(lines -> lines.startsWith(HEADER))
                        .map(lines -> lines.substring(HEADER.length()));
        try {
            return line.map(text -> Path.of(text.replaceFirst("\n\\z", "")));
        } catch (InvalidPathException _) {
            return Optional.empty();
        }
    }
}
