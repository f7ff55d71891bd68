package io.nyala.execution.join;

import io.nyala.common.NyalaException;
import io.nyala.execution.sort.SortColumn;
import io.nyala.function.Projection;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AsofKey;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Narrows the build rows of a key to a range that can satisfy one or two inequalities of the join's condition, which is still
 * tested on each pair. The rows are sorted for the first inequality, whose matches are then a suffix. The range ends after
 * the last row that satisfies the second. See journal/range-joins.md. Several instances may use it at once.
 */
final class RangeIndex {
    static final int BYTES_PER_ROW = AsofIndex.BYTES_PER_ROW + Long.BYTES;
    /** If the average build row shares its key with fewer rows, testing all of them is cheaper than sorting them. */
    private static final int MIN_ROWS_PER_KEY = 24;

    /** The left operand of each reads the probe side, and the right operand the build side. */
    final List<Comparison> bounds;

    final AsofIndex sortedIndex;
    /** The complement of the greatest sort word of the second bound, among each sorted row and the later rows of its key. */
    private final long[] suffixWords;

    private RangeIndex(List<Comparison> bounds, AsofIndex sortedIndex, Batch buildOperands) {
        this.bounds = bounds;
        this.sortedIndex = sortedIndex;
        suffixWords = new long[bounds.size() > 1 ? buildOperands.rowCount() : 0];
        createSortColumn(buildOperands, bounds.size() - 1)
                .loadWords(sortedIndex.sortedRows, 0, suffixWords.length, 0, suffixWords);
        for (int head = 0; head < suffixWords.length; head++) {
            long maxWord = Long.MIN_VALUE;
            for (int index = sortedIndex.endIndexes[head] - 1; index >= sortedIndex.startIndexes[head]; index--) {
                maxWord = Math.max(maxWord, suffixWords[index]);
                suffixWords[index] = ~maxWord;
            }
        }
    }

