package io.nyala.metadata.column;

import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Names;
import io.nyala.vector.type.TypeKind;
import java.util.stream.IntStream;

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
                    case ARRAY, MAP ->
                        to.kind() == from.kind() && isWidening(from.getElementType(), to.getElementType());
                    case STRUCT ->
                        to.kind() == from.kind()
                                && IntStream.range(0, from.children().size())
                                        .allMatch(index -> keepsField(from, index, to));
                    default -> false;
                };
    }

    private static boolean keepsField(DataType from, int fieldIndex, DataType to) {
        int newIndex = Names.findFieldIndex(to.fieldNames(), from.getFieldName(fieldIndex));
        return newIndex >= 0 && isWidening(from.getChildType(fieldIndex), to.getChildType(newIndex));
    }

    private static boolean holdsDigits(DataType type, int integerDigitCount, int scale) {
        return type.isFixedNumeric() && type.scale() >= scale && type.precision() - type.scale() >= integerDigitCount;
    }
}
