package io.nyala.coordinator.system;

import io.nyala.parser.Keywords;
import java.util.regex.Pattern;

/** Prints names as SQL identifiers. */
public final class Identifiers {
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

    private Identifiers() {}

    /** Adds quotes only if the name needs them. */
    public static String quoteIdentifier(String name) {
        boolean isPlain =
                PLAIN_NAME.matcher(name).matches() && !Keywords.isReserved(name) && !Keywords.isFunctionNameOnly(name);
        return isPlain ? name : '"' + name.replace("\"", "\"\"") + '"';
    }
}
