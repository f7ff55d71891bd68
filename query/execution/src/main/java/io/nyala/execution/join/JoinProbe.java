package io.nyala.execution.join;

import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.vector.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The left input of a join. Its rows probe the build side's table as they arrive. If the build side is partitioned, they
 * are partitioned too, and a final pipeline joins the partitions. Thread-safe; for use once the build side is ready.
 */
public final class JoinProbe implements AutoCloseable {
    private final JoinLayout layout;
    private final JoinBuild build;
    private final boolean ownsBuild;
    private final PlanNodeContext context;
    private final JoinSide side;

    /** @param ownsBuild whether no other probe reads build, so that its partitions may be released early */
    public JoinProbe(JoinLayout layout, JoinBuild build, boolean ownsBuild, PlanNodeContext context) {
        this.layout = layout;
        this.build = build;
        this.ownsBuild = ownsBuild;
        this.context = context;
        side = build.partitioning.createProbeSide(layout.probeColumns(), context);
    }

    public Operator createOperator() {
        PackedJoinTable packedTable = build.findPackedTable();
        if (packedTable != null) {
            return new PackedJoinOperator(layout, packedTable);
        }
        JoinTable table = build.findTable();
        return table == null ? new SinkOperator(side.createSink()) : layout.createProbe(table, null, context);
    }

    /** Whether the join emits rows after its left input has ended. */
    public boolean hasFinalOutput() {
        return (build.findTable() == null && !build.isPacked())
                || JoinTable.hasBuildOutput(layout.join().kind());
    }

    /** Returns those rows. */
    public SourceFactory createFinalOutput() {
        JoinTable table = build.findTable();
        if (table != null) {
            return layout.createBuildOutput(table);
        }
        return new PartitionedJoin(layout, build.getColumns(), build.side, side, context).createOutput(ownsBuild);
    }

    @Override
    public void close() {
        side.close();
        if (ownsBuild) {
            build.close();
        }
    }

    /** Passes its input to a sink that never waits, and emits nothing. */
    private record SinkOperator(Sink sink) implements Operator {
        @Override
        public void pushBatch(Batch batch) {
            sink.pushBatch(batch);
        }

        @Override
        public @Nullable Batch pollOutput() {
            return null;
        }

        @Override
        public void finishInput() {
            sink.finishInput();
        }

        @Override
        public void close() {
            sink.close();
        }
    }
}
