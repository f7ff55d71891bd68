package io.nyala.execution.sort;

import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.KeyHasher;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.number.ApproximateMath;
import io.nyala.function.number.Floats;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.type.Interval;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One sort key, normalised to a sequence of signed 64-bit words per row. The word at depth 0 orders most values by
 * itself; deeper words are read only for rows that tie.
 */
public record SortColumn(FlatVector values, boolean isDescending, boolean isNullsFirst) {
    /** The depth of the word that separates NULL from the values that share its leading word. */
    static final int NULL_DEPTH = -1;

    /** Returned by getNextDepth when rows that tie are equal. */
    static final int EXHAUSTED = -2;

    private static final int BYTES_PER_WORD = 7;

    public static List<SortColumn> createColumns(Batch batch, List<Column> layout, List<SortKey> keys) {
        List<SortColumn> columns = new ArrayList<>(keys.size());
        for (SortKey key : keys) {
            FlatVector values =
                    batch.getColumn(Columns.getIndex(layout, key.column())).toFlat();
            columns.add(new SortColumn(values, key.isDescending(), key.isNullsFirst()));
        }
        return columns;
    }

    /** Writes the word at depth 0 of the first of keys for each row of batch. A lesser word sorts earlier. */
    static void loadLeadingWords(Batch batch, List<Column> layout, List<SortKey> keys, long[] words) {
        SortColumn column = createColumns(batch, layout, keys.subList(0, 1)).getFirst();
        column.loadWords(RowRanges.getSequence(batch.rowCount()), 0, batch.rowCount(), 0, words);
    }

    /** Writes the word at depth of each of rows[from..to) to words[from..to). May reorder those rows. */
    public void loadWords(int[] rows, int from, int to, int depth, long[] words) {
        boolean[] nulls = values.nulls();
        if (depth == NULL_DEPTH) {
            for (int index = from; index < to; index++) {
                words[index] = values.isNull(rows[index]) == isNullsFirst ? 0 : 1;
            }
            return;
        }
        long inversion = isDescending ? -1 : 0;
        if (values instanceof LongVector vector) {
            long[] longs = vector.values();
            for (int index = from; index < to; index++) {
                words[index] = longs[rows[index]] ^ inversion;
            }
        } else if (values instanceof BytesVector strings) {
            loadStringWords(strings, rows, from, to, depth, words);
        } else if (values instanceof DoubleVector vector) {
            double[] doubles = vector.values();
            for (int index = from; index < to; index++) {
                words[index] = Floats.getSortKey(doubles[rows[index]]) ^ inversion;
            }
        } else if (!canLoadInParts(depth)) {
            rankRows(rows, from, to, words);
        } else {
            for (int index = from; index < to; index++) {
                words[index] = getWord(rows[index], depth) ^ inversion;
            }
        }
        for (int index = from; nulls != null && index < to; index++) {
            words[index] = nulls[rows[index]] ? getNullWord() : words[index];
        }
    }

    /** Whether the word of a row at depth is independent of the other rows that are loaded with it. */
    boolean canLoadInParts(int depth) {
        return depth <= 0 || !(values instanceof ObjectVector || values instanceof NestedVector);
    }

    /** Returns the depth that orders rows that tie with row, whose word at depth is word. */
    int getNextDepth(int row, int depth, long word) {
        if (depth == 0 && values.nulls() != null && word == getNullWord()) {
            return NULL_DEPTH;
        }
        int nextDepth = Math.max(depth, 0) + 1;
        boolean hasMoreWords = !values.isNull(row)
                && switch (values) {
                    case LongVector _, DoubleVector _ -> false;
                    case BytesVector vector -> vector.lengths()[row] > (long) nextDepth * BYTES_PER_WORD;
                    case Int128Vector _ -> nextDepth == 2 || (nextDepth == 1 && isExtreme(getWord(row, 0)));
                    case ObjectVector _, NestedVector _ -> nextDepth == 1;
                };
        return hasMoreWords ? nextDepth : EXHAUSTED;
    }

    private long getNullWord() {
        return isNullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** For the vectors that loadWords has no loop for. */
    private long getWord(int row, int depth) {
        return switch (values) {
            case Int128Vector vector -> getInt128Word(vector.getHigh(row), vector.low()[row], depth);
            case ObjectVector vector
            when vector.findDecimals() != null ->
                Floats.getSortKey(ApproximateMath.convertToDouble(Objects.requireNonNull(vector.findDecimals()), row));
            case ObjectVector vector ->
                Floats.getSortKey(
                        vector.values()[row] instanceof BigDecimal number
                                ? number.doubleValue()
                                : vector.values()[row] instanceof Interval interval ? interval.approximateDays() : 0);
            default -> 0;
        };
    }

    /** A word is seven bytes, then the number of bytes that remain, up to 8. No load of a loop depends on another. */
    private void loadStringWords(BytesVector vector, int[] rows, int from, int to, int depth, long[] words) {
        int[] starts = vector.starts();
        int[] lengths = vector.lengths();
        int offset = depth * BYTES_PER_WORD;
        for (int index = from; index < to; index++) {
            words[index] = (long) (starts[rows[index]] + offset) << Integer.SIZE
                    | Math.clamp(lengths[rows[index]] - (long) offset, 0, BYTES_PER_WORD + 1);
        }
        long inversion = isDescending ? Long.MAX_VALUE : Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            int remainingLength = (int) words[index];
            long prefix = KeyHasher.readPrefix(
                    vector.data(), (int) (words[index] >>> Integer.SIZE), Math.min(remainingLength, BYTES_PER_WORD));
            words[index] = (Long.reverseBytes(prefix) | remainingLength) ^ inversion;
        }
    }

    /** The value saturated to 64 bits, then its high word, then its low word. */
    private static long getInt128Word(long high, long low, int depth) {
        if (depth == 0) {
            return high == low >> 63 ? low : (high >> 63) ^ Long.MAX_VALUE;
        }
        return depth == 1 ? high : low ^ Long.MIN_VALUE;
    }

    private static boolean isExtreme(long word) {
        return word == Long.MIN_VALUE || word == Long.MAX_VALUE;
    }

    private void rankRows(int[] rows, int from, int to, long[] words) {
        IntComparator ascending = (left, right) -> Values.compareRows(values, left, values, right);
        int[] sortedRows = Arrays.copyOfRange(rows, from, to);
        IntArrays.mergeSort(sortedRows, isDescending ? ascending.reversed() : ascending);
        System.arraycopy(sortedRows, 0, rows, from, sortedRows.length);
        words[from] = 0;
        for (int index = from + 1; index < to; index++) {
            words[index] = words[index - 1] + (ascending.compare(rows[index - 1], rows[index]) == 0 ? 0 : 1);
        }
    }
}
