package io.nyala.metadata.state;

import io.nyala.metadata.Change;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.legacy.LegacyUndo;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.UndoLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The replayed commits whose intermediate table definitions LegacyUndo has omitted. Release 6b86ebf8 kept those, so its adoption
 * entries may need one, which is then computed again. Confined to the thread that applies the log.
 */
public final class OmittedDefinitions {
    private record Commit(MetadataState base, List<Change> changes, int featureLevel) {}

    private final NavigableMap<Long, Commit> commitsByVersion = new TreeMap<>();

    /** Call for each commit, which has turned base into result. */
    public void recordCommit(
            MetadataState base, MetadataState result, int featureLevel, Supplier<List<Change>> changes) {
        UndoLog log = result.content.undoLog;
        if (result.hasFeature(Feature.COMPACT_UNDO_DEFINITIONS)) {
            commitsByVersion.clear();
        } else {
            commitsByVersion.keySet().retainAll(log.entriesByVersion().keySet());
            if (LegacyUndo.isFull(log, result.getVersion())) {
                commitsByVersion.put(result.getVersion(), new Commit(base, changes.get(), featureLevel));
            }
        }
    }

    public boolean isEmpty() {
        return commitsByVersion.isEmpty();
    }

    /** Applies the commits again, and holds one omitted definition at a time. */
    public Optional<Blob> findDefinition(BlobId blobId) {
        for (Commit commit : commitsByVersion.values()) {
            MetadataEditor editor = new MetadataEditor(commit.base, commit.featureLevel);
            for (Change change : commit.changes) {
                editor.applyChange(change);
                Optional<Blob> definition = editor.getState()
                        .getTables()
                        .map(table -> ((TableState) table).definitionBlob)
                        .filter(blob -> blob.getId().equals(blobId))
                        .findFirst();
                if (definition.isPresent()) {
                    return definition;
                }
            }
        }
        return Optional.empty();
    }
}
