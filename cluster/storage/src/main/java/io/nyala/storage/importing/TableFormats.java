package io.nyala.storage.importing;

import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.footer.FileOrigin;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the trees of table formats whose log decides which files and rows are current, and uncommitted output. */
public final class TableFormats {

    static final String EXPORT_HINT = "Export the table's current rows as plain Parquet files, and load those.";

    /** Padded to 7 digits. A date is no write id. */
    private static final String WRITE_ID = "_(?!(?:19|20)\\d{6})\\d{7,8}";

    static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final Pattern UUID_IN_FILE_NAME = Pattern.compile(UUID + "[^/]*$");

    /** Paimon adds a counter to the UUID, and Hudi an optional counter, a write token and the commit's time. */
    private static final Pattern PAIMON_OR_HUDI_FILE_NAME = Pattern.compile(
            "(^|/)((data|changelog)-" + UUID + "-\\d+|" + UUID + "(-\\d+)?_\\d+-\\d+-\\d+_\\d{14,17})\\.parquet$");

    /** Earlier releases of delta-rs put the table's version before the UUID, and a counter after it. A date has more digits. */
    private static final Pattern DELTA_RS_FILE_NAME = Pattern.compile("(^|/)\\d{1,7}-" + UUID + "-\\d+\\.parquet$");

    /** The directories of a transactional Hive table. The numbers are write ids, a statement id and a transaction id. */
    private static final Pattern HIVE_DIRECTORY = Pattern.compile(
            "(?<=^|/)(base|(?:delete_)?delta" + WRITE_ID + ")" + WRITE_ID + "(?:_\\d{4,})?(?:_v\\d+)?/");

    private static final Pattern PAIMON_SCHEMA_NAME = Pattern.compile("schema-0");
    private static final Pattern ICEBERG_METADATA_NAME =
            Pattern.compile(".*\\.metadata\\.json(\\.gz)?|version-hint\\.text");

    /** The content of one directory, of a file system or of a flat listing. */
    interface Entries {
        boolean hasEntry(String name) throws IOException;

        boolean hasDirectory(String name) throws IOException;

        boolean hasFile(String directoryName, Pattern namePattern) throws IOException;
    }

    private TableFormats() {}

    /** Throws if path, as written or with its symbolic links resolved, is such a tree or lies inside one. */
    static void checkAncestors(Path path) throws IOException {
        for (Path start : Stream.of(path.toAbsolutePath().normalize(), path.toRealPath())
                .distinct()
                .toList()) {
            for (Path ancestor = start; ancestor != null; ancestor = ancestor.getParent()) {
                checkDirectory(ancestor);
            }
        }
    }

    static boolean isHiveBase(Path directory) {
        String name = directory.getFileName() + "/";
        return name.startsWith("base") && HIVE_DIRECTORY.matcher(name).matches();
    }

    /**
     * Throws if the paths are those of a transactional Hive table, unless each partition consists of one base directory.
     * Only the metastore knows which other directories are committed.
     *
     * @param filePaths of all files of a tree, on any worker, separated by slashes
     * @param basePaths of its base directories. The one that a TRUNCATE adds has no data file
     */
    public static void checkHiveDirectories(Stream<String> filePaths, Stream<String> basePaths) {
        List<String> paths =
                Stream.concat(filePaths, basePaths.map(path -> path + "/")).toList();
        Map<String, String> basesByPartition = new HashMap<>();
        for (String path : paths) {
            Matcher directory = HIVE_DIRECTORY.matcher(path);
            if (directory.find()) {
                if (!directory.group(1).equals("base")) {
                    throw createHiveError(path);
                }
                basesByPartition.put(path.substring(0, directory.start()), path.substring(0, directory.end()));
            }
        }
        if (!basesByPartition.isEmpty()) {
            NavigableSet<String> sortedPaths = new TreeSet<>(paths);
            basesByPartition.forEach((partition, base) -> {
                for (String path : sortedPaths.subSet(partition, partition + Character.MAX_VALUE)) {
                    if (!path.startsWith(base)) {
                        throw createHiveError(path);
                    }
                }
            });
        }
    }

