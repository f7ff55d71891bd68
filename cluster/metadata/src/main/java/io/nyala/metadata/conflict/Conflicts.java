package io.nyala.metadata.conflict;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.relation.TableMetadata;

/** Creates the serialization failures of commits. */
public final class Conflicts {
    private static final String PREFIX = "could not serialize access due to ";
    private static final String DEFINITION_CAUSE = "a concurrent change to ";

    private Conflicts() {}

    public static NyalaException createConflict(String cause) {
        return new NyalaException(SqlState.SERIALIZATION_FAILURE, PREFIX + cause)
                .withHint("The transaction might succeed if retried.");
    }

    public static NyalaException createRowConflict(TableMetadata table) {
        return createConflict("a concurrent change of the same partitions of table \"" + table.getName() + "\"");
    }

    public static NyalaException createDefinitionConflict(String subject) {
        return createConflict(DEFINITION_CAUSE + subject);
    }

    /** Whether error is a result of createDefinitionConflict. The catalog sends only its SQLSTATE and text. */
    public static boolean isDefinitionConflict(NyalaException error) {
        return error.hasKind(ErrorKind.CONFLICT)
                && String.valueOf(error.getMessage()).startsWith(PREFIX + DEFINITION_CAUSE);
    }
}
