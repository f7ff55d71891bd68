package io.nyala.storage.external;

import io.nyala.metadata.Column;
import io.nyala.vector.DataType;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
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

    /** Converts text to a boxed value of type, or throws NyalaException. */
    @FunctionalInterface
    public interface ValueParser {
        Object parseValue(DataType type, String text);
    }

    /** @param text null for NULL */
    public record Assignment(String name, @Nullable String text) {}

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
                        text.equals(NULL_MARKER) ? null : decodeEscapes(text)));
            }
        }
        return assignments;
    }

    /** Returns the nullable value that filePath gives to each of columns that it names. It ignores other names. */
    public static Map<Column, Object> parseValues(String filePath, List<Column> columns, ValueParser parser) {
        List<Assignment> assignments = parseAssignments(filePath);
        List<String> names = assignments.stream().map(Assignment::name).toList();
        Map<Column, Object> values = new HashMap<>();
        ColumnMatcher.matchNames(names, columns).forEach((column, index) -> {
            String text = assignments.get(index).text();
            boolean isNull =
                    text == null || (!column.type().kind().isCharacter() && (text.equals("NULL") || text.isEmpty()));
            if (isNull && column.notNull()) {
                throw ValueValidator.createNullError(column);
            }
            values.put(column, isNull || text == null ? null : parser.parseValue(column.type(), text));
        });
        return values;
    }

    private static String decodeEscapes(String text) {
        if (text.indexOf('%') < 0) {
            return text;
        }
        return URLDecoder.decode(
                LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
