package io.nyala.coordinator.client;

import io.nyala.vector.Batch;

/** Receives the rows of one execution of a portal. */
@FunctionalInterface
public interface RowConsumer {
    void acceptRows(Batch batch);

    /** Called after the last batch, unless the execution has failed. */
    default void finishRows() {}
}
