package io.nyala.catalog.state;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.FileCodec;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.StatisticsCollector;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.Values;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The merged column sketches of every table. Only the catalog has them. Workers receive a column's summary when it has
 * changed materially, so that most deltas carry no statistics. Immutable.
 */
record SketchStore(TreePMap<Integer, Blob> sketchesByTableId) {
    static final SketchStore EMPTY = new SketchStore(TreePMap.empty());

    private static final double MATERIAL_RATIO = 0.2;
    private static final double MATERIAL_NULL_FRACTION = 0.05;

    /** The contentDigest of stored sketches whose distinct counts lack the rows from before an adoption. That of all others is 0. */
    private static final long SEEDED_DIGEST = 1;

    /**
     * Accounts for change, which editor has just applied, and adds any new summary to editor.
     *
     * @param usesInitialHashes whether to hash an array in the partition key as the releases of FeatureLevel.INITIAL did
     */
    SketchStore recordChange(Change change, MetadataEditor editor, boolean usesInitialHashes) {
        return switch (change) {
            case Change.AddFiles add ->
                recordFiles(add.tableId(), add.files(), add.statistics(), editor, usesInitialHashes);
            case Change.OverwritePartitions overwrite ->
                recordFiles(overwrite.tableId(), overwrite.files(), overwrite.statistics(), editor, usesInitialHashes);
            case Change.FingerprintedRequest.Overwrite request ->
                recordChange(request.overwrite(), editor, usesInitialHashes);
            case Operation.PurgeRetired _ -> retainTables(editor.getState());
            default -> this;
        };
    }

    /** Keeps the sketches of the tables that exist or can be restored. */
    SketchStore retainTables(MetadataState state) {
        Set<Integer> droppedIds = state.getHistory().listDroppedTables().stream()
                .map(table -> table.header().id())
                .collect(Collectors.toSet());
        return new SketchStore(sketchesByTableId.minusAll(sketchesByTableId.keySet().stream()
                .filter(tableId -> state.findTable(tableId).isEmpty() && !droppedIds.contains(tableId))
                .toList()));
    }

    /** Derives the missing sketches from the published statistics of state, since a backup holds only those. */
    SketchStore seedSketches(MetadataState state) {
        TreePMap<Integer, Blob> seeded = sketchesByTableId;
        for (TableMetadata table : state.getTables().toList()) {
            if (!seeded.containsKey(table.getId())) {
                seeded = seeded.plus(table.getId(), createSeed(table.getStatistics()));
            }
        }
        return new SketchStore(seeded);
    }

    private static Blob createSeed(TableStatistics table) {
        Map<Integer, ColumnSketch> sketches = new HashMap<>();
        new TreeMap<>(table.columnsById())
                .forEach((columnId, column) -> sketches.put(
                        columnId,
                        new ColumnSketch(
                                table.rowCount(),
                                Math.round(column.nullFraction() * (double) table.rowCount()),
                                column.minimum(),
                                column.maximum(),
                                ByteString.EMPTY)));
        return new Blob(FileCodec.encodeStatistics(new WriteStatistics(sketches, SEEDED_DIGEST, SEEDED_DIGEST)));
    }

    private SketchStore recordFiles(
            int tableId,
            List<NewFile> files,
            WriteStatistics written,
            MetadataEditor editor,
            boolean usesInitialHashes) {
        TableMetadata table = editor.getState().findTable(tableId).orElseThrow();
        Blob stored = sketchesByTableId.get(tableId);
        boolean replacesAllFiles = table.getStatistics().fileCount() == files.size();
        WriteStatistics earlier = stored == null || replacesAllFiles
                ? WriteStatistics.EMPTY
                : FileCodec.decodeStatistics(stored.getBytes());
        Map<Integer, ColumnSketch> added = new HashMap<>(written.sketchesByColumnId());
        added.putAll(sketchPartitionKey(table.getPartitionKey(), files));
        if (usesInitialHashes) {
            added.putAll(sketchArraysWithInitialHashes(table.getPartitionKey(), files));
        }
        Map<Integer, ColumnSketch> merged = new HashMap<>();
        Map<Integer, ColumnStatistics> changedSummaries = new HashMap<>();
        for (Column column : table.getColumns()) {
            Stream.of(earlier.sketchesByColumnId().get(column.id()), added.get(column.id()))
                    .filter(Objects::nonNull)
                    .map(sketch -> normalizeBounds(sketch, column.type()))
                    .reduce(ColumnSketch::accumulateSketch)
                    .ifPresent(sketch -> {
                        merged.put(column.id(), sketch);
                        ColumnStatistics summary = sketch.toStatistics();
                        ColumnStatistics published =
                                table.getStatistics().columnsById().get(column.id());
                        if (published != null && earlier.contentDigest() == SEEDED_DIGEST) {
                            summary = new ColumnStatistics(
                                    Math.max(published.distinctCount(), summary.distinctCount()),
                                    summary.nullFraction(),
                                    summary.minimum(),
                                    summary.maximum());
                        }
                        if (differsMaterially(published, summary)) {
                            changedSummaries.put(column.id(), summary);
                        }
                    });
        }
        if (!changedSummaries.isEmpty()) {
            editor.applyChange(new Operation.SetStatistics(tableId, changedSummaries));
        }
        return new SketchStore(sketchesByTableId.plus(
                tableId,
                new Blob(FileCodec.encodeStatistics(
                        new WriteStatistics(merged, earlier.contentDigest(), earlier.valueDigest())))));
    }

