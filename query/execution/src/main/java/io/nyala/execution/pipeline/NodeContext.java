package io.nyala.execution.pipeline;

import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.memory.QueryMemory;
import io.nyala.execution.task.TaskGroup;
import io.nyala.function.EvaluationContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** The OperatorContext of a plan node, with the additions that this module's operators use. */
public record NodeContext(
        String operatorName,
        TaskGroup group,
        QueryMemory memory,
        EvaluationContext evaluationContext,
        NodeStatistics statistics)
        implements OperatorContext {
    @Override
    public EvaluationContext getEvaluationContext() {
        return evaluationContext;
    }

    @Override
    public int getThreadCount() {
        return group.getThreadCount();
    }

    @Override
    public MemoryReservation createReservation() {
        return memory.createReservation(operatorName);
    }

    @Override
    public void checkCancellation() {
        group.checkCancellation();
    }

    @Override
    public void addToCounter(String name, long increment) {
        statistics.addToCounter(name, increment);
    }

    /** TaskGroup.runInParallel, with the time charged to this node. */
    public CompletableFuture<Void> runInParallel(int jobCount, IntConsumer job) {
        if (jobCount <= 1) {
            return group.runInParallel(jobCount, job);
        }
        return group.runInParallel(jobCount, index -> {
            long startNanos = System.nanoTime();
            job.accept(index);
            statistics.addCpuNanos(System.nanoTime() - startNanos);
        });
    }
}
