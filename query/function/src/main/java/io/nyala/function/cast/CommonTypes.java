package io.nyala.function.cast;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;

import io.nyala.common.NyalaException;
import io.nyala.function.CoercionContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.number.Decimals;
import io.nyala.function.type.CastRules;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Finds the type in which several values are combined or compared. */
public final class CommonTypes {
    private CommonTypes() {}

    /** Like findWidestType, but every number keeps its scale, so that different scales give unconstrained numeric. */
    public static @Nullable DataType findCommonType(List<? extends Expression> expressions) {
        DataType type = findWidestType(expressions);
        return type == null ? null : preserveScales(type, expressions);
    }

    /** Returns the type to which all expressions coerce implicitly, text if all are UNKNOWN, or null if there is none. */
    public static @Nullable DataType findWidestType(List<? extends Expression> expressions) {
        DataType commonType = DataType.UNKNOWN;
        for (Expression expression : expressions) {
            commonType = mergeTypes(commonType, expression.type());
            if (commonType == null) {
                return null;
            }
        }
        return commonType.kind() == TypeKind.UNKNOWN ? DataType.TEXT : fitLiterals(commonType, expressions);
    }

    /** Returns the type in which left and right are compared, or null if they are not comparable. */
    public static @Nullable DataType findComparisonType(Expression left, Expression right) {
        TypeKind leftKind = left.type().kind();
        TypeKind rightKind = right.type().kind();
        if (leftKind != rightKind
                && TypeCategory.of(leftKind) == TypeCategory.STRING
                && TypeCategory.of(rightKind) == TypeCategory.STRING) {
            Set<TypeKind> kinds = EnumSet.of(leftKind, rightKind);
            return kinds.equals(EnumSet.of(TypeKind.CHAR, TypeKind.VARCHAR))
                    ? DataType.of(TypeKind.CHAR)
                    : DataType.TEXT;
        }
        DataType type = findWidestType(List.of(left, right));
        if (type == null || type.kind() == TypeKind.JSON) {
            return null;
        }
        rejectJsonbComparison(type);
        boolean hasUnknown = leftKind == TypeKind.UNKNOWN || rightKind == TypeKind.UNKNOWN;
        if (TypeCategory.isObjectName(type.kind()) && (hasUnknown || leftKind != rightKind)) {
            return DataType.OID;
        }
        if (leftKind == rightKind || hasUnknown) {
            return type;
        }

        return type.kind() == TypeKind.REAL ? DataType.DOUBLE : type;
    }

