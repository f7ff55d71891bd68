package io.nyala.runtime.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultSpoolTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT);
    private static final MemoryQuota NO_MEMORY = new MemoryQuota(new MemoryPool(1L << 40), "results", 0);
    private static final List<DataType> TEXT_TYPES = List.of(DataType.TEXT);
    private static final Batch TEXT_BATCH = Batch.fromRows(TEXT_TYPES, List.of(List.of("x".repeat(100_000))));

    @Test
    void keepsTheOrderAcrossMemoryAndDiskAndLeavesNoFile(@TempDir Path directory) {
        MemoryQuota memory = new MemoryQuota(new MemoryPool(1L << 40), "results", 1000);
        SpoolDirectory spools = new SpoolDirectory(directory, memory, DiskLimit.ofBytes(Long.MAX_VALUE));
        List<Object> values = new ArrayList<>();
        try (ResultSpool spool = spools.createSpool()) {
            for (long value = 0; value < 100; value++) {
                spool.broadcastBatch(Batch.fromRows(TYPES, List.of(List.of(value))));
            }
            spool.readBatches().forEachRemaining(batch -> values.addAll(batch.getRow(TYPES, 0)));
            assertThat(spool.getRowCount()).isEqualTo(100);
        }

        assertThat(values)
                .isEqualTo(java.util.stream.LongStream.range(0, 100).boxed().toList());
        assertThat(directory).isEmptyDirectory();
        assertThat(memory.getUsedBytes()).isZero();
        assertThat(spools.getDiskBytes()).isZero();
    }

    @Test
    void aSlowDiskMakesTheSinkUnwritableWithoutBlockingItsCaller(@TempDir Path directory) {
        Queue<Runnable> writes = new ArrayDeque<>();
        try (ResultSpool spool = new SpoolDirectory(
                        directory, NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE), writes::add)
                .createSpool()) {
            while (spool.getWritableFuture().isDone()) {
                spool.broadcastBatch(TEXT_BATCH);
            }
            CompletableFuture<Void> writable = spool.getWritableFuture();
            assertThat(spool.readBatch(1).getRow(TEXT_TYPES, 0)).isEqualTo(TEXT_BATCH.getRow(TEXT_TYPES, 0));

            while (!writes.isEmpty()) {
                writes.remove().run();
            }
            assertThat(writable).isCompleted();
            assertThat(spool.readBatch(1).getRow(TEXT_TYPES, 0)).isEqualTo(TEXT_BATCH.getRow(TEXT_TYPES, 0));
        }
    }

    @Test
    void aFailedWriteFailsTheWriterAndLosesNoBatch(@TempDir Path directory) throws IOException {
        Path notADirectory = Files.createFile(directory.resolve("file"));
        try (ResultSpool spool = new SpoolDirectory(
                        notADirectory, NO_MEMORY, DiskLimit.ofBytes(Long.MAX_VALUE), Runnable::run)
                .createSpool()) {
            spool.broadcastBatch(TEXT_BATCH);

            assertThat(spool.getWritableFuture()).isCompletedExceptionally();
            assertThat(spool.readBatch(0).getRow(TEXT_TYPES, 0)).isEqualTo(TEXT_BATCH.getRow(TEXT_TYPES, 0));
        }
    }

    @Test
    void storesRowsOfUnevenSizeInSlicesButARepeatedValueOnce(@TempDir Path directory) {
        SpoolDirectory spools = new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(1L << 30), Runnable::run);
        List<List<String>> rows = IntStream.range(0, 2000)
                .mapToObj(row -> List.of(row + "x".repeat(row < 1500 ? 1 : 10_000)))
                .toList();
        try (ResultSpool spool = spools.createSpool();
                ResultSpool repeated = spools.createSpool()) {
            spool.broadcastBatch(Batch.fromRows(TEXT_TYPES, rows));
            repeated.broadcastBatch(new Batch(
                    new Vector[] {ConstantVector.of(DataType.TEXT, "x".repeat(100_000), 1000)}, 1000));

            List<List<Object>> readRows = new ArrayList<>();
            spool.readBatches()
                    .forEachRemaining(batch -> IntStream.range(0, batch.rowCount())
                            .forEach(row -> readRows.add(batch.getRow(TEXT_TYPES, row))));
            assertThat(readRows).isEqualTo(rows);
            assertThat(spool.getMaxDecodedBytes()).isLessThanOrEqualTo(ResultSpool.SLICE_BYTES);
            assertThat(repeated.getTotalBytes()).isLessThan(200_000);
        }
    }

    @Test
    void theUnwrittenBatchesOfAllSpoolsHaveABound(@TempDir Path directory) {
        Queue<Runnable> writes = new ArrayDeque<>();
        SpoolDirectory spools = new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(1L << 30), writes::add);
        List<ResultSpool> results =
                Stream.generate(spools::createSpool).limit(100).toList();

        results.forEach(spool -> spool.broadcastBatch(TEXT_BATCH));

        CompletableFuture<Void> backlog = results.getLast().getBacklogFuture();
        assertThat(backlog).isNotDone();
        writes.forEach(Runnable::run);
        assertThat(backlog).isCompleted();
        results.forEach(ResultSpool::close);
        assertThat(spools.unwrittenBytes).hasValue(0);
    }

    @Test
    void allSpoolsShareOneDiskLimit(@TempDir Path directory) {
        SpoolDirectory spools = new SpoolDirectory(directory, NO_MEMORY, DiskLimit.ofBytes(150_000), Runnable::run);
        try (ResultSpool second = spools.createSpool()) {
            try (ResultSpool first = spools.createSpool()) {
                first.broadcastBatch(TEXT_BATCH);
                assertThatThrownBy(() -> second.broadcastBatch(TEXT_BATCH)).hasMessageContaining("spool-limit");
            }
            second.broadcastBatch(TEXT_BATCH);
            assertThat(second.getRowCount()).isEqualTo(1);
        }
    }
}
