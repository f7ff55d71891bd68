package io.nyala.coordinator.session;

import io.nyala.metadata.Change;
import io.nyala.metadata.state.ChangeWriter;
import java.util.ArrayList;
import java.util.List;

/** Estimates the heap that the changes of a session's transaction retain. Confined to the session's thread. */
final class ChangeSizes {
    /** A change also has an entry in the transaction's write log, and checks for its commit. */
    private static final int BYTES_PER_CHANGE = 500;

    private static final int BYTES_PER_FILE = 300;

    /** The transaction's snapshot holds a second copy. */
    private static final int BYTES_PER_ENCODED_BYTE = 2;

    /** @param totalBytes the size of this change and all earlier ones */
    private record Entry(Change change, long totalBytes) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Takes time only for the changes that were removed from the end of changes, or added, since the last call. */
    @SuppressWarnings("ReferenceEquality")
    long estimateTotalBytes(List<Change> changes) {
        while (entries.size() > changes.size()
                || (!entries.isEmpty() && entries.getLast().change != changes.get(entries.size() - 1))) {
            entries.removeLast();
        }
        long totalBytes = entries.isEmpty() ? 0 : entries.getLast().totalBytes;
        for (Change change : changes.subList(entries.size(), changes.size())) {
            totalBytes += BYTES_PER_CHANGE + estimateBytes(change);
            entries.add(new Entry(change, totalBytes));
        }
        return totalBytes;
    }

    private static long estimateBytes(Change change) {
        return switch (change) {
            case Change.AddFiles add -> (long) BYTES_PER_FILE * add.files().size();
            case Change.OverwritePartitions overwrite ->
                (long) BYTES_PER_FILE * overwrite.files().size();
            case Change.ReplaceFiles replace ->
                (long) BYTES_PER_FILE * replace.addedFiles().size();
            default ->
                (long) BYTES_PER_ENCODED_BYTE
                        * ChangeWriter.encodeChanges(List.of(change)).size();
        };
    }
}
