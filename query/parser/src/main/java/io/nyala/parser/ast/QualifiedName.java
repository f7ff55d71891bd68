package io.nyala.parser.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dotted name. Unquoted parts are already folded to lower case.
 *
 * @param position the 1-based character position in the statement text, as in every syntax node
 */
public record QualifiedName(List<String> parts, int position) {
    /** Returns the last part. */
    public String getName() {
        return parts.getLast();
    }

    /** Returns the part before the last, or null if the name is unqualified. */
    public @Nullable String getQualifier() {
        return parts.size() < 2 ? null : parts.get(parts.size() - 2);
    }

    @Override
    public String toString() {
        return String.join(".", parts);
    }
}
