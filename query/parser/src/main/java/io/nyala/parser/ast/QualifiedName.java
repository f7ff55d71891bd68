package io.nyala.parser.ast;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A dotted name. Unquoted parts are already folded to lower case.
 *
 * @param position the 1-based character position in the statement text, as in every syntax node
 */
public record QualifiedName(List<String> parts, int position) {
    private static final String TEMPORARY_SCHEMA = "pg_temp";

    /** Returns the last part. */
    public String getName() {
        return parts.getLast();
    }

    /** Returns the part before the last, or null if the name is unqualified. */
    public @Nullable String getQualifier() {
        return parts.size() < 2 ? null : parts.get(parts.size() - 2);
    }

    /** Returns this name in the temporary schema. Throws if it names another schema. */
    public QualifiedName toTemporary() {
        String qualifier = getQualifier();
        if (qualifier != null && !qualifier.startsWith(TEMPORARY_SCHEMA)) {
            throw new NyalaException(
                            SqlState.INVALID_TABLE_DEFINITION,
                            "cannot create temporary relation in non-temporary schema")
                    .withPosition(position);
        }
        return qualifier == null ? new QualifiedName(List.of(TEMPORARY_SCHEMA, getName()), position) : this;
    }

    @Override
    public String toString() {
        return String.join(".", parts);
    }
}
