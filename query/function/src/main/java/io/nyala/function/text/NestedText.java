package io.nyala.function.text;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.ValueLimits;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses JSON as a boxed struct, map or array. A struct field that an object lacks is NULL. */
public final class NestedText {
    /** A json or jsonb member that is the JSON null, where a plain null is SQL NULL. To a JSON reader both are null. */
    public static final String JSON_NULL = "null\t";

    private final String json;
    private final JsonParser parser;
    private final BiFunction<DataType, String, Object> scalarParser;

    private NestedText(String json, JsonParser parser, BiFunction<DataType, String, Object> scalarParser) {
        this.json = json;
        this.parser = parser;
        this.scalarParser = scalarParser;
    }

    /** @param scalarParser converts the text of each scalar and map key */
    public static Object parseValue(DataType type, String json, BiFunction<DataType, String, Object> scalarParser) {
        try (JsonParser parser = JsonText.createParser(JsonText.validateJson(json))) {
            parser.nextToken();
            return new NestedText(json, parser, scalarParser).readContainer(type);
        } catch (JacksonException e) {
            throw new NyalaException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type " + type + ": " + e.getOriginalMessage(),
                    e);
        }
    }

    /** Reads the value that starts at the current token. */
    private @Nullable Object readValue(DataType type) {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            boolean isJsonNull = type.kind().isJson()
                    && json.startsWith(
                            JSON_NULL, (int) parser.currentTokenLocation().getCharOffset());
            return isJsonNull ? scalarParser.apply(type, "null") : null;
        } else if (!type.children().isEmpty()) {
            return readContainer(type);
        } else if (type.kind().isJson()) {
            return scalarParser.apply(type, JsonText.readValue(parser, json));
        }
        checkToken(!parser.currentToken().isStructStart(), type, "string, number or boolean");
        return scalarParser.apply(type, JsonText.checkCharacters(parser.getString()));
    }

    private List<?> readContainer(DataType type) {
        boolean isArray = type.kind() == TypeKind.ARRAY;
        checkToken(
                parser.currentToken() == (isArray ? JsonToken.START_ARRAY : JsonToken.START_OBJECT),
                type,
                isArray ? "array" : "object");
        if (type.getPhysicalType() == PhysicalType.STRUCT) {
            return readFields(type);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        while (!parser.nextValue().isStructEnd()) {
            elements.add(
                    isArray
                            ? readValue(type.getElementType())
                            : Arrays.asList(
                                    scalarParser.apply(
                                            type.getKeyType(), JsonText.checkCharacters(parser.currentName())),
                                    readValue(type.getValueType())));
            ValueLimits.checkArrayLength(elements.size());
        }
        return elements;
    }

    private List<?> readFields(DataType type) {
        @Nullable Object[] fields = new Object[type.children().size()];
        boolean[] isAssigned = new boolean[fields.length];
        while (!parser.nextValue().isStructEnd()) {
            String name = parser.currentName();
            int index = Names.findFieldIndex(type.fieldNames(), name);
            if (index < 0 || isAssigned[index]) {
                throw new NyalaException(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "JSON key \"" + name
                                + (index < 0 ? "\" is not a field of type " : "\" occurs twice in a value of type ")
                                + type);
            }
            isAssigned[index] = true;
            fields[index] = readValue(type.getChildType(index));
        }
        return Arrays.asList(fields);
    }

    private void checkToken(boolean isValid, DataType type, String expectedKind) {
        if (!isValid) {
            throw new NyalaException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type %s: expected a JSON %s at \"%s\""
                            .formatted(type, expectedKind, parser.getString()));
        }
    }
}
