package io.nyala.execution;

import io.nyala.common.Futures;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.write.TableWrites;
import io.nyala.execution.write.WriteContext;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.storage.write.FileIdRange;
import io.nyala.storage.write.SortingWriter;
import io.nyala.vector.Batch;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs a write of compaction as a query of this worker alone, within the engine's memory and spill limits. */
public record LocalWriteRunner(ExecutionEngine engine) implements SortingWriter {
    @Override
    public List<NewFile> writeRows(TableMetadata table, Iterable<Batch> batches, long writeId) {
        ColumnAllocator allocator = new ColumnAllocator();
        PlanNode scan = TableWrites.createScan(table, batches, 0, allocator);
        PlanNode write = TableWrites.createWrite(table, scan, scan.getOutputColumns(), allocator);
        Queue<Batch> results = new ConcurrentLinkedQueue<>();
        FragmentAssignment assignment = new FragmentAssignment(
                new Fragment(0, write, Fragment.Placement.COORDINATOR, Fragment.Output.RESULT, List.of(), 0, 0),
                Map.of(),
                Map.of(),
                new LocalResultSink(results::add),
                FragmentAssignment.AUTOMATIC_INSTANCE_COUNT,
                new WriteContext(new FileIdRange(writeId), false));
        EvaluationContext context = new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
        Futures.awaitResult(
                engine.startMaintenance(List.of(assignment), context).getCompletionFuture());
        return WriteResult.decodeBatches(results).files();
    }
}
