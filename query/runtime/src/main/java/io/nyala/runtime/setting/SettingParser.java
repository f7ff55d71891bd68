package io.nyala.runtime.setting;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Arrays;
import java.util.Locale;

/** Checks the text of a setting and converts it to the form that SHOW prints. */
@FunctionalInterface
interface SettingParser {
    SettingParser TEXT = (_, text) -> text;

    SettingParser READ_ONLY = (name, _) -> {
        throw new NyalaException(
                SqlState.CANT_CHANGE_RUNTIME_PARAMETER, "parameter \"" + name + "\" cannot be changed");
    };

    SettingParser BOOLEAN = (name, text) -> switch (text.toLowerCase(Locale.ROOT)) {
        case "on", "true", "t", "yes", "y", "1" -> "on";
        case "off", "false", "f", "no", "n", "0" -> "off";
        default -> throw createValueError(name, text, "The value must be on or off.");
    };

    SettingParser DURATION = (name, text) -> Durations.formatMillis(Durations.parseMillis(text)
            .orElseThrow(() -> createValueError(
                    name, text, "The value must be between 0 and 24d, with a unit of ms, s, min, h or d.")));

    String parseValue(String name, String text);

    static SettingParser ofInteger(long minimum, long maximum) {
        return (name, text) -> {
            if (text.strip().matches("[+-]?\\d{1,18}")) {
                long value = Long.parseLong(text.strip());
                if (value >= minimum && value <= maximum) {
                    return Long.toString(value);
                }
            }
            throw createValueError(
                    name, text, "The value must be an integer from %d to %d.".formatted(minimum, maximum));
        };
    }

    static SettingParser ofChoice(String... choices) {
        return (name, text) -> Arrays.stream(choices)
                .filter(text::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(
                        () -> createValueError(name, text, "Supported values: " + String.join(", ", choices) + "."));
    }

    /** For a setting that supports one of PostgreSQL's values, which pattern matches in any spelling. */
    static SettingParser ofFixedValue(String value, String pattern) {
        return (name, text) -> {
            if (!text.toLowerCase(Locale.ROOT).matches(pattern)) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "parameter \"%s\" supports only the value \"%s\"".formatted(name, value));
            }
            return value;
        };
    }

    static NyalaException createValueError(String name, String text, String hint) {
        return new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid value for parameter \"%s\": \"%s\"".formatted(name, text))
                .withHint(hint);
    }
}
