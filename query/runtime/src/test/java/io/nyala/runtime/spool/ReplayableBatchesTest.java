package io.nyala.runtime.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayableBatchesTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT);
    private static final List<Long> ALL_VALUES =
            LongStream.range(0, 100).boxed().toList();

    private final AtomicLong nextValue = new AtomicLong();

    @ParameterizedTest
    @CsvSource({"200, 1000000", "1600, 500"})
    void consecutivePrefixesHaveEachBatchOnceAndCanBeRepeated(long maxBytes, long limitBytes, @TempDir Path path) {
        SpoolDirectory directory = createDirectory(path, limitBytes);
        List<Object> values = new ArrayList<>();
        while (nextValue.get() <= ALL_VALUES.size()) {
            try (ReplayableBatches batches = new ReplayableBatches(this::pollBatch, directory, maxBytes)) {
                List<Object> prefix = readValues(batches);
                assertThat(prefix).hasSizeLessThan(50).isEqualTo(readValues(batches));
                values.addAll(prefix);
            }
        }

        assertThat(values).isEqualTo(ALL_VALUES);
        assertThat(directory.getDiskBytes()).isZero();
    }

    @Test
    void withoutDiskSpaceOnlyARetryFails(@TempDir Path path) {
        try (ReplayableBatches batches = new ReplayableBatches(this::pollBatch, createDirectory(path, 100), 1 << 20)) {
            assertThat(readValues(batches)).isEqualTo(ALL_VALUES);
            assertThatThrownBy(() -> readValues(batches))
                    .hasMessageContainingAll("cannot be retried", "half of spool-limit");
        }
    }

    @Test
    void anInterruptedReaderLosesNoBatch(@TempDir Path path) throws InterruptedException {
        CompletableFuture<Boolean> isStarted = new CompletableFuture<>();
        CompletableFuture<Boolean> isReleased = new CompletableFuture<>();
        Supplier<Optional<Batch>> source = () -> {
            Optional<Batch> batch = pollBatch();
            isStarted.complete(true);
            Futures.awaitResult(isReleased);
            return batch;
        };
        try (ReplayableBatches batches = new ReplayableBatches(source, createDirectory(path, 1 << 20), 1 << 20)) {
            Thread reader =
                    Thread.ofPlatform().uncaughtExceptionHandler((_, _) -> {}).start(() -> readValues(batches));
            isStarted.join();
            reader.interrupt();
            reader.join();
            isReleased.complete(true);

            assertThat(readValues(batches)).isEqualTo(ALL_VALUES);
        }
    }

    @Test
    void aRetryDoesNotSkipAnErrorOfTheSource(@TempDir Path path) {
        Supplier<Optional<Batch>> source = () -> {
            if (nextValue.compareAndSet(5, 6)) {
                throw new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "malformed row");
            }
            return pollBatch();
        };
        try (ReplayableBatches batches = new ReplayableBatches(source, createDirectory(path, 1 << 20), 1 << 20)) {
            assertThatThrownBy(() -> readValues(batches)).hasMessage("malformed row");
            assertThatThrownBy(() -> readValues(batches)).hasMessage("malformed row");
        }
    }

    private Optional<Batch> pollBatch() {
        long value = nextValue.getAndIncrement();
        return value < ALL_VALUES.size()
                ? Optional.of(Batch.fromRows(TYPES, List.of(List.of(value))))
                : Optional.empty();
    }

    private static SpoolDirectory createDirectory(Path path, long limitBytes) {
        return new SpoolDirectory(
                path, new MemoryQuota(new MemoryPool(1L << 40), "results", 0), DiskLimit.ofBytes(limitBytes));
    }

    private static List<Object> readValues(Iterable<Batch> batches) {
        List<Object> values = new ArrayList<>();
        batches.forEach(batch -> values.addAll(batch.getRow(TYPES, 0)));
        return values;
    }
}
