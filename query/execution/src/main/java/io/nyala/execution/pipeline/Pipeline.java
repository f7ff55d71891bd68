package io.nyala.execution.pipeline;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.memory.QueryMemory;
import io.nyala.execution.task.Task;
import io.nyala.execution.task.TaskGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A source, streaming operators and a sink, run by one or more instances. It is assembled by one thread and then
 * scheduled; it starts when its dependencies have completed.
 */
public final class Pipeline {
    /** The future of a source or sink that need not wait. */
    public static final CompletableFuture<Void> READY = TaskGroup.READY;

    final TaskGroup group;
    final QueryMemory memory;
    final SourceFactory source;
    final NodeStatistics sourceStatistics;
    final List<Stage> stages = new ArrayList<>();

    private final List<CompletableFuture<?>> dependencies = new ArrayList<>();
    private final List<BooleanSupplier> stopConditions = new ArrayList<>();
    private final List<BooleanSupplier> omissionConditions = new ArrayList<>();
    private final CompletableFuture<Void> stopFuture = new CompletableFuture<>();
    private final CompletableFuture<Void> completionFuture = new CompletableFuture<>();
    private final AtomicBoolean isSourceClosed = new AtomicBoolean();
    private final InstanceCounts instanceCounts;
    private @Nullable Runnable fullOutputListener;
    private boolean hasPredecessor;
    private boolean hasSuccessor;

    @GuardedBy("this")
    private int startedInstanceCount;

    @GuardedBy("this")
    private int runningInstanceCount;

    @GuardedBy("this")
    private int activeInstanceCount;

    record Stage(Supplier<Operator> factory, NodeStatistics statistics) {}

    public Pipeline(SourceFactory source, PlanNodeContext context, InstanceCounts instanceCounts) {
        this.group = context.group();
        this.memory = context.memory();
        this.source = source;
        this.sourceStatistics = context.statistics();
        this.instanceCounts = instanceCounts;
        group.registerResource(this::closeSource);
    }

    public void addOperator(Supplier<Operator> factory, NodeStatistics statistics) {
        addOperator(List.of(this), factory, statistics);
    }

    public static void addOperator(List<Pipeline> pipelines, Supplier<Operator> factory, NodeStatistics statistics) {
        Stage stage = new Stage(factory, statistics);
        pipelines.forEach(pipeline -> pipeline.stages.add(stage));
    }

    /**
     * Makes this pipeline start once all of predecessors have completed. Each join of a chain adds such a pipeline, so the
     * methods for lists of pipelines skip what this order implies. A list must have this one and predecessors, or neither.
     */
    public void followPipelines(List<Pipeline> predecessors) {
        addDependency(combineCompletions(predecessors));
        hasPredecessor = !predecessors.isEmpty();
        predecessors.forEach(pipeline -> pipeline.hasSuccessor = true);
    }

