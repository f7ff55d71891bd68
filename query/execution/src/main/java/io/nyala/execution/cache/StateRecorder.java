package io.nyala.execution.cache;

import com.google.protobuf.ByteString;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.Operator;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Copies the states that the instances of one pipeline emit, for as long as they fit maxBytes. Thread-safe. */
public final class StateRecorder {
    private final long maxBytes;
    private final Consumer<CachedRows> consumer;
    private final Runnable rejectionListener;
    private final List<ByteString> batches = new ArrayList<>();
    private long byteCount;

    StateRecorder(long maxBytes, Consumer<CachedRows> consumer, Runnable rejectionListener) {
        this.maxBytes = maxBytes;
        this.consumer = consumer;
        this.rejectionListener = rejectionListener;
    }

    /** Returns an operator that records its input and passes it on. */
    public Operator createOperator() {
        return new MappingOperator() {
            @Override
            protected Batch mapBatch(Batch batch) {
                recordBatch(batch);
                return batch;
            }
        };
    }

    /** Call it only if all rows of the pipeline's files have passed. */
    public synchronized void publishStates() {
        if (byteCount > maxBytes) {
            rejectionListener.run();
        } else {
            consumer.accept(new CachedRows(List.copyOf(batches)));
        }
        batches.clear();
    }

    private synchronized void recordBatch(Batch batch) {
        if (byteCount <= maxBytes) {
            batches.add(CachedRows.encodeBatch(batch));
            byteCount += batches.getLast().size();
        }
        if (byteCount > maxBytes) {
            batches.clear();
        }
    }
}
