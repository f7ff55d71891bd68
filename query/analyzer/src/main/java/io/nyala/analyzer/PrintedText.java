package io.nyala.analyzer;

import io.nyala.parser.SourceToken;
import org.jspecify.annotations.Nullable;

/**
 * The text of a stored definition under the current names.
 *
 * @param problem null if text has been verified. Otherwise text is the stored one, and this says why none is equivalent
 */
public record PrintedText(String text, @Nullable String problem) {
    private static final String MARKER_PREFIX = "'no text equals this ";

    /** Returns text for a listing. A marker precedes an unverified one, so that executing it fails and names the cause. */
    public String formatMarkedText(String objectKind) {
        return problem == null ? text : MARKER_PREFIX + (objectKind + ": " + problem).replace("'", "''") + "' " + text;
    }

    /** Returns the message in the marker of markedText, or null if it has none. */
    public static @Nullable String findMarker(String markedText) {
        return markedText.startsWith(MARKER_PREFIX)
                ? markedText
                        .substring(
                                1, SourceToken.listTokens(markedText).getFirst().endIndex() - 1)
                        .replace("''", "'")
                : null;
    }
}
