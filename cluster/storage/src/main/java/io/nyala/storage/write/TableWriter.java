package io.nyala.storage.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.StatisticsCollector;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.FileWriteAccess;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.vector.Batch;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns batches into replicated files, as few per partition as memory allows. Callers only copy rows into buffers; the
 * store's executor encodes full buffers in parallel. Thread-safe, and no method blocks.
 */
public final class TableWriter implements AutoCloseable {
    public static final int MAX_PARTITION_COUNT = 200_000;

    public static final long MIN_MEMORY_BYTES = 8 << 20;
    private static final int MAX_OPEN_FILE_COUNT = 512;
    private static final long MAX_SHORT_WRITE_BYTES = 1 << 20;
    private static final int MAX_SHORT_WRITE_PARTITION_COUNT = 16;
    private static final long MAX_ROW_GROUP_BYTES = 64L << 20;
    private static final CompletableFuture<?> WRITABLE = CompletableFuture.completedFuture(null);

    /** The durable, uncommitted files of the write. */
    public record Result(List<NewFile> files, WriteStatistics statistics) {}

    private static final class Partition {
        final List<Object> values;
        final Deque<PendingFile> idleFiles = new ArrayDeque<>(1);

        @Nullable
        RowBuffer buffer;

        long bufferedBytes;

        // Tasks with sorted rows or with less than a row group run one after another, so that they share one file.
        CompletableFuture<?> lastTask = WRITABLE;
        int queuedTaskCount;

        Partition(List<Object> values) {
            this.values = values;
        }
    }

    private final FileWriteAccess store;
    private final Set<Path> watchedDirectories = ConcurrentHashMap.newKeySet();
    private final FileIdRange fileIds;
    private final @Nullable SortOrder sortOrder;

    private final WriteLayout layout;
    private final BatchPartitioner partitioner;
    private final List<Column> storedColumns;
    private final List<DataType> storedTypes;
    private final int[] storedIndexes;
    private final ColumnMapping mapping;
    private final Queue<StatisticsCollector> collectors = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    // Guarded by this.
    @GuardedBy("this")
    private final Map<List<Object>, Partition> partitions = new HashMap<>();

    private final List<NewFile> storedFiles = new ArrayList<>();

    @GuardedBy("this")
    private CompletableFuture<?> writable = WRITABLE;

    @GuardedBy("this")
    private long memoryLimitBytes = MIN_MEMORY_BYTES;

    @GuardedBy("this")
    private long bufferedBytes;

    @GuardedBy("this")
    private long encodingBytes;

    @GuardedBy("this")
    private long submittedBytes;

    @GuardedBy("this")
    private @Nullable Partition currentPartition;

    @GuardedBy("this")
    private int idleFileCount;

    /** Many partitions of a wide table give small row groups, whose metadata can outgrow the buffers. */
    @GuardedBy("this")
    private long idleMetadataBytes;

    @GuardedBy("this")
    private int taskCount;

    @GuardedBy("this")
    private boolean isFinishing;

    /** @param sortOrder if not null, the rows arrive by partition and then in this order, which each file keeps */
    public TableWriter(FileWriteAccess store, WriteLayout layout, FileIdRange fileIds, @Nullable SortOrder sortOrder) {
        this.sortOrder = sortOrder;
        this.store = store;
        this.fileIds = fileIds;

        this.layout = layout;
        partitioner = new BatchPartitioner(layout);
        storedColumns = layout.getStoredColumns();
        storedTypes = storedColumns.stream().map(Column::type).toList();
        storedIndexes =
                storedColumns.stream().mapToInt(layout.columns()::indexOf).toArray();
        mapping = layout.getMapping();
    }

    /** The caller waits for getWritableFuture before it appends more. */
    public void appendBatch(Batch batch) {
        Vector[] columns =
                Arrays.stream(storedIndexes).mapToObj(batch::getColumn).toArray(Vector[]::new);
        Map<List<Object>, IntArrayList> rowsByPartition = partitioner.groupRows(batch);
        if (rowsByPartition.size() > 1) {
            // Otherwise each partition would gather the ids of each dictionary column while it holds the lock.
            Arrays.setAll(columns, index -> columns[index].toFlat());
        }
        synchronized (this) {
            if (result.isDone()) {
                return;
            }
            rowsByPartition.forEach((values, rows) -> appendRows(getPartition(values), columns, rows));
            if (bufferedBytes > memoryLimitBytes / 2) {
                flushLargestBuffers();
            }
            if (encodingBytes > memoryLimitBytes / 2 && writable.isDone()) {
                writable = store.watchBufferedWrites(new CompletableFuture<>());
            }
        }
    }

    /** Completes when there is room for more rows, and fails if the write has failed. */
    public synchronized CompletableFuture<?> getWritableFuture() {
        return result.isDone() ? result : writable;
    }

    /** Lets the buffers grow to byteCount, which gives larger row groups and fewer files. It starts at MIN_MEMORY_BYTES. */
    public synchronized void raiseMemoryLimit(long byteCount) {
        memoryLimitBytes = Math.max(memoryLimitBytes, byteCount);
    }

