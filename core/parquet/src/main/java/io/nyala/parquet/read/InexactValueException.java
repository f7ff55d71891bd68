package io.nyala.parquet.read;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** A valid value of a file has no equal in the SQL type of its column. */
public final class InexactValueException extends NyalaException {
    private static final long serialVersionUID = 1;

    public InexactValueException(String message) {
        super(SqlState.DATA_EXCEPTION, message);
    }

    @Override
    public String getHint() {
        return "Change the column's type, or accept the loss with nyala load --allow-rounding or COPY's ALLOW_ROUNDING.";
    }
}
