package io.nyala.metadata.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Tagged;
import io.nyala.metadata.format.Tags;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads what BinaryWriter wrote. Malformed input is reported as DATA_CORRUPTED. */
public final class BinaryReader {
    private final CodedInputStream input;

    public BinaryReader(ByteString bytes) {
        input = bytes.newCodedInput();
    }

    /** Copies bytes whole if it is a direct buffer, so pass only the range that is read. */
    public BinaryReader(ByteBuffer bytes) {
        input = CodedInputStream.newInstance(bytes);
    }

    /** Returns the number of bytes read so far. */
    public int getPosition() {
        return input.getTotalBytesRead();
    }

    public boolean isAtEnd() {
        try {
            return input.isAtEnd();
        } catch (IOException e) {
            throw createError(e);
        }
    }

    public int readInt() {
        return (int) readLong();
    }

    public long readLong() {
        try {
            return input.readUInt64();
        } catch (IOException e) {
            throw createError(e);
        }
    }

    public boolean readBoolean() {
        return readLong() != 0;
    }

    public String readString() {
        return readBytes().toStringUtf8();
    }

    public ByteString readBytes() {
        try {
            return input.readBytes();
        } catch (IOException e) {
            throw createError(e);
        }
    }

    public @Nullable Object readValue() {
        try {
            return ValueCodec.readValue(input);
        } catch (IOException e) {
            throw createError(e);
        }
    }

    public BlobId readBlobId() {
        try {
            return new BlobId(input.readFixed64(), input.readFixed64());
        } catch (IOException e) {
            throw createError(e);
        }
    }

    /** Reads a list that was written as one value. */
    @SuppressWarnings("unchecked")
    public List<Object> readValues() {
        return (List<Object>) Objects.requireNonNull(readValue());
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remainingCount = readInt(); remainingCount > 0; remainingCount--) {
            elements.add(elementReader.get());
        }
        return List.copyOf(elements);
    }

    public <K, V> Map<K, V> readMap(Supplier<K> keyReader, Supplier<V> valueReader) {
        Map<K, V> map = new LinkedHashMap<>();
        for (int remainingCount = readInt(); remainingCount > 0; remainingCount--) {
            map.put(keyReader.get(), valueReader.get());
        }
        return map;
    }

    public List<Integer> readInts() {
        return readList(this::readInt);
    }

    /** Reads interned strings: such lists repeat the same few worker and schema names. */
    public List<String> readStrings() {
        return readList(() -> readString().intern());
    }

    public <E extends Enum<E> & Tagged> E readEnum(Class<E> enumClass) {
        return Tags.resolveTag(enumClass, readInt());
    }

    public DataType readType() {
        return ValueCodec.decodeType(readInts());
    }

    public List<Column> readColumns() {
        return readList(() -> new Column(readInt(), readString(), readType(), readBoolean()));
    }

    public ColumnMapping readColumnMapping() {
        return new ColumnMapping(readMap(this::readInt, this::readString));
    }

    public Extensions readExtensions() {
        return new Extensions(readMap(this::readInt, this::readBytes));
    }

    public List<KeyCondition> readKeyConditions() {
        return readList(() -> new KeyCondition(readInt(), readEnum(KeyCondition.Comparison.class), readValue()));
    }

    public PartitionSelection readPartitionSelection() {
        return readBoolean()
                ? new PartitionSelection.Listed(readList(this::readValues))
                : new PartitionSelection.Matching(readKeyConditions());
    }

    public WriteHorizon readWriteHorizon() {
        return new WriteHorizon(readLong(), Set.copyOf(readList(this::readLong)));
    }

    public Operation.RecordMerge readMerge() {
        return new Operation.RecordMerge(readList(this::readLong), readList(this::readLong));
    }

    public ViewDefinition readViewDefinition() {
        return new ViewDefinition(
                readString(),
                readColumns(),
                readStrings(),
                readList(() -> new ViewDefinition.Dependency(readInt(), readInts())));
    }

    public Role readRole() {
        return new Role(readInt(), readString(), readBoolean(), readBoolean(), (String) readValue(), readInts());
    }

    public NodeIdentity readNodeIdentity() {
        return new NodeIdentity(readString(), readLong());
    }

    public CatalogObject readCatalogObject() {
        return new CatalogObject(
                readInt(), readEnum(ObjectKind.class), readInt(), readString(), readInt(), readInts(), readBytes());
    }

    public Grant readGrant() {
        return new Grant(readInt(), readEnum(Privilege.class));
    }

    public ColumnStatistics readColumnStatistics() {
        return new ColumnStatistics(readLong(), Float.intBitsToFloat(readInt()), readValue(), readValue());
    }

    public ColumnSketch readColumnSketch() {
        return new ColumnSketch(readLong(), readLong(), readValue(), readValue(), readBytes());
    }

    private static NyalaException createError(IOException cause) {
        return new NyalaException(SqlState.DATA_CORRUPTED, "malformed metadata: " + cause.getMessage(), cause);
    }
}
