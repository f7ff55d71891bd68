package io.nyala.execution;

import io.nyala.common.Futures;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.write.TableWrites;
import io.nyala.execution.write.WriteContext;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.storage.write.SortingWriter;
import io.nyala.vector.Batch;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs a write of compaction as a query of this worker alone, within the engine's memory and spill limits. */
public record LocalWriteRunner(ExecutionEngine engine) implements SortingWriter {
    @Override
    public List<NewFile> writeRows(TableMetadata table, Iterable<Batch> batches, long writeId) {
        ColumnAllocator allocator = new ColumnAllocator();
        PlanNode scan = TableWrites.createScan(table, batches, 0, allocator);
        PlanNode write = TableWrites.createWrite(table, scan, scan.getOutputColumns(), allocator);
        ResultSink sink = new ResultSink(new ConcurrentLinkedQueue<>());
        FragmentAssignment assignment = new FragmentAssignment(
                new Fragment(0, write, Fragment.Placement.COORDINATOR, Fragment.Output.RESULT, List.of(), 0, 0),
                Map.of(),
                Map.of(),
                sink,
                FragmentAssignment.AUTOMATIC_INSTANCE_COUNT,
                new WriteContext(writeId, 0, FileIds.SEQUENCE_LIMIT));
        EvaluationContext context = new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
        Futures.awaitResult(
                engine.startMaintenance(List.of(assignment), context).getCompletionFuture());
        return WriteResult.decodeBatches(sink.batches).files();
    }

    private record ResultSink(Queue<Batch> batches) implements ExchangeSink {
        @Override
        public int getReceiverCount() {
            return 1;
        }

        @Override
        public void sendBatch(int receiverIndex, Batch batch) {
            batches.add(batch);
        }

        @Override
        public void broadcastBatch(Batch batch) {
            batches.add(batch);
        }

        @Override
        public CompletableFuture<Void> getWritableFuture() {
            return Pipeline.READY;
        }

        @Override
        public boolean isAbandoned() {
            return false;
        }

        @Override
        public void finishOutput() {}
    }
}
