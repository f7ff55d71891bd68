package io.nyala.coordinator.setting;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits the lists of identifiers that settings and function arguments hold as text. */
public final class SqlNames {
    private static final String ENTRY = "\\G\\s*(?:\"((?:[^\"]++|\"\")*+)\"|([^#\\s\"]++))\\s*([#]|$)";
    private static final Pattern COMMA_ENTRY = Pattern.compile(ENTRY.replace('#', ','));
    private static final Pattern DOT_ENTRY = Pattern.compile(ENTRY.replace('#', '.'));

    private SqlNames() {}

    /** Folds unquoted identifiers to lower case. Returns nothing if text is malformed. */
    public static Optional<List<String>> splitNames(String text, char separator) {
        List<String> names = new ArrayList<>();
        Matcher matcher = (separator == ',' ? COMMA_ENTRY : DOT_ENTRY).matcher(text);
        boolean isComplete = text.isBlank();
        while (!isComplete && matcher.find()) {
            names.add(
                    matcher.group(1) != null
                            ? matcher.group(1).replace("\"\"", "\"")
                            : matcher.group(2).toLowerCase(Locale.ROOT));
            isComplete = matcher.group(3).isEmpty();
        }
        return isComplete ? Optional.of(names) : Optional.empty();
    }
}
