package io.nyala.coordinator.transaction;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.runtime.setting.SessionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The savepoints of one transaction. Confined to the session's thread. */
public final class SavepointStack {
    /** The sizes of the transaction's lists when the savepoint was set, and the state that a rollback to it restores. */
    record Savepoint(
            String name,
            PendingChanges.Mark mark,
            int writeCount,
            long portalSequence,
            List<InsertBuffer> buffers,
            Optional<Change.RecordSequence> producerRecord,
            SessionSettings.State settings) {}

    private final List<Savepoint> savepoints = new ArrayList<>();

    public int getCount() {
        return savepoints.size();
    }

    void addSavepoint(Savepoint savepoint) {
        savepoints.add(savepoint);
    }

    /** Returns the latest savepoint, or else one for the start of the transaction, which had initialSettings. */
    Savepoint getLatest(SessionSettings.State initialSettings) {
        return savepoints.isEmpty()
                ? new Savepoint("", PendingChanges.Mark.START, 0, 0, List.of(), Optional.empty(), initialSettings)
                : savepoints.getLast();
    }

    /** Removes the latest savepoint of that name, and all later ones. */
    void releaseSavepoint(String name) {
        savepoints.subList(findIndex(name), savepoints.size()).clear();
    }

    /** Returns the latest savepoint of that name, and removes all later ones. */
    Savepoint releaseAfter(String name) {
        savepoints.subList(findIndex(name) + 1, savepoints.size()).clear();
        return savepoints.getLast();
    }

    public void releaseAll() {
        savepoints.clear();
    }

    private int findIndex(String name) {
        int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (index < 0) {
            throw new NyalaException(
                    SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
        }
        return index;
    }
}
