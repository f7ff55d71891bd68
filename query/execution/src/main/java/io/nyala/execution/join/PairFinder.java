package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Projection;
import io.nyala.function.RowFilter;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.AsofKey;
import io.nyala.plan.PlanNode;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Enumerates, a bounded number at a time, the pairs of one probe batch that satisfy a join's keys and condition. */
final class PairFinder {
    private static final int MAX_PAIR_COUNT = Batch.TARGET_ROW_COUNT;

    private final JoinTable table;
    private final DictionaryProbe matchProbe;
    private final int[] keyIndexes;
    private final int asofKeyIndex;
    private final @Nullable RowFilter condition;
    private final int[] conditionProbeIndexes;
    private final int[] conditionBuildIndexes;
    /** The probe side's operands of the table's RangeIndex, if it has one. */
    private final @Nullable Projection boundOperands;

    private final boolean needsOnePairPerBuildRow;

    /** The pairs of the last findPairs. Outputs may retain buildRows, but not probeRows. */
    int[] probeRows = new int[0];

    int[] buildRows = new int[0];

    private Batch batch = Batches.EMPTY;
    /** The array that nextIndexes and endIndexes refer to, or null if each probe row has at most one candidate. */
    private int @Nullable [] duplicates;

    /** The probe rows whose candidates are not exhausted, and the next build row of each. */
    private int[] activeProbeRows = new int[0];

    private int[] activeBuildRows = new int[0];
    /** For each active row, the range of duplicates that follows its next build row. */
    private int[] nextIndexes = new int[0];

    private int[] endIndexes = new int[0];
    private int activeCount;
    private int position;

    /** When one pair per probe row is enough, candidates are taken in rounds of doubling length, and these rows stay active. */
    private int keptCount;

    private int roundLength;

    /** Keeps the loads of a loop whose cache misses overlap, unlike those of expandDuplicates. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedBits;

    PairFinder(JoinLayout layout, JoinTable table, EvaluationContext context) {
        this.table = table;
        matchProbe = new DictionaryProbe(table.getIndex(JoinTable.MATCH_PASS));
        PlanNode.Join join = layout.join();
        keyIndexes = new int[join.keys().size()];
        for (int index = 0; index < keyIndexes.length; index++) {
            keyIndexes[index] = Columns.getIndex(
                    layout.probeColumns(), join.keys().get(index).left());
        }
        AsofKey asofKey = join.asofKey();
        asofKeyIndex = asofKey == null ? -1 : Columns.getIndex(layout.probeColumns(), asofKey.left());
        Set<Column> usedColumns = Expressions.getColumns(join.condition());
        List<Column> conditionColumns = Columns.retainColumns(layout.probeColumns(), usedColumns);
        List<Column> buildColumns = Columns.retainColumns(table.getColumns(), usedColumns);
        conditionProbeIndexes = Columns.getIndexes(layout.probeColumns(), conditionColumns);
        conditionBuildIndexes = Columns.getIndexes(table.getColumns(), buildColumns);
        conditionColumns.addAll(buildColumns);
        condition = hasCondition(join)
                ? ExpressionCompiler.compileFilter(join.condition(), conditionColumns, context)
                : null;
        RangeIndex rangeIndex = table.getRangeIndex();
        boundOperands = rangeIndex == null
                ? null
                : ExpressionCompiler.compileProjection(
                        rangeIndex.bounds.stream().map(Comparison::left).toList(), layout.probeColumns(), context);
        needsOnePairPerBuildRow = !join.kind().emitsLeftColumns();
    }

    static boolean hasCondition(PlanNode.Join join) {
        return !(join.condition() instanceof Literal literal && Boolean.TRUE.equals(literal.value()));
    }

    boolean hasCondition() {
        return condition != null;
    }

    /** Whether each probe row has at most one candidate in this pass. */
    boolean isUnique() {
        return duplicates == null;
    }

    boolean isFinished() {
        return activeCount == 0;
    }

    /** @param needsOnlyHeads whether the head of each key is the only candidate */
    void startPass(Batch probeBatch, int pass, boolean needsOnlyHeads) {
        batch = probeBatch;
        Vector[] keys = Batches.selectColumns(batch, keyIndexes);
        JoinIndex index = table.getIndex(pass);
        DuplicateRows keyDuplicates = needsOnlyHeads || table.getAsofIndex() != null ? null : index.duplicates;
        duplicates = keyDuplicates == null ? null : keyDuplicates.rows;
        position = 0;
        keptCount = 0;
        roundLength = 1;
        activeCount = 0;
        Vector nullableKey = pass == JoinTable.NULL_PROBE_KEY_PASS ? keys[table.getUnknownKeyIndex()] : null;
        if (nullableKey != null && Batches.getValues(nullableKey).nulls() == null) {
            return;
        }
        activeProbeRows = activeProbeRows.length < batch.rowCount() ? new int[batch.rowCount()] : activeProbeRows;
        activeBuildRows = new int[batch.rowCount()];
        activeCount = pass == JoinTable.MATCH_PASS
                ? matchProbe.findMatches(keys, batch.rowCount(), activeProbeRows, activeBuildRows)
                : index.findMatches(table.getOtherKeys(keys), batch.rowCount(), activeProbeRows, activeBuildRows);
        AsofIndex asofIndex = table.getAsofIndex();
        if (asofIndex != null) {
            activeCount = asofIndex.selectNearest(
                    batch.getColumn(asofKeyIndex), activeProbeRows, activeBuildRows, activeCount);
        }
        if (nullableKey != null) {
            int nullCount = 0;
            for (int entry = 0; entry < activeCount; entry++) {
                activeBuildRows[nullCount] = activeBuildRows[entry];
                activeProbeRows[nullCount] = activeProbeRows[entry];
                nullCount += nullableKey.isNull(activeProbeRows[entry]) ? 1 : 0;
            }
            activeCount = nullCount;
        }
        if (keyDuplicates == null) {
            return;
        }
        if (nextIndexes.length < activeCount) {
            nextIndexes = new int[batch.rowCount()];
            endIndexes = new int[batch.rowCount()];
        }
        if (pass != JoinTable.MATCH_PASS || !tryLoadBoundedRanges()) {
            loadRanges(keyDuplicates.startIndexes, keyDuplicates.rows);
        }
    }

