package io.nyala.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces file with content, so that a crash leaves either the old or the new content. */
    public static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.write(temporaryFile, content);
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }

    /** Calls fsync on a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
