package io.nyala.execution.compile;

import io.nyala.execution.cache.AggregateCache;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.execution.write.WriteContext;
import io.nyala.plan.Fragment;
import io.nyala.plan.RowLimit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One fragment to run on this node.
 *
 * @param splits this node's files by scanId; a scan without an entry has none
 * @param sources the input of each RemoteSource, by the id of the sending fragment
 * @param instanceCount the tasks per pipeline, or AUTOMATIC_INSTANCE_COUNT to follow the cores and the input size
 * @param writeContext required if the fragment has a TableWrite
 * @param aggregateCache null not to cache partial aggregates
 * @param rowLimits those of all fragments of the plan
 */
public record FragmentAssignment(
        Fragment fragment,
        Map<Integer, List<ScanSplit>> splits,
        Map<Integer, ExchangeSource> sources,
        ExchangeSink sink,
        int instanceCount,
        @Nullable WriteContext writeContext,
        @Nullable AggregateCache aggregateCache,
        List<RowLimit> rowLimits) {
    public static final int AUTOMATIC_INSTANCE_COUNT = 0;

    public FragmentAssignment(
            Fragment fragment,
            Map<Integer, List<ScanSplit>> splits,
            Map<Integer, ExchangeSource> sources,
            ExchangeSink sink,
            int instanceCount,
            @Nullable WriteContext writeContext) {
        this(fragment, splits, sources, sink, instanceCount, writeContext, null, List.of());
    }

    public FragmentAssignment withCache(AggregateCache cache) {
        return new FragmentAssignment(fragment, splits, sources, sink, instanceCount, writeContext, cache, rowLimits);
    }

    public FragmentAssignment withRowLimits(List<RowLimit> limits) {
        return new FragmentAssignment(
                fragment, splits, sources, sink, instanceCount, writeContext, aggregateCache, limits);
    }
}
