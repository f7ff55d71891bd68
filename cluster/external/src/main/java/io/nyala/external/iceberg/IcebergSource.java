package io.nyala.external.iceberg;

import io.nyala.common.ThreadPools;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.table.AddedFile;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.external.table.RefreshContext;
import io.nyala.external.table.SourceStatistics;
import io.nyala.external.table.TableSource;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.column.TypeWidening;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.manifest.ExternalSource;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.read.InexactValueException;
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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortField;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The current snapshot of an Iceberg table. The table gets no partition key, since Iceberg's may change. File bounds of the
 * partitioning columns prune instead. Confined to one refresh.
 */
public final class IcebergSource implements TableSource {
    private static final int MAX_FORMAT_VERSION = 3;
    /** Each thread holds one manifest, which StoreFileIo limits to a quarter of HeapBudget.EXTERNAL_REFRESH. */
    private static final int MANIFEST_THREAD_COUNT = 4;

    private static final int TASKS_PER_ROUND = 4096;

    /** An ExternalSource without the version, which only the store knows. */
    private record EntryKey(String url, long sizeBytes, long revision, Map<Integer, Object> defaultsByColumnId) {}

    private final RefreshContext context;
    private final ExternalDefinition definition;
    private final org.apache.iceberg.TableMetadata metadata;
    private final NameMapping nameMapping;
    private final boolean verifiesVersions;
    private final Map<Integer, Types.NestedField> fieldsByColumnId = new LinkedHashMap<>();

    /** The ids of fieldsByColumnId and of the fields within them. */
    private final Set<Integer> shownFieldIds = new HashSet<>();

    private final Map<Integer, ColumnMapping> mappingsBySpecId = new ConcurrentHashMap<>();

    /** The new columns whose field the table's present files may contain. */
    private final Set<Integer> replacedColumnIds = new HashSet<>();

