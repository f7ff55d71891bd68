package io.nyala.execution.exchange;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.execution.sort.SortedMerge;
import io.nyala.plan.PlanNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The source of a RemoteSource node with mergeKeys. One instance merges the sorted streams of its senders. */
public record MergingInput(ExchangeSource exchange, PlanNode.RemoteSource node, PlanNodeContext context)
        implements SourceFactory {
    @Override
    public int getUsefulInstanceCount() {
        return 1;
    }

    @Override
    public boolean isOrdered() {
        return true;
    }

    @Override
    public Source createSource() {
        List<Source> streams = exchange.splitBySender();
        WorkingSet workingSet = new WorkingSet(context);
        AtomicLong maxBatchBytes = new AtomicLong();
        List<Source> chargedStreams = streams.stream()
                .map(stream -> Sources.mapBatches(stream, batch -> {
                    long batchBytes = Batches.getFlatBytes(batch);
                    if (batchBytes > maxBatchBytes.getAndAccumulate(batchBytes, Math::max)) {
                        workingSet.reserveUpTo(streams.size() * SortedMerge.getInputBytes(batchBytes, context));
                    }
                    return batch;
                }))
                .toList();
        return Sources.runOnClose(
                new SortedMerge(chargedStreams, node.outputs(), node.mergeKeys(), context), workingSet::close);
    }

    @Override
    public void close() {
        exchange.close();
    }
}
