package io.nyala.external.iceberg;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** A catalog hides rows or values of a table in a way that Nyala would not enforce. */
public final class RestrictedTableException extends NyalaException {
    private static final long serialVersionUID = 1L;

    RestrictedTableException(String mechanism) {
        super(
                SqlState.FEATURE_NOT_SUPPORTED,
                "the Iceberg catalog restricts the table by " + mechanism + ", which is not supported");
    }
}
