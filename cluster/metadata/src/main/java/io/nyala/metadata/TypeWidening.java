package io.nyala.metadata;

import io.nyala.vector.DataType;
import io.nyala.vector.TypeKind;

/** The column type changes that every stored value survives, so that no file has to be rewritten. */
public final class TypeWidening {
    private TypeWidening() {}

    public static boolean isWidening(DataType from, DataType to) {
        return from.equals(to)
                || switch (from.kind()) {
                    case SMALLINT -> to.kind().isInteger() || to.kind() == TypeKind.DOUBLE || holdsDigits(to, 5, 0);
                    case INTEGER ->
                        to.kind() == TypeKind.BIGINT || to.kind() == TypeKind.DOUBLE || holdsDigits(to, 10, 0);
                    case BIGINT -> holdsDigits(to, 19, 0);
                    case REAL -> to.kind() == TypeKind.DOUBLE;
                    case NUMERIC ->
                        from.isFixedNumeric() && holdsDigits(to, from.precision() - from.scale(), from.scale());
                    case TEXT, VARCHAR ->
                        (to.kind() == TypeKind.TEXT || to.kind() == TypeKind.VARCHAR)
                                && (to.precision() == 0
                                        || (from.precision() > 0 && to.precision() >= from.precision()));
                    default -> false;
                };
    }

    private static boolean holdsDigits(DataType type, int integerDigitCount, int scale) {
        return type.isFixedNumeric() && type.scale() >= scale && type.precision() - type.scale() >= integerDigitCount;
    }
}
