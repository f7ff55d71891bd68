package io.nyala.execution;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.compile.SharedResults;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.QueryMemory;
import io.nyala.execution.scan.TableAccess;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.execution.task.QueryQueue;
import io.nyala.execution.task.TaskGroup;
import io.nyala.function.EvaluationContext;
import io.nyala.plan.Fragment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The fragments of one query attempt on this node. The first error stops all of them. */
final class QueryExecution implements QueryHandle {
    private static final Logger LOG = LoggerFactory.getLogger(QueryExecution.class);

    private final long startNanos = System.nanoTime();
    private final QueryQueue queue;
    private final QueryMemory memory;
    private final SpillSpace spillSpace;
    private final Consumer<QueryExecution> endListener;
    private final CompletableFuture<Void> completionFuture = new CompletableFuture<>();
    private final AtomicReference<NyalaException> failure = new AtomicReference<>();
    private volatile List<FragmentExecution> fragments = List.of();

    QueryExecution(
            QueryQueue queue,
            MemoryPool memoryPool,
            long memoryLimitBytes,
            long maxPageBytes,
            Function<Consumer<Throwable>, SpillSpace> spillSpaceFactory,
            Consumer<QueryExecution> endListener) {
        this.queue = queue;
        this.endListener = endListener;
        this.memory = memoryPool.registerQuery(queue.getOwner(), memoryLimitBytes, this::cancelQuery);
        memory.getPageAllowance().setMaxPageBytes(maxPageBytes);
        this.spillSpace = spillSpaceFactory.apply(this::reportError);
    }

    void startFragments(List<FragmentAssignment> assignments, TableAccess tableAccess, EvaluationContext context) {
        List<FragmentExecution> executions = new ArrayList<>(assignments.size());
        CompletableFuture<?>[] endFutures = new CompletableFuture<?>[assignments.size()];
        List<CompletableFuture<Void>> senderFutures = new ArrayList<>(assignments.size());
        for (FragmentAssignment assignment : assignments) {
            ExchangeSink sink = assignment.sink();
            boolean isShared = assignment.fragment().output() == Fragment.Output.LOCAL;
            TaskGroup group = new TaskGroup(
                    queue, this::reportError, () -> failure.get() != null || (!isShared && sink.isAbandoned()));
            if (!isShared) {
                senderFutures.add(group.getTerminationFuture());
            }
            FragmentExecution fragment = new FragmentExecution(assignment, group, startNanos);
            endFutures[executions.size()] = group.getTerminationFuture().thenRun(() -> endFragment(fragment, sink));
            executions.add(fragment);
        }
        fragments = executions;
        CompletableFuture.allOf(endFutures).thenRun(this::endQuery);
        if (senderFutures.size() < executions.size()) {
            // Once every fragment that sends rows has ended, nothing needs the rest of a shared result.
            CompletableFuture.allOf(senderFutures.toArray(CompletableFuture<?>[]::new))
                    .thenRun(() -> executions.forEach(FragmentExecution::stopTasks));
        }
        SharedResults sharedResults = new SharedResults();
        // One task compiles every fragment, so that a small query wakes one thread.
        TaskGroup compilationGroup = new TaskGroup(queue, this::reportError, () -> false);
        compilationGroup.submitAction(TaskGroup.READY, () -> {
            for (int index = 0; index < executions.size(); index++) {
                executions
                        .get(index)
                        .startPipelines(
                                assignments.get(index), tableAccess, memory, spillSpace, sharedResults, context);
            }
        });
        if (failure.get() != null) {
            executions.forEach(FragmentExecution::stopTasks);
        }
    }

    @Override
    public CompletableFuture<Void> getCompletionFuture() {
        return completionFuture;
    }

    @Override
    public CompletableFuture<Void> getGrowthFuture() {
        return memory.getGrowthFuture();
    }

    @Override
    public void markGrown() {
        memory.markGrown();
    }

    @Override
    public long getInFlightBytes() {
        return memory.getInFlightBytes();
    }

    @Override
    public void cancelQuery(NyalaException cause) {
        markFailed(cause);
        fragments.forEach(FragmentExecution::stopTasks);
    }

    @Override
    public void markFailed(NyalaException cause) {
        failure.compareAndSet(null, cause);
    }

    @Override
    public ExecutionStatistics getStatistics() {
        List<ExecutionStatistics.FragmentStatistics> fragmentStatistics = new ArrayList<>();
        long scannedRowCount = 0;
        for (FragmentExecution fragment : fragments) {
            fragmentStatistics.add(fragment.getStatistics());
            scannedRowCount += fragment.getScannedRowCount();
        }
        return new ExecutionStatistics(
                queue.getCpuNanos(),
                queue.getQueuedNanos(),
                queue.getStarvedNanos(),
                memory.getPeakBytes(),
                scannedRowCount,
                fragmentStatistics);
    }

    private void reportError(Throwable error) {
        NyalaException exception = NyalaException.from(error);
        if (exception.hasKind(ErrorKind.BUG)) {
            LOG.error("Internal error in a query fragment", error);
        }
        cancelQuery(exception);
    }

    private void endFragment(FragmentExecution fragment, ExchangeSink sink) {
        try {
            fragment.recordEnd();
            if (failure.get() == null) {
                sink.finishOutput();
            }
        } catch (Throwable error) {
            reportError(error);
        }
    }

    private void endQuery() {
        // Read first, because closing spillSpace fails the writes that are still in progress.
        NyalaException cause = failure.get();
        spillSpace.close();
        memory.close();
        endListener.accept(this);
        if (cause == null) {
            completionFuture.complete(null);
        } else {
            completionFuture.completeExceptionally(cause);
        }
    }
}
