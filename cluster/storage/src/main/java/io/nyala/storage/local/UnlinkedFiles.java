package io.nyala.storage.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/** Creates temporary files that are unlinked as soon as they are open, so that a crash leaves no data behind. */
public final class UnlinkedFiles {
    /** Opens the existing file at path. */
    public interface Opener<T extends Closeable> {
        T openFile(Path path) throws IOException;
    }

    private UnlinkedFiles() {}

    /**
     * Returns a new empty file in directory, which is created if it is absent.
     *
     * @param progressListener runs after each system call
     */
    public static <T extends Closeable> T createFile(
            ScratchDirectory directory, String suffix, Opener<T> opener, Runnable progressListener) throws IOException {
        Path path = directory.path().resolve(UUID.randomUUID() + suffix);
        try {
            createPrivateFile(path, progressListener);
        } catch (NoSuchFileException _) {
            directory.createDirectory();
            progressListener.run();
            createPrivateFile(path, progressListener);
        }
        try {
            return opener.openFile(path);
        } finally {
            progressListener.run();
            Files.delete(path);
            progressListener.run();
        }
    }

    private static void createPrivateFile(Path path, Runnable progressListener) throws IOException {
        try (FileChannel _ = FileChannel.open(
                path,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            progressListener.run();
        } finally {
            progressListener.run();
        }
    }
}
