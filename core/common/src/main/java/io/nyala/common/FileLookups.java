package io.nyala.common;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** Replaces Files.exists, isDirectory and isSymbolicLink, which return false after any I/O error. These methods throw it. */
public final class FileLookups {
    private FileLookups() {}

    public static boolean exists(Path path, LinkOption... options) throws IOException {
        return findAttributes(path, options).isPresent();
    }

    public static boolean isDirectory(Path path) throws IOException {
        return findAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
    }

    public static boolean isSymbolicLink(Path path) throws IOException {
        return findAttributes(path, LinkOption.NOFOLLOW_LINKS)
                .filter(BasicFileAttributes::isSymbolicLink)
                .isPresent();
    }

    private static Optional<BasicFileAttributes> findAttributes(Path path, LinkOption... options) throws IOException {
        try {
            // Unlike readAttributes, this creates no exception for an absent file.
            return Optional.ofNullable(
                    path.getFileSystem().provider().readAttributesIfExists(path, BasicFileAttributes.class, options));
        } catch (FileSystemException e) {
            // ENOTDIR has no exception class.
            Path parent = path.getParent();
            if (parent != null && !isDirectory(parent)) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
