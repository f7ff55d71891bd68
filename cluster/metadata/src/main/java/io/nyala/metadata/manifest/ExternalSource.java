package io.nyala.metadata.manifest;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The content of DataFile.externalSource.
 *
 * @param version a hash of the object's entity tag, or a file's change time
 * @param revision a hash of all else that determines the entry's rows, such as the delete files that apply to it
 * @param defaultsByColumnId the boxed value of a column if the file lacks it, where that is not NULL. It also has those of
 *     the fields of structs, under getFieldKey
 */
public record ExternalSource(String url, long version, long revision, Map<Integer, Object> defaultsByColumnId) {
    public static ExternalSource decodeSource(ByteString bytes) {
        int urlLength = 0;
        while (bytes.byteAt(urlLength) != 0) {
            urlLength++;
        }
        BinaryReader reader = new BinaryReader(bytes.substring(urlLength + 1));
        return new ExternalSource(
                bytes.substring(0, urlLength).toStringUtf8(),
                reader.readLong(),
                reader.readLong(),
                reader.readMap(reader::readInt, () -> Objects.requireNonNull(reader.readValue())));
    }

    /** Returns the key in defaultsByColumnId for the struct field with the Parquet field id fieldId. No column has that id. */
    public static int getFieldKey(int fieldId) {
        return ~fieldId;
    }

    /** The URL comes first and ends with a zero byte, so that the sources of one table have a long common prefix. */
    public ByteString encodeSource() {
        BinaryWriter writer = new BinaryWriter().writeFields(0, version, revision, defaultsByColumnId.size());
        new TreeMap<>(defaultsByColumnId)
                .forEach((columnId, value) -> writer.writeFields(columnId).writeValue(value));
        return ByteString.copyFromUtf8(url).concat(writer.toBytes());
    }
}
