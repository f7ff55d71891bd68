package io.nyala.storage.importing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.io.File;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The column=value directories of a path, as Hive, Spark, pyarrow and DuckDB write them. */
public final class PartitionPath {
    private static final String NULL_MARKER = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern LITERAL_PERCENT = Pattern.compile("%(?![0-9A-Fa-f]{2})");

    /** Converts text to a boxed value of type or to NULL, or throws NyalaException. */
    @FunctionalInterface
    public interface ValueParser {
        @Nullable
        Object parseValue(DataType type, String text);
    }

    /**
     * @param text null for NULL
     * @param isEscapedNull whether text is the word NULL, which its directory marks as text by an escape
     */
    public record Assignment(String name, @Nullable String text, boolean isEscapedNull) {
        public Assignment(String name, @Nullable String text) {
            this(name, text, false);
        }
    }

    private PartitionPath() {}

    /** @param filePath separated by slashes; its last segment is the file's name */
    public static List<Assignment> parseAssignments(String filePath) {
        List<Assignment> assignments = new ArrayList<>();
        String[] segments = filePath.split("/", -1);
        for (int index = 0; index < segments.length - 1; index++) {
            int separator = segments[index].indexOf('=');
            if (separator > 0) {
                String text = segments[index].substring(separator + 1);
                assignments.add(new Assignment(
                        decodeEscapes(segments[index].substring(0, separator)),
                        text.equals(NULL_MARKER) ? null : decodeEscapes(text),
                        text.indexOf('%') >= 0 && decodeEscapes(text).equalsIgnoreCase("NULL")));
            }
        }
        return assignments;
    }

    /**
     * Extends pathInTree, a suffix of filePath, by the column=value directories directly before it, since a user may name
     * one partition or one file of a tree.
     */
    public static String extendToTableRoot(String filePath, String pathInTree) {
        List<String> segments = List.of(filePath.split("/", -1));
        int startIndex = segments.size() - pathInTree.replaceFirst("^/", "").split("/", -1).length;
        while (startIndex > 0 && segments.get(startIndex - 1).indexOf('=') > 0) {
            startIndex--;
        }
        return String.join("/", segments.subList(startIndex, segments.size()));
    }

    /** Whether realPath has all column=value directories that enclose path, and further ones. */
    public static boolean omitsAssignments(Path path, Path realPath, boolean isDirectory) {
        List<Assignment> written = listEnclosingAssignments(path, isDirectory);
        List<Assignment> real = listEnclosingAssignments(realPath, isDirectory);
        return real.size() > written.size() && real.containsAll(written);
    }

    public static List<Assignment> listEnclosingAssignments(Path path, boolean isDirectory) {
        Path file = isDirectory ? path.resolve("file") : path;
        return parseAssignments(
                extendToTableRoot(file.normalize().toString().replace(File.separatorChar, '/'), "file"));
    }

    /** Returns the name of a directory that parseAssignments reads back as assignment. */
    public static String formatAssignment(Assignment assignment) {
        String text = assignment.text();
        String value = text == null ? NULL_MARKER : encodeEscapes(text);
        if ("NULL".equalsIgnoreCase(value)) {
            // DuckDB reads the unescaped word as NULL.
            value = "%%%02X".formatted((int) value.charAt(0)) + value.substring(1);
        }
        return encodeEscapes(assignment.name()).replaceFirst("^\\.", "%2E") + "="
                + (NULL_MARKER.equals(text) ? value.replace("_", "%5F") : value);
    }

    /** Throws unless each directory of pathInTree names one of columns, or coverage allows it not to. */
    public static void checkNames(String pathInTree, List<Column> columns, ColumnCoverage coverage) {
        List<String> names = getNames(parseAssignments(pathInTree));
        coverage.checkInputNames(names, coverage.matchNames(names, columns).values(), columns);
    }

    /** Returns the nullable value that assignments give to each of columns that they name. It ignores other names, and those that coverage excludes. */
    public static Map<Column, Object> parseValues(
            List<Assignment> assignments, List<Column> columns, ColumnCoverage coverage, ValueParser parser) {
        Map<Column, Object> values = new HashMap<>();
        coverage.matchNames(getNames(assignments), columns).forEach((column, index) -> {
            Object value = parseValue(column, assignments.get(index), parser);
            if (value == null && column.notNull()) {
                throw ValueValidator.createNullError(column);
            }
            values.put(column, value);
        });
        return values;
    }

    /**
     * Returns whether a directory with pathValue may hold a row with rowValue. Iceberg, whose files have every column,
     * spells a space as a plus sign, and NULL as null.
     */
    public static boolean matchesValue(@Nullable Object pathValue, @Nullable Object rowValue) {
        if (Values.compareValues(rowValue, pathValue) == 0) {
            return true;
        } else if (rowValue == null) {
            return "null".equals(pathValue);
        }
        return pathValue instanceof String pathText
                && rowValue instanceof String rowText
                && rowText.replace(' ', '+').equals(pathText);
    }

    private static @Nullable Object parseValue(Column column, Assignment assignment, ValueParser parser) {
        String text = assignment.text();
        boolean isText = column.type().kind().isCharacter() || column.type().kind() == TypeKind.INTERNAL_CHAR;
        boolean hasNullWord = column.type().kind().isJson() || column.type().kind() == TypeKind.BYTEA;
        if (text == null
                || (!isText
                        && !assignment.isEscapedNull()
                        && (text.equals("NULL") || text.isEmpty() || (text.equals("null") && !hasNullWord)))) {
            return null;
        }
        try {
            return parser.parseValue(column.type(), text);
        } catch (NyalaException e) {
            throw ColumnMatcher.addColumnName(column.name(), e);
        }
    }

    private static List<String> getNames(List<Assignment> assignments) {
        return assignments.stream().map(Assignment::name).toList();
    }

    private static String encodeEscapes(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A");
    }

    /** The JDK puts U+FFFD for the bytes of a file name or of an escape that it cannot decode. */
    private static String decodeEscapes(String text) {
        String decoded = text.indexOf('%') < 0
                ? text
                : URLDecoder.decode(
                        LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), StandardCharsets.UTF_8);
        if (decoded.indexOf('\uFFFD') >= 0 || decoded.indexOf(0) >= 0) {
            throw new NyalaException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "\"" + text + "\" in a directory name is not valid UTF-8 text, or contains a zero byte");
        }
        return decoded;
    }
}
