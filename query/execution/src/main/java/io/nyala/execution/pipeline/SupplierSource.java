package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source that never waits. It finishes when its supplier returns null; an empty batch stands for a step of work. */
public record SupplierSource(BatchSupplier supplier) implements Source {
    @FunctionalInterface
    public interface BatchSupplier {
        @Nullable
        Batch getNextBatch();

        default void forEachBatch(Consumer<Batch> consumer) {
            for (Batch batch = getNextBatch(); batch != null; batch = getNextBatch()) {
                consumer.accept(batch);
            }
        }
    }

    @Override
    public @Nullable Batch pollBatch() {
        return supplier.getNextBatch();
    }

    @Override
    public boolean isFinished() {
        return true;
    }
}
