package io.nyala.metadata.legacy;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.table.TableDefinition;
import io.nyala.metadata.table.TableState;
import io.nyala.metadata.undo.UndoLog;
import java.util.List;
import java.util.stream.Stream;

/** How earlier feature levels filled the undo log. */
public final class LegacyUndo {
    /** Bounds the heap that one commit's whole definitions take. */
    private static final long MAX_WHOLE_UNDO_BYTES = 32 << 20;

    private LegacyUndo() {}

    /** Without Feature.EXACT_COMMIT_TIMES, returns the maximum of all times so far. */
    public static long adjustCommitTime(UndoLog log, long timeMicros, int featureLevel) {
        return Feature.EXACT_COMMIT_TIMES.isEnabledAt(featureLevel)
                ? timeMicros
                : Math.max(timeMicros, log.commitTimes().findLastKey().orElse(timeMicros));
    }

    /** Precedes each change of a column without Feature.COMPACT_UNDO_DEFINITIONS. An adoption of such a release omits the blob. */
    public static UndoLog addWholeDefinition(UndoLog log, long version, TableState table) {
        return !log.hasEntry(version, UndoLog.Kind.COLUMNS_CHANGED, table.getId()) || !isFull(log, version)
                ? log.addDefinition(version, table.getId(), table.definitionBlob)
                : log;
    }

    /** Whether addWholeDefinition omits further definitions of version. */
    public static boolean isFull(UndoLog log, long version) {
        return log.measureBlobs(version, UndoLog.Kind.COLUMNS_CHANGED) >= MAX_WHOLE_UNDO_BYTES;
    }

    /** Returns the definitions in log as Feature.COMPACT_UNDO_DEFINITIONS stores them. */
    public static Stream<Blob> streamCompactDefinitions(UndoLog log) {
        return log.entriesByVersion().values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.kind() == UndoLog.Kind.COLUMNS_CHANGED)
                .map(entry -> TableDefinition.decode(entry.blobs().getFirst())
                        .withoutComments()
                        .encode());
    }
}
