package io.nyala.execution.compile;

import com.google.protobuf.ByteString;
import io.nyala.execution.aggregate.AggregateLayout;
import io.nyala.execution.aggregate.PartialAggregateOperator;
import io.nyala.execution.cache.AggregateCache;
import io.nyala.execution.cache.AggregateLookup;
import io.nyala.execution.cache.AggregateLookup.FileGroup;
import io.nyala.execution.cache.StateRecorder;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PipelineThrottle;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.expression.Expression;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.codec.BatchCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Compiles a partial aggregate whose states are cached by file. Each group of missing files gets its own pipeline, from
 * the fact scan through the aggregate, as if the scan were a union. A last pipeline merges their states with the cached ones.
 */
final class CachedAggregateCompiler {
    /** The encoded states that justify one more instance of the merge. */
    private static final long PART_BYTES = 512 << 10;

    private final PipelineCompiler compiler;
    private final PlanNode.Aggregate node;
    private final AggregateLookup lookup;
    /** One for each missing group. */
    private final List<Pipeline> scanPipelines = new ArrayList<>();

    private CachedAggregateCompiler(PipelineCompiler compiler, PlanNode.Aggregate node, AggregateLookup lookup) {
        this.compiler = compiler;
        this.node = node;
        this.lookup = lookup;
    }

    /** Compiles any aggregate. Runtime filters from above bypass the cache, since they are not part of its keys. */
    static RowStream compileAggregate(PipelineCompiler compiler, PlanNode.Aggregate node, InputRequirements demand) {
        FragmentAssignment assignment = compiler.environment.assignment();
        AggregateCache cache = assignment.aggregateCache();
        PlanNode.TableScan scan = AggregateCache.findFactScan(node);
        if (cache != null && scan != null && demand.filters().isEmpty()) {
            ByteString key = cache.keysByScanId().get(scan.scanId());
            List<ScanSplit> splits = assignment.splits().getOrDefault(scan.scanId(), List.of());
            if (key != null && !splits.isEmpty()) {
                AggregateLookup lookup =
                        new AggregateLookup(cache.cache(), key, scan, splits, compiler.createContext(scan));
                return new CachedAggregateCompiler(compiler, node, lookup).compileStates(scan, demand);
            }
        }
        return BlockingCompiler.compileAggregate(compiler, node, demand);
    }

    /** Returns the stream of the fact scan. scanOpener returns a stream of one pipeline that reads the given files. */
    RowStream openFactScan(Function<List<ScanSplit>, RowStream> scanOpener) {
        PipelineThrottle throttle = new PipelineThrottle(compiler.group.getThreadCount());
        List<Expression.Column> columns = List.of();
        for (FileGroup group : lookup.getMissingGroups()) {
            RowStream stream = scanOpener.apply(group.splits());
            columns = stream.columns();
            scanPipelines.add(stream.pipelines().getFirst());
            throttle.addPipeline(
                    scanPipelines.getLast(),
                    group.splits().stream()
                            .mapToLong(split -> Math.ceilDiv(
                                    split.file().getPhysicalRowCount(), BatchFileWriter.ROW_GROUP_ROW_COUNT))
                            .sum());
        }
        return new RowStream(List.copyOf(scanPipelines), columns, false);
    }

    private RowStream compileStates(PlanNode.TableScan scan, InputRequirements demand) {
        PlanNodeContext context = compiler.createUnreportedContext();
        List<Pipeline> pipelines = new ArrayList<>();
        if (lookup.getMissingGroups().isEmpty()) {
            closeBuildInputs();
        } else {
            RowStream computedStates = compileMissingGroups(scan, demand);
            if (scanPipelines.size() == 1 && lookup.getCachedBatches().isEmpty()) {
                return computedStates;
            }
            pipelines.addAll(computedStates.pipelines());
        }
        RowStream states = compiler.openStream(createCachedSource(), context, node.getOutputColumns());
        if (!pipelines.isEmpty()) {
            pipelines.addAll(states.pipelines());
            states = compiler.exchangeLocally(new RowStream(pipelines, states.columns(), false));
        }
        AggregateLayout layout = new AggregateLayout(createMergeStep());
        return states.addOperator(
                () -> new PartialAggregateOperator(layout, context, null), context.statistics(), states.columns());
    }

    private RowStream compileMissingGroups(PlanNode.TableScan scan, InputRequirements demand) {
        compiler.cachedAggregatesByScanId.put(scan.scanId(), this);
        RowStream states = BlockingCompiler.compileAggregate(compiler, node, demand);
        Set<Pipeline> aggregatingPipelines = new HashSet<>(states.pipelines());
        for (int index = 0; index < scanPipelines.size(); index++) {
            Pipeline pipeline = scanPipelines.get(index);
            StateRecorder recorder = lookup.getMissingGroups().get(index).recorder();
            if (recorder != null && aggregatingPipelines.contains(pipeline)) {
                pipeline.addOperator(
                        recorder::createOperator, compiler.getStatistics(node).createTimeOnlyView());
                pipeline.setFullOutputListener(recorder::publishStates);
            }
        }
        return states;
    }

    /** Lets the senders of broadcast dimensions stop, since no join runs. */
    private void closeBuildInputs() {
        for (PlanNode.RemoteSource source : PlanTraversal.findNodes(node, PlanNode.RemoteSource.class)) {
            Objects.requireNonNull(compiler.environment.assignment().sources().get(source.fragmentId()))
                    .close();
        }
    }

    private SourceFactory createCachedSource() {
        List<List<ByteString>> parts = new ArrayList<>();
        long partBytes = PART_BYTES;
        for (ByteString batch : lookup.getCachedBatches()) {
            if (partBytes >= PART_BYTES) {
                parts.add(new ArrayList<>());
                partBytes = 0;
            }
            parts.getLast().add(batch);
            partBytes += batch.size();
        }
        return Sources.shareItems(parts, part -> {
            Iterator<ByteString> batches = part.iterator();
            return new SupplierSource(() -> batches.hasNext() ? BatchCodec.decodeBatch(batches.next()) : null);
        });
    }

    private PlanNode.Aggregate createMergeStep() {
        List<AggregateCall> calls = node.calls().stream()
                .map(call -> new AggregateCall(
                        call.name(), call.arguments(), null, false, List.of(), call.outputs(), call.outputs()))
                .toList();
        return new PlanNode.Aggregate(node, node.keys(), calls, PlanNode.AggregateStep.MERGE);
    }
}
