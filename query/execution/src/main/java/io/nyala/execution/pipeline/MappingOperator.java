package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import org.jspecify.annotations.Nullable;

/** An operator that turns each input batch into one output batch. */
public abstract class MappingOperator implements Operator {
    private @Nullable Batch output;

    protected abstract Batch mapBatch(Batch batch);

    @Override
    public final void pushBatch(Batch batch) {
        output = mapBatch(batch);
    }

    @Override
    public final @Nullable Batch pollOutput() {
        Batch batch = output;
        output = null;
        return batch;
    }
}
