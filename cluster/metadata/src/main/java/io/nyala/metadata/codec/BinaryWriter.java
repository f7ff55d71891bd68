package io.nyala.metadata.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.WriteHorizon;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.format.Tagged;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.codec.ValueCodec;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes untagged fields in Protocol Buffers' primitive encodings. Equal values give equal bytes on every node, which
 * content addressing needs and generated messages do not promise. BinaryReader has the matching read methods.
 */
public final class BinaryWriter {
    private static final int BUFFER_BYTES = 256;

    private final ByteString.Output bytes = ByteString.newOutput();
    private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);

    /** Writes each field by its class. A collection or map is its size and then its elements; a map in key order. */
    public BinaryWriter writeFields(Object... fields) {
        try {
            for (Object field : fields) {
                writeField(field);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    /** Writes a boxed SQL value, or a list of them. */
    public BinaryWriter writeValue(@Nullable Object value) {
        try {
            ValueCodec.writeValue(output, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    public ByteString toBytes() {
        try {
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    private void writeField(Object field) throws IOException {
        switch (field) {
            case Integer number -> output.writeUInt32NoTag(number);
            case Long number -> output.writeUInt64NoTag(number);
            case Boolean flag -> output.writeBoolNoTag(flag);
            case String text -> output.writeStringNoTag(text);
            case ByteString data -> output.writeBytesNoTag(data);
            case Tagged constant -> output.writeUInt32NoTag(constant.getTag());
            case Collection<?> elements -> writeFields(elements.size()).writeFields(elements.toArray());
            case Map<?, ?> map -> {
                writeFields(map.size());
                (map instanceof SortedMap ? map : new TreeMap<>(map)).forEach((key, value) -> writeFields(key, value));
            }
            case BlobId id -> {
                output.writeFixed64NoTag(id.high());
                output.writeFixed64NoTag(id.low());
            }
            default -> writeRecord(field);
        }
    }

    /** Omits the extensions of a role or view, which the enclosing format stores separately. */
    private void writeRecord(Object field) {
        switch (field) {
            case DataType type -> writeFields(ValueCodec.encodeType(type));
            case Column column -> writeFields(column.id(), column.name(), column.type(), column.notNull());
            case Extensions extensions -> writeFields(extensions.valuesByTag());
            case KeyCondition condition ->
                writeFields(condition.columnId(), condition.comparison()).writeValue(condition.value());
            case PartitionSelection.Matching matching -> writeFields(false, matching.conditions());
            case PartitionSelection.Listed listed -> {
                writeFields(true, listed.partitions().size());
                listed.partitions().forEach(this::writeValue);
            }
            case WriteHorizon horizon -> writeFields(horizon.nextWriteId(), new TreeSet<>(horizon.openWriteIds()));
            case Operation.RecordMerge merge -> writeFields(merge.sourceFileIds(), merge.mergedFileIds());
            case Change.DeleteRows.Entry entry ->
                writeFields(
                        entry.fileId(),
                        entry.newFileId(),
                        entry.deletedRowCount(),
                        entry.vectorFileIndex(),
                        entry.offset());
            case ColumnMapping mapping -> writeFields(mapping.namesByColumnId());
            case ViewDefinition view ->
                writeFields(view.sqlText(), view.columns(), view.searchPath(), view.dependencies());
            case ViewDefinition.Dependency dependency -> writeFields(dependency.relationId(), dependency.columnIds());
            case Role role ->
                writeFields(role.id(), role.name(), role.superuser(), role.canLogin())
                        .writeValue(role.scramVerifier())
                        .writeFields(role.memberOfIds());
            case CatalogObject object ->
                writeFields(
                        object.id(),
                        object.kind(),
                        object.parentId(),
                        object.name(),
                        object.ownerId(),
                        object.columnIds(),
                        object.definition());
            case NodeIdentity identity -> writeFields(identity.name(), identity.incarnation());
            case Grant grant -> writeFields(grant.granteeId(), grant.privilege());
            case ColumnStatistics statistics ->
                writeFields(statistics.distinctCount(), Float.floatToIntBits((float) statistics.nullFraction()))
                        .writeValue(statistics.minimum())
                        .writeValue(statistics.maximum());
            case ColumnSketch sketch ->
                writeFields(sketch.rowCount(), sketch.nullCount())
                        .writeValue(sketch.minimum())
                        .writeValue(sketch.maximum())
                        .writeFields(sketch.distinctSketch());
            default -> throw new IllegalArgumentException("no encoding for " + field.getClass());
        }
    }
}
