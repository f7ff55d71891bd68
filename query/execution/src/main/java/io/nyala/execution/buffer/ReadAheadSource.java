package io.nyala.execution.buffer;

import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.Source;
import io.nyala.vector.Batch;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Emits the batches of a sequence of asynchronous reads, and starts each read while the previous one is emitted. */
public final class ReadAheadSource implements Source {
    private final Supplier<@Nullable CompletableFuture<Iterator<Batch>>> readStarter;
    private Iterator<Batch> batches = Collections.emptyIterator();
    private @Nullable CompletableFuture<Iterator<Batch>> nextRead = CompletableFuture.completedFuture(batches);

    /** @param readStarter returns null at the end; it is called only after the previous read has completed */
    public ReadAheadSource(Supplier<@Nullable CompletableFuture<Iterator<Batch>>> readStarter) {
        this.readStarter = readStarter;
    }

    @Override
    public @Nullable Batch pollBatch() {
        while (!batches.hasNext() && nextRead != null && nextRead.isDone()) {
            batches = nextRead.join();
            nextRead = readStarter.get();
        }
        return batches.hasNext() ? batches.next() : null;
    }

    @Override
    public boolean isFinished() {
        return nextRead == null;
    }

    @Override
    public CompletableFuture<?> getReadyFuture() {
        return nextRead == null ? Pipeline.READY : nextRead;
    }
}
