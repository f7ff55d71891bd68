package io.nyala.vector.type;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Boxed values of bpchar without a length, which keep their trailing spaces but compare without them. */
public final class PaddedValues {
    private PaddedValues() {}

    /** Whether type, or an element or field of it, is bpchar without a length. */
    public static boolean holdsPadding(DataType type) {
        boolean isFound = type.kind() == TypeKind.CHAR && type.precision() == 0;
        for (DataType child : type.children()) {
            isFound |= holdsPadding(child);
        }
        return isFound;
    }

    public static @Nullable Object removePadding(@Nullable Object value, DataType type) {
        if (value == null || !holdsPadding(type)) {
            return value;
        }
        if (value instanceof String text) {
            return stripTrailingSpaces(text);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (List<?>) value) {
            elements.add(removePadding(element, type.getChildType(elements.size())));
        }
        return elements;
    }

    public static String stripTrailingSpaces(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }
}
