package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.column.TextColumnWriter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the value at a sequence of keys and indexes in valid UTF-8 JSON. */
public final class JsonPath {
    private static final Pattern INDEX = Pattern.compile("\\s*+[+-]?\\d{1,18}");
    private static final long NO_INDEX = Long.MAX_VALUE;
    private static final int NOT_FOUND = -1;

    /**
     * Selects a member of an object unless key is null, and an element of an array unless index is NO_INDEX.
     *
     * @param index from the end if it is negative
     */
    public record Step(@Nullable String key, byte[] keyBytes, long index) {
        public static final Step NOTHING = ofIndex(NO_INDEX);

        public static Step ofKey(String key) {
            return new Step(key, key.getBytes(UTF_8), NO_INDEX);
        }

        public static Step ofIndex(long index) {
            return new Step(null, new byte[0], index);
        }

        public static Step ofKeyOrIndex(String key) {
            return new Step(
                    key, key.getBytes(UTF_8), INDEX.matcher(key).matches() ? Long.parseLong(key.strip()) : NO_INDEX);
        }
    }

    private final Step[] steps;
    private final boolean isJsonb;

    public JsonPath(Step[] steps, boolean isJsonb) {
        this.steps = steps;
        this.isJsonb = isJsonb;
    }

    /**
     * Appends the value at this path to output, or returns false if the result is NULL.
     *
     * @param asText whether a string yields its content, and the JSON null yields NULL
     */
    public boolean appendValue(byte[] data, int start, int end, boolean asText, TextColumnWriter output) {
        int valueStart = findValue(data, JsonCursor.skipWhitespace(data, start, end), end, 0);
        if (valueStart == NOT_FOUND || (asText && data[valueStart] == 'n')) {
            return false;
        }
        boolean isUnquoted = asText && data[valueStart] == '"';
        if (isUnquoted) {
            int contentEnd = Utf8.findJsonStringBreak(data, valueStart + 1, end);
            if (data[contentEnd] == '"') {
                output.appendBytes(data, valueStart + 1, contentEnd - valueStart - 1);
                return true;
            }
        }
        int length = JsonCursor.skipValue(data, valueStart, end) - valueStart;
        if (isUnquoted) {
            byte[] content = JsonText.checkCharacters(
                            JsonText.decodeString(new String(data, valueStart, length, UTF_8)))
                    .getBytes(UTF_8);
            output.appendBytes(content, 0, content.length);
        } else {
            output.appendBytes(data, valueStart, length);
        }
        return true;
    }

    private int findValue(byte[] data, int start, int end, int stepIndex) {
        if (stepIndex == steps.length) {
            return start;
        }
        EvaluationBudget.checkCancellation(end - start);
        Step step = steps[stepIndex];
        if (JsonCursor.getByte(data, start, end) == '{') {
            return step.key == null ? NOT_FOUND : findInObject(data, start, end, stepIndex);
        } else if (data[start] == '[') {
            return step.index == NO_INDEX ? NOT_FOUND : findInArray(data, start, end, stepIndex);
        }
        // PostgreSQL stores a scalar jsonb as an array of one element, which only its operators with an integer show.
        return isJsonb && step.key == null && (step.index == 0 || step.index == -1) ? start : NOT_FOUND;
    }

    /** Returns the last value that the path reaches. An object of type json can repeat a key, so there can be several. */
    private int findInObject(byte[] data, int start, int end, int stepIndex) {
        Step step = steps[stepIndex];
        byte[] key = step.keyBytes;
        int result = NOT_FOUND;
        JsonCursor members = new JsonCursor(data, start, end);
        while (members.moveToNext()) {
            if (members.isKeyEscaped
                    ? members.getKey().equals(step.key)
                    : members.keyEnd - members.keyStart == key.length
                            && Utf8.areEqual(data, members.keyStart, key, 0, key.length)) {
                result = Math.max(result, findValue(data, members.valueStart, members.valueEnd, stepIndex + 1));
                if (isJsonb) {
                    break;
                }
            }
        }
        return result;
    }

    private int findInArray(byte[] data, int start, int end, int stepIndex) {
        long index = steps[stepIndex].index;
        if (index < 0) {
            for (JsonCursor elements = new JsonCursor(data, start, end); elements.moveToNext(); ) {
                index++;
            }
        }
        for (JsonCursor elements = new JsonCursor(data, start, end); index >= 0 && elements.moveToNext(); index--) {
            if (index == 0) {
                return findValue(data, elements.valueStart, elements.valueEnd, stepIndex + 1);
            }
        }
        return NOT_FOUND;
    }
}
