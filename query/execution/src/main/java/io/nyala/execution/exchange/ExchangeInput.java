package io.nyala.execution.exchange;

import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.vector.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The source of a RemoteSource node. Its size is unknown, so it asks for more instances as rows arrive. */
public final class ExchangeInput implements SourceFactory {
    private final ExchangeSource exchange;
    private final AtomicLong polledRowCount = new AtomicLong();

    public ExchangeInput(ExchangeSource exchange) {
        this.exchange = exchange;
    }

    @Override
    public int getUsefulInstanceCount() {
        return RangeSourceFactory.getInstanceCount(polledRowCount.get() * 2);
    }

    @Override
    public Source createSource() {
        return new Source() {
            @Override
            public @Nullable Batch pollBatch() {
                Batch batch = exchange.pollBatch();
                if (batch != null) {
                    polledRowCount.addAndGet(batch.rowCount());
                }
                return batch;
            }

            @Override
            public boolean isFinished() {
                return exchange.isFinished();
            }

            @Override
            public CompletableFuture<?> getReadyFuture() {
                return exchange.getReadyFuture();
            }
        };
    }

    @Override
    public void close() {
        exchange.close();
    }
}
