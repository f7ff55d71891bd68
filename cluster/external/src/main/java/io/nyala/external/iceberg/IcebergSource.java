package io.nyala.external.iceberg;

import com.google.protobuf.ByteString;
import io.nyala.common.ThreadPools;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.table.AddedFile;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.external.table.RefreshContext;
import io.nyala.external.table.RefreshState;
import io.nyala.external.table.SourceStatistics;
import io.nyala.external.table.TableSource;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.column.TypeWidening;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.manifest.ExternalSource;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.vector.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.SortField;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The current snapshot of an Iceberg table. The table gets no partition key, since Iceberg's may change. File bounds of the
 * partitioning columns prune instead. Confined to one refresh.
 */
public final class IcebergSource implements TableSource {
    private static final int MAX_FORMAT_VERSION = 3;
    private static final int MANIFEST_THREAD_COUNT = 8;

    /** Bounds the manifest entries on the heap, which have the metrics of all columns. */
    private static final int TASKS_PER_ROUND = 4096;

    /** @param inputDigest identifies the metadata and the options from which the table's entries were derived */
    private record State(
            String tableUuid, long inputDigest, int lastFieldId, Map<Integer, Integer> columnIdsByFieldId) {
        static State readState(@Nullable TableMetadata table) {
            BinaryReader reader = new BinaryReader(
                    table == null
                            ? ByteString.EMPTY
                            : RefreshState.readState(table).sourceState());
            return reader.isAtEnd()
                    ? new State("", 0, 0, Map.of())
                    : new State(
                            reader.readString(),
                            reader.readLong(),
                            reader.readInt(),
                            reader.readMap(reader::readInt, reader::readInt));
        }

        ByteString encodeState() {
            return new BinaryWriter()
                    .writeFields(tableUuid, inputDigest, lastFieldId, columnIdsByFieldId)
                    .toBytes();
        }
    }

    /** An ExternalSource without the version, which only the store knows. */
    private record EntryKey(String url, long sizeBytes, long revision, Map<Integer, Object> defaultsByColumnId) {}

    private final RefreshContext context;
    private final ExternalDefinition definition;
    private final org.apache.iceberg.TableMetadata metadata;
    private final NameMapping nameMapping;
    private final boolean verifiesVersions;
    private final Map<Integer, Types.NestedField> fieldsByColumnId = new LinkedHashMap<>();

    /** The new columns whose field the table's present files may contain. */
    private final Set<Integer> replacedColumnIds = new HashSet<>();

