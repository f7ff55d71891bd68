package io.nyala.execution.pipeline;

import io.nyala.execution.batch.Batches;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Composes sources, so that an algorithm with several passes over spilled rows runs in short steps that can wait. */
public final class Sources {
    public static final Source EMPTY = new SupplierSource(() -> null);

    private Sources() {}

    /** Returns the rows of each source that supplier returns, until it returns null. Each is closed before the next. */
    public static Source concatenateSources(Supplier<@Nullable Source> supplier) {
        return new Source() {
            private @Nullable Source current = EMPTY;

            @Override
            public @Nullable Batch pollBatch() {
                Source source = current;
                Batch batch = source == null ? null : source.pollBatch();
                if (source != null && batch == null && source.isFinished()) {
                    close();
                    current = supplier.get();
                    return current == null ? null : Batches.EMPTY;
                }
                return batch;
            }

            @Override
            public boolean isFinished() {
                return current == null;
            }

            @Override
            public CompletableFuture<?> getReadyFuture() {
                return current == null ? Pipeline.READY : current.getReadyFuture();
            }

            @Override
            public void close() {
                try (Source _ = current) {
                    current = null;
                }
            }
        };
    }

    /** Returns the rows of first, and then those of the source that continuation creates after first has been closed. */
    public static Source continueWith(Source first, Supplier<Source> continuation) {
        Queue<Supplier<Source>> steps = new ArrayDeque<>(List.of(() -> first, continuation));
        Source sequence =
                concatenateSources(() -> steps.isEmpty() ? null : steps.remove().get());
        // The first poll only makes first the current source, which close then reaches.
        sequence.pollBatch();
        return sequence;
    }

    /** Returns the concatenation of the source for each of items, which are created one at a time. */
    public static <T> Source concatenateSources(Collection<T> items, Function<T, Source> sourceCreator) {
        Queue<T> remainingItems = new ArrayDeque<>(items);
        return concatenateSources(() -> remainingItems.isEmpty() ? null : sourceCreator.apply(remainingItems.remove()));
    }

    /** Waits for future, and returns the rows of the source that continuation creates. A failure is thrown. */
    public static <T> Source continueAfter(CompletableFuture<T> future, Function<T, Source> continuation) {
        Source wait = new Source() {
            @Override
            public @Nullable Batch pollBatch() {
                return null;
            }

            @Override
            public boolean isFinished() {
                return future.isDone();
            }

            @Override
            public CompletableFuture<?> getReadyFuture() {
                return future;
            }
        };
        return continueWith(wait, () -> continuation.apply(future.join()));
    }

    public static Source createBatchSource(Batch batch) {
        Queue<Batch> batches = new ArrayDeque<>(List.of(batch));
        return new SupplierSource(batches::poll);
    }

    /** Returns the result of mapper for each batch of input that has rows. */
    public static Source mapBatches(Source input, UnaryOperator<Batch> mapper) {
        return new ForwardingSource(input) {
            @Override
            public @Nullable Batch pollBatch() {
                Batch batch = input.pollBatch();
                return batch == null || batch.rowCount() == 0 ? batch : mapper.apply(batch);
            }
        };
    }

    /** Returns a source without rows, each of whose steps passes a batch of input to consumer. */
    public static Source consumeBatches(Source input, Consumer<Batch> consumer) {
        return mapBatches(input, batch -> {
            consumer.accept(batch);
            return Batches.EMPTY;
        });
    }

    /** Returns the rows of the source that mapper creates for each batch of input. */
    public static Source flatMapBatches(Source input, Function<Batch, Source> mapper) {
        Source output = concatenateSources(() -> {
            Batch batch = input.pollBatch();
            if (batch != null) {
                return batch.rowCount() == 0 ? EMPTY : mapper.apply(batch);
            }
            return input.isFinished() ? null : continueAfter(input.getReadyFuture(), _ -> EMPTY);
        });
        return runOnClose(output, input::close);
    }

    /** Returns a source without rows, whose steps push the rows of input to sink, which comes from Sink.createSink. */
    public static Source drainToSink(Source input, Sink sink) {
        Source steps = continueWith(consumeBatches(input, sink::pushBatch), () -> {
            sink.finishInput();
            return EMPTY;
        });
        return runOnClose(steps, sink::close);
    }

    /** Returns the rows of input until stopCondition holds. */
    public static Source stopWhen(Source input, BooleanSupplier stopCondition) {
        return new ForwardingSource(input) {
            @Override
            public @Nullable Batch pollBatch() {
                return stopCondition.getAsBoolean() ? null : input.pollBatch();
            }

            @Override
            public boolean isFinished() {
                return stopCondition.getAsBoolean() || input.isFinished();
            }
        };
    }

    /** Returns the output of operator for the rows of input. The operator must not retain rows until finishInput. */
    public static Source applyOperator(Source input, Operator operator) {
        Source output = new ForwardingSource(input) {
            @Override
            public @Nullable Batch pollBatch() {
                Batch batch = operator.pollOutput();
                if (batch != null) {
                    return batch;
                }
                batch = input.pollBatch();
                if (batch != null && batch.rowCount() > 0) {
                    operator.pushBatch(batch);
                }
                return batch == null ? null : Batches.EMPTY;
            }
        };
        return runOnClose(output, operator::close);
    }

    /** Returns the rows of input, which stays open when the result is closed. */
    public static Source keepOpen(Source input) {
        return new ForwardingSource(input) {
            @Override
            public void close() {}
        };
    }

    /** Returns the rows of input, and runs action after closing it. */
    public static Source runOnClose(Source input, Runnable action) {
        return new ForwardingSource(input) {
            @Override
            public void close() {
                try {
                    input.close();
                } finally {
                    action.run();
                }
            }
        };
    }

    /** Returns the input of a pipeline whose instances each take one of items at a time, and read its source. */
    public static <T> SourceFactory shareItems(Collection<T> items, Function<T, Source> sourceCreator) {
        Queue<T> unclaimedItems = new ConcurrentLinkedQueue<>(items);
        return new SourceFactory() {
            @Override
            public int getUsefulInstanceCount() {
                return unclaimedItems.size();
            }

            @Override
            public Source createSource() {
                return concatenateSources(() -> {
                    T item = unclaimedItems.poll();
                    return item == null ? null : sourceCreator.apply(item);
                });
            }
        };
    }

    private static class ForwardingSource implements Source {
        private final Source delegate;

        ForwardingSource(Source delegate) {
            this.delegate = delegate;
        }

        @Override
        public @Nullable Batch pollBatch() {
            return delegate.pollBatch();
        }

        @Override
        public boolean isFinished() {
            return delegate.isFinished();
        }

        @Override
        public CompletableFuture<?> getReadyFuture() {
            return delegate.getReadyFuture();
        }

        @Override
        public void close() {
            delegate.close();
        }
    }
}
