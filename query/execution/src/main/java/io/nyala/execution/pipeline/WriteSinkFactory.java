package io.nyala.execution.pipeline;

import io.nyala.vector.Batch;

/** The implementation of a TableWrite node. */
public interface WriteSinkFactory extends SinkFactory {
    /** Returns the node's output rows. Called after the future of finishInput has completed normally. */
    Batch getOutputBatch();
}