    /** Returns at most two inequalities between the inputs of join, in opposite directions if possible. */
    static List<Comparison> findBounds(PlanNode.Join join) {
        List<Comparison> bounds = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
            if (join.asofKey() == null
                    && conjunct instanceof Comparison bound
                    && AsofKey.isInequality(bound.operator())
                    && !FunctionRegistry.isVolatile(bound)) {
                bounds.add(bound);
                bounds.add(new Comparison(bound.operator().swapOperands(), bound.right(), bound.left()));
            }
        }
        bounds.removeIf(bound -> !isOriented(bound, join.right().getOutputColumns()));
        while (bounds.size() > 2) {
            bounds.remove(isDescending(bounds.get(0)) == isDescending(bounds.get(1)) ? 1 : 2);
        }
        return bounds;
    }

    /**
     * Returns null if the keys of keyIndex have too few rows, or if the operand of a bound fails on some row.
     *
     * @param rows the build rows, whose layout is columns
     */
    static @Nullable CompletableFuture<RangeIndex> buildIndex(
            List<Comparison> bounds,
            List<Column> columns,
            Batch rows,
            Vector[] keys,
            JoinIndex keyIndex,
            BuildScope scope) {
        if (bounds.isEmpty() || keyIndex.duplicates == null || !hasLargeKeys(keyIndex.duplicates, scope.rowCount())) {
            return null;
        }
        Batch operands = evaluateOperands(
                ExpressionCompiler.compileProjection(
                        bounds.stream().map(Comparison::right).toList(),
                        columns,
                        scope.context().evaluationContext()),
                rows,
                RowRanges.getSequence(scope.rowCount()),
                scope.rowCount());
        if (operands == null) {
            return null;
        }
        scope.reservation().addBytes((long) Long.BYTES * scope.rowCount());
        if (!(bounds.getFirst().right() instanceof Column)) {
            scope.reservation().addBytes(operands.getColumn(0).getRetainedBytes());
        }
        return AsofIndex.buildIndex(createKey(bounds.getFirst()), operands.getColumn(0), keys, keyIndex, scope)
                .thenApply(sortedIndex -> new RangeIndex(bounds, sortedIndex, operands));
    }

    /** Returns null after an error, because its row may be one on which the join never evaluates the bound. */
    static @Nullable Batch evaluateOperands(Projection operands, Batch input, int[] rows, int rowCount) {
        try {
            return operands.projectRows(input, rows, rowCount);
        } catch (NyalaException e) {
            if (e.isCausedByRows()) {
                return null;
            }
            throw e;
        }
    }

    /**
     * Writes, for each row of probeOperands, its range of sortedIndex.sortedRows to startIndexes and endIndexes.
     *
     * @param heads the head of each row's key
     * @param isDecided the build rows that need no more pairs, or null
     */
    void findRanges(
            Batch probeOperands, int[] heads, boolean @Nullable [] isDecided, int[] startIndexes, int[] endIndexes) {
        int rowCount = probeOperands.rowCount();
        long[] words = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            startIndexes[row] = sortedIndex.startIndexes[heads[row]];
            endIndexes[row] =
                    isDecided == null ? sortedIndex.endIndexes[heads[row]] : dropDecidedRows(heads[row], isDecided);
        }
        for (int boundIndex = 0; boundIndex < bounds.size(); boundIndex++) {
            SortColumn column = createSortColumn(probeOperands, boundIndex);
            column.loadWords(RowRanges.getSequence(rowCount), 0, rowCount, 0, words);
            boolean isStrict = AsofIndex.hasExactWords(column.values())
                    && createKey(bounds.get(boundIndex)).isStrict();
            boolean[] nulls = column.values().nulls();
            for (int row = 0; row < rowCount; row++) {
                if (nulls != null && nulls[row]) {
                    endIndexes[row] = startIndexes[row];
                } else if (boundIndex == 0) {
                    startIndexes[row] = AsofIndex.searchWords(
                            sortedIndex.words, startIndexes[row], endIndexes[row], words[row], isStrict);
                } else {
                    endIndexes[row] = AsofIndex.searchWords(
                            suffixWords, startIndexes[row], endIndexes[row], ~words[row], !isStrict);
                }
            }
        }
    }

    /** Returns the new end of the rows of head. Concurrent updates are benign, because only decided rows follow any stored end. */
    private int dropDecidedRows(int head, boolean[] isDecided) {
        int oldEndIndex = sortedIndex.endIndexes[head];
        int endIndex = oldEndIndex;
        while (endIndex > sortedIndex.startIndexes[head] && isDecided[sortedIndex.sortedRows[endIndex - 1]]) {
            endIndex--;
        }
        if (endIndex < oldEndIndex) {
            sortedIndex.endIndexes[head] = endIndex;
        }
        return endIndex;
    }

    /** A build row can satisfy the bound only if its word is at least that of the probe row. NULL has the least word. */
    private SortColumn createSortColumn(Batch operands, int boundIndex) {
        return new SortColumn(operands.getColumn(boundIndex).toFlat(), isDescending(bounds.get(boundIndex)), true);
    }

    private static boolean isDescending(Comparison bound) {
        return createKey(bound).getNearestFirstOrder().isDescending();
    }

    private static AsofKey createKey(Comparison bound) {
        return new AsofKey(
                new Column(0, "probe", bound.left().type()),
                bound.operator(),
                new Column(1, "build", bound.right().type()));
    }

    private static boolean isOriented(Comparison bound, List<Column> buildColumns) {
        Set<Column> leftColumns = Expressions.getColumns(bound.left());
        Set<Column> rightColumns = Expressions.getColumns(bound.right());
        return !leftColumns.isEmpty()
                && !rightColumns.isEmpty()
                && Collections.disjoint(leftColumns, buildColumns)
                && buildColumns.containsAll(rightColumns);
    }

    private static boolean hasLargeKeys(DuplicateRows duplicates, int rowCount) {
        long pairCount = 0;
        for (int head = 0; head < rowCount; head++) {
            long duplicateCount = (long) duplicates.startIndexes[head + 1] - duplicates.startIndexes[head];
            pairCount += duplicateCount * (duplicateCount + 1);
            if (duplicateCount >= MIN_ROWS_PER_KEY && rowCount <= BuildScope.ROWS_PER_JOB) {
                return true; // The sort is cheap, and a frequent key is often as frequent among the probe rows.
            }
        }
        return pairCount >= (long) MIN_ROWS_PER_KEY * rowCount;
    }
}
