package io.nyala.function.aggregate;

import static io.nyala.function.column.Vectors.getWord;

import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list of 64-bit numbers per group, none of them NULL. The caller keeps the size of each. */
final class NumberLists {
    private static final long[] NO_WORDS = new long[0];

    /** A full array of at least this length is set aside instead of being copied to a longer one. */
    private static final int CHUNK_LENGTH = 1024;

    private final boolean isDouble;
    private final Int2ObjectOpenHashMap<List<long[]>> chunksByGroup = new Int2ObjectOpenHashMap<>();

    /** The numbers of each group that follow its chunks, and their count. */
    private long[][] wordsByGroup = new long[0][];

    private int[] wordCounts = new int[0];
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
            wordCounts = Arrays.copyOf(wordCounts, sizes.length);
            Arrays.fill(wordsByGroup, oldGroupCount, sizes.length, NO_WORDS);
        }
        if (groupIds == null) {
            sizes[defaultGroup] += rowCount;
            addToGroup(defaultGroup, values, rows, rowCount);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            int group = groupIds[rows[index]];
            sizes[group]++;
            long[] words = reserveWords(group, 1);
            words[wordCounts[group]++] = getWord(values, rows[index]);
        }
    }

    FlatVector copyValues(int group, int size) {
        long[] longs = new long[isDouble ? 0 : size];
        double[] doubles = new double[isDouble ? size : 0];
        int position = 0;
        List<long[]> chunks = chunksByGroup.getOrDefault(group, List.of());
        for (int chunk = 0; chunk <= chunks.size(); chunk++) {
            long[] words = chunk < chunks.size() ? chunks.get(chunk) : wordsByGroup[group];
            int count = Math.min(words.length, size - position);
            if (isDouble) {
                for (int index = 0; index < count; index++) {
                    doubles[position + index] = Double.longBitsToDouble(words[index]);
                }
            } else {
                System.arraycopy(words, 0, longs, position, count);
            }
            position += count;
        }
        return isDouble ? new DoubleVector(doubles, null, size) : new LongVector(longs, null, size);
    }

    long getRetainedBytes() {
        return 8 * wordCount + 12L * wordsByGroup.length;
    }

    private void addToGroup(int group, FlatVector values, int[] rows, int rowCount) {
        for (int firstIndex = 0; firstIndex < rowCount; ) {
            long[] words = reserveWords(group, rowCount - firstIndex);
            int position = wordCounts[group];
            int count = Math.min(rowCount - firstIndex, words.length - position);
            for (int index = 0; index < count; index++) {
                words[position + index] = getWord(values, rows[firstIndex + index]);
            }
            wordCounts[group] += count;
            firstIndex += count;
        }
    }

    /** Returns the last array of group, which has room for one number, or for expectedCount if it had to grow. */
    private long[] reserveWords(int group, int expectedCount) {
        long[] words = wordsByGroup[group];
        return wordCounts[group] < words.length ? words : growWords(group, expectedCount);
    }

    private long[] growWords(int group, int expectedCount) {
        long[] words = wordsByGroup[group];
        int addedCount = Math.max(expectedCount, Math.min(words.length + 2, CHUNK_LENGTH));
        wordCount += addedCount;
        if (words.length >= CHUNK_LENGTH) {
            chunksByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(words);
            wordCounts[group] = 0;
            words = NO_WORDS;
        }
        wordsByGroup[group] = Arrays.copyOf(words, words.length + addedCount);
        return wordsByGroup[group];
    }
}
