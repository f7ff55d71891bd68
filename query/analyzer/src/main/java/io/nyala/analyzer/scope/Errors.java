package io.nyala.analyzer.scope;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.Collection;
import java.util.Locale;
import java.util.function.Supplier;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Creates the analyzer's errors. */
public final class Errors {
    private static final int MAX_SUGGESTION_DISTANCE = 3;

    private Errors() {}

    /** @param position the character position, or 0 to take that of the enclosing expression */
    public static NyalaException createError(SqlState sqlState, int position, String message) {
        return new NyalaException(sqlState, message).withPosition(position);
    }

    /** Runs action, and gives position to any error that has none. */
    public static <T> T runAtPosition(int position, Supplier<T> action) {
        try {
            return action.get();
        } catch (NyalaException exception) {
            throw exception.withPosition(position);
        }
    }

    /** Returns a hint with the candidate that is nearest to name, or null if none is near. */
    public static @Nullable String suggestName(String objectKind, String name, Collection<String> candidates) {
        String nearestName = null;
        int maxDistance = Math.min(MAX_SUGGESTION_DISTANCE, name.length() / 2);
        for (String candidate : candidates) {
            if (!candidate.equals(name) && Math.abs(candidate.length() - name.length()) <= maxDistance) {
                int distance = LevenshteinDistance.getDefaultInstance()
                        .apply(name.toLowerCase(Locale.ROOT), candidate.toLowerCase(Locale.ROOT));
                if (distance <= maxDistance) {
                    nearestName = candidate;
                    maxDistance = distance - 1;
                }
            }
        }
        return nearestName == null ? null : "Perhaps you meant the " + objectKind + " \"" + nearestName + "\".";
    }
}