    /**
     * Blocks while it loads the table's metadata.
     *
     * @param verifiesVersions whether to ask the store for the version of each file that the table has already
     */
    public IcebergSource(RefreshContext context, ExternalDefinition definition, boolean verifiesVersions) {
        this.verifiesVersions = verifiesVersions;
        this.context = context;
        this.definition = definition;
        metadata = IcebergCatalogs.loadMetadata(context.getStores(), definition);
        if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
            throw IcebergErrors.createUnsupportedError("Iceberg format version " + metadata.formatVersion());
        } else if (!metadata.encryptionKeys().isEmpty()) {
            throw IcebergErrors.createUnsupportedError("an encrypted Iceberg table");
        }
        String mappingText = metadata.property(TableProperties.DEFAULT_NAME_MAPPING, "[]");
        nameMapping = IcebergErrors.readMetadata(metadata.location(), () -> NameMappingParser.fromJson(mappingText));
    }

    /** A column whose new type is no widening is replaced. If the Iceberg table itself was replaced, columns correspond by name. */
    @Override
    public Shape describeShape(@Nullable TableMetadata table) {
        State state = State.readState(table);
        ColumnCoverage coverage = ColumnCoverage.parseOption(
                definition.getText(ExternalDefinition.EXCLUDE_COLUMNS), context.warningSink());
        Set<String> excludedNames = coverage.findExcludedNames(
                metadata.schema().columns().stream()
                        .map(Types.NestedField::name)
                        .toList(),
                table == null ? List.of() : table.getColumns());
        List<Types.NestedField> fields = metadata.schema().columns().stream()
                .filter(field -> !excludedNames.contains(field.name()))
                .toList();
        List<String> names = ColumnMatcher.chooseColumnNames(
                fields.stream().map(Types.NestedField::name).toList());
        int nextColumnId = table == null ? 1 : table.getNextColumnId();
        List<Column> columns = new ArrayList<>();
        for (Types.NestedField field : fields) {
            String name = names.get(columns.size());
            DataType type = IcebergTypes.convertType(field);
            Optional<Column> existing = table == null
                    ? Optional.empty()
                    : state.tableUuid.equals(getUuid())
                            ? table.findColumn(state.columnIdsByFieldId.getOrDefault(field.fieldId(), 0))
                            : table.findColumn(name);
            int columnId = existing.isPresent()
                            && TypeWidening.isWidening(existing.get().type(), type)
                    ? existing.get().id()
                    : nextColumnId++;
            columns.add(new Column(columnId, name, type, false));
            fieldsByColumnId.put(columnId, field);
            if (table != null
                    && columnId >= table.getNextColumnId()
                    && (field.fieldId() <= state.lastFieldId || !state.tableUuid.equals(getUuid()))) {
                replacedColumnIds.add(columnId);
            }
        }
        return new Shape(columns, List.of());
    }

    @Override
    public Difference compareFiles(TableMetadata table, SourceStatistics statistics) {
        Map<Integer, Integer> columnIdsByFieldId = new HashMap<>();
        fieldsByColumnId.forEach((columnId, field) -> columnIdsByFieldId.put(field.fieldId(), columnId));
        ColumnMapping mapping = createMapping();
        String snapshot = metadata.currentSnapshot() == null
                ? ""
                : metadata.currentSnapshot().snapshotId()
                        + metadata.currentSnapshot().manifestListLocation();
        State state = new State(
                getUuid(),
                computeDigest(List.of(snapshot, metadata.currentSchemaId(), mapping)),
                metadata.lastColumnId(),
                columnIdsByFieldId);
        Set<Long> changedIds = verifiesVersions ? findChangedFileIds(table) : Set.of();
        if (changedIds.isEmpty() && state.equals(State.readState(table))) {
            return new Difference(List.of(), List.of(), state.encodeState());
        }
        List<Integer> boundColumnIds = BoundColumns.chooseColumnIds(
                table,
                streamLayoutFieldIds()
                        .map(columnIdsByFieldId::get)
                        .filter(Objects::nonNull)
                        .toList());
        Map<EntryKey, Deque<DataFile>> unmatchedFiles = table.streamFiles()
                .filter(file -> !changedIds.contains(file.fileId()))
                .collect(Collectors.groupingBy(
                        IcebergSource::getKey, Collectors.toCollection(() -> new ArrayDeque<>(1))));
        DeletedRows deletedRows = new DeletedRows(context, metadata, nameMapping);
        List<AddedFile> addedFiles = new ArrayList<>();
        forEachRound(tasks -> {
            List<FileScanTask> newTasks = tasks.stream()
                    .filter(task -> !tryMatchFile(task, table, mapping, unmatchedFiles))
                    .toList();
            context.mapConcurrently(
                            newTasks, task -> describeFile(task, mapping, deletedRows, statistics, boundColumnIds))
                    .forEach(file -> file.ifPresent(addedFiles::add));
        });
        return new Difference(
                Stream.concat(
                                changedIds.stream(),
                                unmatchedFiles.values().stream()
                                        .flatMap(Deque::stream)
                                        .map(DataFile::fileId))
                        .toList(),
                addedFiles,
                state.encodeState());
    }

    private Set<Long> findChangedFileIds(TableMetadata table) {
        Set<Long> changedIds = ConcurrentHashMap.newKeySet();
        context.mapConcurrently(table.streamFiles().toList(), file -> {
            ObjectInfo object = ExternalFiles.describeObject(file.externalSource(), file.sizeBytes());
            return context.getStores().findObject(object.url()).equals(Optional.of(object))
                    || changedIds.add(file.fileId());
        });
        return changedIds;
    }

    /** Removes the entry of task from unmatchedFiles if it is current. A file that predates a column need not map it, unless the name mapping may find that column in it. */
    private boolean tryMatchFile(
            FileScanTask task,
            TableMetadata table,
            ColumnMapping mapping,
            Map<EntryKey, Deque<DataFile>> unmatchedFiles) {
        Deque<DataFile> files = unmatchedFiles.get(getKey(task));
        if (files == null || files.isEmpty()) {
            return false;
        }
        ColumnMapping storedMapping = table.getColumnMapping(files.getFirst().columnMappingId());
        for (Map.Entry<Integer, Types.NestedField> entry : fieldsByColumnId.entrySet()) {
            String options = storedMapping.findReadOptions(entry.getKey());
            if (options == null
                    ? replacedColumnIds.contains(entry.getKey())
                            || nameMapping.find(entry.getValue().fieldId()) != null
                    : !options.equals(mapping.findReadOptions(entry.getKey()))) {
                return false;
            }
        }
        files.removeFirst();
        return true;
    }

    /** Returns nothing for a file whose rows are all deleted. */
    private Optional<AddedFile> describeFile(
            FileScanTask task,
            ColumnMapping mapping,
            DeletedRows deletedRows,
            SourceStatistics statistics,
            List<Integer> boundColumnIds) {
        IcebergFiles.checkReadable(task.file(), FileFormat.PARQUET);
        ObjectInfo object = IcebergFiles.getObject(context.getStores(), task.file());
        long rowCount = task.file().recordCount();
        RoaringBitmap bitmap = deletedRows.computeBitmap(task, object);
        if (bitmap.getLongCardinality() == rowCount) {
            return Optional.empty();
        }
        EntryKey key = getKey(task);
        return Optional.of(new AddedFile(
                new ExternalSource(key.url, object.version(), key.revision, key.defaultsByColumnId).encodeSource(),
                object.sizeBytes(),
                rowCount,
                mapping,
                List.of(),
                statistics.addFile(
                        rowCount,
                        boundColumnIds,
                        column -> IcebergFiles.summarizeColumn(
                                task, Objects.requireNonNull(fieldsByColumnId.get(column.id())))),
                bitmap));
    }

    private void forEachRound(Consumer<List<FileScanTask>> action) {
        ExecutorService executor =
                ThreadPools.createOnDemandPool("iceberg-plan", MANIFEST_THREAD_COUNT, ThreadPools.LOAD_PRIORITY);
        IcebergErrors.readMetadata(metadata.location(), () -> {
            BaseTable table = new BaseTable(
                    new StaticTableOperations(metadata, new StoreFileIo(context.getStores()), null),
                    metadata.location(),
                    _ -> {});
            try (CloseableIterable<FileScanTask> tasks =
                    table.newScan().includeColumnStats().planWith(executor).planFiles()) {
                StreamSupport.stream(tasks.spliterator(), false)
                        .gather(Gatherers.windowFixed(TASKS_PER_ROUND))
                        .forEach(round -> {
                            context.cancellationCheck().run();
                            action.accept(round);
                        });
                return true;
            } finally {
                executor.shutdownNow();
            }
        });
    }

    /** Returns the source fields of the current partitioning, of the sort order, and of earlier partitionings. */
    private Stream<Integer> streamLayoutFieldIds() {
        return Stream.of(
                        metadata.spec().fields().stream().map(PartitionField::sourceId),
                        metadata.sortOrder().fields().stream().map(SortField::sourceId),
                        metadata.specs().stream()
                                .flatMap(spec -> spec.fields().stream())
                                .map(PartitionField::sourceId))
                .flatMap(ids -> ids);
    }

    private ColumnMapping createMapping() {
        Map<Integer, String> names = new HashMap<>();
        fieldsByColumnId.forEach((columnId, field) -> {
            String options = IcebergTypes.formatReadOptions(field, nameMapping);
            names.put(columnId, Integer.toString(field.fieldId()));
            names.put(
                    ColumnMapping.getReadOptionsKey(columnId),
                    definition.isEnabled(ExternalDefinition.ALLOW_ROUNDING)
                            ? options
                            : ReadOptions.addExactOption(options));
        });
        return new ColumnMapping(names);
    }

    private EntryKey getKey(FileScanTask task) {
        Map<Integer, Object> defaults = new HashMap<>();
        fieldsByColumnId.forEach(
                (columnId, field) -> defaults.compute(columnId, (_, _) -> IcebergFiles.findDefault(task, field)));
        List<String> deletes = task.deletes().stream()
                .map(file -> file.location() + " " + file.contentOffset())
                .sorted()
                .toList();
        return new EntryKey(
                ObjectUrl.parseUrl(task.file().location()).toString(),
                task.file().fileSizeInBytes(),
                deletes.isEmpty() ? 0 : computeDigest(deletes),
                defaults);
    }

    private static EntryKey getKey(DataFile file) {
        ExternalSource source = ExternalSource.decodeSource(file.externalSource());
        return new EntryKey(source.url(), file.sizeBytes(), source.revision(), source.defaultsByColumnId());
    }

    /** Format version 1 may lack the UUID. */
    private String getUuid() {
        return Objects.requireNonNullElse(metadata.uuid(), metadata.location());
    }

    private static long computeDigest(List<?> fields) {
        return BlobId.computeId(new BinaryWriter().writeFields(fields).toBytes().asReadOnlyByteBuffer())
                .high();
    }
}
