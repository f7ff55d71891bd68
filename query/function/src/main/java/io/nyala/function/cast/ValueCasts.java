package io.nyala.function.cast;

import static io.nyala.common.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.number.Decimals;
import io.nyala.function.number.Floats;
import io.nyala.function.number.Integers;
import io.nyala.function.text.JsonText;
import io.nyala.function.text.JsonbText;
import io.nyala.function.text.TextLengths;
import io.nyala.function.text.ValueText;
import io.nyala.function.type.CastRules;
import io.nyala.function.type.Padding;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.InternalChars;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Every cast, on boxed values. CastKernels has faster loops for the common ones. */
public final class ValueCasts {

    private ValueCasts() {}

    /** If truncatesText, text that is too long for target is truncated; otherwise it is an error. */
    public static Object castValue(
            Object value, DataType source, DataType target, boolean truncatesText, EvaluationContext context) {
        if (source.equals(target)) {
            return value;
        }
        if (source.kind() == TypeKind.INTERNAL_CHAR && target.kind() == TypeKind.CHAR) {
            InternalChars.checkCharacter((String) value);
        }
        if (target.kind().isCharacter()) {
            String text;
            if (source.kind() == TypeKind.CHAR && target.kind() != TypeKind.CHAR) {
                text = Padding.stripTrailingSpaces((String) value);
            } else {
                text = value instanceof Boolean && target.kind() != TypeKind.NAME
                        ? value.toString()
                        : ValueText.formatValue(source, value, context);
            }
            return TextLengths.applyLength(text, target, truncatesText);
        }
        boolean isJsonConversion = (source.kind().isJson() && target.isNested())
                || (source.isNested() && target.kind().isJson());
        if (source.kind().isCharacter() || source.kind() == TypeKind.UNKNOWN || isJsonConversion) {
            return ValueText.parseValue(target, ValueText.formatValue(source, value, context), truncatesText, context);
        }
        if (source.kind().isJson()) {
            return castFromJson((String) value, target, context);
        }
        return switch (target.kind()) {
            case BOOLEAN -> (Long) value != 0;
            case SMALLINT, INTEGER, BIGINT -> castToInteger(value, source.kind(), target.kind());
            case REAL, DOUBLE -> castToFloat((Number) value, target.kind());
            case NUMERIC -> Decimals.fitValue(castToNumeric(value, source.kind()), target);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                value instanceof Interval interval
                        ? Math.floorMod(interval.micros(), MICROS_PER_DAY)
                        : getDateTimeConversion(source.kind(), target.kind(), TimeZone.of(context.zone()))
                                .applyAsLong((Long) value);
            case INTERVAL -> new Interval(0, 0, (Long) value);
            case INTERNAL_CHAR -> castToInternalChar((Long) value);
            case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> castToOid((Long) value, source.kind());
            case ARRAY, RECORD, STRUCT, MAP -> castElements((List<?>) value, source, target, truncatesText, context);
            default -> throw new IllegalArgumentException("no cast from " + source + " to " + target);
        };
    }

    private static Object castFromJson(String json, DataType target, EvaluationContext context) {
        if (target.kind().isJson()) {
            return target.kind() == TypeKind.JSONB ? JsonbText.normalizeJson(json) : json;
        }
        boolean isBoolean = target.kind() == TypeKind.BOOLEAN;
        String typeName = JsonText.getTypeName(json);
        if (!typeName.equals(isBoolean ? "boolean" : "number")) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "cannot cast jsonb " + typeName + " to type " + target);
        }
        return isBoolean
                ? Boolean.valueOf(json)
                : castValue(new BigDecimal(json), DataType.NUMERIC, target, false, context);
    }

    /** Returns the cast between two different kinds among DATE, TIMESTAMP and TIMESTAMPTZ, or from those to TIME. */
    static LongUnaryOperator getDateTimeConversion(TypeKind source, TypeKind target, TimeZone zone) {
        if (source == TypeKind.DATE) {
            return target == TypeKind.TIMESTAMP
                    ? Timestamps::convertDate
                    : days -> zone.toUtc(Timestamps.convertDate(days));
        }
        TimeZone sourceZone = source == TypeKind.TIMESTAMPTZ ? zone : TimeZone.UTC;
        return switch (target) {
            case DATE -> micros -> Math.floorDiv(sourceZone.toLocal(micros), MICROS_PER_DAY);
            case TIME -> micros -> Math.floorMod(sourceZone.toLocal(micros), MICROS_PER_DAY);
            case TIMESTAMP -> micros -> Timestamps.checkTimestamp(zone.toLocal(micros));
            default -> zone::toUtc;
        };
    }

    private static long castToInteger(Object value, TypeKind source, TypeKind target) {
        return switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case String text -> InternalChars.toByte(text);
            case Double number -> Integers.roundDouble(number, target);
            case BigDecimal number -> Integers.roundNumeric(number, target);
            case Long number
            when TypeCategory.isObjectIdentifier(source) && target == TypeKind.INTEGER -> number.intValue();
            default -> Integers.checkRange((Long) value, target);
        };
    }

    private static double castToFloat(Number value, TypeKind target) {
        double result = target == TypeKind.REAL ? (double) value.floatValue() : value.doubleValue();
        boolean isZero = value instanceof BigDecimal number ? number.signum() == 0 : value.doubleValue() == 0;
        return Floats.checkRange(result, value instanceof Double number && number.isInfinite(), isZero);
    }

    private static BigDecimal castToNumeric(Object value, TypeKind source) {
        return switch (value) {
            case Long number -> BigDecimal.valueOf(number);
            case Double number -> Decimals.convertDouble(number, source == TypeKind.REAL ? 6 : 15);
            default -> (BigDecimal) value;
        };
    }

    private static String castToInternalChar(long value) {
        if (value != (byte) value) {
            throw new NyalaException(NUMERIC_VALUE_OUT_OF_RANGE, "\"char\" out of range");
        }
        return InternalChars.fromByte((byte) value);
    }

    private static long castToOid(long value, TypeKind source) {
        if (source == TypeKind.BIGINT && value >>> Integer.SIZE != 0) {
            throw new NyalaException(NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
        }
        return Integer.toUnsignedLong((int) value);
    }

    private static List<Object> castElements(
            List<?> values, DataType source, DataType target, boolean truncatesText, EvaluationContext context) {
        List<Object> result = new ArrayList<>(values.size());
        int count = target.kind() == TypeKind.STRUCT ? target.children().size() : values.size();
        for (int index = 0; index < count; index++) {
            int sourceIndex = CastRules.findSourceIndex(source, target, index);
            Object value = sourceIndex < 0 ? null : values.get(sourceIndex);
            result.add(
                    value == null
                            ? null
                            : castValue(
                                    value,
                                    source.getChildType(sourceIndex),
                                    target.getChildType(index),
                                    truncatesText,
                                    context));
        }
        return result;
    }
}
