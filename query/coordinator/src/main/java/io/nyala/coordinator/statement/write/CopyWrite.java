package io.nyala.coordinator.statement.write;

import io.nyala.common.Futures;
import io.nyala.coordinator.copy.CopyInput;
import io.nyala.coordinator.copy.CopyReader;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.WriteResult;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.runtime.spool.InputSpool;
import io.nyala.runtime.spool.ReplayableBatches;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Writes the input of one COPY. A write starts only when its input is in the spool, and ends when the client falls
 * behind, so a stalled COPY holds neither a permit nor write buffers. An input that fits in the spool is one write, whose
 * retry decodes it again. A longer one is a series of writes, each of which spools its decoded rows for a retry.
 */
final class CopyWrite implements AutoCloseable {
    static final long SPOOL_BYTES = CopyReader.SPOOL_BYTES;

    /** A write continues while its next batch becomes readable within this time. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

    /** Bounds the disk space and the repeated work of a retry. Each write ends at least one file per partition. */
    private static final long MAX_WRITE_BYTES = 2L << 30;

    private static final double MIN_STREAMED_ROW_COUNT = 1e6;

    private final StatementContext context;
    private final TableWriteRunner writer;
    private final InputSpool spool;
    private final Function<InputSpool, CopyInput> readerFactory;
    private final double rowBytes;
    private final Queue<CopyInput> readers = new ConcurrentLinkedQueue<>();
    private volatile boolean isReaderExhausted;

    /** @param rowBytes the estimated input size of one row */
    CopyWrite(
            StatementContext context,
            TableWriteRunner writer,
            InputSpool spool,
            Function<InputSpool, CopyInput> readerFactory,
            double rowBytes) {
        this.context = context;
        this.writer = writer;
        this.spool = spool;
        this.readerFactory = readerFactory;
        this.rowBytes = rowBytes;
    }

    WriteResult writeInput() {
        context.awaitResult(spool.getBufferedFuture(SPOOL_BYTES));
        OptionalLong sizeBytes = spool.findCompleteSize();
        if (sizeBytes.isPresent()) {
            return runWrite(this::openReader, (double) sizeBytes.getAsLong() / rowBytes);
        }
        // The reader of a stream stays open between its writes.
        return writer.runWithLeafMemory(this::writeStream);
    }

    private WriteResult writeStream() {
        CopyInput reader = openReader();
        List<NewFile> files = new ArrayList<>();
        WriteStatistics statistics = WriteStatistics.EMPTY;
        while (!isReaderExhausted) {
            context.awaitResult(reader.getReadableFuture());
            context.awaitResult(spool.getBufferedFuture(SPOOL_BYTES));
            try (ReplayableBatches batches = new ReplayableBatches(
                    () -> pollBatch(reader),
                    context.getSession().getServices().runner().getSpools(),
                    MAX_WRITE_BYTES)) {
                WriteResult result = runWrite(batches, Math.max(MIN_STREAMED_ROW_COUNT, SPOOL_BYTES / rowBytes));
                files.addAll(result.files());
                statistics = statistics.mergeStatistics(result.statistics());
            }
        }
        return new WriteResult(files, statistics);
    }

    @Override
    public void close() throws IOException {
        try (spool) {
            closeReaders();
        }
    }

    private WriteResult runWrite(Iterable<Batch> batches, double estimatedRowCount) {
        return writer.runWrite(
                        writer.planWrite(context.getScope(), batches, estimatedRowCount),
                        context.getRunner().getRunOptions(true, false))
                .files();
    }

    /** Closes the reader of the previous attempt. */
    private CopyInput openReader() {
        closeReaders();
        CopyInput reader = readerFactory.apply(spool);
        readers.add(reader);
        return reader;
    }

    private void closeReaders() {
        for (CopyInput reader = readers.poll(); reader != null; reader = readers.poll()) {
            reader.close();
        }
    }

    private Optional<Batch> pollBatch(CopyInput reader) {
        while (!reader.tryPrepareBatch()) {
            CompletableFuture<Boolean> isReadable = reader.getReadableFuture().thenApply(_ -> true);
            if (!Futures.awaitResult(
                    isReadable.completeOnTimeout(false, STALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))) {
                return Optional.empty();
            }
        }
        isReaderExhausted = !reader.hasNext();
        return isReaderExhausted ? Optional.empty() : Optional.of(reader.next());
    }
}
