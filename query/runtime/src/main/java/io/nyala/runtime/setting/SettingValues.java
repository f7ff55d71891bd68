package io.nyala.runtime.setting;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.TextFormat;
import io.nyala.optimizer.OptionalRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of the settings whose values have a structure. */
final class SettingValues {
    private static final Pattern LIST_ENTRY =
            Pattern.compile("\\G\\s*(?:\"((?:[^\"]++|\"\")*+)\"|([^,\\s\"]++))\\s*(,|$)");

    private SettingValues() {}

    /** Splits a comma-separated list of identifiers, folding the unquoted ones to lower case. */
    static List<String> splitIdentifiers(String name, String text) {
        List<String> identifiers = new ArrayList<>();
        Matcher matcher = LIST_ENTRY.matcher(text);
        boolean isComplete = text.isBlank();
        while (!isComplete && matcher.find()) {
            identifiers.add(
                    matcher.group(1) != null
                            ? matcher.group(1).replace("\"\"", "\"")
                            : matcher.group(2).toLowerCase(Locale.ROOT));
            isComplete = matcher.group(3).isEmpty();
        }
        if (!isComplete) {
            throw SettingParser.createValueError(name, text, "The value must be a comma-separated list of names.");
        }
        return identifiers;
    }

    static String checkSearchPath(String name, String text) {
        splitIdentifiers(name, text);
        return text;
    }

    static Set<OptionalRule> parseRules(String name, String text) {
        Set<OptionalRule> rules = EnumSet.noneOf(OptionalRule.class);
        for (String identifier : splitIdentifiers(name, text)) {
            List<OptionalRule> matches = Arrays.stream(OptionalRule.values())
                    .filter(rule -> identifier.equals("all") || rule.name().equalsIgnoreCase(identifier))
                    .toList();
            if (matches.isEmpty()) {
                throw SettingParser.createValueError(
                        name,
                        identifier,
                        "Supported values: all, or any of "
                                + Arrays.toString(OptionalRule.values()).toLowerCase(Locale.ROOT) + ".");
            }
            rules.addAll(matches);
        }
        return rules;
    }

    static String checkRules(String name, String text) {
        parseRules(name, text);
        return text;
    }

    static String parseTimeZone(String name, String text) {
        // A plain number counts hours east of UTC, whereas the offset in a zone name counts hours west.
        if (text.matches("[+-]?\\d{1,2}(\\.\\d{1,2})?")) {
            long minutes = Math.round(Double.parseDouble(text) * 60);
            String offset = "%02d:%02d"
                    .formatted(Math.abs(minutes) / 60, Math.abs(minutes) % 60)
                    .replace(":00", "");
            return parseTimeZone(name, (minutes < 0 ? "<-%1$s>+%1$s" : "<+%1$s>-%1$s").formatted(offset));
        }
        String zoneId = TextFormat.parseZone(text).getId();
        return zoneId.equalsIgnoreCase(text) ? zoneId : text.toUpperCase(Locale.ROOT);
    }

    static String parseEncoding(String name, String text) {
        return switch (text.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "")) {
            case "utf8", "unicode" -> "UTF8";
            case "sqlascii" -> "SQL_ASCII";
            default -> throw SettingParser.createValueError(name, text, "Supported values: UTF8, SQL_ASCII.");
        };
    }

    static String parseIsolationLevel(String name, String text) {
        if (text.equalsIgnoreCase("serializable")) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "isolation level SERIALIZABLE is not supported")
                    .withHint("REPEATABLE READ gives a transaction one snapshot.");
        }
        return SettingParser.ofChoice("read committed", "repeatable read", "read uncommitted")
                .parseValue(name, text);
    }
}
