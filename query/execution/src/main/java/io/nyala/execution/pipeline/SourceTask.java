package io.nyala.execution.pipeline;

import io.nyala.execution.task.Task;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Polls a source to its end for the effects of its steps, outside any pipeline. */
final class SourceTask extends Task {
    private static final long INLINE_NANOS = 1_000_000;

    private final Source source;
    private final PlanNodeContext context;
    private final CompletableFuture<Void> completionFuture = new CompletableFuture<>();

    private SourceTask(Source source, PlanNodeContext context) {
        super(context.group());
        this.source = source;
        this.context = context;
    }

    /** @param startsInline whether the calling thread takes the first steps, which saves a small input the task */
    static CompletableFuture<Void> startTask(Source source, boolean startsInline, PlanNodeContext context) {
        SourceTask task = new SourceTask(source, context);
        if (startsInline && task.pollSource(System.nanoTime() + INLINE_NANOS) == null) {
            source.close();
            return Pipeline.READY;
        }
        context.group().submitTask(task);
        return task.completionFuture;
    }

    @Override
    protected @Nullable CompletableFuture<?> runUntil(long deadlineNanos) {
        long startNanos = System.nanoTime();
        CompletableFuture<?> future = pollSource(deadlineNanos);
        context.statistics().addCpuNanos(System.nanoTime() - startNanos);
        if (future == null) {
            source.close();
            completionFuture.complete(null);
        }
        return future;
    }

    @Override
    protected void releaseResources() {
        if (!completionFuture.isDone()) {
            source.close();
        }
    }

    private @Nullable CompletableFuture<?> pollSource(long deadlineNanos) {
        do {
            CompletableFuture<?> future = context.memory().getRevocationFuture();
            if (future.isDone() && source.pollBatch() == null) {
                if (source.isFinished()) {
                    return null;
                }
                future = source.getReadyFuture();
            }
            if (!future.isDone()) {
                return future.handle((_, _) -> true);
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        return Pipeline.READY;
    }
}
