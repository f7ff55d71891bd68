package io.nyala.function.text;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_TEXT_REPRESENTATION;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.LongWriter;
import io.nyala.function.number.Decimals;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.Collectors;

/** The text input and output of boxed values. */
public final class ValueText {
    private ValueText() {}

    /** If truncatesText, text that is too long for a character type is truncated; otherwise it is an error. */
    public static Object parseValue(DataType type, String text, boolean truncatesText, EvaluationContext context) {
        TypeKind kind = type.kind();
        return switch (kind) {
            case BOOLEAN -> parseBoolean(text);
            case SMALLINT, INTEGER, BIGINT -> NumberText.parseInteger(text, kind);
            case REAL, DOUBLE -> NumberText.parseFloat(text, kind);
            case NUMERIC -> Decimals.fitValue(NumberText.parseNumeric(text), type);
            case TEXT, VARCHAR, CHAR, NAME, UNKNOWN -> TextLengths.applyLength(text, type, truncatesText);
            case INTERNAL_CHAR -> InternalChars.parseValue(text);
            case BYTEA -> BinaryText.parseBytes(text);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parseValue(text, kind, context);
            case INTERVAL -> IntervalParser.parseInterval(text, List.of());
            case UUID -> BinaryText.parseUuid(text);
            case JSON -> JsonText.validateJson(text);
            case JSONB -> JsonbText.normalizeJson(JsonText.validateJson(text));
            case ARRAY, STRUCT, MAP ->
                type.isNested()
                        ? NestedText.parseValue(
                                type,
                                text,
                                (scalarType, scalarText) -> parseValue(scalarType, scalarText, truncatesText, context))
                        : CompositeText.parseArray(
                                type.isCatalogVector() && !text.contains("{")
                                        ? "{" + text.strip().replaceAll("\\s+", ",") + "}"
                                        : text,
                                element -> parseValue(type.getElementType(), element, truncatesText, context));
            case RECORD ->
                throw new NyalaException(
                        FEATURE_NOT_SUPPORTED, "input of anonymous composite types is not implemented");
            case OID -> NumberText.parseOid(text);
            case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> parseObjectName(kind, text, context);
        };
    }

    public static String formatValue(DataType type, Object value, EvaluationContext context) {
        return switch (value) {
            case String text
            when type.kind() == TypeKind.CHAR ->
                text + " ".repeat(Math.max(0, type.precision() - text.codePointCount(0, text.length())));
            case String text when type.kind() == TypeKind.INTERNAL_CHAR -> InternalChars.formatValue(text);
            case String text -> text;
            case Boolean flag -> flag ? "t" : "f";
            case Double number -> NumberText.formatFloat(number, type.kind());
            case BigDecimal number -> number.toPlainString();
            case Interval interval -> formatInterval(interval);
            case ByteString bytes -> "\\x" + HexFormat.of().formatHex(bytes.toByteArray());
            case List<?> _ when type.isNested() -> JsonText.formatValue(type, value, NestedText.JSON_NULL, context);
            case List<?> elements
            when type.isCatalogVector() ->
                elements.stream().map(String::valueOf).collect(Collectors.joining(" "));
            case List<?> elements -> CompositeText.formatElements(type, elements, context);
            case Long oid
            when TypeCategory.isObjectName(type.kind()) ->
                oid == 0 ? "-" : (String) invokeSessionFunction(type.kind().getCatalogName() + "out", oid, context);
            default ->
                requireNonNull(LongWriters.findWriter(type, context.zone())).formatValue(((Number) value).longValue());
        };
    }

    public static NyalaException createSyntaxError(TypeKind kind, String text) {
        return new NyalaException(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type " + kind.getSqlName() + ": \"" + text + "\"");
    }

    private static boolean parseBoolean(String text) {
        return switch (text.trim().toLowerCase(Locale.ROOT)) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(TypeKind.BOOLEAN, text);
        };
    }

    private static Object parseObjectName(TypeKind kind, String text, EvaluationContext context) {
        if (text.equals("-")) {
            return 0L;
        }
        boolean isNumber = !text.isEmpty() && text.chars().allMatch(NumberText::isDigit);
        return isNumber
                ? NumberText.parseOid(text)
                : invokeSessionFunction(kind.getCatalogName() + "in", text, context);
    }

    private static Object invokeSessionFunction(String name, Object argument, EvaluationContext context) {
        return requireNonNull(context.sessionFunctions().invokeFunction(name, List.of(argument)), name);
    }

    /** A positive field that follows a negative one has a plus sign. */
    private static String formatInterval(Interval interval) {
        StringJoiner fields = new StringJoiner(" ");
        int[] values = {interval.months() / 12, interval.months() % 12, interval.days()};
        String[] units = {" year", " mon", " day"};
        String plusSign = "";
        for (int index = 0; index < values.length; index++) {
            if (values[index] != 0) {
                fields.add((values[index] > 0 ? plusSign : "")
                        + values[index]
                        + units[index]
                        + (values[index] == 1 ? "" : "s"));
                plusSign = values[index] < 0 ? "+" : "";
            }
        }
        if (interval.micros() != 0 || fields.length() == 0) {
            LongWriter timeWriter = LongWriters::writeTime;
            fields.add((interval.micros() < 0 ? "-" : plusSign) + timeWriter.formatValue(Math.abs(interval.micros())));
        }
        return fields.toString();
    }
}
