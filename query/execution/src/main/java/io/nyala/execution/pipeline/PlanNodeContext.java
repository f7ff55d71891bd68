package io.nyala.execution.pipeline;

import io.nyala.execution.memory.InFlightMemory;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.memory.PageAllowance;
import io.nyala.execution.memory.QueryMemory;
import io.nyala.execution.memory.ReadBudget;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.execution.task.TaskGroup;
import io.nyala.function.EvaluationContext;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The OperatorContext of a plan node, with the additions that this module's operators use.
 *
 * @param parent the reservation that includes those of createReservation, or null if they stand alone
 */
public record PlanNodeContext(
        String operatorName,
        TaskGroup group,
        QueryMemory memory,
        SpillSpace spillSpace,
        EvaluationContext evaluationContext,
        NodeStatistics statistics,
        @Nullable MemoryReservation parent)
        implements OperatorContext {

    /** Each of the buffers that getBufferBytes bounds takes this share of one thread's part of the memory limit. */
    private static final double BUFFER_SHARE = 0.125;

    public PlanNodeContext withParent(MemoryReservation newParent) {
        return new PlanNodeContext(operatorName, group, memory, spillSpace, evaluationContext, statistics, newParent);
    }

    /** Returns count, at which an aggregation changes its method, or a smaller one in a test. */
    public int scaleAggregationCount(int count) {
        return Math.max(1, count / spillSpace.getAggregationDivisor());
    }

    /** Returns the size for a buffer of one instance that cannot be spilled, but can be flushed downstream. */
    public long getBufferBytes() {
        long shareBytes = (long) (BUFFER_SHARE * (double) memory.getLimitBytes() / getThreadCount());
        return Math.min(
                spillSpace.getThresholdBytes(),
                Math.max(memory.getMinBufferBytes(), memory.isUnderPressure() ? 0 : shareBytes));
    }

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
        return parent == null ? memory.createReservation(operatorName) : parent.createChild();
    }

    @Override
    public InFlightMemory createInFlightMemory() {
        return new InFlightMemory(memory);
    }

    @Override
    public PageAllowance getPageAllowance() {
        return memory.getPageAllowance();
    }

    @Override
    public ReadBudget getReadBudget() {
        return memory.getReadBudget();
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

    /** Polls source to its end and closes it. The calling thread takes the first steps, and a task the rest. */
    public CompletableFuture<Void> runSource(Source source) {
        return SourceTask.startTask(source, true, this);
    }

    /** Reads input with as many tasks as it can use, each of which runs the source that wrapper makes of its part. */
    public CompletableFuture<Void> runSources(SourceFactory input, UnaryOperator<Source> wrapper) {
        CompletableFuture<?>[] futures =
                new CompletableFuture<?>[Math.clamp(input.getUsefulInstanceCount(), 1, getThreadCount())];
        Arrays.setAll(futures, _ -> SourceTask.startTask(wrapper.apply(input.createSource()), false, this));
        return CompletableFuture.allOf(futures);
    }

    /** Runs job as a task. Its failure fails the query, and the future then never completes. */
    public <T> CompletableFuture<T> submitJob(Supplier<T> job) {
        CompletableFuture<T> future = new CompletableFuture<>();
        group.submitAction(TaskGroup.READY, () -> {
            long startNanos = System.nanoTime();
            T result = job.get();
            statistics.addCpuNanos(System.nanoTime() - startNanos);
            future.complete(result);
        });
        return future;
    }
}
