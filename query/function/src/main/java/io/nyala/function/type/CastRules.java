package io.nyala.function.type;

import io.nyala.function.CoercionContext;
import io.nyala.function.number.Decimals;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which casts exist, in which context, and what is known about their effect. */
public final class CastRules {
    private static final List<TypeKind> NUMBER_PROMOTION_ORDER = List.of(
            TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE);

    private CastRules() {}

    public static boolean canCoerce(DataType source, DataType target, CoercionContext context) {
        if (convertsChildren(source, target)) {
            return canCoerceChildren(source, target, context);
        } else if ((source.kind().isJson() && target.isNested())
                || (source.isNested() && target.kind().isJson())) {
            return context != CoercionContext.IMPLICIT;
        }
        CoercionContext requiredContext = findRequiredContext(source.kind(), target.kind());
        return requiredContext != null && requiredContext.compareTo(context) <= 0;
    }

    /** Whether a cast converts each element or field, if the types have any. */
    public static boolean convertsChildren(DataType source, DataType target) {
        return source.kind() == target.kind() || (source.kind() == TypeKind.RECORD && target.kind() == TypeKind.STRUCT);
    }

    /** Returns the child of source that becomes the child of target at targetIndex, or -1 if that field is NULL. */
    public static int findSourceIndex(DataType source, DataType target, int targetIndex) {
        return source.kind() == TypeKind.STRUCT && target.kind() == TypeKind.STRUCT
                ? Names.findFieldIndex(source.fieldNames(), target.getFieldName(targetIndex))
                : targetIndex;
    }

    /** Only an explicit cast may drop fields of a struct. An assignment parses text fields, which untyped constants become. */
    private static boolean canCoerceChildren(DataType source, DataType target, CoercionContext context) {
        if (source.kind() != TypeKind.STRUCT
                && source.children().size() != target.children().size()) {
            return false;
        }
        int matchCount = 0;
        for (int index = 0; index < target.children().size(); index++) {
            int sourceIndex = findSourceIndex(source, target, index);
            if (sourceIndex >= 0) {
                DataType child = source.children().get(sourceIndex);
                boolean isParsed = target.kind() == TypeKind.STRUCT
                        && child.equals(DataType.TEXT)
                        && context == CoercionContext.ASSIGNMENT;
                if (!canCoerce(child, target.children().get(index), isParsed ? CoercionContext.EXPLICIT : context)) {
                    return false;
                }
                matchCount++;
            }
        }
        return matchCount == source.children().size() || (matchCount > 0 && context == CoercionContext.EXPLICIT);
    }

    /** Whether the cast leaves every vector unchanged. */
    public static boolean isRelabeling(DataType source, DataType target) {
        if (source.equals(target)) {
            return true;
        }
        if (Padding.holdsPadding(source) || Padding.holdsPadding(target)) {
            return false;
        }
        if (source.kind().isCharacter() || source.kind() == TypeKind.UNKNOWN) {
            boolean fitsLength =
                    target.precision() == 0 || (source.precision() > 0 && source.precision() <= target.precision());
            return fitsLength
                    && (target.kind() == TypeKind.TEXT
                            || target.kind() == TypeKind.VARCHAR
                            || (target.kind() == TypeKind.CHAR && source.kind() == TypeKind.CHAR));
        }
        if (TypeCategory.isObjectIdentifier(source.kind())) {
            return TypeCategory.isObjectIdentifier(target.kind()) || target.kind() == TypeKind.BIGINT;
        }
        return source.getPhysicalType() == target.getPhysicalType()
                && source.scale() == target.scale()
                && isLossless(source, target);
    }

    /** Whether a cast between number types never fails, rounds or changes the order of values. */
    public static boolean isLossless(DataType source, DataType target) {
        if (target.kind() == TypeKind.DOUBLE) {
            return source.kind() == TypeKind.REAL
                    || source.kind() == TypeKind.SMALLINT
                    || source.kind() == TypeKind.INTEGER;
        }
        if (!Decimals.isFixedPoint(source)) {
            return false;
        }
        if (target.kind().isInteger()) {
            return source.kind().isInteger() && source.kind().compareTo(target.kind()) <= 0;
        }
        return target.kind() == TypeKind.NUMERIC
                && (!target.isFixedNumeric()
                        || (target.scale() >= source.scale()
                                && Decimals.getIntegerDigits(target) >= Decimals.getIntegerDigits(source)));
    }

