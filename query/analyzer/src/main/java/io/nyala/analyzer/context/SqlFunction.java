package io.nyala.analyzer.context;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.context.ViewBindings.TypedText;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Feature;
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
 * @param calledIdsByName as ViewBindings.functionIdsByName. FunctionCalls reads them too
 * @param literalValues as ViewBindings.literalValues. Empty if bodyForm is QUOTED
 */
public record SqlFunction(
        String name,
        List<String> parameterNames,
        List<DataType> parameterTypes,
        DataType returnType,
        boolean isStrict,
        String bodyText,
        Map<String, List<Integer>> calledIdsByName,
        BodyForm bodyForm,
        Map<TypedText, Object> literalValues) {
    private static final int FIRST_FORMAT_VERSION = 1;
    private static final int FORMAT_VERSION = 2;

    /** Decides, as in PostgreSQL, when a literal such as 'today' is read. */
    public enum BodyForm {
        /** RETURN expression: when the function is created. */
        RETURN,
        /** AS 'SELECT expression': by each statement that calls the function. */
        QUOTED,
        /** Format version 1 has no form. Like RETURN for the literals that FormerFunctions has given a value, and otherwise like QUOTED. */
        UNRECORDED
    }

    public static SqlFunction decodeFunction(CatalogObject object) {
        BinaryReader reader = new BinaryReader(object.definition());
        int version = reader.readInt();
        if (version < FIRST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s has format version %d, and this release reads versions up to %d"
                            .formatted(object.formatName(), version, FORMAT_VERSION));
        }
        return new SqlFunction(
                reader.readString(),
                reader.readList(reader::readString),
                reader.readList(reader::readType),
                reader.readType(),
                reader.readBoolean(),
                reader.readString(),
                reader.readMap(reader::readString, reader::readInts),
                version == FIRST_FORMAT_VERSION
                        ? BodyForm.UNRECORDED
                        : reader.readBoolean() ? BodyForm.QUOTED : BodyForm.RETURN,
                reader.isAtEnd() ? Map.of() : ViewBindings.readLiteralValues(reader));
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

    public SqlFunction withBody(String text, Map<String, List<Integer>> idsByName, Map<TypedText, Object> values) {
        return new SqlFunction(
                name, parameterNames, parameterTypes, returnType, isStrict, text, idsByName, bodyForm, values);
    }

    /** Uses format version 1 until every node of snapshot reads version 2, and throws if that would lose a value. */
    public ByteString encodeFunction(MetadataSnapshot snapshot) {
        if (!literalValues.isEmpty()) {
            snapshot.checkFeature(Feature.BOUND_FUNCTION_BODIES, "a literal of a time or an object name after RETURN");
        }
        boolean hasForm = snapshot.hasFeature(Feature.BOUND_FUNCTION_BODIES);
        BinaryWriter writer = writeDeclaration(
                        new BinaryWriter().writeFields(hasForm ? FORMAT_VERSION : FIRST_FORMAT_VERSION))
                .writeFields(calledIdsByName);
        if (hasForm) {
            ViewBindings.writeLiteralValues(writer.writeFields(bodyForm != BodyForm.RETURN), literalValues);
        }
        return writer.toBytes();
    }

    /** Returns the fields that are equal after each execution of one CREATE FUNCTION, at any time and any feature level. */
    public ByteString encodeDeclaration() {
        return writeDeclaration(new BinaryWriter()).toBytes();
    }

    private BinaryWriter writeDeclaration(BinaryWriter writer) {
        return writer.writeFields(name, parameterNames, parameterTypes, returnType, isStrict, bodyText);
    }
}