    /**
     * Blocks while it loads the table's metadata.
     *
     * @param verifiesVersions whether to ask the store for the version of each file that the table has already, and to derive its deleted rows again
     */
    public IcebergSource(
            RefreshContext context, IcebergCatalogs catalogs, ExternalDefinition definition, boolean verifiesVersions) {
        this.verifiesVersions = verifiesVersions;
        this.context = context;
        this.definition = definition;
        metadata = catalogs.loadMetadata(definition);
        if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
            throw IcebergErrors.createUnsupportedError("Iceberg format version " + metadata.formatVersion());
        } else if (!metadata.encryptionKeys().isEmpty()) {
            throw IcebergErrors.createUnsupportedError("an encrypted Iceberg table");
        }
        String mappingText = metadata.property(TableProperties.DEFAULT_NAME_MAPPING, "[]");
        nameMapping = IcebergErrors.readMetadata(metadata.location(), () -> NameMappingParser.fromJson(mappingText));
    }

    /** Whether table reads, or has read, the Iceberg table that other reads. */
    public static boolean hasReadSourceOf(TableMetadata table, TableMetadata other) {
        IcebergState state = IcebergState.readState(table);
        String uuid = IcebergState.readState(other).tableUuid();
        return state.tableUuid().equals(uuid) || state.formerUuids().contains(uuid);
    }

    /** A column whose new type is no widening is replaced. If the Iceberg table itself was replaced, columns correspond by name. */
    @Override
    public Shape describeShape(@Nullable TableMetadata table) {
        IcebergState state = IcebergState.readState(table);
        ColumnCoverage coverage = ColumnCoverage.parseOption(
                definition.getText(ExternalDefinition.EXCLUDE_COLUMNS), context.warningSink());
        boolean isSameTable = state.tableUuid().equals(getUuid());
        List<Types.NestedField> fields = new ExcludedIcebergFields(metadata, coverage)
                .selectColumns(
                        table == null ? List.of() : table.getColumns(),
                        field -> table == null
                                || (isSameTable
                                        ? state.hasColumn(field.fieldId())
                                        : ColumnMatcher.matchNames(List.of(field.name()), table.getColumns())
                                                        .size()
                                                == 1),
                        field -> isSameTable && state.hasOmitted(field.fieldId()));
        List<String> names = ColumnMatcher.chooseColumnNames(
                fields.stream().map(Types.NestedField::name).toList());
        int nextColumnId = table == null ? 1 : table.getNextColumnId();
        List<Column> columns = new ArrayList<>();
        for (Types.NestedField field : fields) {
            String name = names.get(columns.size());
            DataType type = IcebergTypes.convertType(field);
            if (IcebergTypes.hasNanoseconds(field.type(), field.initialDefault())
                    && !definition.isEnabled(ExternalDefinition.ALLOW_ROUNDING)) {
                throw createNanosecondError("the default", name);
            }
            Optional<Column> existing = table == null
                    ? Optional.empty()
                    : isSameTable
                            ? table.findColumn(state.columnIdsByFieldId().getOrDefault(field.fieldId(), 0))
                            : table.findColumn(name);
            int columnId = existing.isPresent()
                            && TypeWidening.isWidening(existing.get().type(), type)
                    ? existing.get().id()
                    : nextColumnId++;
            columns.add(new Column(columnId, name, type, false));
            fieldsByColumnId.put(columnId, field);
            shownFieldIds.addAll(TypeUtil.indexById(Types.StructType.of(field)).keySet());
            if (table != null
                    && columnId >= table.getNextColumnId()
                    && (field.fieldId() <= state.lastFieldId() || !isSameTable)) {
                replacedColumnIds.add(columnId);
            }
        }
        return new Shape(columns, List.of());
    }

    @Override
    public Difference compareFiles(TableMetadata table, SourceStatistics statistics) {
        Map<Integer, Integer> columnIdsByFieldId = new HashMap<>();
        metadata.schema()
                .columns()
                .forEach(field -> columnIdsByFieldId.put(field.fieldId(), IcebergState.OMITTED_COLUMN_ID));
        fieldsByColumnId.forEach((columnId, field) -> columnIdsByFieldId.put(field.fieldId(), columnId));

        String snapshot = metadata.currentSnapshot() == null
                ? ""
                : metadata.currentSnapshot().snapshotId()
                        + metadata.currentSnapshot().manifestListLocation();
        IcebergState state = new IcebergState(
                getUuid(),
                computeDigest(
                        List.of(snapshot, metadata.currentSchemaId(), createMapping(PartitionSpec.unpartitioned()))),
                metadata.lastColumnId(),
                columnIdsByFieldId,
                DERIVATION_VERSION,
                IcebergState.readState(table).listFormerUuids(getUuid()));
        Set<Long> changedIds = ConcurrentHashMap.newKeySet();
        if (verifiesVersions) {
            addChangedFileIds(table, changedIds);
        }
        if (IcebergState.readState(table).derivationVersion() != DERIVATION_VERSION) {
            addOutdatedFileIds(table, statistics, changedIds);
        }
        if (changedIds.isEmpty() && state.equals(IcebergState.readState(table))) {
            return new Difference(List.of(), List.of(), state.encodeState());
        }
        List<Integer> boundColumnIds = BoundColumns.chooseColumnIds(
                table,
                streamLayoutFieldIds()
                        .map(columnIdsByFieldId::get)
                        .filter(fieldsByColumnId::containsKey)
                        .toList());
        Map<EntryKey, Deque<DataFile>> unmatchedFiles = table.streamFiles()
                .filter(file -> !changedIds.contains(file.fileId()))
                .collect(Collectors.groupingBy(
                        IcebergSource::getKey, Collectors.toCollection(() -> new ArrayDeque<>(1))));
        DeletedRows deletedRows = new DeletedRows(context, metadata, nameMapping);
        List<AddedFile> addedFiles = new ArrayList<>();
        Set<String> manifestPaths = new HashSet<>();
        forEachRound(tasks -> {
            List<FileTask> newTasks = tasks.stream()
                    .filter(task -> !tryMatchFile(task, table, unmatchedFiles))
                    .toList();
            newTasks.forEach(task -> manifestPaths.add(task.file().manifestLocation()));
            context.mapConcurrently(newTasks, task -> describeFile(task, deletedRows))
                    .forEach(file -> file.ifPresent(addedFiles::add));
            context.reservation().reserveFiles(addedFiles.size());
        });
        addBounds(addedFiles, manifestPaths, statistics, boundColumnIds);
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

    /** The stored bitmap of a file's deleted rows may be lost, so such a file always counts as changed. */
    private void addChangedFileIds(TableMetadata table, Set<Long> changedIds) {
        context.mapConcurrently(table.streamFiles().toList(), file -> {
            ObjectInfo object = ExternalFiles.describeObject(file.externalSource(), file.sizeBytes());
            return (file.deletionVector() == null
                            && context.getStores().findObject(object.url()).equals(Optional.of(object)))
                    || changedIds.add(file.fileId());
        });
    }

    /** Adds the files whose bounds an earlier release has derived wrongly. */
    private void addOutdatedFileIds(TableMetadata table, SourceStatistics statistics, Set<Long> changedIds) {
        Map<String, List<ManifestEntry>> entriesByUrl =
                TableSource.streamEntries(table).collect(Collectors.groupingBy(entry -> getKey(entry.file()).url));
        forEachFileWithMetrics(_ -> true, (url, file) -> {
            for (ManifestEntry entry : entriesByUrl.getOrDefault(url, List.of())) {
                if (!statistics.hasCurrentBounds(entry.attributes(), column -> summarizeColumn(file, column))) {
                    changedIds.add(entry.file().fileId());
                }
            }
        });
    }

    /** Replaces each of files by one with bounds. */
    private void addBounds(
            List<AddedFile> files,
            Set<String> manifestPaths,
            SourceStatistics statistics,
            List<Integer> boundColumnIds) {
        Map<String, FileAttributes> boundsByUrl = new ConcurrentHashMap<>();
        files.forEach(file -> boundsByUrl.put(file.getObject().url().toString(), FileAttributes.EMPTY));
        forEachFileWithMetrics(
                manifestPaths::contains,
                (url, file) -> boundsByUrl.computeIfPresent(
                        url,
                        (_, _) -> statistics.addFile(
                                file.recordCount(), boundColumnIds, column -> summarizeColumn(file, column))));
        files.replaceAll(file -> file.withBounds(
                Objects.requireNonNull(boundsByUrl.get(file.getObject().url().toString()))));
    }

    private SourceStatistics.ColumnSummary summarizeColumn(ContentFile<?> file, Column column) {
        return IcebergFiles.summarizeColumn(
                file,
                metadata.spec(file.specId()),
                Objects.requireNonNull(fieldsByColumnId.get(column.id())),
                mayBeMigrated());
    }

    private boolean mayBeMigrated() {
        return nameMapping.asMappedFields().size() > 0;
    }

    /**
     * Passes each current data file of some manifests, with its URL, to action, on several threads. The planner of Iceberg's
     * library queues 30,000 entries, so it must omit their metrics, whose size grows with the number of columns.
     */
    private void forEachFileWithMetrics(
            Predicate<String> isManifestPathSelected, BiConsumer<String, ContentFile<?>> action) {
        StoreFileIo io = new StoreFileIo(context.getStores());
        List<ManifestFile> manifests = metadata.currentSnapshot() == null
                ? List.of()
                : IcebergErrors.readMetadata(
                        metadata.location(), () -> metadata.currentSnapshot().dataManifests(io));
        context.mapConcurrently(
                manifests.stream()
                        .filter(manifest -> isManifestPathSelected.test(manifest.path()))
                        .toList(),
                MANIFEST_THREAD_COUNT,
                manifest -> IcebergErrors.readMetadata(manifest.path(), () -> {
                    try (CloseableIterable<? extends ContentFile<?>> files =
                            ManifestFiles.read(manifest, io, metadata.specsById())) {
                        for (ContentFile<?> file : files) {
                            context.cancellationCheck().run();
                            action.accept(ObjectUrl.parseUrl(file.location()).toString(), file);
                        }
                        return true;
                    }
                }));
    }

    /** Removes the entry of task from unmatchedFiles if it is current. A file that predates a column need not map it, unless the name mapping may find that column in it. */
    private boolean tryMatchFile(FileTask task, TableMetadata table, Map<EntryKey, Deque<DataFile>> unmatchedFiles) {
        Deque<DataFile> files = unmatchedFiles.get(getKey(task));
        if (files == null || files.isEmpty()) {
            return false;
        }
        ColumnMapping mapping = getMapping(task.spec());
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

    /** Returns the file without bounds, or nothing if its rows are all deleted. */
    private Optional<AddedFile> describeFile(FileTask task, DeletedRows deletedRows) {
        IcebergFiles.checkReadable(task.file(), FileFormat.PARQUET);
        ObjectInfo object = IcebergFiles.getObject(context.getStores(), task.file());
        long rowCount = task.file().recordCount();
        RoaringBitmap bitmap = deletedRows.computeBitmap(task, object);
        if (bitmap.getLongCardinality() == rowCount) {
            return Optional.empty();
        }
        if (!definition.isEnabled(ExternalDefinition.ALLOW_ROUNDING)) {
            checkIdentities(task, object);
        }
        EntryKey key = getKey(task);
        return Optional.of(new AddedFile(
                new ExternalSource(key.url, object.version(), key.revision, key.defaultsByColumnId).encodeSource(),
                object.sizeBytes(),
                rowCount,
                getMapping(task.spec()),
                List.of(),
                FileAttributes.EMPTY,
                bitmap));
    }

    /** Throws if only the partition of task supplies a value with nanoseconds. A scan refuses those that the file stores. */
    private void checkIdentities(FileTask task, ObjectInfo object) {
        for (PartitionField partitionField : task.spec().fields()) {
            int fieldId = partitionField.sourceId();
            if (!IcebergFiles.hasTruncatedIdentity(task.file(), task.spec(), fieldId)) {
                continue;
            }
            fieldsByColumnId.forEach((columnId, column) -> {
                if (Types.StructType.of(column).asSchema().findField(fieldId) == null) {
                    return;
                }
                ColumnMapping mapping = getMapping(task.spec());
                context.readFile(
                        object,
                        file -> ReadOptions.resolveColumn(
                                        file.footer().schema(),
                                        mapping.findName(columnId),
                                        mapping.findReadOptions(columnId),
                                        missingId -> {
                                            if (missingId == fieldId) {
                                                throw createNanosecondError(
                                                        "the partition value",
                                                        metadata.schema().findColumnName(fieldId));
                                            }
                                            return null;
                                        })
                                != null);
            });
        }
    }

    private static InexactValueException createNanosecondError(String valueName, String columnName) {
        return new InexactValueException("%s of column \"%s\" has nanoseconds, and SQL types hold only microseconds"
                .formatted(valueName, columnName));
    }

    private void forEachRound(Consumer<List<FileTask>> action) {
        ExecutorService executor =
                ThreadPools.createOnDemandPool("iceberg-plan", MANIFEST_THREAD_COUNT, ThreadPools.LOAD_PRIORITY);
        IcebergErrors.readMetadata(metadata.location(), () -> {
            StoreFileIo io = new StoreFileIo(context.getStores());
            EqualityDeleteIndex index =
                    new EqualityDeleteIndex(metadata, io, mayBeMigrated(), context.cancellationCheck());
            TableScan scan = new BaseTable(new StaticTableOperations(metadata, io, null), metadata.location(), _ -> {})
                    .newScan();
            if (!index.listKeyNames().isEmpty()) {
                scan = scan.includeColumnStats(index.listKeyNames());
            }
            try (CloseableIterable<FileScanTask> tasks = scan.planWith(executor).planFiles()) {
                StreamSupport.stream(tasks.spliterator(), false)
                        .map(index::createTask)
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

    private ColumnMapping getMapping(PartitionSpec spec) {
        return mappingsBySpecId.computeIfAbsent(spec.specId(), _ -> createMapping(spec));
    }

    private ColumnMapping createMapping(PartitionSpec spec) {
        Map<Integer, String> names = new HashMap<>();
        fieldsByColumnId.forEach((columnId, field) -> {
            String options = IcebergTypes.formatReadOptions(field, nameMapping, metadata.schemas(), spec);
            names.put(columnId, Integer.toString(field.fieldId()));
            names.put(
                    ColumnMapping.getReadOptionsKey(columnId),
                    definition.isEnabled(ExternalDefinition.ALLOW_ROUNDING)
                            ? options
                            : ReadOptions.addExactOption(options));
        });
        return new ColumnMapping(names);
    }

    private EntryKey getKey(FileTask task) {
        Map<Integer, Object> defaults = new HashMap<>();
        fieldsByColumnId.forEach((columnId, field) ->
                defaults.compute(columnId, (_, _) -> IcebergFiles.findDefault(task.file(), task.spec(), field)));
        IcebergFiles.collectNestedIdentities(task.file(), task.spec()).forEach((fieldId, value) -> {
            if (shownFieldIds.contains(fieldId)) {
                defaults.put(ExternalSource.getFieldKey(fieldId), value);
            }
        });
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
