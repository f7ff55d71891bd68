package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.coordinator.inference.TextNotation;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Rewrites JSON values in the server's notation. The rules of a column also hold for each field, element and map entry. Thread-safe. */
record JsonValueFormatter(CsvOptions options, TargetTable table, boolean isCsv, StringChecker stringChecker) {
    /** Base64 or hexadecimal digits. Other text of a CSV file is in PostgreSQL's escape format. */
    private static final Pattern ENCODED_BYTES = Pattern.compile("[-+/\\w\\r\\n]+={0,2}\\s*");

    private static final Set<TypeKind> UNIT_KINDS =
            EnumSet.of(TypeKind.INTERVAL, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    /** Throws if text, a string at path, is an ambiguous number of type. */
    interface StringChecker {
        void checkString(String path, DataType type, String text);
    }

    JsonValueFormatter(CsvOptions options, TargetTable table, boolean isCsv) {
        this(options, table, isCsv, (_, type, text) -> options.checkDecimalPoint(type, text));
    }

    JsonValueFormatter withStringChecker(StringChecker checker) {
        return new JsonValueFormatter(options, table, isCsv, checker);
    }

    /**
     * Returns the input text of type, or null for NULL.
     *
     * @param path the dotted path of value, as in ColumnCoverage
     */
    @Nullable
    String formatField(String path, DataType type, JsonRecords.Value value) {
        if (value.isMissing(options)) {
            return null;
        } else if (type.isNested() || type.kind().isJson()) {
            return formatMember(path, type, value);
        } else if (type.kind() == TypeKind.ARRAY && value.firstToken() == JsonToken.START_ARRAY) {
            return formatArray(value.listMembers().stream()
                    .map(element -> formatField(path, type.getElementType(), element.value())));
        } else if (type.kind() == TypeKind.ARRAY) {
            checkBytes(type, value.text());
            return value.text();
        }
        return formatScalar(path, type, value);
    }

    /** Returns the input text of a nested type for a CSV field, which holds JSON. */
    String formatNestedText(String path, DataType type, String text) {
        JsonToken token =
                text.startsWith("{") ? JsonToken.START_OBJECT : text.startsWith("[") ? JsonToken.START_ARRAY : null;
        return token == null ? text : formatMember(path, type, new JsonRecords.Value(token, text));
    }

    /** Throws if text is a bytea, or an array of them in PostgreSQL's notation, that could be Base64. */
    void checkBytes(DataType type, String text) {
        if (type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.BYTEA) {
            for (Object element : (List<?>) ExactText.parseValue(DataType.ofArray(DataType.TEXT), text)) {
                checkBytes(DataType.BYTEA, Objects.toString(element, ""));
            }
        } else if (type.kind() == TypeKind.BYTEA
                && (isCsv
                        ? !table.allowsRounding() && ENCODED_BYTES.matcher(text).matches()
                        : !text.isEmpty() && !text.startsWith("\\x"))) {
            throw new NyalaException(
                            SqlState.INVALID_TEXT_REPRESENTATION,
                            "a string that does not start with \\x could be Base64 or text")
                    .withHint("Load it into a text column, and convert that with decode or convert_to.");
        }
    }

    /** In a CSV file, quotes make a NULL marker text, and a JSON string has them. */
    private boolean isMissingMember(DataType type, JsonRecords.Value value) {
        boolean isText =
                type.kind().isCharacter() || type.kind() == TypeKind.BYTEA || type.kind() == TypeKind.INTERNAL_CHAR;
        boolean keepsMarker =
                isCsv && (type.kind().isJson() || (isText && options.quotedNull != CsvOptions.QuotedNull.NULL));
        return keepsMarker ? value.isNull() : value.isMissing(options);
    }

    /** Returns the JSON that NestedText reads as value. It leaves a value of the wrong shape to that parser's error. */
    private String formatMember(String path, DataType type, JsonRecords.Value value) {
        if (isMissingMember(type, value)) {
            return value.isNull() ? value.text() : "null";
        } else if (type.kind() == TypeKind.ARRAY && value.firstToken() == JsonToken.START_ARRAY) {
            return value.listMembers().stream()
                    .map(element -> formatMember(path, type.getElementType(), element.value()))
                    .collect(Collectors.joining(",", "[", "]"));
        } else if (type.kind() == TypeKind.MAP && value.firstToken() == JsonToken.START_OBJECT) {
            return value.listMembers().stream()
                    .map(entry -> quoteText(formatString(path + ".key", type.getKeyType(), entry.name())) + ":"
                            + formatMember(path + ".value", type.getValueType(), entry.value()))
                    .collect(Collectors.joining(",", "{", "}"));
        } else if (type.kind() == TypeKind.STRUCT && value.firstToken() == JsonToken.START_OBJECT) {
            return formatStruct(path, type, value);
        } else if (type.kind().isJson()
                || !type.children().isEmpty()
                || value.firstToken().isStructStart()) {
            return value.toJson();
        }
        return quoteText(formatScalar(path, type, value));
    }

    private String formatStruct(String path, DataType type, JsonRecords.Value value) {
        StringJoiner fields = new StringJoiner(",", "{", "}");
        for (JsonRecords.Member field : value.listMembers()) {
            String fieldPath = path + "." + field.name();
            int index = Names.findFieldIndex(type.fieldNames(), field.name());
            table.coverage().checkField(fieldPath, index >= 0);
            if (index >= 0) {
                fields.add(quoteText(field.name()) + ":"
                        + formatMember(fieldPath, type.getChildType(index), field.value()));
            }
        }
        return fields.toString();
    }

    private String formatScalar(String path, DataType type, JsonRecords.Value value) {
        if (!value.firstToken().isNumeric()) {
            return formatString(path, type, value.text());
        } else if (UNIT_KINDS.contains(type.kind()) && !(isCsv && table.allowsRounding())) {
            throw new NyalaException(SqlState.INVALID_DATETIME_FORMAT, "the number " + value.text() + " has no unit")
                    .withHint(
                            "Load it into a numeric column and convert that, or with pandas write date_format='iso'.");
        } else if (value.text().equals("NaN") && !type.kind().isFloatingPoint()) {
            throw new NyalaException(SqlState.INVALID_TEXT_REPRESENTATION, "the number NaN is no value of type " + type)
                    .withHint("Use --null NaN if it marks a missing value.");
        } else if (type.kind() == TypeKind.BYTEA) {
            throw new NyalaException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "the number " + value.text() + " is no value of type bytea");
        }
        return TextNotation.DEFAULT.normalizeValue(type, value.text());
    }

    private String formatString(String path, DataType type, String text) {
        checkBytes(type, text);
        stringChecker.checkString(path, type, text);
        return options.getNotation().normalizeValue(type, text);
    }

    private static String formatArray(Stream<@Nullable String> elements) {
        return elements.map(text ->
                        text == null ? "NULL" : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String quoteText(String text) {
        return new JsonRecords.Value(JsonToken.VALUE_STRING, text).toJson();
    }
}
