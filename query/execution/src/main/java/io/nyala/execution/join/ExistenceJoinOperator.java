package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Operator;
import io.nyala.plan.JoinKind;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import org.jspecify.annotations.Nullable;

/** The probe of the joins that ask only whether a row has a match: the semi, anti and mark joins of either side. */
final class ExistenceJoinOperator implements Operator {
    private final JoinKind kind;
    private final JoinTable table;
    private final PairFinder finder;
    private final @Nullable ProbeMatches earlierMatches;
    private final int[] outputIndexes;
    private @Nullable Batch input;
    private int pass;

    /** The probe rows with a pair in the first pass, and those with a pair in any pass so far. */
    private boolean[] isMatched = new boolean[0];

    private boolean[] isPaired = new boolean[0];

    ExistenceJoinOperator(
            JoinLayout layout, JoinTable table, PairFinder finder, @Nullable ProbeMatches earlierMatches) {
        this.kind = layout.join().kind();
        this.table = table;
        this.finder = finder;
        this.earlierMatches = earlierMatches;
        outputIndexes = Columns.getIndexes(layout.probeColumns(), layout.probeOutputs());
    }

    static void setFlags(boolean[] flags, int[] rows, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            flags[rows[index]] = true;
        }
    }

    /** A mark is true for a match, NULL for a row with only unknown pairs, and otherwise false. */
    static LongVector createMarks(boolean[] isMatched, boolean[] isPaired) {
        long[] marks = new long[isMatched.length];
        boolean[] nulls = new boolean[marks.length];
        boolean hasNull = false;
        for (int row = 0; row < marks.length; row++) {
            marks[row] = isMatched[row] ? 1 : 0;
            nulls[row] = isPaired[row] != isMatched[row];
            hasNull |= nulls[row];
        }
        return new LongVector(marks, hasNull ? nulls : null, marks.length);
    }

    @Override
    public void pushBatch(Batch batch) {
        input = batch;
        pass = JoinTable.MATCH_PASS;
        isMatched = new boolean[kind.emitsLeftColumns() ? batch.rowCount() : 0];
        if (earlierMatches != null) {
            earlierMatches.loadMatches(isMatched);
        }
        isPaired = isMatched;
        finder.startPass(batch, pass, !finder.hasCondition());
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
        if (!finder.isFinished()) {
            recordPairs();
        }
        if (!finder.isFinished()) {
            return Batches.EMPTY;
        }
        if (++pass < table.getPassCount()) {
            isPaired = isPaired.clone();
            finder.startPass(batch, pass, !finder.hasCondition());
            return Batches.EMPTY;
        }
        input = null;
        if (earlierMatches != null) {
            earlierMatches.saveMatches(isMatched, isPaired);
        }
        return kind.emitsLeftColumns() && (earlierMatches == null || earlierMatches.isLastBlock())
                ? createOutput(batch)
                : null;
    }

    private void recordPairs() {
        if (kind.emitsLeftColumns()) {
            int pairCount = finder.findPairs(isPaired);
            setFlags(isPaired, finder.probeRows, pairCount);
            return;
        }
        int pairCount = finder.findPairs(null);
        int[] buildRows = finder.buildRows;
        boolean[] flags = table.getPairedRows(pass);
        DuplicateRows duplicates = table.getIndex(pass).duplicates;
        if (finder.hasCondition() || duplicates == null) {
            setFlags(flags, buildRows, pairCount);
            return;
        }
        // Whoever flags a head also flags its duplicates.
        for (int pair = 0; pair < pairCount; pair++) {
            int head = buildRows[pair];
            if (!flags[head]) {
                flags[head] = true;
                for (int index = duplicates.startIndexes[head]; index < duplicates.startIndexes[head + 1]; index++) {
                    flags[duplicates.rows[index]] = true;
                }
            }
        }
    }

    private Batch createOutput(Batch batch) {
        Vector[] columns = Batches.selectColumns(batch, outputIndexes);
        if (kind == JoinKind.MARK) {
            return new Batch(
                    Batches.joinColumns(columns, new Vector[] {createMarks(isMatched, isPaired)}), batch.rowCount());
        }
        int[] rows = new int[batch.rowCount()];
        int rowCount = Batches.selectRows(isMatched, rows.length, kind == JoinKind.SEMI, rows);
        return new Batch(rowCount == rows.length ? columns : Batches.gatherColumns(columns, rows, rowCount), rowCount);
    }
}
