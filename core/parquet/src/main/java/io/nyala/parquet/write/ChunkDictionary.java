package io.nyala.parquet.write;

import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LittleEndian;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of a column chunk, and the ids of each page's values. A chunk uses a dictionary in all of its
 * pages or in none, so a scan never switches between ids and values within a row group.
 */
record ChunkDictionary(FlatVector entries, List<long[]> pageIds) {
    /** Beyond this, deltas are as small, and decode without a lookup that misses the first-level cache. */
    private static final int MAX_NUMBER_COUNT = 4096;

    private static final int MAX_TEXT_COUNT = 32_768;
    private static final int MAX_TEXT_BYTES = 2 << 20;

    /** Returns null if the values repeat too rarely. */
    static @Nullable ChunkDictionary buildDictionary(List<PageContent> pages) {
        int valueCount = pages.stream().mapToInt(page -> page.values().size()).sum();
        boolean isText = pages.getFirst().values() instanceof BytesVector;
        int maxCount = isText ? Math.min(MAX_TEXT_COUNT, valueCount / 2) : Math.min(MAX_NUMBER_COUNT, valueCount / 4);
        if (maxCount == 0) {
            return null;
        }
        Table table = new Table(maxCount);
        List<long[]> pageIds = new ArrayList<>();
        for (PageContent page : pages) {
            long[] ids = new long[page.values().size()];
            if (!(isText
                    ? table.addTexts((BytesVector) page.values(), ids)
                    : table.addNumbers((LongVector) page.values(), ids))) {
                return null;
            }
            pageIds.add(ids);
        }
        return new ChunkDictionary(
                isText ? table.texts.build() : new LongVector(table.keys, null, table.size), pageIds);
    }

    /** Open addressing. A key is a number, or the hash of a text. The add methods return false once it is too large. */
    private static final class Table {
        /** A text of up to this length fits its key together with its length, so equal keys mean equal texts. */
        private static final int MAX_INLINE_LENGTH = 7;

        /** Bounds the work that values with colliding hashes can cause. */
        private static final int MAX_PROBE_COUNT = 256;

        final long[] keys;
        final BytesVectorBuilder texts = new BytesVectorBuilder(DataType.BYTEA, 0);
        int size;

        /** An id plus one, or 0 for a free slot. */
        private final int[] slots;

        private BytesVector entries = texts.build();

        Table(int maxCount) {
            keys = new long[maxCount];
            slots = new int[HashCommon.arraySize(maxCount, 0.4f)];
        }

        boolean addNumbers(LongVector vector, long[] ids) {
            long[] values = vector.values();
            int mask = slots.length - 1;
            for (int row = 0; row < ids.length; row++) {
                int slot = (int) HashCommon.mix(values[row]) & mask;
                while (slots[slot] != 0 && keys[slots[slot] - 1] != values[row]) {
                    slot = (slot + 1) & mask;
                }
                if (slots[slot] == 0 && !addKey(slot, values[row])) {
                    return false;
                }
                ids[row] = slots[slot] - 1L;
            }
            return true;
        }

        boolean addTexts(BytesVector vector, long[] ids) {
            byte[] data = vector.data();
            int mask = slots.length - 1;
            for (int row = 0; row < ids.length; row++) {
                int start = vector.starts()[row];
                int length = vector.lengths()[row];
                long key = computeKey(data, start, length);
                int slot = (int) HashCommon.mix(key) & mask;
                for (int probeCount = 0; slots[slot] != 0 && !isEqual(slots[slot] - 1, key, data, start, length); ) {
                    slot = (slot + 1) & mask;
                    if (++probeCount == MAX_PROBE_COUNT) {
                        return false;
                    }
                }
                if (slots[slot] == 0) {
                    if (!addKey(slot, key) || entries.data().length > MAX_TEXT_BYTES) {
                        return false;
                    }
                    texts.appendBytes(data, start, length);
                    entries = texts.build();
                }
                ids[row] = slots[slot] - 1L;
            }
            return true;
        }

        private boolean addKey(int slot, long key) {
            if (size == keys.length) {
                return false;
            }
            keys[size++] = key;
            slots[slot] = size;
            return true;
        }

        private boolean isEqual(int id, long key, byte[] data, int start, int length) {
            if (keys[id] != key || length <= MAX_INLINE_LENGTH) {
                return keys[id] == key;
            }
            int entryStart = entries.starts()[id];
            return Arrays.equals(
                    entries.data(), entryStart, entryStart + entries.lengths()[id], data, start, start + length);
        }

        /** The key of a longer text is negative, so it never equals an inline one. */
        private static long computeKey(byte[] data, int start, int length) {
            if (length > MAX_INLINE_LENGTH) {
                long hash = length;
                for (int index = start; index < start + length - Long.BYTES; index += Long.BYTES) {
                    hash = HashCommon.mix(hash ^ LittleEndian.getLong(data, index));
                }
                return HashCommon.mix(hash ^ LittleEndian.getLong(data, start + length - Long.BYTES)) | Long.MIN_VALUE;
            }
            long word = start + Long.BYTES <= data.length
                    ? LittleEndian.getLong(data, start)
                    : LittleEndian.getLong(Arrays.copyOfRange(data, start, start + Long.BYTES), 0);
            return (word & ((1L << (8 * length)) - 1)) | (long) length << (8 * MAX_INLINE_LENGTH);
        }
    }
}
