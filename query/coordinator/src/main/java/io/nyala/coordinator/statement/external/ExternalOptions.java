package io.nyala.coordinator.statement.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;

/** The options of external tables and schemas. */
final class ExternalOptions {
    private ExternalOptions() {}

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
                        .withHint("The options are " + String.join(", ", ExternalDefinition.OPTION_NAMES) + ".");
        });
        return properties;
    }

    private static long parseSeconds(String text) {
        Interval interval = ExactText.parseDuration(text);
        Duration duration =
                Duration.ofDays(30L * interval.months() + interval.days()).plus(interval.micros(), ChronoUnit.MICROS);
        if (!duration.isZero() && (duration.toSeconds() < 1 || duration.toDays() > 366)) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "refresh_interval must be 0, or from 1 second to 1 year");
        }
        return duration.toSeconds();
    }
}
