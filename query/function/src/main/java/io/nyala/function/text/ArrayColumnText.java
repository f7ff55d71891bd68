package io.nyala.function.text;

import static java.util.Objects.requireNonNull;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.vector.BytesVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;

/** Casts vectors of text arrays to text. Only an array with an element that may need quotes is boxed. */
public final class ArrayColumnText {
    private ArrayColumnText() {}

    public static boolean supportsType(DataType type) {
        return type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.TEXT;
    }

    static BytesVector formatArrays(DataType type, ListVector arrays, EvaluationContext context) {
        BytesVector elements = (BytesVector) arrays.elements();
        TextColumnWriter output = new TextColumnWriter(arrays.size());
        for (int row = 0; row < arrays.size(); row++) {
            int start = arrays.starts()[row];
            int end = start + arrays.getLength(row);
            EvaluationBudget.checkCancellation(end - start);
            if (!arePlain(elements, start, end)) {
                output.appendString(ValueText.formatValue(type, requireNonNull(arrays.getValue(type, row)), context));
            } else if (!arrays.isNull(row)) {
                output.appendByte('{');
                for (int index = start; index < end; index++) {
                    if (index > start) {
                        output.appendByte(',');
                    }
                    output.appendEntry(elements, index);
                }
                output.appendByte('}');
            }
            output.finishRow();
        }
        return output.buildVector(arrays.nulls());
    }

    private static boolean arePlain(BytesVector elements, int firstIndex, int endIndex) {
        byte[] data = elements.data();
        for (int index = firstIndex; index < endIndex; index++) {
            int start = elements.starts()[index];
            int length = elements.lengths()[index];
            if (elements.isNull(index)
                    || length == 0
                    || (length == 4 && (data[start + 3] | ' ') == 'l' && (data[start + 1] | ' ') == 'u')) {
                return false; // The last case includes the word NULL.
            }
            EvaluationBudget.checkCancellation(length);
            for (int position = start; position < start + length; position++) {
                int character = data[position] & 0xFF;
                if (character <= ',' || character == '\\' || character == '{' || character == '}') {
                    return false;
                }
            }
        }
        return true;
    }
}
