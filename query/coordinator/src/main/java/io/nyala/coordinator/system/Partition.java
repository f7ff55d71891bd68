package io.nyala.coordinator.system;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/** The totals of the files of one partition. values is in partition key order and may hold nulls. */
public record Partition(List<Object> values, long fileCount, long rowCount, long sizeBytes) {
    /** The next unread file of a manifest. */
    private record Cursor(Manifest manifest, int fileIndex, DataFile file) {}

    /** Returns the partitions in key order. Each manifest is sorted, but their ranges may overlap, so they are merged. */
    public static Stream<Partition> streamPartitions(TableMetadata table) {
        Queue<Cursor> cursors = new PriorityQueue<>(
                Comparator.comparing(cursor -> cursor.file().partitionValues(), Values::compareLists));
        table.getManifests().forEach(manifest -> addCursor(cursors, manifest, 0));
        return Stream.iterate(readPartition(cursors), Optional::isPresent, _ -> readPartition(cursors))
                .map(Optional::orElseThrow);
    }

    private static Optional<Partition> readPartition(Queue<Cursor> cursors) {
        if (cursors.isEmpty()) {
            return Optional.empty();
        }
        Partition total = new Partition(cursors.element().file().partitionValues(), 0, 0, 0);
        while (!cursors.isEmpty()
                && Values.compareLists(cursors.element().file().partitionValues(), total.values) == 0) {
            Cursor cursor = cursors.remove();
            total = new Partition(
                    total.values,
                    total.fileCount + 1,
                    total.rowCount + cursor.file().getLiveRowCount(),
                    total.sizeBytes + cursor.file().sizeBytes());
            addCursor(cursors, cursor.manifest(), cursor.fileIndex() + 1);
        }
        return Optional.of(total);
    }

    private static void addCursor(Queue<Cursor> cursors, Manifest manifest, int fileIndex) {
        if (fileIndex < manifest.getFileCount()) {
            cursors.add(new Cursor(manifest, fileIndex, manifest.getFile(fileIndex)));
        }
    }
}
