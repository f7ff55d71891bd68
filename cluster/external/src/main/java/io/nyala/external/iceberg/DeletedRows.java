package io.nyala.external.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.external.store.ObjectInfo;
import io.nyala.external.table.RefreshContext;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.ReadOptions;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Converts position deletes, deletion vectors and equality deletes to one bitmap per data file. Its methods block. Thread-safe. */
final class DeletedRows {
    private static final int KEY_BYTES = 96;
    private static final int VALUE_BYTES = 32;

    /** Each reader holds decoded pages, and an equality delete also its keys. */
    private static final int READER_COUNT = 4;

    private record Keys(Set<List<Object>> values, long sizeBytes) {}

    private final RefreshContext context;
    private final TableMetadata metadata;
    private final NameMapping nameMapping;
    private final long maxKeyBytes = HeapBudget.EXTERNAL_REFRESH.getLimitBytes() / READER_COUNT;
    private final Semaphore readerPermits = new Semaphore(READER_COUNT);

    /** By the location of the delete file, and then by that of the data file. */
    private final Cache<String, Map<String, RoaringBitmap>> positions = Caffeine.newBuilder()
            .maximumWeight(maxKeyBytes)
            .weigher((String _, Map<String, RoaringBitmap> bitmaps) -> bitmaps.values().stream()
                    .mapToInt(bitmap -> 512 + bitmap.getSizeInBytes())
                    .sum())
            .executor(Runnable::run)
            .build();

    private final Cache<String, Keys> keysByLocation = Caffeine.newBuilder()
            .maximumWeight(2 * maxKeyBytes)
            .weigher((String _, Keys keys) -> Math.clamp(keys.sizeBytes, 1, Integer.MAX_VALUE))
            .executor(Runnable::run)
            .build();

    DeletedRows(RefreshContext context, TableMetadata metadata, NameMapping nameMapping) {
        this.context = context;
        this.metadata = metadata;
        this.nameMapping = nameMapping;
    }

    /** @param object the task's data file */
    RoaringBitmap computeBitmap(FileTask task, ObjectInfo object) {
        RoaringBitmap bitmap = new RoaringBitmap();
        Map<Set<Integer>, List<DeleteFile>> equalityDeletes = new HashMap<>();
        for (DeleteFile file : task.deletes()) {
            if (task.file().recordCount() > Integer.MAX_VALUE) {
                throw IcebergErrors.createUnsupportedError(
                        "a delete in an Iceberg file of more than " + Integer.MAX_VALUE + " rows");
            } else if (file.content() == FileContent.EQUALITY_DELETES) {
                equalityDeletes
                        .computeIfAbsent(Set.copyOf(file.equalityFieldIds()), _ -> new ArrayList<>())
                        .add(file);
            } else if (file.format() == FileFormat.PUFFIN) {
                IcebergFiles.checkReadable(file, FileFormat.PUFFIN);
                byte[] bytes = context.getStores()
                        .readBytes(
                                IcebergFiles.getObject(context.getStores(), file),
                                ByteRange.ofLength(file.contentOffset(), file.contentSizeInBytes()));
                PositionDeleteIndex.deserialize(bytes, file).forEach(position -> bitmap.add(Math.toIntExact(position)));
            } else {
                bitmap.or(positions
                        .get(file.location(), _ -> readPositions(file))
                        .getOrDefault(task.file().location(), new RoaringBitmap()));
            }
        }
        equalityDeletes.forEach((fieldIds, files) -> {
            readerPermits.acquireUninterruptibly();
            try {
                addEqualRows(task, object, selectKeyColumns(fieldIds), files, bitmap);
            } finally {
                readerPermits.release();
            }
        });
        return bitmap.isEmpty() ? bitmap : bitmap.selectRange(0, task.file().recordCount());
    }

    private Map<String, RoaringBitmap> readPositions(DeleteFile file) {
        Map<String, RoaringBitmap> bitmaps = new HashMap<>();
        readDeleteFile(
                file,
                List.of(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS),
                row -> bitmaps.computeIfAbsent((String) row.getFirst(), _ -> new RoaringBitmap())
                        .add(Math.toIntExact((Long) row.getLast())));
        return bitmaps;
    }

    /** Reads the key columns of the data file once for as many of files as fit in memory. */
    private void addEqualRows(
            FileTask task,
            ObjectInfo object,
            List<Types.NestedField> columns,
            List<DeleteFile> files,
            RoaringBitmap bitmap) {
        for (Iterator<DeleteFile> remainingFiles = files.iterator(); remainingFiles.hasNext(); ) {
            Set<List<Object>> deletedKeys = new HashSet<>();
            for (long sizeBytes = 0; remainingFiles.hasNext() && sizeBytes < maxKeyBytes / 2; ) {
                DeleteFile file = remainingFiles.next();
                Keys keys = keysByLocation.get(file.location(), _ -> readKeys(file, columns));
                deletedKeys.addAll(keys.values);
                sizeBytes += keys.sizeBytes;
            }
            readRows(
                    object,
                    task.spec(),
                    columns,
                    column -> IcebergFiles.findDefault(task.file(), task.spec(), column),
                    IcebergFiles.collectNestedIdentities(task.file(), task.spec()),
                    (row, rowIndex) -> {
                        if (deletedKeys.contains(row)) {
                            bitmap.add(rowIndex);
                        }
                    });
        }
    }