    /** Throws 0A000 if type contains jsonb, whose text has neither PostgreSQL's equality nor its order. */
    public static void rejectJsonbComparison(DataType type) {
        if (type.kind() == TypeKind.JSONB) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "jsonb values cannot be compared, grouped or sorted")
                    .withHint("Extract text with ->>, or test containment with @>.");
        }
        for (DataType child : type.children()) {
            rejectJsonbComparison(child);
        }
    }

    /** Returns the common type of two types, or null if there is none. */
    public static @Nullable DataType mergeTypes(DataType left, DataType right) {
        if (left.equals(right) || right.kind() == TypeKind.UNKNOWN) {
            return left;
        }
        if (left.kind() == TypeKind.UNKNOWN) {
            return right;
        }
        if ((left.kind() == TypeKind.RECORD && right.kind() == TypeKind.STRUCT)
                || (left.isCatalogVector() && right.kind() == TypeKind.ARRAY)) {
            return mergeChildren(/* left= */ right, /* right= */ left, CommonTypes::mergeTypes);
        } else if (CastRules.convertsChildren(right, left) && !left.children().isEmpty()) {
            return mergeChildren(left, right, CommonTypes::mergeTypes);
        }
        DataType leftBase = removeModifiers(left);
        DataType rightBase = removeModifiers(right);
        boolean isLeftCoercible = CastRules.canCoerce(leftBase, rightBase, CoercionContext.IMPLICIT);
        boolean isRightCoercible = CastRules.canCoerce(rightBase, leftBase, CoercionContext.IMPLICIT);
        boolean isTimeAndInterval =
                EnumSet.of(left.kind(), right.kind()).equals(EnumSet.of(TypeKind.TIME, TypeKind.INTERVAL));
        if ((TypeCategory.of(left.kind()) != TypeCategory.of(right.kind()) && !isTimeAndInterval)
                || !(isLeftCoercible || isRightCoercible)) {
            return null;
        }
        DataType base = isRightCoercible ? leftBase : rightBase;
        return base.kind() == TypeKind.NUMERIC ? Decimals.getCommonType(left, right) : base;
    }

    public static DataType removeModifiers(DataType type) {
        return type.precision() == 0 || type.isCatalogVector() ? type : DataType.of(type.kind());
    }

    /** Returns the array type of elementType, after rejectSecondDimension. */
    public static DataType getArrayType(DataType elementType) {
        rejectSecondDimension(elementType);
        return DataType.ofArray(elementType);
    }

    /** Throws 0A000 where PostgreSQL would build a multidimensional array, which does not behave like an array of arrays. */
    public static void rejectSecondDimension(DataType elementType) {
        if (elementType.kind() == TypeKind.ARRAY && !elementType.isNested()) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported")
                    .withHint("For an array of arrays, cast ARRAY[...] or JSON text to array(" + elementType + ").");
        }
    }

    private static DataType preserveScales(DataType widestType, List<? extends Expression> expressions) {
        DataType type = widestType;
        for (Expression expression : expressions) {
            if (!(expression instanceof Literal literal && literal.value() == null)) {
                type = preserveScale(
                        type, type.isFixedNumeric() ? Coercions.getNumericType(expression) : expression.type());
            }
        }
        return type;
    }

    /** Removes the modifiers of each numeric in type whose scale differs from its counterpart's in source. */
    private static DataType preserveScale(DataType type, DataType source) {
        if (source.children().isEmpty()) {
            return type.isFixedNumeric() && type.scale() != source.scale() ? DataType.NUMERIC : type;
        }
        List<DataType> children = new ArrayList<>();
        for (DataType child : type.children()) {
            int sourceIndex = CastRules.findSourceIndex(source, type, children.size());
            children.add(
                    sourceIndex < 0
                            ? child
                            : preserveScale(child, source.children().get(sourceIndex)));
        }
        return type.withChildren(children);
    }

    /** Merges elements or fields with merger. The fields of two structs are matched by name, and the result has them all. */
    public static @Nullable DataType mergeChildren(
            DataType left, DataType right, BiFunction<DataType, DataType, @Nullable DataType> merger) {
        boolean areStructs = left.kind() == TypeKind.STRUCT && right.kind() == TypeKind.STRUCT;
        if (!areStructs && left.children().size() != right.children().size()) {
            return null;
        }
        List<DataType> children = new ArrayList<>(left.children());
        List<String> fieldNames = new ArrayList<>(left.fieldNames());
        for (int index = 0; index < right.children().size(); index++) {
            int leftIndex = CastRules.findSourceIndex(left, right, index);
            if (leftIndex < 0) {
                children.add(right.children().get(index));
                fieldNames.add(right.getFieldName(index));
                continue;
            }
            DataType child =
                    merger.apply(children.get(leftIndex), right.children().get(index));
            if (child == null) {
                return null;
            }
            children.set(leftIndex, child);
        }
        return areStructs ? DataType.ofStruct(fieldNames, children) : left.withChildren(children);
    }

    /** Also removes the modifiers of elements and fields. */
    public static DataType removeAllModifiers(DataType type) {
        return type.withChildren(
                type.children().stream().map(CommonTypes::removeAllModifiers).toList());
    }

    /** Chooses modifiers that neither round nor truncate an UNKNOWN expression, and are no wider than literals need. */
    private static DataType fitLiterals(DataType commonType, List<? extends Expression> expressions) {
        DataType fittedType = null;
        for (Expression expression : expressions) {
            if (expression instanceof Literal literal && literal.value() == null) {
                continue;
            }
            if (commonType.isFixedNumeric()) {
                DataType type = Coercions.getNumericType(expression);
                fittedType = fittedType == null ? type : Decimals.getCommonType(fittedType, type);
            } else if (expression.type().kind() == TypeKind.UNKNOWN) {
                return commonType.children().isEmpty() ? removeModifiers(commonType) : removeAllModifiers(commonType);
            }
        }
        return fittedType == null ? commonType : fittedType;
    }
}
