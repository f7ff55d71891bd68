package io.nyala.storage.local;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/** Equal for all hard links to one unmodified file. */
public record Inode(Object fileKey, long sizeBytes, FileTime modifiedTime) {
    public Inode(BasicFileAttributes attributes) {
        this(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    }

    /** Throws unless path is a regular file. */
    public static Inode readFrom(Path path) throws IOException {
        BasicFileAttributes attributes =
                Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!attributes.isRegularFile()) {
            throw new FileSystemException(path.toString(), null, "not a regular file");
        }
        return new Inode(attributes);
    }
}