    private Keys readKeys(DeleteFile file, List<Types.NestedField> columns) {
        Set<List<Object>> keys = new HashSet<>();
        LongAdder sizeBytes = new LongAdder();
        readDeleteFile(file, columns, row -> {
            keys.add(row);
            sizeBytes.add(KEY_BYTES
                    + (long) VALUE_BYTES * row.size()
                    + ValueCodec.encodeValue(row).size());
            if (sizeBytes.sum() > maxKeyBytes) {
                throw new NyalaException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "its %d equality deletes need more than %d MiB"
                                        .formatted(file.recordCount(), maxKeyBytes >> 20))
                        .withHint("Compact the Iceberg table, or give the workers a larger heap.");
            }
        });
        return new Keys(keys, sizeBytes.sum());
    }

    /** Returns the columns that contain fieldIds, without their other fields. A delete still applies after its column is dropped. */
    private List<Types.NestedField> selectKeyColumns(Set<Integer> fieldIds) {
        return fieldIds.stream()
                .sorted()
                .map(fieldId -> Stream.concat(Stream.of(metadata.schema()), metadata.schemas().reversed().stream())
                        .flatMap(schema -> TypeUtil.select(schema, Set.of(fieldId)).columns().stream())
                        .findFirst()
                        .orElseThrow(() -> new NyalaException(
                                SqlState.DATA_EXCEPTION,
                                "no schema has field " + fieldId + " of an Iceberg equality delete")))
                .toList();
    }

    private void readDeleteFile(DeleteFile file, List<Types.NestedField> columns, Consumer<List<Object>> rowConsumer) {
        IcebergFiles.checkReadable(file, FileFormat.PARQUET);
        readRows(
                IcebergFiles.getObject(context.getStores(), file),
                PartitionSpec.unpartitioned(),
                columns,
                column -> {
                    throw new ParquetFormatException("it has no column \"" + column.name() + "\"");
                },
                Map.of(),
                (row, _) -> rowConsumer.accept(row));
    }

    /** @param defaults returns the value of a column that the file lacks */
    private void readRows(
            ObjectInfo object,
            PartitionSpec spec,
            List<Types.NestedField> columns,
            Function<Types.NestedField, @Nullable Object> defaults,
            Map<Integer, Object> nestedValuesByFieldId,
            ObjIntConsumer<List<Object>> rowConsumer) {
        context.readFile(object, file -> {
            List<DataType> types =
                    columns.stream().map(IcebergTypes::convertType).toList();
            @Nullable Object[] constants = new Object[columns.size()];
            List<Integer> storedIndexes = new ArrayList<>();
            List<ColumnReader> readers = new ArrayList<>();
            for (int index = 0; index < columns.size(); index++) {
                Types.NestedField column = columns.get(index);
                // The position deletes of some writers have no field ids.
                String options = column.equals(MetadataColumns.DELETE_FILE_PATH)
                                || column.equals(MetadataColumns.DELETE_FILE_POS)
                        ? null
                        : IcebergTypes.formatReadOptions(column, nameMapping, metadata.schemas(), spec);
                FileColumn.Supported stored = ReadOptions.resolveColumn(
                        file.footer().schema(), column.name(), options, nestedValuesByFieldId::get);
                if (stored == null) {
                    constants[index] = defaults.apply(column);
                } else {
                    storedIndexes.add(index);
                    readers.add(new ColumnReader(stored, types.get(index), true));
                }
            }
            BatchFileReader batches =
                    new BatchFileReader(file.input(), file.footer().rowGroups(), readers);
            int rowIndex = 0;
            for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
                context.cancellationCheck().run();
                for (int row = 0; row < batch.rowCount(); row++) {
                    @Nullable Object[] values = constants.clone();
                    for (int index = 0; index < readers.size(); index++) {
                        values[storedIndexes.get(index)] =
                                unwrapField(batch.getColumn(index).getValue(types.get(storedIndexes.get(index)), row));
                    }
                    rowConsumer.accept(Arrays.asList(values), rowIndex++);
                }
            }
            return rowIndex;
        });
    }

    /** Returns the only leaf of a key column's struct. */
    private static @Nullable Object unwrapField(@Nullable Object value) {
        return value instanceof List<?> fields ? unwrapField(fields.getFirst()) : value;
    }
}
