package io.nyala.common;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** A file that stores one absolute path, between a version line and a checksum line. */
public final class PathFile {
    /** Version 1 is the path alone. U+FFFD stands for bytes that are not UTF-8. */
    private static final VersionedFile FORMAT =
            new VersionedFile(VersionedFile.Layout.LINES, 2, Pattern.compile("(/[^\0\n\uFFFD]*\n?)"));

    private PathFile() {}

    public static void writePath(Path file, Path path) throws IOException {
        FORMAT.writeBody(file, path.toAbsolutePath() + "\n");
    }

    /** Returns an empty value if file does not exist or is damaged. */
    public static Optional<Path> readPath(Path file) throws IOException {
        try {
            return FORMAT.findContent(file)
                    .map(content -> Path.of(content.body().replaceFirst("\n\\z", "")));
        } catch (InvalidPathException _) {
            return Optional.empty();
        }
    }
}
