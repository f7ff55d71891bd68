package io.nyala.function.aggregate;

import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One array of 64-bit numbers per group, none of them NULL. The caller keeps the size of each. */
final class NumberLists {
    private static final long[] NO_WORDS = new long[0];

    private final boolean isDouble;
    private long[][] wordsByGroup = new long[0][];
    private long wordCount;

    NumberLists(DataType type) {
        isDouble = type.getPhysicalType() == PhysicalType.DOUBLE;
    }

    static boolean canHold(DataType type) {
        return type.getPhysicalType() == PhysicalType.DOUBLE || type.getPhysicalType() == PhysicalType.LONG;
    }

    /** Appends the given rows of values to their groups, or to defaultGroup if groupIds is null, and updates sizes. */
    void addValues(
            FlatVector values, int[] rows, int rowCount, int @Nullable [] groupIds, int defaultGroup, int[] sizes) {
        int oldGroupCount = wordsByGroup.length;
        if (oldGroupCount < sizes.length) {
            wordsByGroup = Arrays.copyOf(wordsByGroup, sizes.length);
            Arrays.fill(wordsByGroup, oldGroupCount, sizes.length, NO_WORDS);
        }
        for (int index = 0; index < rowCount; index++) {
            int row = rows[index];
            int group = groupIds == null ? defaultGroup : groupIds[row];
            int size = sizes[group]++;
            if (size == wordsByGroup[group].length) {
                int addedCount = Math.max(size / 2 + 2, groupIds == null ? rowCount - index : 0);
                wordsByGroup[group] = Arrays.copyOf(wordsByGroup[group], size + addedCount);
                wordCount += addedCount;
            }
            wordsByGroup[group][size] = values instanceof DoubleVector doubles
                    ? Double.doubleToRawLongBits(doubles.values()[row])
                    : ((LongVector) values).values()[row];
        }
    }

    FlatVector copyValues(int group, int size) {
        long[] words = wordsByGroup[group];
        if (!isDouble) {
            return new LongVector(Arrays.copyOf(words, size), null, size);
        }
        double[] values = new double[size];
        for (int index = 0; index < size; index++) {
            values[index] = Double.longBitsToDouble(words[index]);
        }
        return new DoubleVector(values, null, size);
    }

    long getRetainedBytes() {
        return 8 * wordCount + 8L * wordsByGroup.length;
    }
}
