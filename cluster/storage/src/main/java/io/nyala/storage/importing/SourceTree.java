package io.nyala.storage.importing;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.proto.CommitMarker;
import java.io.IOException;
import java.nio.charset.Charset;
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
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists the data files of a directory tree, or a single file. */
public final class SourceTree {
    public static final int MAX_FILE_COUNT = 1_000_000;

    private static final Charset NATIVE_CHARSET = Charset.forName(System.getProperty("sun.jnu.encoding"));

    /** What Hadoop, Hive, Spark, Dask, macOS, Windows and MovedSources leave beside data files. */
    private static final Pattern MARKER_NAME =
            Pattern.compile("_SUCCESS|_(common_)?metadata|_temporary|\\..*\\.crc|\\.DS_Store|\\._.*|\\.moving-.*"
                    + "|.*_\\$folder\\$|Thumbs\\.db|desktop\\.ini|_metadata_acid|_orc_acid_version");

    /**
     * The suffixes of unfinished copies and of backup copies. The ambiguous ones count only after the extension of a data
     * file, since Dask names complete files 0.part. The AWS CLI appends 8 hexadecimal digits, which must not be a date.
     */
    private static final Pattern TEMPORARY_SUFFIX =
            Pattern.compile("(?i)(~|\\.(_COPYING_|te?mp|gstmp|partial|filepart|crdownload|in-?progress|bak)"
                    + "|\\.(parquet|csv|tsv|txt|gz|zst)\\.(part|download|pending|orig|old|(?!\\d{8})\\p{XDigit}{8}))$");

    public record SourceFile(Path path, BasicFileAttributes attributes) {}

    /**
     * @param markers the commit markers among the files of the tree, or beside a root that is a file
     * @param hiveBasePaths the base directories of a transactional Hive table, also those without files
     * @param successMarkerPaths the files _SUCCESS of the tree
     */
    public record Listing(
            List<SourceFile> files,
            List<CommitMarker> markers,
            List<String> hiveBasePaths,
            List<String> successMarkerPaths) {}

    private SourceTree() {}

    /** Returns the files of walkTree that the commit markers admit. Any other is an error unless skipsHiddenFiles. */
    public static Listing listFiles(
            Path root, Set<FileVisitOption> options, boolean skipsHiddenFiles, Function<Path, String> pathFormatter)
            throws IOException {
        Listing listing = walkTree(root, options, skipsHiddenFiles, pathFormatter);
        Set<String> excludedPaths = Set.copyOf(new CommitMarkers(listing.markers())
                .findExcludedPaths(
                        listing.files().stream().map(file -> pathFormatter.apply(file.path())), skipsHiddenFiles));
        List<SourceFile> files = listing.files().stream()
                .filter(file -> !excludedPaths.contains(pathFormatter.apply(file.path())))
                .toList();
        return new Listing(files, listing.markers(), listing.hiveBasePaths(), listing.successMarkerPaths());
    }

