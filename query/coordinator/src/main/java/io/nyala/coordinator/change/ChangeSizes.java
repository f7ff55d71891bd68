package io.nyala.coordinator.change;

import io.nyala.function.ValueLimits;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Estimates the heap that the changes of a session's transaction retain. Confined to the session's thread. */
public final class ChangeSizes {
    /** A change also has an entry in the transaction's write log, and checks for its commit. */
    public static final int BYTES_PER_CHANGE = 500;

    private static final int BYTES_PER_FILE = 300;
    private static final int BYTES_PER_COLUMN_NAME = 60;
    private static final int BYTES_PER_SKETCH = 200;

    /** The transaction's snapshot holds a second copy. */
    private static final int BYTES_PER_ENCODED_BYTE = 2;

    /** @param totalBytes the size of this change and all earlier ones */
    private record Entry(Change change, long totalBytes) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Takes time only for the changes that were removed from the end of changes, or added, since the last call. */
    @SuppressWarnings("ReferenceEquality")
    public long estimateTotalBytes(List<Change> changes) {
        while (entries.size() > changes.size()
                || (!entries.isEmpty() && entries.getLast().change != changes.get(entries.size() - 1))) {
            entries.removeLast();
        }
        long totalBytes = entries.isEmpty() ? 0 : entries.getLast().totalBytes;
        for (Change change : changes.subList(entries.size(), changes.size())) {
            totalBytes += estimateBytes(change);
            entries.add(new Entry(change, totalBytes));
        }
        return totalBytes;
    }

    public static long estimateBytes(Change change) {
        long contentBytes = switch (change) {
            case Change.AddFiles add -> estimateFileBytes(add.files()) + estimateSketchBytes(add.statistics());
            case Change.OverwritePartitions overwrite ->
                estimateFileBytes(overwrite.files()) + estimateSketchBytes(overwrite.statistics());
            case Change.ReplaceFiles replace -> estimateFileBytes(replace.addedFiles());
            default ->
                (long) BYTES_PER_ENCODED_BYTE
                        * ChangeWriter.encodeChanges(List.of(change)).size();
        };
        return BYTES_PER_CHANGE + contentBytes;
    }

    /** The files of one write share their column mappings. */
    private static long estimateFileBytes(List<NewFile> files) {
        Set<Object> countedMappings = Collections.newSetFromMap(new IdentityHashMap<>());
        long byteCount = 0;
        for (NewFile file : files) {
            byteCount += BYTES_PER_FILE
                    + (long) Long.BYTES * file.attributes().getCount()
                    + (long) BYTES_PER_ENCODED_BYTE * file.externalSource().size();
            for (Object value : file.partitionValues()) {
                byteCount += BYTES_PER_ENCODED_BYTE * ValueLimits.estimateBytes(value);
            }
            if (countedMappings.add(file.columnMapping())) {
                byteCount += (long) BYTES_PER_COLUMN_NAME
                        * file.columnMapping().namesByColumnId().size();
            }
        }
        return byteCount;
    }

    private static long estimateSketchBytes(WriteStatistics statistics) {
        return statistics.sketchesByColumnId().values().stream()
                .mapToLong(sketch -> BYTES_PER_SKETCH + sketch.distinctSketch().size())
                .sum();
    }
}