    /** Returns a future that completes when all of pipelines have. */
    public static CompletableFuture<Void> combineCompletions(List<Pipeline> pipelines) {
        return CompletableFuture.allOf(pipelines.stream()
                .filter(pipeline -> !pipeline.hasSuccessor)
                .map(Pipeline::getCompletionFuture)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Makes all of pipelines start after dependency. */
    public static void addDependency(List<Pipeline> pipelines, CompletableFuture<?> dependency) {
        pipelines.stream()
                .filter(pipeline -> !pipeline.hasPredecessor)
                .forEach(pipeline -> pipeline.addDependency(dependency));
    }

    public void addDependency(CompletableFuture<?> dependency) {
        dependencies.add(dependency);
    }

    /** Stops reading the source once condition holds. It is polled after the dependencies have completed. */
    public void addStopCondition(BooleanSupplier condition) {
        stopConditions.add(condition);
    }

    /** Declares that the output lacks rows if condition holds at the end, as when an operator defers them to another pipeline. */
    public void addOmissionCondition(BooleanSupplier condition) {
        omissionConditions.add(condition);
    }

    /** The listener runs just before completion, and only if all output for all rows of the source has reached the sink. */
    public void setFullOutputListener(Runnable listener) {
        fullOutputListener = listener;
    }

    /** Completes when every instance has finished its sink. Never completes if the group stops first. */
    public CompletableFuture<Void> getCompletionFuture() {
        return completionFuture;
    }

    /** Connects pipelines to sink and schedules them. The future completes when the sink's result is usable. */
    public static CompletableFuture<Void> schedulePipelines(
            List<Pipeline> pipelines, SinkFactory sink, PlanNodeContext context) {
        context.group().registerResource(sink);
        CompletableFuture<?>[] completions = new CompletableFuture<?>[pipelines.size()];
        for (int index = 0; index < completions.length; index++) {
            Pipeline pipeline = pipelines.get(index);
            completions[index] = pipeline.completionFuture;
            pipeline.addOmissionCondition(sink::isSatisfied);
            CompletableFuture<?> startFuture =
                    CompletableFuture.allOf(pipeline.dependencies.toArray(new CompletableFuture<?>[0]));
            context.group().submitAction(startFuture, () -> pipeline.startInstances(sink, context.statistics()));
        }
        return CompletableFuture.allOf(completions).thenCompose(_ -> {
            long startNanos = System.nanoTime();
            CompletableFuture<?> future = sink.finishInput();
            context.statistics().addCpuNanos(System.nanoTime() - startNanos);
            return CompletableFuture.allOf(future);
        });
    }

    /**
     * Starts instances until there are as many as the source can use; that number may grow as it is read. During a backlog it
     * starts only the first, since others would add buffers and partial aggregates but get no thread.
     */
    void addInstances(SinkFactory sink, NodeStatistics sinkStatistics) {
        synchronized (this) {
            if (startedInstanceCount >= group.getThreadCount()) {
                return;
            }
        }
        int targetCount = instanceCounts.chooseCount(source, group.hasBacklog() ? 1 : group.getThreadCount());
        int firstIndex;
        synchronized (this) {
            firstIndex = startedInstanceCount;
            startedInstanceCount = Math.max(firstIndex, targetCount);
            runningInstanceCount += startedInstanceCount - firstIndex;
        }
        if (targetCount > group.getThreadCount()) {
            // Otherwise the first instances could read all input while this thread is preempted.
            group.submitTasks(IntStream.range(firstIndex, targetCount)
                    .<Task>mapToObj(_ -> new PipelineTask(this, sink, sinkStatistics))
                    .toList());
            return;
        }
        for (int index = firstIndex; index < targetCount; index++) {
            group.submitTask(new PipelineTask(this, sink, sinkStatistics));
        }
    }

    /** Counts an instance that has read its first row. Returns whether it should yield to instances without a thread. */
    boolean recordFirstRow() {
        int activeCount;
        boolean hasWaitingInstances;
        synchronized (this) {
            activeCount = ++activeInstanceCount;
            hasWaitingInstances = startedInstanceCount > Math.max(activeCount, group.getThreadCount());
        }
        instanceCounts.recordActiveCount(activeCount);
        return hasWaitingInstances;
    }

    void finishInstance() {
        synchronized (this) {
            if (--runningInstanceCount > 0) {
                return;
            }
        }
        finishPipeline();
    }

    /** Returns whether no more input is needed, and then also wakes the instances that wait for input. */
    boolean checkStopConditions() {
        for (int index = 0; index < stopConditions.size(); index++) {
            if (stopConditions.get(index).getAsBoolean()) {
                stopFuture.complete(null);
                return true;
            }
        }
        return false;
    }

    /** Returns a future that completes normally when inputFuture completes in any way, or a stop condition holds. */
    CompletableFuture<?> awaitInputOrStop(CompletableFuture<?> inputFuture) {
        return CompletableFuture.anyOf(inputFuture, stopFuture).exceptionally(_ -> null);
    }

    private void startInstances(SinkFactory sink, NodeStatistics sinkStatistics) {
        if (sink.isSatisfied() || checkStopConditions()) {
            finishPipeline();
        } else {
            addInstances(sink, sinkStatistics);
        }
    }

    private void finishPipeline() {
        closeSource();
        if (fullOutputListener != null
                && !stopFuture.isDone()
                && !group.isStopped()
                && omissionConditions.stream().noneMatch(BooleanSupplier::getAsBoolean)) {
            fullOutputListener.run();
        }
        completionFuture.complete(null);
    }

    private void closeSource() {
        if (isSourceClosed.compareAndSet(false, true)) {
            source.close();
        }
    }
}
