package io.nyala.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    /** Writes tags only where they differ from the previous file's, and each value as its difference from that file's. */
    public static ByteString encodeList(List<FileAttributes> list) {
        BinaryWriter writer = new BinaryWriter().writeFields(list.size());
        FileAttributes previous = EMPTY;
        for (FileAttributes current : list) {
            boolean hasSameTags = Arrays.equals(current.tags, previous.tags);
            writer.writeFields(hasSameTags);
            if (!hasSameTags) {
                writer.writeFields(Arrays.stream(current.tags).boxed().toList());
            }
            for (int index = 0; index < current.values.length; index++) {
                writer.writeFields(CodedOutputStream.encodeZigZag64(
                        current.values[index] - (hasSameTags ? previous.values[index] : 0)));
            }
            previous = current;
        }
        return writer.toBytes();
    }

    public static List<FileAttributes> decodeList(ByteString bytes) {
        BinaryReader reader = new BinaryReader(bytes);
        List<FileAttributes> list = new ArrayList<>();
        FileAttributes previous = EMPTY;
        for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
            boolean hasSameTags = reader.readBoolean();
            int[] tags = hasSameTags
                    ? previous.tags
                    : reader.readInts().stream().mapToInt(Integer::intValue).toArray();
            long[] values = new long[tags.length];
            for (int index = 0; index < values.length; index++) {
                values[index] =
                        CodedInputStream.decodeZigZag64(reader.readLong()) + (hasSameTags ? previous.values[index] : 0);
            }
            previous = new FileAttributes(tags, values);
            list.add(previous);
        }
        return list;
    }

    public int getCount() {
        return tags.length;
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