    private static Map<Integer, ColumnSketch> sketchPartitionKey(List<Column> partitionKey, List<NewFile> files) {
        StatisticsCollector collector = new StatisticsCollector(partitionKey);
        for (int keyIndex = 0; keyIndex < partitionKey.size(); keyIndex++) {
            VectorBuilder values =
                    VectorBuilder.create(partitionKey.get(keyIndex).type(), files.size());
            for (NewFile file : files) {
                values.appendValue(file.partitionValues().get(keyIndex));
            }
            collector.addVector(keyIndex, values.build());
        }
        return collector.build().sketchesByColumnId();
    }

    private static Map<Integer, ColumnSketch> sketchArraysWithInitialHashes(
            List<Column> partitionKey, List<NewFile> files) {
        Map<Integer, ColumnSketch> sketches = new HashMap<>();
        for (Column column : partitionKey) {
            if (column.type().kind() == TypeKind.ARRAY) {
                int keyIndex = partitionKey.indexOf(column);
                VectorBuilder hashes = VectorBuilder.create(DataType.BIGINT, files.size());
                for (NewFile file : files) {
                    Object value = file.partitionValues().get(keyIndex);
                    hashes.appendValue(value == null ? null : Values.hashValue(value));
                }
                StatisticsCollector collector = new StatisticsCollector(
                        List.of(new Column(column.id(), column.name(), DataType.BIGINT, false)));
                collector.addVector(0, hashes.build());
                collector
                        .build()
                        .sketchesByColumnId()
                        .forEach((columnId, sketch) -> sketches.put(
                                columnId,
                                new ColumnSketch(
                                        sketch.rowCount(), sketch.nullCount(), null, null, sketch.distinctSketch())));
            }
        }
        return sketches;
    }

    private static ColumnSketch normalizeBounds(ColumnSketch sketch, DataType type) {
        return new ColumnSketch(
                sketch.rowCount(),
                sketch.nullCount(),
                normalizeBound(sketch.minimum(), type),
                normalizeBound(sketch.maximum(), type),
                sketch.distinctSketch());
    }

    /** Converts a bound from before a widening of the column, shortens text, and drops the unbounded kinds of value. */
    private static @Nullable Object normalizeBound(@Nullable Object bound, DataType type) {
        return switch (bound) {
            case Long number when type.kind().isFloatingPoint() -> number.doubleValue();
            case Long number
            when type.isFixedNumeric() -> BigDecimal.valueOf(number).setScale(type.scale());
            case String text -> ColumnSketch.shortenText(text);
            case ByteString _, List<?> _ -> null;
            case null, default -> bound;
        };
    }

    private static boolean differsMaterially(@Nullable ColumnStatistics published, ColumnStatistics current) {
        if (published == null
                || (published.minimum() == null) != (current.minimum() == null)
                || Math.abs(current.distinctCount() - published.distinctCount())
                        > MATERIAL_RATIO * published.distinctCount()
                || Math.abs(current.nullFraction() - published.nullFraction()) > MATERIAL_NULL_FRACTION) {
            return true;
        }
        return published.minimum() instanceof Number oldMinimum
                && published.maximum() instanceof Number oldMaximum
                && current.minimum() instanceof Number newMinimum
                && current.maximum() instanceof Number newMaximum
                && Math.abs(newMinimum.doubleValue() - oldMinimum.doubleValue())
                                + Math.abs(newMaximum.doubleValue() - oldMaximum.doubleValue())
                        > MATERIAL_RATIO / 4 * (oldMaximum.doubleValue() - oldMinimum.doubleValue());
    }
}
