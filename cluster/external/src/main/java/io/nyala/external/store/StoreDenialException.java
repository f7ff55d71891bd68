package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;

/** The store's access policy does not allow a request. */
public final class StoreDenialException extends NyalaException {
    private static final long serialVersionUID = 1L;

    StoreDenialException(String message) {
        super(SqlState.SYSTEM_ERROR, message);
    }
}
