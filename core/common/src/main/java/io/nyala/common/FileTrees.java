package io.nyala.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;

/** Operations on a directory with everything under it. */
public final class FileTrees {
    private FileTrees() {}

    /** Creates directory, unless it exists, so that only its owner can enter it. Missing parents get the usual mode. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        if (!FileLookups.isDirectory(directory)) {
            Files.setPosixFilePermissions(
                    Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
        }
    }

    /** Creates directory and its missing parents below root. Throws NoSuchFileException if root is missing. */
    public static void createDirectoriesBelow(Path root, Path directory) throws IOException {
        Path path = root;
        for (Path name : root.relativize(directory)) {
            path = path.resolve(name);
            try {
                Files.createDirectory(path);
            } catch (FileAlreadyExistsException e) {
                if (!FileLookups.isDirectory(path)) {
                    throw e;
                }
            }
        }
    }

    /** Deletes root if it exists. Symbolic links are deleted, not followed. */
    public static void deleteTree(Path root) {
        try (Stream<Path> paths = FileLookups.exists(root) ? Files.walk(root) : Stream.empty()) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
