package io.nyala.coordinator.session;

import io.nyala.coordinator.transaction.ConflictAction;
import io.nyala.coordinator.transaction.InsertBuffer;

/** Applies buffered upserts. */
public interface UpsertWriter extends ConflictAction {
    /** Adds the changes for the rows of buffer to the transaction of context, whose snapshot it may replace. */
    void writeRows(StatementContext context, InsertBuffer buffer);
}
