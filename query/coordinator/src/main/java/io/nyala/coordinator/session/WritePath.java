package io.nyala.coordinator.session;

import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.coordinator.transaction.KeySource;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import java.util.List;

/** Writes, checks and commits the rows of a session's transaction. Thread-safe; each call runs on the session's thread. */
public interface WritePath {
    /** Writes the rows of buffer, which has no conflict action, and adds the files to the transaction of context. */
    void appendRows(StatementContext context, InsertBuffer buffer);

    /** Throws if a primary key of rows, which will be added to buffer, exists in buffer or in scope. */
    void checkBufferedKeys(StatementContext context, SnapshotScope scope, InsertBuffer buffer, List<List<Object>> rows);

    /** Throws if a file of changes, which the statement has just added to its transaction, repeats a primary key. */
    void checkAddedKeys(
            StatementContext context,
            MetadataSnapshot committedSnapshot,
            List<? extends Change> changes,
            KeySource source);

    /** Writes the buffered rows of the transaction of context, and sends its changes to the catalog. */
    void commitChanges(StatementContext context);
}
