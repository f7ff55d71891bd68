package io.nyala.execution.batch;

import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Int128Vector;
import io.nyala.vector.LongVector;
import io.nyala.vector.NestedVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Operations on the batches that operators pass on and retain. */
public final class Batches {
    /** The output of a step that gave no rows. */
    public static final Batch EMPTY = new Batch(new Vector[0], 0);

    private static final long TARGET_BATCH_VALUE_COUNT = 256 << 10;

    /** A batch may have up to MAX_BATCH_VALUE_COUNT values to reach this many rows. */
    private static final long MIN_BATCH_ROW_COUNT = 64;

    private static final long MAX_BATCH_VALUE_COUNT = 4 << 20;

    private static final int MAX_SHARED_DICTIONARY_SIZE = 16 * 1024;
    private static final int MAX_SHARED_DICTIONARY_BYTES = 1 << 20;

    private static final int MIN_DETACHED_DICTIONARY_BYTES = 16 * 1024;
    private static final int MAX_ESTIMATED_STRING_BYTES = 16;
    private static final int MAX_CONSTANT_BYTES = 128;
    private static final int MAX_RETAINED_BYTES_PER_OWNED_BYTE = 8;

    private Batches() {}

    /** Returns the row count that bounds the values of a batch whose columns have leafCount leaves in total. */
    public static int chooseMaxRowCount(long leafCount) {
        long valueCount = Math.clamp(MIN_BATCH_ROW_COUNT * leafCount, TARGET_BATCH_VALUE_COUNT, MAX_BATCH_VALUE_COUNT);
        return (int) Long.highestOneBit(Math.max(1, valueCount / Math.max(1, leafCount)));
    }

