package io.nyala.execution.pipeline;

import io.nyala.execution.batch.BatchSplitter;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.InFlightMemory;
import io.nyala.execution.task.Task;
import io.nyala.execution.task.TaskGroup;
import io.nyala.vector.Batch;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a pipeline. Each step moves one batch one stage toward the sink, and the deepest stage with pending
 * output goes first, so at most one batch per stage is in flight. Operators and the sink are created at their first row.
 */
final class PipelineTask extends Task {
    private final Pipeline pipeline;
    private final SinkFactory sinkFactory;
    private final NodeStatistics sinkStatistics;
    private final @Nullable Operator[] operators;

    /** For each stage, the rest of an oversized batch that it has emitted. */
    private final @Nullable BatchSplitter[] splitters;

    /** For each stage, its last batch in the current time slice. */
    private final @Nullable Batch[] lastBatches;

    /** The largest batch. It stands for what the stages keep of it, and for its copy that waits for a receiver or a disk. */
    private final InFlightMemory batchMemory;

    private @Nullable Source source;
    private @Nullable Sink sink;

    /** The stage to poll next. Stage 0 is the source, and stage i is operators[i - 1]. */
    private int currentStage;

    /** The first stage that may still have output. Its input has ended. */
    private int firstLiveStage;

    /** The last stage whose current output may contain arrays of the source's latest batch. */
    private int lastSharingStage;

    private boolean isSourceBatchRetained;
    private long stepStartNanos;
    private boolean hasReadRow;
    private boolean shouldYield;

    PipelineTask(Pipeline pipeline, SinkFactory sinkFactory, NodeStatistics sinkStatistics) {
        super(pipeline.group);
        this.pipeline = pipeline;
        this.sinkFactory = sinkFactory;
        this.sinkStatistics = sinkStatistics;
        this.operators = new Operator[pipeline.stages.size()];
        this.splitters = new BatchSplitter[operators.length + 1];
        this.lastBatches = new Batch[operators.length + 1];
        this.batchMemory = new InFlightMemory(pipeline.memory);
    }

    @Override
    protected @Nullable CompletableFuture<?> runUntil(long deadlineNanos) {
        CompletableFuture<?> future = runSteps(deadlineNanos);
        if (future != null && !pipeline.memory.getGrowthFuture().isDone()) {
            for (Batch batch : lastBatches) {
                batchMemory.recordBytes(batch == null ? 0 : Batches.getOwnedBytes(batch));
            }
        }
        Arrays.fill(lastBatches, null);
        return future;
    }

    private @Nullable CompletableFuture<?> runSteps(long deadlineNanos) {
        stepStartNanos = System.nanoTime();
        while (firstLiveStage <= operators.length && !sinkFactory.isSatisfied()) {
            CompletableFuture<?> future = pipeline.memory.getRevocationFuture();
            if (future.isDone()) {
                future = currentStage == 0 ? pollSource() : pollOperator();
            }
            if (future != Pipeline.READY
                    && (!future.isDone() || future.isCompletedExceptionally() || future == TaskGroup.DEFERRED)) {
                return future;
            }
            if (stepStartNanos - deadlineNanos > 0 || group.isStopped() || shouldYield) {
                shouldYield = false;
                if (firstLiveStage == 0) {
                    pipeline.addInstances(sinkFactory, sinkStatistics);
                }
                return Pipeline.READY;
            }
        }
        if (sink != null) {
            boolean isFinished = sink.finishInput();
            chargeStep(sinkStatistics);
            if (!isFinished) {
                return sink.getWritableFuture();
            }
        }
        releaseResources();
        pipeline.finishInstance();
        return null;
    }

    @Override
    protected void releaseResources() {
        if (hasReadRow) {
            hasReadRow = false;
            pipeline.memory.addActiveInstances(-1);
        }
        batchMemory.close();
        try (Source _ = source;
                Sink _ = sink) {
            source = null;
            sink = null;
            for (int index = 0; index < operators.length; index++) {
                Operator operator = operators[index];
                operators[index] = null;
                if (operator != null) {
                    operator.close();
                }
            }
        }
    }

