package io.nyala.execution.pipeline;

/** The input that all instances of a pipeline share, such as a queue of splits. Thread-safe. */
public interface SourceFactory extends AutoCloseable {
    /** Returns how many instances have enough work to pay for a task: 1 for a small or ordered input. */
    int getUsefulInstanceCount();

    /** Whether row order is significant, so that only one instance may read. */
    default boolean isOrdered() {
        return false;
    }

    /** Must be cheap, since most instances of a small query receive no rows. */
    Source createSource();

    /** Called exactly once, after every source has been closed. */
    @Override
    default void close() {}
}