    /**
     * Throws for a data file of a table format, whose log may be in any directory. Field ids alone are no evidence, since
     * other writers set them too, but table formats also put a UUID in each file name. delta-rs uses the file names of Spark.
     */
    public static void checkDataFile(String filePath, FileOrigin origin) {
        if (origin.isTableFormatFile()
                || PAIMON_OR_HUDI_FILE_NAME.matcher(filePath).find()
                || DELTA_RS_FILE_NAME.matcher(filePath).find()
                || (origin.hasRustWriter()
                        && DeltaFileNames.matchFileName(filePath).matches())
                || (origin.hasFieldIds() && UUID_IN_FILE_NAME.matcher(filePath).find())) {
            throw createUnknownStateError(
                    "its name, columns or field ids are those of an Apache Iceberg, Paimon, Hudi or Delta Lake table",
                    EXPORT_HINT);
        }
    }

    private static NyalaException createHiveError(String path) {
        return createUnknownStateError(
                "\"" + path + "\" belongs to a transactional Hive table",
                "Run a major compaction in Hive, and wait until each partition has only its base directory.");
    }

    static NyalaException createUnknownStateError(String evidence, String remedy) {
        return new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        evidence + ", whose data files may contain deleted, replaced or uncommitted rows")
                .withHint(
                        remedy
                                + " If every row of every file is current, add --all-files-current or the option ALL_FILES_CURRENT.");
    }

    /** Throws if directory is the root of such a tree. */
    public static void checkDirectory(Path directory) throws IOException {
        checkDirectory(directory.toString(), new Entries() {
            @Override
            public boolean hasEntry(String name) throws IOException {
                return FileLookups.exists(directory.resolve(name));
            }

            @Override
            public boolean hasDirectory(String name) throws IOException {
                return FileLookups.isDirectory(directory.resolve(name));
            }

            @Override
            public boolean hasFile(String directoryName, Pattern namePattern) throws IOException {
                return containsFile(directory.resolve(directoryName), namePattern);
            }
        });
    }

    static void checkDirectory(String directory, Entries entries) throws IOException {
        String description = describeFormat(directory, entries);
        if (description != null) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "directory \"%s\" holds %s, whose data files may contain deleted, replaced or uncommitted rows"
                                    .formatted(directory, description))
                    .withHint(
                            description.contains("Iceberg")
                                    ? "Use CREATE EXTERNAL TABLE ... STORED AS ICEBERG, and CREATE TABLE AS to copy its rows."
                                    : "Export its current rows as plain Parquet files, and load those.");
        }
    }

    private static @Nullable String describeFormat(String directory, Entries entries) throws IOException {
        if (entries.hasEntry("_delta_log")) {
            return "a Delta Lake table";
        } else if (entries.hasEntry(".hoodie") || entries.hasEntry(".hoodie_partition_metadata")) {
            return "an Apache Hudi table";
        } else if (entries.hasEntry("_spark_metadata")) {
            return "the output of Spark Structured Streaming";
        } else if (("/" + directory).endsWith("/_temporary")
                && (entries.hasDirectory("0") || entries.hasDirectory("1"))) {
            // The subdirectory is the number of the job's attempt, which is 0 in Spark and starts at 1 in MapReduce.
            return "the output of an unfinished Spark or Hadoop job";
        } else if (entries.hasFile("schema", PAIMON_SCHEMA_NAME)) {
            return "an Apache Paimon table";
        }
        return entries.hasFile("metadata", ICEBERG_METADATA_NAME) ? "an Apache Iceberg table" : null;
    }

    private static boolean containsFile(Path directory, Pattern namePattern) throws IOException {
        if (!FileLookups.isDirectory(directory)) {
            return false;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                directory,
                file -> namePattern.matcher(file.getFileName().toString()).matches())) {
            return files.iterator().hasNext();
        } catch (AccessDeniedException _) {
            // A directory of this name beside an ancestor of the tree may belong to another user.
            return false;
        }
    }
}
