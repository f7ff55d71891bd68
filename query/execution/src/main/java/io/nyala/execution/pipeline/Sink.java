package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One instance's end of a pipeline. Used by one thread at a time; no method waits for another thread. */
public interface Sink extends AutoCloseable {
    /** Returns a sink that never waits, and that finishes in one step. */
    static Sink createSink(Consumer<Batch> consumer, Runnable finishAction, Runnable closeAction) {
        return new Sink() {
            @Override
            public void pushBatch(Batch batch) {
                consumer.accept(batch);
            }

            @Override
            public boolean finishInput() {
                finishAction.run();
                return true;
            }

            @Override
            public void close() {
                closeAction.run();
            }
        };
    }

    /** Returns a sink that uses first until condition holds, and then the one that secondCreator creates. Neither may wait. */
    static Sink switchSink(Sink first, BooleanSupplier condition, Supplier<Sink> secondCreator) {
        List<Sink> sinks = new ArrayList<>(List.of(first));
        return createSink(
                batch -> {
                    if (sinks.size() == 1 && condition.getAsBoolean()) {
                        sinks.add(secondCreator.get());
                    }
                    sinks.getLast().pushBatch(batch);
                },
                () -> sinks.forEach(Sink::finishInput),
                () -> sinks.forEach(Sink::close));
    }

    /** Always accepts batch, which has at least one row. */
    void pushBatch(Batch batch);

    /** Called after pushBatch, and applies to that batch. */
    default InputUse getInputUse() {
        return InputUse.RETAINED;
    }

    /** Called after each pushBatch. The instance waits for the future, and fails the query if the future fails. */
    default CompletableFuture<?> getWritableFuture() {
        return Pipeline.READY;
    }

    /** Called after the last batch, and again in later steps for as long as it returns false. */
    boolean finishInput();

    /** Called exactly once, also after a failure or a cancellation. */
    @Override
    default void close() {}
}
