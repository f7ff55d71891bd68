package io.nyala.execution.rollup;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** A worker lacks an entry of a rollup of two tables. The coordinator plans the statement again without such rollups. */
public final class MissingEntryException extends NyalaException {
    private static final long serialVersionUID = 1;

    public MissingEntryException() {
        super(SqlState.INSUFFICIENT_RESOURCES, "a rollup of two tables does not cover all files of the query");
    }
}
