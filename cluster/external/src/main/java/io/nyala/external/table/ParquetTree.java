package io.nyala.external.table;

import com.github.benmanes.caffeine.cache.Interner;
import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.store.ObjectUrl;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.manifest.ExternalSource;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.ParquetFooter;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.footer.UnannotatedStrings;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.ColumnMatcher;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.storage.importing.TableFormats;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A tree of Parquet files with column=value directories. It reads the footers of only the files that the table lacks. */
public final class ParquetTree implements TableSource {

    private static final ByteString STATE =
            new BinaryWriter().writeFields(DERIVATION_VERSION).toBytes();

    private record FileKey(ByteString source, long sizeBytes) {}

    /** What the footer of one file says about the columns of the table. */
    private record FileColumns(
            ColumnMapping mapping, Map<Column, SourceStatistics.ColumnSummary> summaries, long rowCount) {
        SourceStatistics.ColumnSummary summarizeColumn(Column column) {
            SourceStatistics.ColumnSummary summary = summaries.get(column);
            return summary != null ? summary : new SourceStatistics.ColumnSummary(ValueBounds.ONLY_NULL, rowCount);
        }
    }

    private final RefreshContext context;
    private final ExternalDefinition definition;
    private final ObjectUrl root;

    /** Allows any column that the table lacks. */
    private final ColumnCoverage coverage;

    private final Function<TreeDescription, Shape> inference;
    private final PartitionPath.ValueParser valueParser;
    private final Map<FileKey, ObjectInfo> objectsByKey = new LinkedHashMap<>();
    private final Interner<ColumnMapping> mappings = Interner.newStrongInterner();

    /** Whether the present files have values of a column that this refresh replaces. */
    private boolean hasReplacedValues;

    /** Blocks while it lists the tree. */
    public ParquetTree(
            RefreshContext context,
            ExternalDefinition definition,
            Function<TreeDescription, Shape> inference,
            PartitionPath.ValueParser valueParser) {
        this.context = context;
        this.definition = definition;
        this.inference = inference;
        this.valueParser = valueParser;
        root = definition.getLocation();
        coverage = ColumnCoverage.parseOption(definition.getText(ExternalDefinition.EXCLUDE_COLUMNS), _ -> {})
                .allowOtherNames();
        for (ObjectInfo object :
                DataObjects.listObjects(context, root, definition.isEnabled(ExternalDefinition.ALL_FILES_CURRENT))) {
            objectsByKey.put(new FileKey(encodeSource(object), object.sizeBytes()), object);
        }
    }

    /** Returns those of columns that directories name, in the order of the directories. */
    public List<String> findPartitionKey(List<Column> columns) {
        List<String> names = listDirectoryNames(objectsByKey.values());
        return coverage.matchNames(names, columns).entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(entry -> entry.getKey().name())
                .toList();
    }

