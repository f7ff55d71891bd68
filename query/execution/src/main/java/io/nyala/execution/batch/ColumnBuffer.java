package io.nyala.execution.batch;

import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Accumulates the values of one column. Strings stay dictionary-encoded while their dictionaries are small. */
public final class ColumnBuffer {
    private static final int MAX_MERGED_DICTIONARY_SIZE = 4096;
    private static final int[] NO_IDS = new int[0];

    private final DataType type;
    private final int expectedRowCount;
    private final LongSupplier stringBytesSupplier;
    private @Nullable VectorBuilder flatValues;

    /** The offsets in mergedDictionary, which concatenates the distinct dictionary instances once there are two. */
    private @Nullable IdentityHashMap<FlatVector, Integer> dictionaryOffsets;

    private @Nullable FlatVector lastDictionary;
    private int lastOffset;

    private @Nullable FlatVector firstDictionary;
    private @Nullable VectorBuilder mergedDictionary;
    private int[] ids = NO_IDS;
    private int idCount;

    /** The value of all rows so far, if they have come from appendConstant. */
    private long constantValue;

    private int constantCount;

    /**
     * @param stringBytesSupplier called before strings are first copied; returns the total length of all rows, or 0 to
     *     extrapolate it from the first rows
     */
    public ColumnBuffer(DataType type, int expectedRowCount, LongSupplier stringBytesSupplier) {
        this.type = type;
        this.expectedRowCount = expectedRowCount;
        this.stringBytesSupplier = stringBytesSupplier;
    }

    /** Appends rowCount copies of an integer. For as long as all rows are equal, build returns a ConstantVector. */
    void appendConstant(long value, int rowCount) {
        // Only strings have dictionary ids, so a buffer never holds both ids and a constant.
        if (type.getPhysicalType() != PhysicalType.LONG) {
            throw new IllegalStateException("appendConstant needs an integer type, not " + type);
        }
        if (flatValues == null && (constantCount == 0 || value == constantValue)) {
            constantValue = value;
            constantCount += rowCount;
        } else {
            convertToFlat().appendVector(createConstant(value, rowCount));
        }
    }

    public void appendRows(Vector source, int[] rows, int rowCount) {
        if (flatValues == null && !(source instanceof FlatVector)) {
            FlatVector dictionary = Batches.getValues(source);
            if (dictionary != lastDictionary) {
                lastOffset = findDictionaryOffset(dictionary, rowCount);
                lastDictionary = lastOffset < 0 ? null : dictionary;
            }
            if (lastOffset >= 0) {
                appendIds(Batches.getValueIndexes(source), rows, rowCount, lastOffset);
                return;
            }
        }
        convertToFlat().appendRows(source, rows, rowCount);
    }

    private VectorBuilder convertToFlat() {
        if (flatValues == null) {
            VectorBuilder builder = VectorBuilder.create(type, expectedRowCount);
            if (builder instanceof BytesVectorBuilder strings) {
                strings.reserveBytes(stringBytesSupplier.getAsLong());
            }
            if (idCount > 0 || constantCount > 0) {
                builder.appendVector(build());
            }
            flatValues = builder;
            ids = NO_IDS;
        }
        return flatValues;
    }

    public Vector build() {
        if (flatValues != null) {
            return flatValues.build();
        } else if (constantCount > 0) {
            return createConstant(constantValue, constantCount);
        }
        FlatVector dictionary = mergedDictionary == null ? firstDictionary : mergedDictionary.build();
        return dictionary == null
                ? VectorBuilder.create(type, 0).build()
                : new DictionaryVector(dictionary, ids, idCount);
    }

    public long getRetainedBytes() {
        if (flatValues != null) {
            return flatValues.getRetainedBytes();
        }
        if (mergedDictionary != null) {
            return mergedDictionary.getRetainedBytes() + ids.length * 4L;
        }
        return firstDictionary == null ? 0 : Batches.getOwnedBytes(firstDictionary, ids.length);
    }

    /** Returns the offset to add to the ids of dictionary, or -1 if the column should become flat. */
    private int findDictionaryOffset(FlatVector dictionary, int rowCount) {
        Integer knownOffset = dictionaryOffsets == null ? null : dictionaryOffsets.get(dictionary);
        if (knownOffset != null) {
            return knownOffset;
        }
        if (dictionary == firstDictionary) {
            return 0;
        }
        if (!Batches.isShareable(dictionary)) {
            return -1;
        }
        int offset = 0;
        if (firstDictionary == null) {
            firstDictionary = dictionary;
        } else {
            offset = mergedDictionary == null ? firstDictionary.size() : mergedDictionary.size();
            if (offset + dictionary.size() > Math.min(MAX_MERGED_DICTIONARY_SIZE, (idCount + rowCount) / 2)) {
                return -1;
            }
            if (mergedDictionary == null) {
                mergedDictionary = VectorBuilder.create(type, offset + dictionary.size());
                mergedDictionary.appendVector(firstDictionary);
            }
            mergedDictionary.appendVector(dictionary);
            dictionaryOffsets = dictionaryOffsets == null ? new IdentityHashMap<>(2) : dictionaryOffsets;
            dictionaryOffsets.put(dictionary, offset);
        }
        return offset;
    }

    private void appendIds(int[] sourceIds, int[] rows, int rowCount, int offset) {
        if (rowCount > ids.length - idCount) {
            ids = Arrays.copyOf(ids, Math.max(expectedRowCount, Math.max(idCount + rowCount, ids.length * 2)));
        }
        int[] targetIds = ids;
        int firstIndex = idCount;
        for (int index = 0; index < rowCount; index++) {
            targetIds[firstIndex + index] = sourceIds[rows[index]] + offset;
        }
        idCount += rowCount;
    }

    private static ConstantVector createConstant(long value, int rowCount) {
        return new ConstantVector(new LongVector(new long[] {value}, null, 1), rowCount);
    }
}
