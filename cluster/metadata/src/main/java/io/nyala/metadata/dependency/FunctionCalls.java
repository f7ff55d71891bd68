package io.nyala.metadata.dependency;

import com.google.protobuf.ByteString;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads the ids of the SQL functions that a stored definition calls. The analyzer encodes these definitions, as ViewBindings
 * and SqlFunction, but the catalog has to verify their calls without it.
 */
public final class FunctionCalls {
    private FunctionCalls() {}

    /** @param definition of a view, of the query of a materialized view, or of the condition of a policy */
    public static List<Integer> listCalledIds(ViewDefinition definition) {
        ByteString bindings = definition.extensions().getValue(Extension.VIEW_RESOLVED_QUERY);
        if (bindings.isEmpty()) {
            return List.of();
        }
        // The literals, dialect and bindsRowFields precede the ids.
        BinaryReader reader = new BinaryReader(bindings);
        readUntilDialect(reader);
        if (!reader.isAtEnd()) {
            reader.readInt();
        }
        if (!reader.isAtEnd()) {
            reader.readBoolean();
        }
        return reader.isAtEnd() ? List.of() : readIds(reader);
    }

    /** Returns the values that definition has recorded, by the text and the type OID of each literal. */
    public static Map<List<Object>, Object> readLiteralValues(ViewDefinition definition) {
        ByteString bindings = definition.extensions().getValue(Extension.VIEW_RESOLVED_QUERY);
        return bindings.isEmpty() ? Map.of() : readUntilDialect(new BinaryReader(bindings));
    }

    /** Skips the format version and the relations of a view's bindings, and returns the values of the literals. */
    private static Map<List<Object>, Object> readUntilDialect(BinaryReader reader) {
        reader.readInt();
        reader.readList(() -> List.of(
                reader.readInt(),
                reader.readString(),
                reader.readString(),
                reader.readMap(reader::readInt, reader::readString)));
        return reader.readMap(
                () -> List.of(reader.readString(), reader.readInt()), () -> Objects.requireNonNull(reader.readValue()));
    }

    /** Returns the calls of a function or a policy, and none for other kinds of object. */
    public static List<Integer> listCalledIds(CatalogObject object) {
        if (object.kind() == ObjectKind.POLICY) {
            return RowPolicy.decodePolicy(object)
                    .streamConditions()
                    .flatMap(condition -> listCalledIds(condition).stream())
                    .toList();
        } else if (object.kind() != ObjectKind.FUNCTION) {
            return List.of();
        }
        // The format version, name, parameters, result type, strictness and body precede the ids.
        BinaryReader reader = new BinaryReader(object.definition());
        reader.readInt();
        reader.readString();
        reader.readList(reader::readString);
        reader.readList(reader::readType);
        reader.readType();
        reader.readBoolean();
        reader.readString();
        return readIds(reader);
    }

    private static List<Integer> readIds(BinaryReader reader) {
        return reader.readMap(reader::readString, reader::readInts).values().stream()
                .flatMap(List::stream)
                .toList();
    }
}
