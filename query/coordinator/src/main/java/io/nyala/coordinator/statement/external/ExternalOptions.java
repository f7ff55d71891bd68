package io.nyala.coordinator.statement.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.function.text.SqlQuoting;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The options of external tables and schemas, and their text in SHOW CREATE TABLE. */
public final class ExternalOptions {
    private static final List<String> NAMES = List.of(
            ExternalDefinition.REFRESH_INTERVAL,
            ExternalDefinition.ALLOW_ROUNDING,
            ExternalDefinition.ALL_FILES_CURRENT,
            ExternalDefinition.EXCLUDE_COLUMNS);

    private ExternalOptions() {}

    /** Returns the clauses that follow the columns and the partition key. */
    public static String formatClauses(ExternalDefinition definition) {
        String options = NAMES.stream()
                .filter(definition.properties()::containsKey)
                .map(name -> name + " = "
                        + SqlQuoting.quoteLiteral(definition.getText(name)
                                + (name.equals(ExternalDefinition.REFRESH_INTERVAL) ? " s" : "")))
                .collect(Collectors.joining(", "));
        String source = definition.getText(ExternalDefinition.CATALOG).isEmpty()
                ? " LOCATION " + SqlQuoting.quoteLiteral(definition.getText(ExternalDefinition.LOCATION))
                : " CATALOG %s NAMESPACE %s TABLE %s"
                        .formatted(
                                SqlQuoting.quoteIdentifier(definition.getText(ExternalDefinition.CATALOG)),
                                SqlQuoting.quoteLiteral(definition.getText(ExternalDefinition.NAMESPACE)),
                                SqlQuoting.quoteLiteral(definition.getText(ExternalDefinition.TABLE)));
        return " STORED AS " + definition.getText(ExternalDefinition.FORMAT).toUpperCase(Locale.ROOT) + source
                + (options.isEmpty() ? "" : " WITH (" + options + ")");
    }

    /** Returns the properties of an ExternalDefinition. */
    static Map<String, String> parseOptions(Map<String, String> options) {
        Map<String, String> properties = new HashMap<>(options);
        properties.replaceAll((name, text) -> switch (name) {
            case ExternalDefinition.REFRESH_INTERVAL -> Long.toString(parseSeconds(text));
            case ExternalDefinition.ALLOW_ROUNDING, ExternalDefinition.ALL_FILES_CURRENT ->
                String.valueOf(ExactText.parseValue(DataType.BOOLEAN, text));
            case ExternalDefinition.EXCLUDE_COLUMNS -> text;
            default ->
                throw new NyalaException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized")
                        .withHint("The options are " + String.join(", ", NAMES) + ".");
        });
        return properties;
    }

    private static long parseSeconds(String text) {
        Interval interval = (Interval) ExactText.parseValue(DataType.INTERVAL, text);
        Duration duration =
                Duration.ofDays(30L * interval.months() + interval.days()).plus(interval.micros(), ChronoUnit.MICROS);
        if (!duration.isZero() && (duration.toSeconds() < 1 || duration.toDays() > 366)) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "refresh_interval must be 0, or from 1 second to 1 year");
        }
        return duration.toSeconds();
    }
}