    public static Vector[] selectColumns(Batch batch, int[] columnIndexes) {
        Vector[] columns = new Vector[columnIndexes.length];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = batch.getColumn(columnIndexes[index]);
        }
        return columns;
    }

    public static Vector[] joinColumns(Vector[] left, Vector[] right) {
        Vector[] columns = Arrays.copyOf(left, left.length + right.length, Vector[].class);
        System.arraycopy(right, 0, columns, left.length, right.length);
        return columns;
    }

    /** Gathers rows of each column. Adjacent dictionary vectors that share their ids still do so in the result. */
    public static Vector[] gatherColumns(Vector[] columns, int[] rows, int rowCount) {
        Vector[] result = new Vector[columns.length];
        int[] sourceIds = null;
        int[] gatheredIds = null;
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] instanceof DictionaryVector vector) {
                if (gatheredIds == null || vector.ids() != sourceIds) {
                    sourceIds = vector.ids();
                    gatheredIds = ArrayGather.gatherInts(sourceIds, rows, rowCount);
                }
                result[index] = new DictionaryVector(vector.dictionary(), gatheredIds, rowCount);
            } else {
                result[index] = columns[index].gatherRows(rows, rowCount);
            }
        }
        return result;
    }

    /** Buffers hold only text in dictionaries, and one pass per column is cheaper than one per column and buffer. */
    public static Batch flattenNumbers(Batch batch) {
        Vector[] columns = new Vector[batch.columns().length];
        for (int index = 0; index < columns.length; index++) {
            Vector column = batch.getColumn(index);
            columns[index] =
                    getValues(column) instanceof BytesVector || isConstantInteger(column) ? column : column.toFlat();
        }
        return new Batch(columns, batch.rowCount());
    }

    /** Whether column repeats one integer that is not NULL, as the counts of single rows do. */
    static boolean isConstantInteger(Vector column) {
        return column instanceof ConstantVector constant
                && constant.value() instanceof LongVector value
                && !value.isNull(0);
    }

    /** Whether batch, a result of gatherRows, may share arrays of numbers with its source, as a dictionary or as elements. */
    public static boolean sharesNumbers(Batch batch) {
        for (Vector column : batch.columns()) {
            FlatVector values = getValues(column);
            if (values instanceof NestedVector || (values != column && !(values instanceof BytesVector))) {
                return batch.rowCount() > 0;
            }
        }
        return false;
    }

    /** Returns the given rows of column without copying flat values. Retains rows, which must not change. */
    public static Vector referenceRows(Vector column, int[] rows, int rowCount) {
        return column instanceof FlatVector vector
                ? new DictionaryVector(vector, rows, rowCount)
                : column.gatherRows(rows, rowCount);
    }

    /** Returns the flat vector that holds the values of vector. */
    public static FlatVector getValues(Vector vector) {
        return Vectors.getEntries(vector);
    }

    /** Returns, for each row of vector, its index in getValues(vector). The caller must not modify the array. */
    public static int[] getValueIndexes(Vector vector) {
        return switch (vector) {
            case FlatVector flat -> RowRanges.getSequence(flat.size());
            case DictionaryVector dictionary -> dictionary.ids();
            case ConstantVector constant -> new int[constant.size()];
        };
    }

    /** Like getValueIndexes, for rows[0..rowCount). May return rows itself. */
    public static int[] getValueIndexes(Vector vector, int[] rows, int rowCount) {
        return switch (vector) {
            case FlatVector _ -> rows;
            case DictionaryVector dictionary -> ArrayGather.gatherInts(dictionary.ids(), rows, rowCount);
            case ConstantVector _ -> new int[rowCount];
        };
    }

    /** Returns the index of row in getValues(vector). */
    public static int getValueIndex(Vector vector, int row) {
        return switch (vector) {
            case FlatVector _ -> row;
            case DictionaryVector dictionary -> dictionary.ids()[row];
            case ConstantVector _ -> 0;
        };
    }

    /** Writes the rows at which flags equals selectedFlag to selectedRows, and returns their count. */
    public static int selectRows(boolean[] flags, int rowCount, boolean selectedFlag, int[] selectedRows) {
        return Vectors.selectByMask(flags, selectedFlag, RowRanges.getSequence(rowCount), rowCount, selectedRows);
    }

    /** Writes the rows at which the boolean vector is true to selectedRows, and returns their count. */
    public static int selectTrueRows(Vector vector, int rowCount, int[] selectedRows) {
        LongVector flags = (LongVector) getValues(vector);
        int[] indexes = getValueIndexes(vector);
        long[] values = flags.values();
        boolean[] nulls = flags.nulls();
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            selectedRows[selectedCount] = row;
            selectedCount += nulls != null && nulls[indexes[row]] ? 0 : (int) values[indexes[row]];
        }
        return selectedCount;
    }

    /** Estimates the size of the values of batch from one row, with 8 bytes per number. */
    public static long getNominalBytes(Batch batch) {
        long rowBytes = 0;
        for (int index = 0; batch.rowCount() > 0 && index < batch.columns().length; index++) {
            Vector column = batch.getColumn(index);
            rowBytes += getValues(column) instanceof BytesVector strings
                    ? strings.lengths()[getValueIndex(column, batch.rowCount() / 2)]
                    : Long.BYTES;
        }
        return rowBytes * batch.rowCount();
    }

    public static Vector[] createNullColumns(List<Column> columns, int rowCount) {
        Vector[] vectors = new Vector[columns.size()];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = ConstantVector.of(columns.get(index).type(), null, rowCount);
        }
        return vectors;
    }

    /** Returns batch in a form that keeps little more than its own values reachable. */
    public static Batch compactBatch(Batch batch, List<DataType> types) {
        Vector[] columns = new Vector[types.size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = compactVector(batch.getColumn(index), types.get(index));
        }
        return new Batch(columns, batch.rowCount());
    }

    /** Copies the values of each column of a compact batch that uses too little of a dictionary to be charged for it. */
    public static Batch detachDictionaries(Batch batch, List<DataType> types) {
        Vector[] columns = batch.columns().clone();
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] instanceof DictionaryVector vector
                    && vector.dictionary().getRetainedBytes()
                            > MIN_DETACHED_DICTIONARY_BYTES
                                    + MAX_RETAINED_BYTES_PER_OWNED_BYTE
                                            * getOwnedBytes(vector.dictionary(), vector.size())) {
                columns[index] = copyVector(vector, types.get(index));
            }
        }
        return new Batch(columns, batch.rowCount());
    }

    /** Estimates the heap bytes of a copy of batch without dictionaries. */
    public static long getFlatBytes(Batch batch) {
        long byteCount = 0;
        for (Vector column : batch.columns()) {
            byteCount += switch (getValues(column)) {
                case BytesVector _ -> 9L * batch.rowCount() + getStringBytes(column);
                case Int128Vector values -> (values.high() == null ? 9L : 17L) * batch.rowCount();
                case ObjectVector _ -> column.toFlat().getRetainedBytes();
                case NestedVector _ -> ((NestedVector) column.toFlat()).estimateCopyBytes(0, column.size());
                case LongVector _, DoubleVector _ -> 9L * batch.rowCount();
            };
        }
        return byteCount;
    }

    /** Like getStringBytes, but counts each row of a small dictionary of short strings with the longest of them. */
    public static long estimateStringBytes(Batch batch) {
        long byteCount = 0;
        for (Vector column : batch.columns()) {
            int maxLength = Integer.MAX_VALUE;
            if (getValues(column) instanceof BytesVector entries && entries.size() < batch.rowCount() / 8) {
                maxLength = 0;
                for (int entry = 0; entry < entries.size(); entry++) {
                    maxLength = Math.max(maxLength, entries.lengths()[entry]);
                }
            }
            byteCount += maxLength <= MAX_ESTIMATED_STRING_BYTES
                    ? (long) maxLength * batch.rowCount()
                    : getStringBytes(column);
        }
        return byteCount;
    }

    /** Returns the total length of the strings in batch. */
    public static long getStringBytes(Batch batch) {
        long byteCount = 0;
        for (Vector column : batch.columns()) {
            byteCount += getStringBytes(column);
        }
        return byteCount;
    }

    public static long getStringBytes(Vector vector) {
        if (vector instanceof BytesVector strings) {
            int[] lengths = strings.lengths();
            long byteCount = 0;
            for (int row = 0; row < strings.size(); row++) {
                byteCount += lengths[row];
            }
            return byteCount;
        }
        return getValues(vector) instanceof BytesVector strings
                ? sumLengths(strings, getValueIndexes(vector), vector.size())
                : 0;
    }

    /** Estimates the heap bytes of a compact batch, whose dictionaries other batches share. */
    public static long getOwnedBytes(Batch batch) {
        long byteCount = 32;
        for (Vector column : batch.columns()) {
            byteCount += column instanceof DictionaryVector vector
                    ? getOwnedBytes(vector.dictionary(), vector.size())
                    : column.getRetainedBytes();
        }
        return byteCount;
    }

    /** The share of a dictionary is all of it, or about as much as a copy of the rows' values if that is less. */
    static long getOwnedBytes(FlatVector sharedDictionary, int rowCount) {
        long dictionaryBytes = sharedDictionary.getRetainedBytes();
        long rowBytes = Math.max(64, dictionaryBytes / Math.max(1, sharedDictionary.size()));
        return rowCount * 4L + Math.min(dictionaryBytes, rowCount * rowBytes);
    }

    /** Whether retaining ids into dictionary is better than copying its values. */
    static boolean isShareable(FlatVector dictionary) {
        return dictionary instanceof BytesVector strings
                && strings.size() <= MAX_SHARED_DICTIONARY_SIZE
                && strings.data().length <= MAX_SHARED_DICTIONARY_BYTES;
    }

    private static long sumLengths(BytesVector strings, int[] rows, int rowCount) {
        int[] lengths = strings.lengths();
        long byteCount = 0;
        for (int index = 0; index < rowCount; index++) {
            byteCount += lengths[rows[index]];
        }
        return byteCount;
    }

    private static Vector compactVector(Vector vector, DataType type) {
        FlatVector values = getValues(vector);
        if (vector != values && isShareable(values)) {
            return vector;
        }
        int size = vector.size();
        if (values instanceof BytesVector strings) {
            boolean isCompact = vector == values
                    && strings.starts().length <= 2L * size
                    && strings.data().length <= 2 * getStringBytes(strings);
            return isCompact ? vector : copyVector(vector, type);
        } else if (values instanceof NestedVector nested) {
            boolean isCompact = vector == values && nested.getRetainedBytes() <= 2 * nested.estimateCopyBytes(0, size);
            return isCompact ? vector : copyVector(vector, type);
        }
        if (vector instanceof ConstantVector && values.getRetainedBytes() <= MAX_CONSTANT_BYTES) {
            return vector;
        }
        boolean isOversized =
                vector == values && !(values instanceof ObjectVector) && values.getRetainedBytes() > 64 + size * 18L;
        return isOversized ? values.gatherRows(RowRanges.getSequence(size), size) : vector.toFlat();
    }

    private static Vector copyVector(Vector vector, DataType type) {
        VectorBuilder builder = VectorBuilder.create(type, vector.size());
        builder.appendVector(vector);
        return builder.build();
    }
}
