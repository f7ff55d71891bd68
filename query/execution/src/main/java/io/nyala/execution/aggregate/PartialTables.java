package io.nyala.execution.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.pipeline.PlanNodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The tables of a partial aggregation whose instances outnumber the threads. An instance borrows one for each batch, so a
 * node emits a group once per thread and not once per instance. The last instances to finish emit them. Thread-safe.
 */
public final class PartialTables implements AutoCloseable {
    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final DenseTableFactory denseTables;

    @GuardedBy("this")
    private final Deque<PreAggregator> idleTables = new ArrayDeque<>();

    @GuardedBy("this")
    private int userCount;

    @GuardedBy("this")
    private int tableCount;

    public PartialTables(AggregateLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
        denseTables = new DenseTableFactory(layout, context);
    }

    synchronized void addUser() {
        userCount++;
    }

    /** Returns the tables that the caller must emit and close: those that outnumber the remaining users. */
    synchronized List<PreAggregator> removeUser() {
        List<PreAggregator> tables = new ArrayList<>();
        for (userCount--; tableCount > userCount; tableCount--) {
            tables.add(idleTables.removeLast());
        }
        return tables;
    }

    synchronized PreAggregator borrowTable() {
        if (idleTables.isEmpty()) {
            tableCount++;
            return new PreAggregator(layout, denseTables, context);
        }
        return idleTables.pop();
    }

    synchronized void returnTable(PreAggregator table) {
        idleTables.push(table);
    }

    @Override
    public synchronized void close() {
        idleTables.forEach(PreAggregator::close);
        tableCount -= idleTables.size();
        idleTables.clear();
    }
}
