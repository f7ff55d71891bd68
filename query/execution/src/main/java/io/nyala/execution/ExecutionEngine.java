package io.nyala.execution;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.WorkerCapacity;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.scan.TableAccess;
import io.nyala.execution.spill.SpillManager;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.execution.task.TaskScheduler;
import io.nyala.function.EvaluationContext;
import io.nyala.storage.disk.DiskWatchdog;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs the fragments of all queries on one worker, on one thread pool and within one memory pool. Thread-safe. */
public final class ExecutionEngine implements AutoCloseable {
    private final ExecutionConfig config;
    private final TableAccess tableAccess;
    private final TaskScheduler scheduler;
    private final MemoryPool memoryPool;
    private final SpillManager spillManager;
    private final Set<QueryExecution> runningQueries = ConcurrentHashMap.newKeySet();

    public ExecutionEngine(ExecutionConfig config, TableAccess tableAccess) {
        this.config = config;
        this.tableAccess = tableAccess;
        scheduler = new TaskScheduler(config.threadCount());
        memoryPool = new MemoryPool(config.memoryLimitBytes());
        spillManager = new SpillManager(config.spill(), config.threadCount());
    }

    public QueryHandle startQuery(List<FragmentAssignment> assignments, EvaluationContext evaluationContext) {
        return startQuery(assignments, evaluationContext, QueryShare.DEFAULT);
    }

    /** Starts this node's part of a query attempt, and returns at once. Errors arrive through the handle. */
    public QueryHandle startQuery(
            List<FragmentAssignment> assignments, EvaluationContext evaluationContext, QueryShare share) {
        return startQuery(
                assignments,
                evaluationContext,
                share,
                errorHandler -> spillManager.createSpace(share.spillLimitBytes(), errorHandler));
    }

    /** Like startQuery, for work of no client. It fails with DISK_FULL when a query needs its spill space. */
    QueryHandle startMaintenance(List<FragmentAssignment> assignments, EvaluationContext evaluationContext) {
        return startQuery(assignments, evaluationContext, QueryShare.DEFAULT, spillManager::createBackgroundSpace);
    }

    private QueryHandle startQuery(
            List<FragmentAssignment> assignments,
            EvaluationContext evaluationContext,
            QueryShare share,
            Function<Consumer<Throwable>, SpillSpace> spillSpaceFactory) {
        QueryExecution query = new QueryExecution(
                scheduler.createQueue(share.owner(), share.isBackground(), share.delayNanos()),
                memoryPool,
                Math.min(config.queryMemoryLimitBytes(), share.memoryLimitBytes()),
                share.maxPageBytes(),
                spillSpaceFactory,
                runningQueries::remove);
        runningQueries.add(query);
        query.startFragments(assignments, tableAccess, evaluationContext);
        return query;
    }

    public WorkerCapacity getCapacity() {
        return config.capacity();
    }

    public int getThreadCount() {
        return config.threadCount();
    }

    public long getMemoryLimitBytes() {
        return config.memoryLimitBytes();
    }

    public MemoryPool getMemoryPool() {
        return memoryPool;
    }

    public long getReservedBytes() {
        return memoryPool.getQueryBytes();
    }

    /** Returns the size of the open spill files. */
    public long getSpillFileBytes() {
        return spillManager.getUsedBytes();
    }

    /** Its owner runs its checks. Without them, queries wait for a blocked spill disk. */
    public DiskWatchdog getSpillWatchdog() {
        return spillManager.getWatchdog();
    }

    /** Returns the number of tasks that wait for a thread. */
    public int getRunnableTaskCount() {
        return scheduler.getRunnableTaskCount();
    }

    public int getRunningQueryCount() {
        return runningQueries.size();
    }

    /** Cancels the running queries. The threads exit when those have stopped. */
    @Override
    public void close() {
        for (QueryExecution query : runningQueries) {
            query.cancelQuery(new NyalaException(SqlState.ADMIN_SHUTDOWN, "the worker is shutting down"));
        }
        scheduler.close();
        spillManager.close();
    }
}
