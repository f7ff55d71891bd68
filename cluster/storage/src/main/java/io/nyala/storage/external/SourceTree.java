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
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Lists the data files of a directory tree, or a single file. */
public final class SourceTree {
    public static final int MAX_FILE_COUNT = 1_000_000;

    /** What Hadoop, Spark, Dask and macOS leave beside data files. */
    private static final Pattern MARKER_NAME = Pattern.compile(
            "_SUCCESS|_(common_)?metadata|_temporary|_(started|committed)_.*|\\..*\\.crc|\\.DS_Store|\\._.*");

    public record SourceFile(Path path, BasicFileAttributes attributes) {}

    private SourceTree() {}

    /**
     * Returns the files in path order, without those whose names start with a dot or an underscore.
     *
     * @param options without FOLLOW_LINKS a symbolic link is an error
     * @param warningSink is told of each skipped file or directory that may hold data
     */
    public static List<SourceFile> listFiles(Path root, Set<FileVisitOption> options, Consumer<String> warningSink)
            throws IOException {
        TableFormats.checkAncestors(root);
        List<SourceFile> files = new ArrayList<>();
        Files.walkFileTree(root, options, Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
                    throws IOException {
                if (!acceptPath(directory)) {
                    return FileVisitResult.SKIP_SUBTREE;
                }
                TableFormats.checkDirectory(directory);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (acceptPath(file)) {
                    checkFile(root.relativize(file), attributes, files.size());
                    files.add(new SourceFile(file, attributes));
                }
                return FileVisitResult.CONTINUE;
            }

            private boolean acceptPath(Path path) throws IOException {
                if (isHidden(root, path)) {
                    if (!MARKER_NAME.matcher(path.getFileName().toString()).matches()) {
                        warningSink.accept("\"%s\" is skipped, because its name starts with a dot or an underscore"
                                .formatted(root.relativize(path)));
                    }
                    return false;
                } else if (options.contains(FileVisitOption.FOLLOW_LINKS)
                        && Files.isSymbolicLink(path)
                        && Files.exists(path)) {
                    TableFormats.checkAncestors(path);
                }
                return true;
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