    /** New files may add columns, widen their types, and replace the columns that had no type. */
    @Override
    public Shape describeShape(@Nullable TableMetadata table) {
        if (table == null) {
            context.reservation().reserveFiles(objectsByKey.size());
            if (objectsByKey.isEmpty()) {
                throw new NyalaException(SqlState.UNDEFINED_FILE, "location \"" + root + "\" has no data files");
            }
            return inference.apply(new TreeDescription(
                    readSchemas(objectsByKey.values()),
                    objectsByKey.values().stream().map(this::getPathInTree).toList()));
        }
        List<Column> columns = new ArrayList<>(table.getColumns());
        Collection<ObjectInfo> newObjects = listNewObjects(table);
        if (!newObjects.isEmpty() && !definition.isEnabled(ExternalDefinition.HAS_DECLARED_COLUMNS)) {
            List<Column> inferred = new ArrayList<>(inferColumns(newObjects));
            Map<Column, Integer> indexes =
                    ColumnMatcher.matchNames(inferred.stream().map(Column::name).toList(), columns);
            for (Map.Entry<Column, Integer> match : new LinkedHashMap<>(indexes).entrySet()) {
                Column column = match.getKey();
                DataType newType = inferred.get(match.getValue()).type();
                if (!newType.equals(column.type()) && isUntyped(table, column)) {
                    columns.remove(column);
                    indexes.remove(column);
                    context.warningSink()
                            .accept(
                                    "column \"%s\" had no values, so it is replaced by a last column of type %s, without its grants"
                                            .formatted(column.name(), newType));
                } else if (!column.type().children().isEmpty()
                        && ColumnChanges.hasRetypedTextPart(column.type(), newType)) {
                    // The inference fails if the text has values.
                    List<Column> allColumns = inferColumns(objectsByKey.values());
                    Column replacement = allColumns.get(Objects.requireNonNull(ColumnMatcher.matchNames(
                                    allColumns.stream().map(Column::name).toList(), List.of(column))
                            .get(column)));
                    inferred.set(match.getValue(), replacement);
                    columns.remove(column);
                    indexes.remove(column);
                    hasReplacedValues = true;
                    context.warningSink()
                            .accept(
                                    "a part of column \"%s\" had no values, so it is replaced by a last column of type %s, without its grants"
                                            .formatted(column.name(), replacement.type()));
                }
            }
            indexes.forEach((column, index) -> {
                DataType type = ColumnChanges.widenType(
                        column.type(), inferred.get(index).type());
                if (!table.getPartitionKey().contains(column)) {
                    columns.set(columns.indexOf(column), new Column(column.id(), column.name(), type, false));
                }
            });
            int nextId = table.getNextColumnId();
            for (int index = 0; index < inferred.size(); index++) {
                if (!indexes.containsValue(index)) {
                    columns.add(new Column(
                            nextId++,
                            inferred.get(index).name(),
                            inferred.get(index).type(),
                            false));
                }
            }
            warnOfIgnoredDirectories(listDirectoryNames(newObjects), columns);
        }
        return new Shape(
                columns, table.getPartitionKey().stream().map(Column::name).toList());
    }

    @Override
    public Difference compareFiles(TableMetadata table, SourceStatistics statistics) {
        WriteLayout layout = WriteLayout.of(table);
        if (objectsByKey.isEmpty()) {
            context.warningSink().accept("location \"" + root + "\" has no data files, so the table is empty");
        }
        Map<Long, ObjectInfo> outdatedObjects = hasReplacedValues
                        || !RefreshState.readState(table).sourceState().equals(STATE)
                ? findOutdatedFiles(table, layout, statistics)
                : Map.of();
        List<ObjectInfo> addedObjects = Stream.concat(listNewObjects(table).stream(), outdatedObjects.values().stream())
                .toList();
        context.reservation().reserveFiles(addedObjects.size());
        List<AddedFile> addedFiles = context.mapConcurrently(
                addedObjects,
                object -> readFooter(object, footer -> {
                    try {
                        return describeFile(object, matchFooter(footer, layout), layout, statistics);
                    } catch (NyalaException e) {
                        throw e.getHint() != null
                                ? e
                                : e.withHint(
                                        "Move the file out of the tree, or create the table again with types that fit all files.");
                    }
                }));
        if (!definition.isEnabled(ExternalDefinition.HAS_DECLARED_COLUMNS)
                && (!addedObjects.isEmpty()
                        || !RefreshState.readState(table).sourceState().equals(STATE))) {
            DirectorySpellings.checkPaths(
                    objectsByKey.values().stream().map(this::getPathInTree),
                    layout.partitionKey(),
                    valueParser,
                    (assignment, column) -> isStored(assignment, column, layout));
        }
        return new Difference(
                table.streamFiles()
                        .filter(file ->
                                !objectsByKey.containsKey(getKey(file)) || outdatedObjects.containsKey(file.fileId()))
                        .map(DataFile::fileId)
                        .toList(),
                addedFiles,
                STATE);
    }

    /** Whether the first file below the directory of assignment has column. */
    private boolean isStored(PartitionPath.Assignment assignment, Column column, WriteLayout layout) {
        ObjectInfo first = objectsByKey.values().stream()
                .filter(object ->
                        PartitionPath.parseAssignments(getPathInTree(object)).contains(assignment))
                .findFirst()
                .orElseThrow();
        return readFooter(
                first,
                footer -> ColumnMatcher.matchColumns(footer.schema(), layout.columns(), coverage)
                        .containsKey(column));
    }

