package io.nyala.metadata.format;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;

/** The encoded optional fields of one object. Fields with an unknown tag are retained byte for byte. */
public record Extensions(Map<Integer, ByteString> valuesByTag) {
    public static final Extensions EMPTY = new Extensions(Map.of());

    public Extensions {
        valuesByTag = Map.copyOf(valuesByTag);
    }

    public boolean isEmpty() {
        return valuesByTag.isEmpty();
    }

    /** Returns empty bytes if extension is absent. */
    public ByteString getValue(Extension extension) {
        return getValue(extension.getTag());
    }

    public ByteString getValue(int tag) {
        return valuesByTag.getOrDefault(tag, ByteString.EMPTY);
    }

    /** An empty value removes extension. */
    public Extensions withValue(Extension extension, ByteString value) {
        return withValue(extension.getTag(), value);
    }

    public Extensions withValue(int tag, ByteString value) {
        Map<Integer, ByteString> newValues = new HashMap<>(valuesByTag);
        newValues.compute(tag, (_, _) -> value.isEmpty() ? null : value);
        return new Extensions(newValues);
    }
}
