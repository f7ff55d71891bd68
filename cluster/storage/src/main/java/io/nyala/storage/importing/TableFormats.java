package io.nyala.storage.importing;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses the trees of table formats whose log decides which files and rows are current, and uncommitted output. */
final class TableFormats {
    private TableFormats() {}

    /** Throws if path, as written or with its symbolic links resolved, is such a tree or lies inside one. */
    static void checkAncestors(Path path) throws IOException {
        for (Path start : List.of(path.toAbsolutePath().normalize(), path.toRealPath())) {
            for (Path ancestor = start; ancestor != null; ancestor = ancestor.getParent()) {
                checkDirectory(ancestor);
            }
        }
    }

    /** Throws if directory is the root of such a tree. */
    static void checkDirectory(Path directory) throws IOException {
        String description = describeFormat(directory);
        if (description != null) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "directory \"%s\" holds %s, whose data files may contain deleted, replaced or uncommitted rows"
                                    .formatted(directory, description))
                    .withHint("Export its current rows as plain Parquet files, and load those.");
        }
    }

    private static @Nullable String describeFormat(Path directory) throws IOException {
        if (FileLookups.exists(directory.resolve("_delta_log"))) {
            return "a Delta Lake table";
        } else if (FileLookups.exists(directory.resolve(".hoodie"))
                || FileLookups.exists(directory.resolve(".hoodie_partition_metadata"))) {
            return "an Apache Hudi table";
        } else if (FileLookups.exists(directory.resolve("_spark_metadata"))) {
            return "the output of Spark Structured Streaming";
        } else if (directory.endsWith("_temporary")
                && (FileLookups.isDirectory(directory.resolve("0"))
                        || FileLookups.isDirectory(directory.resolve("1")))) {
            // The subdirectory is the number of the job's attempt, which is 0 in Spark and starts at 1 in MapReduce.
            return "the output of an unfinished Spark or Hadoop job";
        }
        return hasIcebergMetadata(directory.resolve("metadata")) ? "an Apache Iceberg table" : null;
    }

    private static boolean hasIcebergMetadata(Path directory) throws IOException {
        if (!FileLookups.isDirectory(directory)) {
            return false;
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory, "{*.metadata.json,*.metadata.json.gz,version-hint.text}")) {
            return files.iterator().hasNext();
        } catch (AccessDeniedException _) {
            // A directory of this name beside an ancestor of the tree may belong to another user.
            return false;
        }
    }
}
