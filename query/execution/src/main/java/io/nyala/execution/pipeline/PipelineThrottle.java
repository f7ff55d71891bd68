package io.nyala.execution.pipeline;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Starts pipelines in order, each once the running ones have at most one instance per thread. It bounds the open files and
 * hash tables of a scan with one pipeline per file. Thread-safe.
 */
public final class PipelineThrottle {
    private record Waiter(int instanceCount, CompletableFuture<Void> startFuture) {}

    private final int threadCount;

    @GuardedBy("this")
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    @GuardedBy("this")
    private int runningInstanceCount;

    public PipelineThrottle(int threadCount) {
        this.threadCount = threadCount;
    }

    /** Call it before pipeline is scheduled. */
    public void addPipeline(Pipeline pipeline, long usefulInstanceCount) {
        Waiter waiter = new Waiter(Math.clamp(usefulInstanceCount, 1, threadCount), new CompletableFuture<>());
        pipeline.addDependency(waiter.startFuture);
        pipeline.getCompletionFuture().thenRun(() -> startWaiters(waiter.instanceCount));
        synchronized (this) {
            waiters.add(waiter);
        }
        startWaiters(0);
    }

    private void startWaiters(int finishedInstanceCount) {
        List<Waiter> startedWaiters = new ArrayList<>();
        synchronized (this) {
            runningInstanceCount -= finishedInstanceCount;
            while (!waiters.isEmpty() && runningInstanceCount <= threadCount) {
                startedWaiters.add(waiters.remove());
                runningInstanceCount += startedWaiters.getLast().instanceCount;
            }
        }
        startedWaiters.forEach(waiter -> waiter.startFuture.complete(null));
    }
}