    /**
     * Finds the next pairs and returns their count, which may be 0 before isFinished.
     *
     * @param isDecided the probe rows that need no more pairs, or null to enumerate all pairs in probe row order
     */
    int findPairs(boolean @Nullable [] isDecided) {
        int pairCount;
        if (duplicates == null) {
            probeRows = activeProbeRows;
            buildRows = activeBuildRows;
            pairCount = activeCount;
            activeCount = 0;
        } else {
            pairCount = expandDuplicates(duplicates, isDecided);
        }
        return condition == null || pairCount == 0 ? pairCount : filterPairs(condition, pairCount);
    }

    /** Takes the candidates from the table's RangeIndex. Returns false if there is none, or if it cannot serve this batch. */
    private boolean tryLoadBoundedRanges() {
        RangeIndex index = table.getRangeIndex();
        Batch operands = boundOperands == null
                ? null
                : RangeIndex.evaluateOperands(boundOperands, batch, activeProbeRows, activeCount);
        if (index == null || operands == null) {
            return false;
        }
        index.findRanges(
                operands,
                activeBuildRows,
                needsOnePairPerBuildRow ? table.getPairedRows(JoinTable.MATCH_PASS) : null,
                nextIndexes,
                endIndexes);
        int[] sortedRows = index.sortedIndex.sortedRows;
        duplicates = sortedRows;
        activeCount = 0;
        for (int entry = 0; entry < operands.rowCount(); entry++) {
            if (nextIndexes[entry] < endIndexes[entry]) {
                activeProbeRows[activeCount] = activeProbeRows[entry];
                activeBuildRows[activeCount] = sortedRows[nextIndexes[entry]];
                nextIndexes[activeCount] = nextIndexes[entry] + 1;
                endIndexes[activeCount++] = endIndexes[entry];
            }
        }
        return true;
    }

    private void loadRanges(int[] startIndexes, int[] duplicateRows) {
        for (int entry = 0; entry < activeCount; entry++) {
            nextIndexes[entry] = startIndexes[activeBuildRows[entry]];
            endIndexes[entry] = startIndexes[activeBuildRows[entry] + 1];
        }
        int bits = 0;
        for (int entry = 0; entry < activeCount; entry++) {
            bits |= duplicateRows[nextIndexes[entry]] | duplicateRows[endIndexes[entry]];
        }
        prefetchedBits = bits;
    }

    private int expandDuplicates(int[] duplicateRows, boolean @Nullable [] isDecided) {
        int[] pairProbeRows = new int[MAX_PAIR_COUNT];
        int[] pairBuildRows = new int[MAX_PAIR_COUNT];
        int pairCount = 0;
        for (; pairCount < MAX_PAIR_COUNT && position < activeCount; position++) {
            int probeRow = activeProbeRows[position];
            if (isDecided != null && isDecided[probeRow]) {
                continue;
            }
            int pairLimit = isDecided == null ? MAX_PAIR_COUNT : Math.min(MAX_PAIR_COUNT, pairCount + roundLength);
            int index = nextIndexes[position];
            int endIndex = endIndexes[position];
            pairProbeRows[pairCount] = probeRow;
            pairBuildRows[pairCount++] = activeBuildRows[position];
            while (index < endIndex && pairCount < pairLimit) {
                pairProbeRows[pairCount] = probeRow;
                pairBuildRows[pairCount++] = duplicateRows[index++];
            }
            if (index < endIndex) {
                int entry = isDecided == null ? position : keptCount++;
                activeProbeRows[entry] = probeRow;
                activeBuildRows[entry] = duplicateRows[index];
                nextIndexes[entry] = index + 1;
                endIndexes[entry] = endIndex;
                if (isDecided == null) {
                    break;
                }
            }
        }
        if (position == activeCount) {
            activeCount = keptCount;
            keptCount = 0;
            position = 0;
            roundLength = Math.min(roundLength * 2, MAX_PAIR_COUNT);
        }
        probeRows = pairProbeRows;
        buildRows = pairBuildRows;
        return pairCount;
    }

    private int filterPairs(RowFilter filter, int pairCount) {
        Vector[] probeColumns = Batches.selectColumns(batch, conditionProbeIndexes);
        Vector[] columns = Batches.joinColumns(
                isUnique() && pairCount == batch.rowCount()
                        ? probeColumns
                        : Batches.gatherColumns(probeColumns, probeRows, pairCount),
                table.referenceRows(conditionBuildIndexes, buildRows, pairCount));
        int[] selectedPairs = new int[pairCount];
        int selectedCount = filter.filterRows(
                new Batch(columns, pairCount), RowRanges.getSequence(pairCount), pairCount, selectedPairs);
        if (selectedCount < pairCount) {
            probeRows = ArrayGather.gatherInts(probeRows, selectedPairs, selectedCount);
            buildRows = ArrayGather.gatherInts(buildRows, selectedPairs, selectedCount);
        }
        return selectedCount;
    }
}
