package io.nyala.analyzer.context;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.relation.Relation;

/** Applies the revocations that are newer than the snapshot of an analysis. */
@FunctionalInterface
public interface RevocationCheck {
    /** For an analysis on the latest snapshot. */
    RevocationCheck NONE = (_, _) -> true;

    /** Returns false if roleId could read relationId in the snapshot of the analysis, and may have lost that right since. */
    boolean isReadable(int roleId, int relationId);

    /** Returns false if roleId has since lost a column grant on relationId, or is restricted by other policies. */
    default boolean isWritable(int roleId, int relationId) {
        return true;
    }

    /** Throws SERIALIZATION_FAILURE unless isWritable. */
    default void checkWritable(int roleId, Relation relation) {
        if (!isWritable(roleId, relation.getId())) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of the privileges on \"" + relation.getName()
                            + "\"");
        }
    }
}