    public static boolean canFail(DataType source, DataType target) {
        boolean isToFloat = Decimals.isFixedPoint(source) && target.kind().isFloatingPoint();
        boolean isToUnlimitedText =
                source.kind().isCharacter() && target.kind().isCharacter() && target.precision() == 0;
        return !(isRelabeling(source, target) || isToUnlimitedText || isLossless(source, target) || isToFloat);
    }

    /** Whether the cast converts between an object's name and its identifier. */
    public static boolean requiresCoordinator(DataType source, DataType target) {
        boolean isFromText = source.kind().isCharacter() || source.kind() == TypeKind.UNKNOWN;
        if (source.isNested() || target.isNested()) {
            return containsObjectName(source) || containsObjectName(target);
        }
        if (!source.children().isEmpty()
                && source.children().size() == target.children().size()) {
            return IntStream.range(0, source.children().size())
                    .anyMatch(index -> requiresCoordinator(
                            source.children().get(index), target.children().get(index)));
        }
        return (isFromText && containsObjectName(target))
                || (target.kind().isCharacter() && containsObjectName(source));
    }

    /** Whether the text form of type needs SessionFunctions. */
    public static boolean containsObjectName(DataType type) {
        boolean isFound = TypeCategory.isObjectName(type.kind());
        for (DataType child : type.children()) {
            isFound |= containsObjectName(child);
        }
        return isFound;
    }

    private static @Nullable CoercionContext findRequiredContext(TypeKind source, TypeKind target) {
        int sourceRank = NUMBER_PROMOTION_ORDER.indexOf(source);
        int targetRank = NUMBER_PROMOTION_ORDER.indexOf(target);
        if (source == TypeKind.UNKNOWN || (sourceRank >= 0 && targetRank > sourceRank) || isImplicit(source, target)) {
            return CoercionContext.IMPLICIT;
        }
        if ((sourceRank >= 0 && targetRank >= 0) || target.isCharacter() || isAssignable(source, target)) {
            return CoercionContext.ASSIGNMENT;
        }
        boolean isExplicit = source.isCharacter()
                || (source == TypeKind.JSONB && (targetRank >= 0 || target == TypeKind.BOOLEAN))
                || (source == TypeKind.INTEGER && (target == TypeKind.BOOLEAN || target == TypeKind.INTERNAL_CHAR))
                || (target == TypeKind.INTEGER && (source == TypeKind.BOOLEAN || source == TypeKind.INTERNAL_CHAR));
        return isExplicit ? CoercionContext.EXPLICIT : null;
    }

    private static boolean isImplicit(TypeKind source, TypeKind target) {
        return switch (source) {
            case SMALLINT, INTEGER, BIGINT, OID -> TypeCategory.isObjectIdentifier(target);
            case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> target == TypeKind.OID;
            case TEXT, VARCHAR -> target.isCharacter() || target == TypeKind.REGCLASS;
            case CHAR -> target.isCharacter();
            case NAME, INTERNAL_CHAR -> target == TypeKind.TEXT;
            case DATE -> target == TypeKind.TIMESTAMP || target == TypeKind.TIMESTAMPTZ;
            case TIMESTAMP -> target == TypeKind.TIMESTAMPTZ;
            case TIME -> target == TypeKind.INTERVAL;
            default -> false;
        };
    }

    private static boolean isAssignable(TypeKind source, TypeKind target) {
        return switch (source) {
            case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGPROC ->
                target == TypeKind.INTEGER || target == TypeKind.BIGINT;
            case TEXT, VARCHAR, CHAR -> target == TypeKind.INTERNAL_CHAR;
            case TIMESTAMP, TIMESTAMPTZ -> TypeCategory.of(target) == TypeCategory.DATETIME;
            case INTERVAL -> target == TypeKind.TIME;
            case JSON, JSONB -> target.isJson();
            default -> false;
        };
    }
}
