package io.nyala.runtime.setting;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** An option of a resource group. Its SQL name is stored. A value is a count, or a number of bytes or milliseconds. */
public enum GroupOption {
    WEIGHT(SettingParser.ofInteger(1, 1000)),
    MAX_CONCURRENT_QUERIES(RoleLimit.CONCURRENT_QUERIES.parser),
    MAX_QUEUED_QUERIES(SettingParser.ofInteger(0, Integer.MAX_VALUE)),
    MAX_STATEMENT_TIME(GroupOption::parseMillis),
    MAX_SCANNED_BYTES(ByteSizes.createParser(1)),
    MAX_QUERY_MEMORY(RoleLimit.QUERY_MEMORY.parser),
    MAX_TEMPORARY_BYTES(ByteSizes.createParser(1 << 20));

    @SuppressWarnings("ImmutableEnumChecker") // The parsers are stateless.
    private final SettingParser parser;

    private final String sqlName = name().toLowerCase(Locale.ROOT);

    GroupOption(SettingParser parser) {
        this.parser = parser;
    }

    public String getSqlName() {
        return sqlName;
    }

    static GroupOption getByName(String name) {
        return Arrays.stream(values())
                .filter(option -> option.sqlName.equals(name))
                .findFirst()
                .orElseThrow(() -> new NyalaException(
                                SqlState.INVALID_PARAMETER_VALUE, "unrecognized resource group option \"" + name + "\"")
                        .withHint(Arrays.stream(values())
                                .map(GroupOption::getSqlName)
                                .collect(Collectors.joining(", ", "The options are ", "."))));
    }

    long parseValue(String text) {
        return Long.parseLong(parser.parseValue(sqlName, text));
    }

    String formatValue(long value) {
        return switch (this) {
            case WEIGHT, MAX_CONCURRENT_QUERIES, MAX_QUEUED_QUERIES -> Long.toString(value);
            case MAX_STATEMENT_TIME -> Durations.formatMillis(value);
            case MAX_SCANNED_BYTES, MAX_QUERY_MEMORY, MAX_TEMPORARY_BYTES -> ByteSizes.formatBytes(value);
        };
    }

    private static String parseMillis(String name, String text) {
        return Durations.parseMillis(text)
                .filter(millis -> millis > 0)
                .orElseThrow(() -> SettingParser.createValueError(
                        name, text, "The value must be between 1ms and 24d, with a unit of ms, s, min, h or d."))
                .toString();
    }
}
