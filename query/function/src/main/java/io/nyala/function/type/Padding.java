package io.nyala.function.type;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.StructVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PaddedValues;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The trailing spaces of the type character. A value of character(n) is held without them, since n implies them. A value
 * of bpchar, which has no length, is held with them. Operators compare bytes, so whatever compares, groups or sorts a
 * type that holds padding must remove it first.
 */
public final class Padding {
    private Padding() {}

    /** Whether type, or an element or field of it, is bpchar without a length. */
    public static boolean holdsPadding(DataType type) {
        return PaddedValues.holdsPadding(type);
    }

    /** Returns an expression of the same type that is identical for all values that compare as equal. */
    public static Expression removePadding(Expression value) {
        DataType type = value.type();
        if (!holdsPadding(type)) {
            return value;
        }
        return value instanceof Literal literal
                ? new Literal(removePadding(literal.value(), type), type)
                : new Call("$unpad", List.of(value), type);
    }

    public static @Nullable Object removePadding(@Nullable Object value, DataType type) {
        return PaddedValues.removePadding(value, type);
    }

    public static FlatVector removeVectorPadding(FlatVector values, DataType type) {
        if (!holdsPadding(type)) {
            return values;
        }
        if (values instanceof BytesVector text) {
            int[] lengths = Arrays.copyOf(text.lengths(), text.size());
            for (int row = 0; row < lengths.length; row++) {
                while (lengths[row] > 0 && text.data()[text.starts()[row] + lengths[row] - 1] == ' ') {
                    lengths[row]--;
                }
            }
            return new BytesVector(text.data(), text.starts(), lengths, text.nulls(), text.size());
        }
        if (values instanceof ListVector lists) {
            return lists.withElements(removeVectorPadding(lists.elements(), type.getElementType()));
        }
        FlatVector[] fields = ((StructVector) values).fields().clone();
        Arrays.setAll(fields, index -> removeVectorPadding(fields[index], type.getChildType(index)));
        return new StructVector(fields, values.nulls(), values.size());
    }

    public static String stripTrailingSpaces(String text) {
        return PaddedValues.stripTrailingSpaces(text);
    }
}
