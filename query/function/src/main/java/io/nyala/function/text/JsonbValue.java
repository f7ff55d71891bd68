package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import java.math.BigDecimal;
import java.util.Arrays;

/** The UTF-8 bytes of a jsonb value, and its tests of containment. Equal strings have equal bytes there. */
public record JsonbValue(byte[] data, int start, int end) {
    /** The operator @&gt;. At the top level, an array also contains each of its scalar elements. */
    public boolean containsValue(JsonbValue value) {
        return (data[start] == '[' && value.isScalar()) ? hasMatchingElement(value) : matchesValue(value);
    }

    /** The operator ?: whether name is a key, a string element, or this value itself. */
    public boolean containsName(String name) {
        byte[] string = JsonText.quoteString(name).getBytes(UTF_8);
        return data[start] == '{'
                ? moveToKey(createCursor(), string, 1, string.length - 1)
                : containsValue(new JsonbValue(string, 0, string.length));
    }

    private boolean matchesValue(JsonbValue value) {
        EvaluationBudget.checkCancellation(Math.max(end - start, value.end - value.start));
        if (value.isScalar()) {
            return Arrays.equals(data, start, end, value.data, value.start, value.end)
                    || (isNumber() && value.isNumber() && parseNumber().compareTo(value.parseNumber()) == 0);
        } else if (data[start] != value.data[value.start]) {
            return false;
        }
        // The keys of both objects have the same order, so one pass finds all.
        JsonCursor candidates = createCursor();
        for (JsonCursor members = value.createCursor(); members.moveToNext(); ) {
            EvaluationBudget.checkCancellation(value.end - value.start);
            boolean isContained = data[start] == '['
                    ? hasMatchingElement(value.getMember(members))
                    : moveToKey(candidates, value.data, members.keyStart, members.keyEnd)
                            && getMember(candidates).matchesValue(value.getMember(members));
            if (!isContained) {
                return false;
            }
        }
        return true;
    }

    private boolean hasMatchingElement(JsonbValue value) {
        EvaluationBudget.checkCancellation(end - start);
        for (JsonCursor elements = createCursor(); elements.moveToNext(); ) {
            if (getMember(elements).matchesValue(value)) {
                return true;
            }
        }
        return false;
    }

    private boolean moveToKey(JsonCursor members, byte[] keyData, int keyStart, int keyEnd) {
        while (members.moveToNext()) {
            if (Arrays.equals(data, members.keyStart, members.keyEnd, keyData, keyStart, keyEnd)) {
                return true;
            }
        }
        return false;
    }

    private JsonCursor createCursor() {
        return new JsonCursor(data, start, end);
    }

    private JsonbValue getMember(JsonCursor cursor) {
        return new JsonbValue(data, cursor.valueStart, cursor.valueEnd);
    }

    private boolean isScalar() {
        return !JsonCursor.isContainer(data[start]);
    }

    private boolean isNumber() {
        return data[start] == '-' || (data[start] >= '0' && data[start] <= '9');
    }

    private BigDecimal parseNumber() {
        return NumberText.parseNumeric(new String(data, start, end - start, UTF_8));
    }
}
