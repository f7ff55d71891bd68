package io.nyala.function.evaluator;

import static io.nyala.function.column.Vectors.getWord;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.Vectors;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Combines the results of the branches of CASE or COALESCE, each of which covers some rows of a frame. 64-bit values
 * are scattered into one array. Others are appended to a builder and gathered at the end.
 */
final class BranchResults {
    /** A smaller dictionary is kept. */
    private static final int MIN_ROWS_PER_ENTRY = 4;

    private final Frame frame;
    private final DataType type;
    private final @Nullable VectorBuilder entries;
    /** For each row of the frame's batch, its value, or with a builder the index of its entry. */
    private final long[] results;

    private boolean @Nullable [] nulls;

    BranchResults(Frame frame, DataType type) {
        this.frame = frame;
        this.type = type;
        entries = type.getPhysicalType() == PhysicalType.LONG || type.getPhysicalType() == PhysicalType.DOUBLE
                ? null
                : VectorBuilder.create(type, frame.getRowCount());
        results = new long[frame.getBatch().rowCount()];
    }

    /** Sets the result of each of rows to the corresponding entry of values. Replaces any earlier result. */
    void setResults(int[] rows, int rowCount, Vector values) {
        if (values instanceof ConstantVector constant) {
            FlatVector value = Vectors.truncateVector(constant.value(), 1);
            fillRows(rows, rowCount, entries == null ? getWord(value, 0) : appendEntries(entries, value));
            if (nulls != null || value.isNull(0)) {
                scatterNulls(rows, rowCount, value.nulls(), new int[rowCount]);
            }
            return;
        }
        DictionaryVector source = values instanceof DictionaryVector encoded
                        && (entries == null || encoded.dictionary().size() <= rowCount / MIN_ROWS_PER_ENTRY)
                ? encoded
                : new DictionaryVector(values.toFlat(), RowRanges.getSequence(rowCount), rowCount);
        FlatVector dictionary = source.dictionary();
        int[] ids = source.ids();
        if (entries == null) {
            for (int index = 0; index < rowCount; index++) {
                results[rows[index]] = getWord(dictionary, ids[index]);
            }
            scatterNulls(rows, rowCount, dictionary.nulls(), ids);
        } else {
            long firstEntry = appendEntries(entries, dictionary);
            for (int index = 0; index < rowCount; index++) {
                results[rows[index]] = firstEntry + ids[index];
            }
        }
    }

    Vector buildVector() {
        int rowCount = frame.getRowCount();
        int[] rows = frame.getRows();
        if (entries == null) {
            FlatVector batchResults = type.getPhysicalType() == PhysicalType.DOUBLE
                    ? convertToDoubles()
                    : Vectors.wrapLongs(type, results, nulls, results.length);
            return frame.hasAllRows() ? batchResults : batchResults.gatherRows(rows, rowCount);
        }
        int[] entryIndexes = new int[rowCount];
        for (int index = 0; index < rowCount; index++) {
            entryIndexes[index] = (int) results[rows[index]];
        }
        DictionaryVector result = new DictionaryVector(entries.build(), entryIndexes, rowCount);
        return entries.size() <= rowCount / MIN_ROWS_PER_ENTRY ? result : result.toFlat();
    }

    private DoubleVector convertToDoubles() {
        double[] values = new double[results.length];
        for (int row = 0; row < values.length; row++) {
            values[row] = Double.longBitsToDouble(results[row]);
        }
        return new DoubleVector(values, nulls, values.length);
    }

    /** Returns the index of the first appended entry. */
    private static int appendEntries(VectorBuilder builder, FlatVector values) {
        EvaluationBudget.addCopiedRows(values, RowRanges.getSequence(values.size()), values.size());
        builder.appendVector(values);
        return builder.size() - values.size();
    }

    private void fillRows(int[] rows, int rowCount, long result) {
        if (rowCount == results.length) {
            Arrays.fill(results, result);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            results[rows[index]] = result;
        }
    }

    private void scatterNulls(int[] rows, int rowCount, boolean @Nullable [] sourceNulls, int[] ids) {
        if (nulls == null && sourceNulls != null) {
            nulls = new boolean[results.length];
        }
        for (int index = 0; nulls != null && index < rowCount; index++) {
            nulls[rows[index]] = sourceNulls != null && sourceNulls[ids[index]];
        }
    }
}
