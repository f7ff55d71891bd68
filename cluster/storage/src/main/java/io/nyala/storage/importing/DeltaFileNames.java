package io.nyala.storage.importing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells the files of a Delta Lake table without its log from Spark's plain output, which has the same form of names. Delta
 * Lake draws a UUID for each file. Plain Spark draws one for each job, and usually leaves a file _SUCCESS.
 */
public final class DeltaFileNames {
    static final String SUCCESS_MARKER = "_SUCCESS";

    private static final Pattern SPARK_FILE_NAME =
            Pattern.compile("part-\\d{5,}-(" + TableFormats.UUID + ")[-.]c\\d{3,}(\\.\\w+)?\\.parquet");

    /** The files below one directory and its column=value directories. */
    private record TableFiles(List<String> paths, Set<String> uuids) {}

    private DeltaFileNames() {}

    /**
     * Throws if a table in a tree has several files with Spark's names, no UUID occurs twice, and no marker covers them.
     *
     * @param filePaths distinct, and separated by slashes
     * @param markerTest whether the file with a path of that form exists
     */
    public static void checkTree(Stream<String> filePaths, Predicate<String> markerTest) {
        Map<String, TableFiles> tablesByRoot = new TreeMap<>();
        filePaths.forEach(path -> {
            Matcher name = matchFileName(path);
            if (name.matches()) {
                TableFiles table = tablesByRoot.computeIfAbsent(
                        listMarkerPaths(path).getLast(), _ -> new TableFiles(new ArrayList<>(), new HashSet<>()));
                table.paths.add(path);
                table.uuids.add(name.group(1));
            }
        });
        for (TableFiles table : tablesByRoot.values()) {
            if (table.paths.size() > 1 && table.uuids.size() == table.paths.size()) {
                List<String> unmarkedPaths = table.paths.stream()
                        .filter(path ->
                                listMarkerPaths(path).reversed().stream().noneMatch(markerTest))
                        .limit(2)
                        .toList();
                if (unmarkedPaths.size() > 1) {
                    throw TableFormats.createUnknownStateError(
                            "\"%s\" and the other files each have a UUID of their own and no _SUCCESS, as in a Delta Lake table"
                                    .formatted(unmarkedPaths.getFirst()),
                            TableFormats.EXPORT_HINT);
                }
            }
        }
    }

    static Matcher matchFileName(String path) {
        return SPARK_FILE_NAME.matcher(path).region(path.lastIndexOf('/') + 1, path.length());
    }

    /** Returns the marker paths beside path, and in each directory above it up to the first that is no column=value. */
    static List<String> listMarkerPaths(String path) {
        List<String> markerPaths = new ArrayList<>();
        for (int end = path.lastIndexOf('/'); ; ) {
            markerPaths.add(path.substring(0, end + 1) + SUCCESS_MARKER);
            int start = path.lastIndexOf('/', end - 1);
            if (end < 0 || !path.substring(start + 1, end).contains("=")) {
                return markerPaths;
            }
            end = start;
        }
    }
}