    /**
     * Returns the files in path order, without markers. A file is hidden if its name, or that of one of its directories,
     * starts with a dot or an underscore, or has a TEMPORARY_SUFFIX. Writers use such names for unfinished files, so none is
     * returned.
     *
     * @param options without FOLLOW_LINKS a symbolic link is an error
     * @param skipsHiddenFiles if false, a hidden file that is not empty is an error
     * @param pathFormatter gives the path of each marker and base directory
     */
    static Listing walkTree(
            Path root, Set<FileVisitOption> options, boolean skipsHiddenFiles, Function<Path, String> pathFormatter)
            throws IOException {
        TableFormats.checkAncestors(root);
        List<SourceFile> files = new ArrayList<>();
        List<CommitMarker> markers = new ArrayList<>();
        List<String> hiveBasePaths = new ArrayList<>();
        List<String> successMarkerPaths = new ArrayList<>();
        Files.walkFileTree(root, options, Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
                    throws IOException {
                if (!acceptPath(directory, true)) {
                    return FileVisitResult.SKIP_SUBTREE;
                }
                TableFormats.checkDirectory(directory);
                if (TableFormats.isHiveBase(directory)) {
                    hiveBasePaths.add(pathFormatter.apply(directory));
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (file.equals(root)) {
                    markers.addAll(CommitMarkers.readSiblingMarkers(file, Path.of(pathFormatter.apply(file))));
                } else if (attributes.isRegularFile() && CommitMarkers.isMarker(file)) {
                    markers.add(CommitMarkers.readMarker(file, pathFormatter.apply(file)));
                    return FileVisitResult.CONTINUE;
                } else if (file.endsWith(DeltaFileNames.SUCCESS_MARKER)) {
                    successMarkerPaths.add(pathFormatter.apply(file));
                }
                if (!acceptPath(file, false)) {
                    return FileVisitResult.CONTINUE;
                }
                Path relativePath = root.relativize(file);
                String hiddenReason = describeHiddenPath(relativePath);
                if (hiddenReason == null) {
                    checkFile(relativePath, attributes, files.size());
                    files.add(new SourceFile(file, attributes));
                } else if (attributes.size() > 0) {
                    throw createSkippableFileError(
                            relativePath,
                            "may hold rows, but a name in its path " + hiddenReason,
                            "Rename it to load it.");
                }
                return FileVisitResult.CONTINUE;
            }

            private boolean acceptPath(Path path, boolean isDirectory) throws IOException {
                String name = String.valueOf(path.getFileName());
                if (!path.equals(root)
                        && (MARKER_NAME.matcher(name).matches()
                                || (skipsHiddenFiles && describeHiddenName(name, isDirectory) != null))) {
                    return false;
                } else if (options.contains(FileVisitOption.FOLLOW_LINKS)
                        && FileLookups.isSymbolicLink(path)
                        && FileLookups.exists(path)) {
                    TableFormats.checkAncestors(path);
                }
                return true;
            }
        });
        files.sort(Comparator.comparing(SourceFile::path));
        return new Listing(files, markers, hiveBasePaths, successMarkerPaths);
    }

    private static void checkFile(Path relativePath, BasicFileAttributes attributes, int fileCount) {
        if (!attributes.isRegularFile()) {
            throw new NyalaException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is %s"
                            .formatted(
                                    relativePath,
                                    attributes.isSymbolicLink() ? "a symbolic link" : "not a regular file"));
        }
        checkFileCount(fileCount);
    }

    /** Throws if a tree that has fileCount files may not have another. */
    public static void checkFileCount(int fileCount) {
        if (fileCount == MAX_FILE_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the tree has more than " + MAX_FILE_COUNT + " files");
        }
    }

    /** Returns a string that names path. Path.toString alone replaces the bytes that it cannot decode, and then names another file. */
    public static String formatPath(Path path) {
        String text = path.toString();
        if (text.indexOf('\uFFFD') >= 0
                && !(NATIVE_CHARSET.newEncoder().canEncode(text)
                        && Path.of(text).equals(path))) {
            throw new NyalaException(
                            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                            "file name \"%s\" is not valid %s".formatted(text, NATIVE_CHARSET))
                    .withHint("Rename the file or its directory.");
        }
        return text;
    }

    static NyalaException createSkippableFileError(Path relativePath, String reason, String remedy) {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "\"%s\" %s".formatted(relativePath, reason))
                .withHint(remedy + " To leave it out, add --skip-hidden-files or the option SKIP_HIDDEN_FILES.");
    }

    static boolean isMarkerOrHidden(String name, boolean isDirectory) {
        return MARKER_NAME.matcher(name).matches() || describeHiddenName(name, isDirectory) != null;
    }

    /** Returns why a name in relativePath hides the file, or null if none does. */
    private static @Nullable String describeHiddenPath(Path relativePath) {
        String reason = null;
        int nameCount = relativePath.getNameCount();
        for (int index = 0; reason == null && index < nameCount; index++) {
            reason = describeHiddenName(relativePath.getName(index).toString(), index < nameCount - 1);
        }
        return reason;
    }

    private static @Nullable String describeHiddenName(String name, boolean isDirectory) {
        boolean isAssignment = name.contains("=");
        if (name.startsWith(".") || (name.startsWith("_") && !isAssignment)) {
            return "starts with a dot or an underscore";
        }
        Matcher suffix = TEMPORARY_SUFFIX.matcher(name);
        return !(isDirectory && isAssignment) && suffix.find()
                ? "ends in \"" + suffix.group() + "\", which marks an unfinished copy or a backup copy"
                : null;
    }
}
