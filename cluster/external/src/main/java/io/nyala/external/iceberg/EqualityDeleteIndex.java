package io.nyala.external.iceberg;

import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the equality deletes of a data file. Iceberg's planner omits some, since it trusts all bounds: inverted ones, those of
 * floats, which exclude NaN, and those of UUIDs, which it orders as signed. Confined to one thread.
 */
final class EqualityDeleteIndex {
    /** Iceberg's planner keeps the metrics of the compared fields for 30,000 files at once. */
    private static final int MAX_COMPARED_FIELD_COUNT = 4;

    /** @param boundsByFieldId omits the fields of the key that are dropped or not compared */
    private record Entry(DeleteFile file, Map<Integer, ValueBounds> boundsByFieldId) {}

    private final TableMetadata metadata;
    private final boolean mayBeMigrated;
    private final Map<Integer, Types.NestedField> keyFieldsById = new HashMap<>();
    private final List<Entry> globalEntries = new ArrayList<>();
    private final PartitionMap<List<Entry>> entriesByPartition;

    /**
     * Blocks while it reads the delete manifests of the current snapshot.
     *
     * @param mayBeMigrated as in IcebergFiles.summarizeColumn
     */
    EqualityDeleteIndex(TableMetadata metadata, FileIO io, boolean mayBeMigrated, Runnable cancellationCheck)
            throws IOException {
        this.metadata = metadata;
        this.mayBeMigrated = mayBeMigrated;
        entriesByPartition = PartitionMap.create(metadata.specsById());
        List<ManifestFile> manifests = metadata.currentSnapshot() == null
                ? List.of()
                : metadata.currentSnapshot().deleteManifests(io);
        for (ManifestFile manifest : manifests) {
            try (CloseableIterable<DeleteFile> files =
                    ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
                for (DeleteFile file : files) {
                    cancellationCheck.run();
                    if (file.content() == FileContent.EQUALITY_DELETES) {
                        addFile(file);
                    }
                }
            }
        }
    }

    /** Returns the columns whose metrics createTask needs. */
    Set<String> listKeyNames() {
        return keyFieldsById.keySet().stream()
                .map(metadata.schema()::findColumnName)
                .collect(Collectors.toSet());
    }

    /** Returns task with the equality deletes of this index in place of its own. */
    FileTask createTask(FileScanTask task) {
        ContentFile<?> file = task.file();
        Map<Integer, ValueBounds> boundsByFieldId = computeBounds(file, keyFieldsById.keySet().stream());
        List<Entry> partitionEntries = entriesByPartition.get(file.specId(), file.partition());
        Stream<DeleteFile> equalityDeletes = Stream.concat(
                        globalEntries.stream(),
                        Stream.ofNullable(partitionEntries).flatMap(List::stream))
                .filter(entry -> entry.file.dataSequenceNumber() > file.dataSequenceNumber()
                        && entry.boundsByFieldId.entrySet().stream()
                                .allMatch(bounds ->
                                        mayShareValue(bounds.getValue(), boundsByFieldId.get(bounds.getKey()))))
                .map(Entry::file);
        return new FileTask(
                task.file(),
                task.spec(),
                Stream.concat(
                                task.deletes().stream()
                                        .filter(delete -> delete.content() != FileContent.EQUALITY_DELETES),
                                equalityDeletes)
                        .toList());
    }

    private void addFile(DeleteFile file) {
        for (int fieldId : file.equalityFieldIds()) {
            if (keyFieldsById.size() < MAX_COMPARED_FIELD_COUNT) {
                keyFieldsById.computeIfAbsent(fieldId, metadata.schema()::findField);
            }
        }
        DeleteFile copy = file.copyWithoutStats();
        List<Entry> entries = metadata.spec(file.specId()).isUnpartitioned()
                ? globalEntries
                : entriesByPartition.computeIfAbsent(copy.specId(), copy.partition(), ArrayList::new);
        entries.add(new Entry(copy, computeBounds(file, file.equalityFieldIds().stream())));
    }

    private Map<Integer, ValueBounds> computeBounds(ContentFile<?> file, Stream<Integer> fieldIds) {
        return fieldIds.distinct()
                .map(keyFieldsById::get)
                .filter(field -> field != null && field.type().isPrimitiveType())
                .collect(Collectors.toMap(Types.NestedField::fieldId, field -> computeBounds(file, field)));
    }

    private ValueBounds computeBounds(ContentFile<?> file, Types.NestedField field) {
        return field.type().typeId() == Type.TypeID.UUID && !mayBeMigrated
                ? IcebergFiles.computeHighBitBounds(file, field)
                : IcebergFiles.summarizeColumn(file, metadata.spec(file.specId()), field, mayBeMigrated)
                        .bounds();
    }

    /** In an equality delete, NULL equals NULL. */
    private static boolean mayShareValue(ValueBounds left, @Nullable ValueBounds right) {
        return right == null
                || (left.mayHaveNull() && right.mayHaveNull())
                || (left.mayHaveValue() && right.mayHaveValue() && !isBelow(left, right) && !isBelow(right, left));
    }

    private static boolean isBelow(ValueBounds left, ValueBounds right) {
        return left.maximum() != null
                && right.minimum() != null
                && Values.compareValues(left.maximum(), right.minimum()) < 0;
    }
}
