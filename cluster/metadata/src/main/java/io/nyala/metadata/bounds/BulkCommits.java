package io.nyala.metadata.bounds;

import io.nyala.metadata.Change;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.NewFile;
import java.util.List;

/**
 * Bounds more than double the size of a commit request, which is limited. A very large commit therefore omits them, and
 * those that pay are added later from the footers.
 */
public final class BulkCommits {
    static final int MAX_FILE_COUNT_WITH_BOUNDS = 125_000;

    private BulkCommits() {}

    public static List<Change> limitBounds(List<Change> changes) {
        long fileCount = changes.stream()
                .mapToLong(change -> switch (change) {
                    case Change.AddFiles add -> add.files().size();
                    case Change.OverwritePartitions overwrite ->
                        overwrite.files().size();
                    default -> 0;
                })
                .sum();
        return fileCount <= MAX_FILE_COUNT_WITH_BOUNDS
                ? changes
                : changes.stream().map(BulkCommits::removeBounds).toList();
    }

    private static Change removeBounds(Change change) {
        return switch (change) {
            case Change.AddFiles add -> new Change.AddFiles(add.tableId(), removeBounds(add.files()), add.statistics());
            case Change.OverwritePartitions overwrite ->
                new Change.OverwritePartitions(
                        overwrite.tableId(), removeBounds(overwrite.files()), overwrite.statistics());
            default -> change;
        };
    }

    private static List<NewFile> removeBounds(List<NewFile> files) {
        return files.stream()
                .map(file -> file.withAttributes(
                        BoundsCollector.mergeAttributes(file.attributes(), List.of(), FileAttributes.EMPTY)))
                .toList();
    }
}