    /** Reads the footers of the present files. Returns, by file id, those whose entries differ from what they give now. */
    private Map<Long, ObjectInfo> findOutdatedFiles(
            TableMetadata table, WriteLayout layout, SourceStatistics statistics) {
        Map<Long, ObjectInfo> objectsByFileId = new ConcurrentSkipListMap<>();
        context.mapConcurrently(TableSource.streamEntries(table).toList(), entry -> {
            ObjectInfo object = objectsByKey.get(getKey(entry.file()));
            return object == null
                    || readFooter(object, footer -> {
                        FileColumns columns = matchFooter(footer, layout);
                        if (!columns.mapping.equals(
                                        table.getColumnMapping(entry.file().columnMappingId()))
                                || !statistics.hasCurrentBounds(entry.attributes(), columns::summarizeColumn)) {
                            objectsByFileId.put(entry.file().fileId(), object);
                        }
                        return true;
                    });
        });
        return objectsByFileId;
    }

    private List<Column> inferColumns(Collection<ObjectInfo> objects) {
        return inference
                .apply(new TreeDescription(readSchemas(objects), List.of()))
                .columns();
    }

    /** Whether column is text only because each remaining file of table lacks it or has Parquet's null type. */
    private boolean isUntyped(TableMetadata table, Column column) {
        // The statistics are estimates. They only avoid reading the footers for a column that has values.
        ColumnStatistics statistics = table.getStatistics().columnsById().get(column.id());
        if (!column.type().equals(DataType.TEXT)
                || table.getPartitionKey().contains(column)
                || (statistics != null && statistics.nullFraction() < 1)) {
            return false;
        }
        List<ObjectInfo> remainingObjects = table.streamFiles()
                .map(file -> objectsByKey.get(getKey(file)))
                .filter(Objects::nonNull)
                .toList();
        return readSchemas(remainingObjects).values().stream()
                .map(schema -> ColumnMatcher.matchColumns(schema, table.getColumns(), coverage)
                        .get(column))
                .allMatch(stored -> stored == null || stored.isAlwaysNull());
    }

    private List<String> listDirectoryNames(Collection<ObjectInfo> objects) {
        return objects.stream()
                .flatMap(object -> PartitionPath.parseAssignments(getPathInTree(object)).stream())
                .map(PartitionPath.Assignment::name)
                .distinct()
                .toList();
    }

    private void warnOfIgnoredDirectories(List<String> names, List<Column> columns) {

        for (String name : names) {
            if (!coverage.isListed(name)
                    && ColumnMatcher.matchNames(List.of(name), columns).isEmpty()) {
                context.warningSink()
                        .accept(
                                "the directories of column \"" + name
                                        + "\" are ignored, since a refresh cannot change the partition key; create the table again to get it");
            }
        }
    }

    private Collection<ObjectInfo> listNewObjects(TableMetadata table) {
        Map<FileKey, ObjectInfo> newObjects = new LinkedHashMap<>(objectsByKey);
        table.streamFiles().map(ParquetTree::getKey).forEach(newObjects::remove);
        return newObjects.values();
    }

    private SortedMap<String, FileSchema> readSchemas(Collection<ObjectInfo> objects) {
        Map<FileSchema, String> urlsBySchema = new ConcurrentHashMap<>();
        context.mapConcurrently(
                objects,
                object -> readFooter(
                        object,
                        footer -> urlsBySchema.merge(
                                UnannotatedStrings.inferSchema(footer),
                                object.url().toString(),
                                BinaryOperator.minBy(Comparator.<String>naturalOrder()))));
        SortedMap<String, FileSchema> schemasByUrl = new TreeMap<>();
        urlsBySchema.forEach((schema, url) -> schemasByUrl.put(url, schema));
        return schemasByUrl;
    }

    private <T> T readFooter(ObjectInfo object, Function<ParquetFooter, T> reader) {
        return context.readFile(object, file -> {
            if (!definition.isEnabled(ExternalDefinition.ALL_FILES_CURRENT)) {
                TableFormats.checkDataFile(object.url().key(), file.footer().origin());
            }
            return reader.apply(file.footer());
        });
    }

