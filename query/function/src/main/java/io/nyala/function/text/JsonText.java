package io.nyala.function.text;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.INVALID_TEXT_REPRESENTATION;
import static io.nyala.common.SqlState.UNTRANSLATABLE_CHARACTER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.ValueLimits;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads and builds values of type json, which are held as their original text. */
public final class JsonText {
    /** It reads only what JsonValidator has accepted. The default pool of buffers is one queue, on which threads would contend. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private JsonText() {}

    /** A member of an object, or an element of an array, whose key is then its index. */
    public record Member(String key, String json) {}

    /** Returns object, array, string, number, boolean or null. */
    public static String getTypeName(String json) {
        return switch (json.strip().charAt(0)) {
            case '{' -> "object";
            case '[' -> "array";
            case '"' -> "string";
            case 't', 'f' -> "boolean";
            case 'n' -> "null";
            default -> "number";
        };
    }

    /** Returns the members of an object or an array, and none for any other value. */
    public static List<Member> listMembers(String json) {
        byte[] data = json.getBytes(UTF_8);
        int start = JsonCursor.skipWhitespace(data, 0, data.length);
        List<Member> members = new ArrayList<>();
        JsonCursor cursor = new JsonCursor(data, start, data.length);
        while (JsonCursor.isContainer(data[start]) && cursor.moveToNext()) {
            members.add(new Member(
                    data[start] == '{' ? cursor.getKey() : Integer.toString(members.size()), cursor.getValue()));
            ValueLimits.checkArrayLength(members.size());
        }
        return members;
    }

    public static String removeNullMembers(String json) {
        StringBuilder output = new StringBuilder();
        try (JsonParser parser = createParser(json)) {
            boolean needsComma = false;
            for (JsonToken token = parser.nextValue(); token != null; token = parser.nextValue()) {
                String key = token.isStructEnd() ? null : parser.currentName();
                if (key == null || token != JsonToken.VALUE_NULL) {
                    output.append(needsComma && !token.isStructEnd() ? "," : "")
                            .append(key == null ? "" : quoteString(key) + ":");
                    output.append(
                            token == JsonToken.VALUE_STRING ? quoteString(parser.getString()) : parser.getString());
                    needsComma = !token.isStructStart();
                }
            }
        }
        return output.toString();
    }

    /** Returns the content of a string, null for the JSON null, and json itself for any other value. */
    public static @Nullable String convertToText(String json) {
        String value = json.strip();
        return switch (value.charAt(0)) {
            case '"' -> checkCharacters(decodeString(value));
            case 'n' -> null;
            default -> value;
        };
    }

    /** Returns the content of a JSON string, which has no white space around it. */
    static String decodeString(String json) {
        if (json.indexOf('\\') < 0) {
            return json.substring(1, json.length() - 1);
        }
        try (JsonParser parser = createParser(json)) {
            return parser.nextStringValue();
        }
    }

    /** Converts a boxed SQL value, as to_json does. */
    public static String formatValue(DataType type, @Nullable Object value, EvaluationContext context) {
        return formatValue(type, value, "null", context);
    }

