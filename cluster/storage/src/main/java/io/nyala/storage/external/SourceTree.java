package io.nyala.storage.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Lists the data files of a directory tree, or a single file. */
public final class SourceTree {
    public static final int MAX_FILE_COUNT = 1_000_000;

    public record SourceFile(Path path, BasicFileAttributes attributes) {}

    private SourceTree() {}

    /**
     * Returns the files in path order, without hidden ones and markers such as _SUCCESS.
     *
     * @param options without FOLLOW_LINKS a symbolic link is an error
     */
    public static List<SourceFile> listFiles(Path root, Set<FileVisitOption> options) throws IOException {
        List<SourceFile> files = new ArrayList<>();
        Files.walkFileTree(root, options, Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return isHidden(root, directory) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (!isHidden(root, file)) {
                    checkFile(root.relativize(file), attributes, files.size());
                    files.add(new SourceFile(file, attributes));
                }
                return FileVisitResult.CONTINUE;
            }
        });
        files.sort(Comparator.comparing(SourceFile::path));
        return files;
    }

    private static void checkFile(Path relativePath, BasicFileAttributes attributes, int fileCount) {
        if (!attributes.isRegularFile()) {
            throw new NyalaException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is %s"
                            .formatted(
                                    relativePath,
                                    attributes.isSymbolicLink() ? "a symbolic link" : "not a regular file"));
        } else if (fileCount == MAX_FILE_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the tree has more than " + MAX_FILE_COUNT + " files");
        }
    }

    private static boolean isHidden(Path root, Path path) {
        String name = String.valueOf(path.getFileName());
        return !path.equals(root) && (name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
    }
}
