package io.nyala.execution.join;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Operator;
import io.nyala.plan.JoinKind;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The probe of the joins that emit columns of both sides: INNER, LEFT, RIGHT, FULL, SINGLE and ASOF. */
final class PairJoinOperator implements Operator {
    private final JoinKind kind;
    private final JoinTable table;
    private final PairFinder finder;
    private final @Nullable ProbeMatches earlierMatches;
    private final int[] probeOutputIndexes;
    private final int[] buildOutputIndexes;
    private @Nullable Batch input;

    /** The probe rows that have a pair, if the join emits the others too. */
    private boolean @Nullable [] isMatched;

    PairJoinOperator(JoinLayout layout, JoinTable table, PairFinder finder, @Nullable ProbeMatches earlierMatches) {
        this.kind = layout.join().kind();
        this.table = table;
        this.finder = finder;
        this.earlierMatches = earlierMatches;
        probeOutputIndexes = Columns.getIndexes(layout.probeColumns(), layout.probeOutputs());
        buildOutputIndexes = Columns.getIndexes(table.getColumns(), layout.buildOutputs());
    }

    @Override
    public void pushBatch(Batch batch) {
        input = batch;
        finder.startPass(batch, JoinTable.MATCH_PASS, false);
        isMatched = kind.keepsUnmatchedLeftRows() ? new boolean[batch.rowCount()] : null;
        if (isMatched != null && earlierMatches != null) {
            earlierMatches.loadMatches(isMatched);
        }
    }

    @Override
    public InputUse getInputUse() {
        return InputUse.FORWARDED;
    }

    @Override
    public @Nullable Batch pollOutput() {
        Batch batch = input;
        if (batch == null) {
            return null;
        }
        if (finder.isFinished()) {
            input = null;
            return isMatched == null ? null : emitUnmatchedRows(batch, isMatched);
        }
        int pairCount = finder.findPairs(null);
        int[] probeRows = finder.probeRows;
        int[] buildRows = finder.buildRows;
        if (JoinTable.hasBuildOutput(kind)) {
            ExistenceJoinOperator.setFlags(table.getPairedRows(JoinTable.MATCH_PASS), buildRows, pairCount);
        }
        boolean isDecided = finder.isUnique() && earlierMatches == null;
        if (isDecided && pairCount == batch.rowCount()) {
            input = null;
            return createOutput(batch, null, buildRows, pairCount);
        }
        if (isMatched != null && isDecided) {
            input = null;
            int[] paddedRows = new int[batch.rowCount()];
            Arrays.fill(paddedRows, table.getRowCount());
            for (int pair = 0; pair < pairCount; pair++) {
                paddedRows[probeRows[pair]] = buildRows[pair];
            }
            return createOutput(batch, null, paddedRows, batch.rowCount());
        }
        if (isMatched != null && kind == JoinKind.ASOF) {
            pairCount = removeMatchedRows(isMatched, probeRows, buildRows, pairCount);
        }
        if (isMatched != null) {
            recordMatches(isMatched, probeRows, pairCount);
        }
        return createOutput(batch, probeRows, buildRows, pairCount);
    }

    /** The blocks of an ASOF join are sorted nearest first, so a match in an earlier block is final. */
    private static int removeMatchedRows(boolean[] flags, int[] probeRows, int[] buildRows, int pairCount) {
        int keptCount = 0;
        for (int pair = 0; pair < pairCount; pair++) {
            int probeRow = probeRows[pair];
            probeRows[keptCount] = probeRow;
            buildRows[keptCount] = buildRows[pair];
            keptCount += flags[probeRow] ? 0 : 1;
        }
        return keptCount;
    }

    private void recordMatches(boolean[] flags, int[] probeRows, int pairCount) {
        for (int pair = 0; pair < pairCount; pair++) {
            if (kind == JoinKind.SINGLE && flags[probeRows[pair]]) {
                throw new NyalaException(
                        SqlState.CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression");
            }
            flags[probeRows[pair]] = true;
        }
    }

    private @Nullable Batch emitUnmatchedRows(Batch batch, boolean[] flags) {
        if (earlierMatches != null && !earlierMatches.isLastBlock()) {
            earlierMatches.saveMatches(flags, flags);
            return null;
        }
        int[] probeRows = new int[flags.length];
        int rowCount = Batches.selectRows(flags, flags.length, false, probeRows);
        int[] buildRows = new int[rowCount];
        Arrays.fill(buildRows, table.getRowCount());
        return createOutput(batch, probeRows, buildRows, rowCount);
    }

    /** @param probeRows null for each row of batch once */
    private Batch createOutput(Batch batch, int @Nullable [] probeRows, int[] buildRows, int rowCount) {
        Vector[] probeColumns = Batches.selectColumns(batch, probeOutputIndexes);
        return new Batch(
                Batches.joinColumns(
                        probeRows == null ? probeColumns : Batches.gatherColumns(probeColumns, probeRows, rowCount),
                        table.referenceRows(buildOutputIndexes, buildRows, rowCount)),
                rowCount);
    }
}