    private FileColumns matchFooter(ParquetFooter footer, WriteLayout layout) {
        Map<Column, FileColumn.Supported> matches =
                ColumnMatcher.matchColumns(footer.schema(), layout.columns(), coverage);
        Map<Column, SourceStatistics.ColumnSummary> summaries = new HashMap<>();
        Map<Integer, String> names = new HashMap<>();
        matches.forEach((column, stored) -> {
            ColumnMatcher.checkJsonbWriter(column, stored, footer);
            summaries.put(column, SourceStatistics.ColumnSummary.ofFooter(footer, stored, column.type()));
            if (!layout.partitionKey().contains(column)) {
                names.put(column.id(), stored.name());
                String options = ReadOptions.formatOptions(
                        stored, stored.getType(), footer.origin().findWriterZone(stored, column.type()));
                options = definition.isEnabled(ExternalDefinition.ALLOW_ROUNDING)
                        ? options
                        : ReadOptions.addExactOption(options);
                if (options != null) {
                    names.put(ColumnMapping.getReadOptionsKey(column.id()), options);
                }
            }
        });
        return new FileColumns(mappings.intern(new ColumnMapping(names)), summaries, footer.getRowCount());
    }

    private AddedFile describeFile(
            ObjectInfo object, FileColumns columns, WriteLayout layout, SourceStatistics statistics) {
        return new AddedFile(
                encodeSource(object),
                object.sizeBytes(),
                columns.rowCount,
                columns.mapping,
                parsePartitionValues(object, layout, columns.summaries),
                statistics.addFile(columns.rowCount, layout.boundColumnIds(), columns::summarizeColumn),
                new RoaringBitmap());
    }

    private List<Object> parsePartitionValues(
            ObjectInfo object, WriteLayout layout, Map<Column, SourceStatistics.ColumnSummary> summaries) {
        Map<Column, Object> values = PartitionPath.parseValues(
                PartitionPath.parseAssignments(getPathInTree(object)), layout.columns(), coverage, valueParser);
        for (Column column : layout.columns()) {
            SourceStatistics.ColumnSummary summary = summaries.get(column);
            boolean isKey = layout.partitionKey().contains(column);
            if (isKey && !values.containsKey(column)) {
                throw createLayoutError("no directory of its path gives partition key column \"%s\"", column);
            } else if (isKey && summary != null && hasOtherValue(summary, values.get(column))) {
                throw createLayoutError(
                        "its values of partition key column \"%s\" differ from that of its directory", column);
            } else if (!isKey && summary == null && values.containsKey(column)) {
                throw createLayoutError(
                        "only a directory gives its column \"%s\", which is not in the partition key", column);
            }
        }
        return Arrays.asList(layout.partitionKey().stream().map(values::get).toArray());
    }

    private static NyalaException createLayoutError(String problem, Column column) {
        return new NyalaException(SqlState.DATA_EXCEPTION, problem.replace("%s", column.name()))
                .withHint(
                        "Move the file, or create the table with a column list and another PARTITIONED BY, which may be empty.");
    }

    private static boolean hasOtherValue(SourceStatistics.ColumnSummary summary, @Nullable Object value) {
        Object expected = ValueBounds.ofValue(value).minimum();
        return (value != null && summary.nullCount() > 0)
                || Stream.of(summary.bounds().minimum(), summary.bounds().maximum())
                        .anyMatch(bound -> bound != null && Values.compareValues(bound, expected) != 0);
    }

    private String getPathInTree(ObjectInfo object) {
        return PartitionPath.extendToTableRoot(
                object.url().key(), object.url().key().substring(root.key().length()));
    }

    private ByteString encodeSource(ObjectInfo object) {
        int revision = definition.isEnabled(ExternalDefinition.ALLOW_ROUNDING) ? 1 : 0;
        return new ExternalSource(object.url().toString(), object.version(), revision, Map.of()).encodeSource();
    }

    private static FileKey getKey(DataFile file) {
        return new FileKey(file.externalSource(), file.sizeBytes());
    }
}
