package io.nyala.execution.operator;

import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads a VirtualTable. If its iterator may block, each batch is fetched on another thread, one batch ahead. */
public final class VirtualTableSource {
    /** Not virtual threads: decoding the input of a COPY would keep their few carriers from the sessions of short queries. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static final ExecutorService FETCH_POOL = Executors.newCachedThreadPool(Thread.ofPlatform()
            .daemon()
            .priority(Thread.MIN_PRIORITY)
            .name("virtual-scan-", 0)
            .factory());

    private final PlanNode.VirtualScan scan;

    private VirtualTableSource(PlanNode.VirtualScan scan) {
        this.scan = scan;
    }

    public static SourceFactory createFactory(PlanNode.VirtualScan scan) {
        VirtualTableSource table = new VirtualTableSource(scan);
        return SourceFactory.createOrdered(
                () -> scan.table().mayBlock() ? table.new PrefetchingReader() : table.new DirectReader());
    }

    private final class DirectReader implements Source {
        private final Iterator<Batch> batches = scan.table().readBatches(scan);
        private boolean isFinished;

        @Override
        public @Nullable Batch pollBatch() {
            isFinished = !batches.hasNext();
            return isFinished ? null : batches.next();
        }

        @Override
        public boolean isFinished() {
            return isFinished;
        }
    }

    private final class PrefetchingReader implements Source {
        private @Nullable Iterator<Batch> batches;
        private CompletableFuture<Optional<Batch>> nextBatch = new CompletableFuture<>();
        private Future<?> fetchTask = startFetch(nextBatch);
        private boolean isFinished;

        @Override
        public @Nullable Batch pollBatch() {
            if (!nextBatch.isDone()) {
                return null;
            }
            Batch batch = nextBatch.join().orElse(null);
            isFinished = batch == null;
            if (!isFinished) {
                nextBatch = new CompletableFuture<>();
                fetchTask = startFetch(nextBatch);
            }
            return batch;
        }

        @Override
        public boolean isFinished() {
            return isFinished;
        }

        @Override
        public CompletableFuture<?> getReadyFuture() {
            return nextBatch;
        }

        @Override
        public void close() {
            if (!nextBatch.isDone()) {
                fetchTask.cancel(true);
            }
        }

        private Future<?> startFetch(CompletableFuture<Optional<Batch>> result) {
            return FETCH_POOL.submit(() -> {
                try {
                    if (batches == null) {
                        batches = scan.table().readBatches(scan);
                    }
                    result.complete(batches.hasNext() ? Optional.of(batches.next()) : Optional.empty());
                } catch (Throwable error) {
                    result.completeExceptionally(error);
                }
            });
        }
    }
}
