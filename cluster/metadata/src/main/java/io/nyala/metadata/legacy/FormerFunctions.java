package io.nyala.metadata.legacy;

import com.google.protobuf.ByteString;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.dependency.Dependents;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A SQL function of format version 1 stored no values of its literals; each view or policy that calls it recorded its own. When
 * Feature.BOUND_FUNCTION_BODIES is enabled, those values are appended to the function, so that all calls use the same ones.
 */
public final class FormerFunctions {
    private static final int FORMAT_VERSION = 1;

    private FormerFunctions() {}

    /** Returns the functions of format version 1, each with the values that its callers have recorded. */
    public static List<CatalogObject> listBoundFunctions(MetadataSnapshot snapshot) {
        return snapshot.getObjects().getObjectsById().values().stream()
                .filter(object -> object.kind() == ObjectKind.FUNCTION
                        && new BinaryReader(object.definition()).readInt() == FORMAT_VERSION)
                .map(function -> new CatalogObject(
                        function.id(),
                        function.kind(),
                        function.parentId(),
                        function.name(),
                        function.ownerId(),
                        function.columnIds(),
                        function.definition().concat(encodeValues(snapshot, function))))
                .toList();
    }

    /**
     * If callers disagree, those of the function's owner or of a superuser win, then views, and then the oldest. A policy keeps
     * its own values in any case.
     */
    private static ByteString encodeValues(MetadataSnapshot snapshot, CatalogObject function) {
        Map<List<Object>, Object> values = new LinkedHashMap<>();
        Dependents.listStoredQueryCallers(snapshot, function.id()).stream()
                .filter(caller -> !caller.isTemporary())
                .sorted(Comparator.comparing((ViewMetadata caller) -> caller.getOwnerId() != function.ownerId()
                                && snapshot.findRole(caller.getOwnerId())
                                        .filter(Role::superuser)
                                        .isEmpty())
                        .thenComparing(
                                caller -> snapshot.findRelation(caller.getId()).isEmpty())
                        .thenComparingInt(ViewMetadata::getId))
                .forEach(caller ->
                        FunctionCalls.readLiteralValues(caller.getDefinition()).forEach(values::putIfAbsent));
        BinaryWriter writer = new BinaryWriter().writeFields(values.size());
        values.forEach((literal, value) -> writer.writeFields(literal.toArray()).writeValue(value));
        return writer.toBytes();
    }
}
