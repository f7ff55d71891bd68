package io.nyala.execution.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.Operator;
import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the states that the instances of one pipeline emit, for as long as they fit maxBytes. Thread-safe. */
public final class StateRecorder {
    private final long maxBytes;
    private final Consumer<@Nullable CachedRows> consumer;

    @GuardedBy("this")
    private final List<ByteString> batches = new ArrayList<>();

    @GuardedBy("this")
    private long byteCount;

    /** @param consumer receives null if the states exceed maxBytes */
    StateRecorder(long maxBytes, Consumer<@Nullable CachedRows> consumer) {
        this.maxBytes = maxBytes;
        this.consumer = consumer;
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
        consumer.accept(byteCount > maxBytes ? null : new CachedRows(List.copyOf(batches)));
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