    /** @param jsonNull the text of a json or jsonb value that is the JSON null */
    static String formatValue(DataType type, @Nullable Object value, String jsonNull, EvaluationContext context) {
        if (value instanceof String json
                && type.kind().isJson()
                && getTypeName(json).equals("null")) {
            return json.replace("null", jsonNull);
        } else if (value == null || value instanceof Boolean || type.kind().isJson()) {
            return String.valueOf(value);
        }
        if (value instanceof List<?> elements) {
            StringJoiner joiner =
                    type.kind() == TypeKind.ARRAY ? new StringJoiner(",", "[", "]") : new StringJoiner(",", "{", "}");
            for (int index = 0; index < elements.size(); index++) {
                joiner.add(formatMember(type, index, elements.get(index), jsonNull, context));
                ValueLimits.checkTextLength(joiner.length());
            }
            return joiner.toString();
        }
        String text = ValueText.formatValue(type, value, context);
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                value instanceof Double number && !Double.isFinite(number) ? quoteString(text) : text;
            case TIMESTAMP, TIMESTAMPTZ -> quoteString(convertToIso(text, type.kind() == TypeKind.TIMESTAMPTZ));
            default -> quoteString(text);
        };
    }

    /** Puts a T before the time of a timestamp's text, and gives its offset minutes. */
    private static String convertToIso(String timestamp, boolean hasOffset) {
        int separatorIndex = timestamp.indexOf(' ');
        if (separatorIndex < 0) {
            return timestamp;
        }
        StringBuilder iso = new StringBuilder(timestamp);
        iso.setCharAt(separatorIndex, 'T');
        int offsetEnd = timestamp.length() - (timestamp.endsWith(" BC") ? 3 : 0);
        return (hasOffset && iso.charAt(offsetEnd - 3) != ':' ? iso.insert(offsetEnd, ":00") : iso).toString();
    }

    /** Converts the element, entry or field at index of a value of containerType. */
    private static String formatMember(
            DataType containerType, int index, @Nullable Object member, String jsonNull, EvaluationContext context) {
        if (containerType.kind() == TypeKind.MAP && member instanceof List<?> entry) {
            return formatKey(containerType.getKeyType(), entry.getFirst(), context) + ":"
                    + formatValue(containerType.getValueType(), entry.getLast(), jsonNull, context);
        }
        String json = formatValue(containerType.getChildType(index), member, jsonNull, context);
        return containerType.kind() == TypeKind.ARRAY
                ? json
                : quoteString(containerType.getFieldName(index)) + ":" + json;
    }

    /** Converts a boxed SQL value to the key of an object. */
    public static String formatKey(DataType type, @Nullable Object value, EvaluationContext context) {
        if (value == null || value instanceof List<?> || type.kind().isJson()) {
            throw new NyalaException(
                    INVALID_PARAMETER_VALUE, "the key of a JSON object must be a scalar other than NULL");
        }
        String json = formatValue(type, value, context);
        return json.startsWith("\"") ? json : '"' + json + '"';
    }

    /** Returns text if it is exactly one JSON value. */
    static String validateJson(String text) {
        byte[] data = text.getBytes(UTF_8);
        JsonValidator.validateJson(data, 0, data.length);
        return text;
    }

    /** Returns the original text of the value at which parser stands, and moves to its last token. */
    static String readValue(JsonParser parser, String json) {
        int start = (int) parser.currentTokenLocation().getCharOffset();
        boolean isDelimited = parser.currentToken().isStructStart() || parser.currentToken() == JsonToken.VALUE_STRING;
        parser.skipChildren().finishToken();
        return json.substring(
                start, isDelimited ? (int) parser.currentLocation().getCharOffset() : start + parser.getStringLength());
    }

    /** An escape can denote a character that text cannot hold. */
    static String checkCharacters(String text) {
        if (text.indexOf(0) >= 0) {
            throw new NyalaException(
                    UNTRANSLATABLE_CHARACTER, "a JSON string with a zero character cannot be converted to text");
        } else if (text.codePoints().anyMatch(character -> Character.getType(character) == Character.SURROGATE)) {
            throw new NyalaException(
                    INVALID_TEXT_REPRESENTATION,
                    "a JSON string with an unpaired surrogate cannot be converted to text");
        }
        return text;
    }

    static String quoteString(String text) {
        int plainLength = 0;
        while (plainLength < text.length() && !needsEscape(text.charAt(plainLength))) {
            plainLength++;
        }
        StringBuilder output = new StringBuilder(ValueLimits.checkTextLength(text.length() + 2L))
                .append('"')
                .append(text, 0, plainLength);
        for (int index = plainLength; index < text.length(); index++) {
            char character = text.charAt(index);
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
            if (escapeIndex >= 0) {
                output.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
            } else if (character < ' ') {
                output.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                output.append(character);
            }
            ValueLimits.checkTextLength(output.length());
        }
        return output.append('"').toString();
    }

    private static boolean needsEscape(char character) {
        return character < ' ' || character == '"' || character == '\\';
    }

    static JsonParser createParser(String text) {
        return FACTORY.createParser(ObjectReadContext.empty(), text);
    }
}