    public synchronized long getRetainedBytes() {
        return bufferedBytes + encodingBytes + idleMetadataBytes;
    }

    /** Call once, after the last appendBatch has returned. */
    public CompletableFuture<Result> finishWrite() {
        synchronized (this) {
            isFinishing = true;
            taskCount++;
            // Consecutive files get different disks, and scans read consecutive partitions.
            List<Partition> sortedPartitions = new ArrayList<>(partitions.values());
            sortedPartitions.sort((left, right) -> Values.compareLists(left.values, right.values));
            for (Partition partition : sortedPartitions) {
                if (partition.buffer != null) {
                    flushBuffer(partition, partition.buffer);
                }
            }
        }
        finishTask(0);
        return store.watchBufferedWrites(result.copy());
    }

    /** Abandons an unfinished write. Aborting its write id deletes the files that are already stored. */
    @Override
    public void close() {
        if (!result.isDone()) {
            failWrite(new NyalaException(SqlState.QUERY_CANCELED, "the write was abandoned"));
        }
    }

    @GuardedBy("this")
    private Partition getPartition(List<Object> values) {
        Partition partition = partitions.computeIfAbsent(values, Partition::new);
        if (partitions.size() > MAX_PARTITION_COUNT) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "one statement cannot write more than " + MAX_PARTITION_COUNT + " partitions on a worker")
                    .withHint("Split the statement, or choose a partition key with fewer distinct values.");
        }
        return partition;
    }

    @GuardedBy("this")
    private void appendRows(Partition partition, Vector[] columns, IntArrayList rows) {
        if (sortOrder != null && partition != currentPartition) {
            Partition previous = currentPartition;
            currentPartition = partition;
            if (previous != null && previous.buffer != null) {
                flushBuffer(previous, previous.buffer);
            } else if (previous != null) {
                submitTask(previous, null, 0);
            }
        }
        int[] remainingRows = rows.elements();
        for (int remainingCount = rows.size(); remainingCount > 0; ) {
            RowBuffer buffer = partition.buffer == null ? new RowBuffer(storedTypes) : partition.buffer;
            int count = Math.min(remainingCount, BatchFileWriter.ROW_GROUP_ROW_COUNT - buffer.getRowCount());
            buffer.appendRows(columns, remainingRows, count);
            long retainedBytes = buffer.getRetainedBytes();
            bufferedBytes += retainedBytes - partition.bufferedBytes;
            partition.bufferedBytes = retainedBytes;
            partition.buffer = buffer;
            if (isRowGroupFull(buffer, retainedBytes)) {
                flushBuffer(partition, buffer);
            }
            remainingRows = Arrays.copyOfRange(remainingRows, count, remainingCount);
            remainingCount -= count;
        }
    }

    private static boolean isRowGroupFull(RowBuffer buffer, long retainedBytes) {
        return buffer.getRowCount() == BatchFileWriter.ROW_GROUP_ROW_COUNT || retainedBytes > MAX_ROW_GROUP_BYTES;
    }

    @GuardedBy("this")
    private void flushLargestBuffers() {
        List<Partition> largestFirst = new ArrayList<>(partitions.values());
        largestFirst.sort(Comparator.comparingLong(partition -> -partition.bufferedBytes));
        for (Partition partition : largestFirst) {
            if (partition.buffer == null || bufferedBytes <= memoryLimitBytes / 3) {
                return;
            }
            flushBuffer(partition, partition.buffer);
        }
    }

    @GuardedBy("this")
    private void flushBuffer(Partition partition, RowBuffer buffer) {
        long byteCount = partition.bufferedBytes;
        partition.buffer = null;
        partition.bufferedBytes = 0;
        bufferedBytes -= byteCount;
        submitTask(partition, buffer, byteCount);
    }

    /** @param buffer null to finish one idle file of partition */
    @GuardedBy("this")
    private void submitTask(Partition partition, @Nullable RowBuffer buffer, long byteCount) {
        encodingBytes += byteCount;
        taskCount++;
        Runnable task = () -> {
            if (!result.isDone()) {
                runTask(partition, buffer == null ? List.of() : buffer.buildBatches());
            }
            finishTask(byteCount);
        };
        partition.queuedTaskCount++;
        submittedBytes += byteCount;
        Executor executor =
                submittedBytes <= MAX_SHORT_WRITE_BYTES && partitions.size() <= MAX_SHORT_WRITE_PARTITION_COUNT
                        ? store.getShortWriteExecutor()
                        : store.getFileExecutor();
        if (sortOrder == null && (buffer == null || isRowGroupFull(buffer, byteCount))) {
            executor.execute(task);
        } else {
            partition.lastTask = partition.lastTask.thenRunAsync(task, executor).exceptionally(error -> {
                failWrite(error);
                return null;
            });
        }
    }

    private void runTask(Partition partition, List<Batch> batches) {
        PendingFile file = takeIdleFile(partition);
        if (file == null && batches.isEmpty()) {
            return;
        }
        try {
            file = file == null ? createFile() : file;
            file.writeRowGroup(batches);
            collectStatistics(partition, batches);
            if (!offerIdleFile(partition, file)) {
                storeFile(partition, file);
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            if (file != null) {
                file.discardFile();
            }
            failWrite(StorageErrors.convertWriteError(e));
        }
    }

    private PendingFile createFile() throws IOException {
        Path path = store.createTemporaryPath(layout.getPlacementGroup());
        if (watchedDirectories.add(path.resolveSibling(""))) {
            store.watchTemporaryFile(path, result.copy()).whenComplete((_, error) -> {
                if (error != null && !result.isDone()) {
                    failWrite(error);
                }
            });
        }
        return new PendingFile(path, layout);
    }

    private void collectStatistics(Partition partition, List<Batch> batches) {
        StatisticsCollector collector = collectors.poll();
        collector = collector == null ? new StatisticsCollector(storedColumns) : collector;
        for (Batch batch : batches) {
            collector.addRows(batch, partition.values);
        }
        collectors.add(collector);
    }

    private synchronized @Nullable PendingFile takeIdleFile(Partition partition) {
        PendingFile file = partition.idleFiles.poll();
        idleFileCount -= file == null ? 0 : 1;
        idleMetadataBytes -= file == null ? 0 : file.getMetadataBytes();
        partition.queuedTaskCount--;
        return file;
    }

    private synchronized boolean offerIdleFile(Partition partition, PendingFile file) {
        if (result.isDone()) {
            throw new NyalaException(SqlState.QUERY_CANCELED, "the write was abandoned");
        }
        boolean expectsRows = sortOrder == null
                ? (!isFinishing || partition.queuedTaskCount > 0) && idleFileCount < MAX_OPEN_FILE_COUNT
                : partition.queuedTaskCount > 0 || (!isFinishing && partition == currentPartition);
        if (!expectsRows || file.isFull() || idleMetadataBytes + file.getMetadataBytes() > memoryLimitBytes / 2) {
            return false;
        }
        idleFileCount++;
        idleMetadataBytes += file.getMetadataBytes();
        partition.idleFiles.push(file);
        return true;
    }

    private void storeFile(Partition partition, PendingFile file) throws IOException {
        WrittenFile content = file.finishFile();
        FileAttributes bounds = file.getBounds();
        long fileId = fileIds.allocateFileId();
        synchronized (this) {
            taskCount++;
        }
        store.storeFile(fileId, file.getPath(), content, layout.getPlacementGroup())
                .whenComplete((workerNames, error) -> {
                    if (error != null) {
                        failWrite(error);
                        return;
                    }
                    synchronized (this) {
                        storedFiles.add(new NewFile(
                                fileId,
                                content.sizeBytes(),
                                content.rowCount(),
                                content.checksum(),
                                workerNames,
                                mapping,
                                partition.values,
                                bounds));
                    }
                    finishTask(0);
                });
    }

    /** Completes futures outside the lock, since their dependents call into the executor. */
    private void finishTask(long byteCount) {
        CompletableFuture<?> unblocked;
        boolean isComplete;
        synchronized (this) {
            encodingBytes -= byteCount;
            taskCount--;
            if (isFinishing && taskCount == 0 && idleFileCount > 0) {
                partitions.values().forEach(this::finishIdleFiles);
            }
            isComplete = isFinishing && taskCount == 0;
            unblocked = encodingBytes <= memoryLimitBytes / 2 ? writable : WRITABLE;
        }
        unblocked.complete(null);
        if (isComplete && !result.isDone()) {
            result.completeAsync(this::buildResult, Runnable::run);
        }
    }

    @GuardedBy("this")
    private void finishIdleFiles(Partition partition) {
        for (int index = 0; index < partition.idleFiles.size(); index++) {
            submitTask(partition, null, 0);
        }
    }

    private Result buildResult() {
        WriteStatistics statistics = collectors.stream()
                .map(StatisticsCollector::build)
                .reduce(WriteStatistics.EMPTY, WriteStatistics::mergeStatistics);
        return new Result(
                sortOrder == null
                        ? List.copyOf(storedFiles)
                        : storedFiles.stream().map(sortOrder::markFile).toList(),
                statistics);
    }

    private void failWrite(Throwable error) {
        result.completeExceptionally(NyalaException.from(error));
        List<PendingFile> files = new ArrayList<>();
        CompletableFuture<?> blocked;
        synchronized (this) {
            for (Partition partition : partitions.values()) {
                files.addAll(partition.idleFiles);
                partition.idleFiles.clear();
            }
            partitions.clear();
            idleFileCount = 0;
            blocked = writable;
        }
        blocked.completeExceptionally(NyalaException.from(error));
        // The caller may be a query thread, which must not wait for the disk.
        // One task per disk, so that a blocked disk holds only one thread.
        files.stream()
                .collect(Collectors.groupingBy(file -> file.getPath().resolveSibling("")))
                .values()
                .forEach(diskFiles ->
                        store.getFileExecutor().execute(() -> diskFiles.forEach(PendingFile::discardFile)));
    }
}
