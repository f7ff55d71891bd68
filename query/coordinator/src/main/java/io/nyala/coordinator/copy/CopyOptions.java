package io.nyala.coordinator.copy;

import io.nyala.common.NameLists;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The options of a COPY statement, with PostgreSQL's defaults.
 *
 * @param quote the backslash, as is escape, outside the CSV format
 * @param forcedQuotes the indexes of the columns that FORCE_QUOTE names, and likewise for the two following sets
 * @param allowsRounding false makes a text an error if ExactText refuses it
 */
public record CopyOptions(
        Format format,
        byte delimiter,
        String nullText,
        Header header,
        byte quote,
        byte escape,
        Set<Integer> forcedQuotes,
        Set<Integer> forcedNotNulls,
        Set<Integer> forcedNulls,
        boolean allowsRounding) {
    public static final String ALLOW_ROUNDING = "allow_rounding";

    private static final Set<String> CSV_OPTIONS =
            Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");
    private static final Set<String> TEXT_OPTIONS = Set.of("delimiter", "null", "header", ALLOW_ROUNDING);
    private static final Set<String> COMMON_OPTIONS = Set.of("format", "encoding", "freeze");

    public enum Format {
        TEXT,
        CSV,
        BINARY
    }

    public enum Header {
        ABSENT,
        PRESENT,
        /** The names must equal those of the columns. */
        MATCH
    }

    public static CopyOptions parseOptions(Map<String, String> options, boolean isInput, List<String> columnNames) {
        String formatName = options.getOrDefault("format", "text");
        Format format = Arrays.stream(Format.values())
                .filter(candidate -> candidate.name().equalsIgnoreCase(formatName))
                .findFirst()
                .orElseThrow(() -> createError("COPY format \"" + formatName + "\" not recognized"));
        options.keySet().forEach(name -> checkApplicable(name, format, isInput));
        if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8|unicode")) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "COPY supports only the encoding UTF8");
        }
        boolean isCsv = format == Format.CSV;
        byte quote = parseCharacter(options, "quote", isCsv ? '"' : '\\');
        CopyOptions result = new CopyOptions(
                format,
                parseCharacter(options, "delimiter", isCsv ? ',' : '\t'),
                options.getOrDefault("null", isCsv ? "" : "\\N"),
                parseHeader(options.getOrDefault("header", "false"), isInput),
                quote,
                parseCharacter(options, "escape", (char) quote),
                parseColumns(options.get("force_quote"), columnNames),
                parseColumns(options.get("force_not_null"), columnNames),
                parseColumns(options.get("force_null"), columnNames),
                parseRounding(options, true));
        result.checkUnambiguous();
        return result;
    }

    public boolean isBinary() {
        return format == Format.BINARY;
    }

    static boolean parseRounding(Map<String, String> options, boolean defaultValue) {
        String text = options.get(ALLOW_ROUNDING);
        return text == null ? defaultValue : (Boolean) ExactText.parseValue(DataType.BOOLEAN, text);
    }

    private void checkUnambiguous() {
        String reservedCharacters =
                format == Format.CSV ? "\r\n" + (char) quote : "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789";
        if (reservedCharacters.indexOf(delimiter) >= 0) {
            throw createError("COPY delimiter cannot be \"" + (char) delimiter + "\"");
        }
        if (nullText.chars()
                .anyMatch(character -> character == delimiter
                        || character == '\r'
                        || character == '\n'
                        || (format == Format.CSV && character == quote))) {
            throw createError("COPY null representation cannot contain the delimiter, the quote or a line break");
        }
    }

    private static void checkApplicable(String name, Format format, boolean isInput) {
        if (!CSV_OPTIONS.contains(name) && !TEXT_OPTIONS.contains(name) && !COMMON_OPTIONS.contains(name)) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
        }
        if ((CSV_OPTIONS.contains(name) && format != Format.CSV)
                || (TEXT_OPTIONS.contains(name) && format == Format.BINARY)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY option \"%s\" is not available in format %s".formatted(name, format));
        }
        if ((name.startsWith("force_") || name.equals(ALLOW_ROUNDING)) && name.equals("force_quote") == isInput) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY option \"%s\" is not available in COPY %s".formatted(name, isInput ? "FROM" : "TO"));
        }
    }

    private static byte parseCharacter(Map<String, String> options, String name, char defaultValue) {
        String text = options.getOrDefault(name, String.valueOf(defaultValue));
        if (text.length() != 1 || text.charAt(0) > 127) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
        }
        return (byte) text.charAt(0);
    }

    private static Header parseHeader(String text, boolean isInput) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "on", "1" -> Header.PRESENT;
            case "false", "off", "0" -> Header.ABSENT;
            case String value when isInput && value.equals("match") -> Header.MATCH;
            default -> throw createError("header requires a Boolean value, or \"match\" in COPY FROM");
        };
    }

    private static Set<Integer> parseColumns(@Nullable String list, List<String> columnNames) {
        Set<Integer> indexes = new HashSet<>();
        if (list != null) {
            for (String name : list.equals("*") ? columnNames : NameLists.splitNames(list)) {
                if (!columnNames.contains(name)) {
                    throw new NyalaException(
                            SqlState.INVALID_COLUMN_REFERENCE, "column \"" + name + "\" not referenced by COPY");
                }
                IntStream.range(0, columnNames.size())
                        .filter(index -> columnNames.get(index).equals(name))
                        .forEach(indexes::add);
            }
        }
        return indexes;
    }

    private static NyalaException createError(String message) {
        return new NyalaException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
}
