package io.nyala.analyzer.context;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The definition of a CatalogObject of the kind FUNCTION.
 *
 * @param parameterNames the empty string for a parameter without a name
 * @param bodyText an expression without subqueries, aggregates, window functions and set-returning functions
 * @param calledIdsByName as ViewBindings.functionIdsByName
 */
public record SqlFunction(
        String name,
        List<String> parameterNames,
        List<DataType> parameterTypes,
        DataType returnType,
        boolean isStrict,
        String bodyText,
        Map<String, List<Integer>> calledIdsByName) {
    private static final int FORMAT_VERSION = 1;

    public static SqlFunction decodeFunction(CatalogObject object) {
        BinaryReader reader = new BinaryReader(object.definition());
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s has format version %d, and this release reads version %d"
                            .formatted(object.formatName(), version, FORMAT_VERSION));
        }
        return new SqlFunction(
                reader.readString(),
                reader.readList(reader::readString),
                reader.readList(reader::readType),
                reader.readType(),
                reader.readBoolean(),
                reader.readString(),
                reader.readMap(reader::readString, reader::readInts));
    }

    /** Returns the functions of schemaId that have name. */
    public static List<CatalogObject> listOverloads(MetadataSnapshot snapshot, int schemaId, String name) {
        String prefix = name + "(";
        return snapshot.getObjects().listChildren(schemaId).stream()
                .filter(object -> object.kind() == ObjectKind.FUNCTION
                        && object.name().startsWith(prefix)
                        && decodeFunction(object).name.equals(name))
                .toList();
    }

    /** Returns the name of the CatalogObject. */
    public static String formatSignature(String name, List<DataType> parameterTypes) {
        return parameterTypes.stream()
                .map(DataType::formatDeclaration)
                .collect(Collectors.joining(", ", name + "(", ")"));
    }

    public SqlFunction withCalledIds(Map<String, List<Integer>> idsByName) {
        return new SqlFunction(name, parameterNames, parameterTypes, returnType, isStrict, bodyText, idsByName);
    }

    public ByteString encodeFunction() {
        return new BinaryWriter()
                .writeFields(
                        FORMAT_VERSION,
                        name,
                        parameterNames,
                        parameterTypes,
                        returnType,
                        isStrict,
                        bodyText,
                        calledIdsByName)
                .toBytes();
    }
}
