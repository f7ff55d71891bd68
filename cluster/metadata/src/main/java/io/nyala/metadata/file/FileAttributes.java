package io.nyala.metadata.file;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The optional 64-bit fields of one file, by tag. A manifest stores each tag as a packed column, and retains the columns
 * whose tag it does not know when it is rewritten. Tags from 512 on hold the bounds of columns.
 */
public final class FileAttributes {
    public static final FileAttributes EMPTY = new FileAttributes(new int[0], new long[0]);

    private final int[] tags;
    private final long[] values;

    /** Takes ownership of both arrays. tags must be strictly ascending. */
    public FileAttributes(int[] tags, long[] values) {
        this.tags = tags;
        this.values = values;
    }

    public static FileAttributes of(SortedMap<Integer, Long> valuesByTag) {
        return new FileAttributes(
                valuesByTag.keySet().stream().mapToInt(Integer::intValue).toArray(),
                valuesByTag.values().stream().mapToLong(Long::longValue).toArray());
    }

    public int getCount() {
        return tags.length;
    }

    /** The caller must not modify the result. */
    public int[] getTags() {
        return tags;
    }

    public int getTag(int index) {
        return tags[index];
    }

    public long getValue(int index) {
        return values[index];
    }

    public SortedMap<Integer, Long> toMap() {
        SortedMap<Integer, Long> valuesByTag = new TreeMap<>();
        for (int index = 0; index < tags.length; index++) {
            valuesByTag.put(tags[index], values[index]);
        }
        return valuesByTag;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FileAttributes attributes
                && Arrays.equals(tags, attributes.tags)
                && Arrays.equals(values, attributes.values);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(tags) + Arrays.hashCode(values);
    }

    @Override
    public String toString() {
        return toMap().toString();
    }
}
