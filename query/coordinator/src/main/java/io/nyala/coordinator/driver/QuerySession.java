package io.nyala.coordinator.driver;

import io.nyala.coordinator.transaction.CatalogCalls;
import io.nyala.coordinator.transaction.TemporarySchema;
import io.nyala.runtime.setting.SessionSettings;

/** What the queries of a statement need of their session. */
public interface QuerySession {
    /** Returns the id of the login role. */
    int getRoleId();

    SessionSettings getSettings();

    TemporarySchema getTemporarySchema();

    CatalogCalls getCatalogCalls();

    Cancellation getCancellation();

    /** Precedes a wait of unknown length: releases the session's processor slot, and discards a poll of the fence. */
    void prepareWait();
}
