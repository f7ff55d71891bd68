package io.nyala.execution.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.pipeline.PlanNodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The tables of a partial aggregation whose instances outnumber the threads. An instance borrows one for each batch, so a
 * node emits a group once per thread and not once per instance. The last instance to finish emits them. Thread-safe.
 */
public final class PartialTables implements AutoCloseable {
    private final AggregateLayout layout;
    private final PlanNodeContext context;

    @GuardedBy("this")
    private final Deque<PreAggregator> idleTables = new ArrayDeque<>();

    @GuardedBy("this")
    private int userCount;

    public PartialTables(AggregateLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
    }

    synchronized void addUser() {
        userCount++;
    }

    /** Returns the tables that the caller must emit and close: all of them if it is the last user, and otherwise none. */
    synchronized List<PreAggregator> removeUser() {
        if (--userCount > 0) {
            return List.of();
        }
        List<PreAggregator> tables = List.copyOf(idleTables);
        idleTables.clear();
        return tables;
    }

    synchronized PreAggregator borrowTable() {
        return idleTables.isEmpty() ? new PreAggregator(layout, context) : idleTables.pop();
    }

    synchronized void returnTable(PreAggregator table) {
        idleTables.push(table);
    }

    @Override
    public synchronized void close() {
        idleTables.forEach(PreAggregator::close);
        idleTables.clear();
    }
}