    private CompletableFuture<?> pollSource() {
        if (pipeline.checkStopConditions()) {
            endStage(0);
            return Pipeline.READY;
        }
        if (source == null) {
            source = pipeline.source.createSource();
        }
        Batch batch = splitters[0] == null ? splitBatch(readSourceBatch(source)) : takeSlice();
        chargeStep(pipeline.sourceStatistics);
        if (batch != null) {
            if (!hasReadRow && batch.rowCount() > 0) {
                hasReadRow = true;
                pipeline.memory.addActiveInstances(1);
                shouldYield = pipeline.recordFirstRow();
            }
            return pushDownstream(batch, pipeline.sourceStatistics);
        }
        if (source.isFinished()) {
            endStage(0);
            return Pipeline.READY;
        }
        CompletableFuture<?> future = source.getReadyFuture();
        if (future == TaskGroup.DEFERRED) {
            return future;
        }
        return future.isDone() ? Pipeline.READY : pipeline.awaitInputOrStop(future);
    }

    /** All stages have consumed the previous batch by now. */
    private @Nullable Batch readSourceBatch(Source reader) {
        if (!isSourceBatchRetained) {
            reader.recycleBatch();
        }
        Batch batch = reader.pollBatch();
        isSourceBatchRetained &= batch == null;
        return batch;
    }

    private void recordInputUse(int stage, InputUse use) {
        if (stage - 1 <= lastSharingStage) {
            isSourceBatchRetained |= use == InputUse.RETAINED;
            lastSharingStage = use == InputUse.COPIED ? stage - 1 : stage;
        }
    }

    private CompletableFuture<?> pollOperator() {
        Operator operator = operators[currentStage - 1];
        NodeStatistics statistics = pipeline.stages.get(currentStage - 1).statistics();
        Batch batch = splitters[currentStage] != null
                ? takeSlice()
                : operator == null ? null : splitBatch(operator.pollOutput());
        chargeStep(statistics);
        if (batch != null) {
            return pushDownstream(batch, statistics);
        }
        if (currentStage == firstLiveStage) {
            endStage(currentStage);
        } else if (operator != null && operator.isSatisfied()) {
            pipeline.checkStopConditions();
            endStage(currentStage - 1);
        } else {
            currentStage--;
        }
        return Pipeline.READY;
    }

    /** Returns batch, or its first slice if it is oversized. */
    private @Nullable Batch splitBatch(@Nullable Batch batch) {
        if (batch == null || !BatchSplitter.isOversized(batch)) {
            return batch;
        }
        splitters[currentStage] = new BatchSplitter(batch);
        return takeSlice();
    }

    private Batch takeSlice() {
        BatchSplitter splitter = Objects.requireNonNull(splitters[currentStage]);
        Batch slice = splitter.next();
        splitters[currentStage] = splitter.hasNext() ? splitter : null;
        return slice;
    }

    private CompletableFuture<?> pushDownstream(Batch batch, NodeStatistics producerStatistics) {
        if (batch.rowCount() == 0) {
            return Pipeline.READY;
        }
        lastBatches[currentStage] = batch;
        producerStatistics.recordOutput(batch.rowCount(), Batches.getNominalBytes(batch));
        if (currentStage < operators.length) {
            Operator operator = operators[currentStage];
            if (operator == null) {
                operator = pipeline.stages.get(currentStage).factory().get();
                operators[currentStage] = operator;
            }
            currentStage++;
            operator.pushBatch(batch);
            recordInputUse(currentStage, operator.getInputUse());
            chargeStep(pipeline.stages.get(currentStage - 1).statistics());
            return Pipeline.READY;
        }
        if (sink == null) {
            sink = sinkFactory.createSink();
        }
        sink.pushBatch(batch);
        recordInputUse(currentStage + 1, sink.getInputUse());
        chargeStep(sinkStatistics);
        return sink.getWritableFuture();
    }

    /** Stops polling stage and those before it, and ends the input of the next one. */
    private void endStage(int stage) {
        firstLiveStage = stage + 1;
        currentStage = firstLiveStage;
        Operator nextOperator = stage < operators.length ? operators[stage] : null;
        if (nextOperator != null) {
            nextOperator.finishInput();
        }
    }

    private void chargeStep(NodeStatistics statistics) {
        long nowNanos = System.nanoTime();
        statistics.addCpuNanos(nowNanos - stepStartNanos);
        stepStartNanos = nowNanos;
    }
}
