package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/**
 * One version of an object.
 *
 * @param version as in ExternalSource
 */
public record ObjectInfo(ObjectUrl url, long sizeBytes, long version) {
    /** Throws unless actual, which the store has just reported, is this version. */
    void checkUnchanged(ObjectInfo actual) {
        if (!equals(actual)) {
            throw createChangedError();
        }
    }

    NyalaException createChangedError() {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "external file \"" + url + "\" has changed since it was listed")
                .withHint("Run REFRESH TABLE, or for an Iceberg table REFRESH TABLE ... FULL.");
    }

    NyalaException createVanishedError() {
        return new NyalaException(SqlState.UNDEFINED_FILE, "external file \"" + url + "\" no longer exists")
                .withHint("Run REFRESH TABLE.");
    }
}
