package io.nyala.execution.pipeline;

import io.nyala.execution.memory.InFlightMemory;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.memory.PageAllowance;
import io.nyala.execution.memory.ReadBudget;
import io.nyala.function.EvaluationContext;

/** What the implementation of one plan node needs from its query. Thread-safe. */
public interface OperatorContext {
    /** The counter of the stored bytes that a scan has read. */
    public static final String READ_BYTES_COUNTER = "bytes read";

    EvaluationContext getEvaluationContext();

    /** Returns the number of threads in the worker's pool. */
    int getThreadCount();

    /** Returns an empty reservation. The end of the query releases whatever is still reserved. */
    MemoryReservation createReservation();

    InFlightMemory createInFlightMemory();

    PageAllowance getPageAllowance();

    ReadBudget getReadBudget();

    /** Throws QUERY_CANCELED if the query has failed or been cancelled. For loops that run longer than a time slice. */
    void checkCancellation();

    /** Adds to a named counter of this node's statistics, such as "bytes read". Too slow to call per row. */
    void addToCounter(String name, long increment);
}
