package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.TextColumnWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts valid UTF-8 JSON to jsonb: it sorts keys, keeps the last of repeated ones, and reformats numbers and strings. */
public final class JsonbNormalizer {
    /** A longer number is parsed, which checks the limits of numeric. */
    private static final int MAX_COPIED_NUMBER_LENGTH = 100;

    private record Member(byte[] keyData, int keyStart, int keyEnd, int valueStart, int valueEnd) {
        /** PostgreSQL orders keys by their length first. */
        int compareKeys(Member other) {
            int lengthOrder = Integer.compare(keyEnd - keyStart, other.keyEnd - other.keyStart);
            return lengthOrder != 0
                    ? lengthOrder
                    : Arrays.compareUnsigned(keyData, keyStart, keyEnd, other.keyData, other.keyStart, other.keyEnd);
        }
    }

    private final byte[] data;
    private final TextColumnWriter output;

    private JsonbNormalizer(byte[] data, TextColumnWriter output) {
        this.data = data;
        this.output = output;
    }

    public static void appendJsonb(byte[] data, int start, int end, TextColumnWriter output) {
        int valueStart = JsonCursor.skipWhitespace(data, start, end);
        new JsonbNormalizer(data, output)
                .appendValue(
                        valueStart,
                        JsonCursor.isContainer(data[valueStart]) ? end : JsonCursor.skipValue(data, valueStart, end));
    }

    private void appendValue(int start, int end) {
        EvaluationBudget.checkCancellation(end - start);
        if (data[start] == '{') {
            appendObject(listMembers(new JsonCursor(data, start, end)));
        } else if (data[start] == '[') {
            appendArray(new JsonCursor(data, start, end));
        } else if (isNormalScalar(start, end)) {
            output.appendBytes(data, start, end - start);
        } else {
            String json = new String(data, start, end - start, UTF_8);
            appendText(
                    data[start] == '"'
                            ? JsonText.quoteString(JsonText.checkCharacters(JsonText.decodeString(json)))
                            : NumberText.parseNumeric(json).toPlainString());
        }
    }

    private boolean isNormalScalar(int start, int end) {
        if (data[start] == '"') {
            return Utf8.findJsonStringBreak(data, start + 1, end) == end - 1;
        } else if (data[start] > '9') {
            return true;
        }
        boolean isNegativeZero = data[start] == '-';
        for (int index = start; index < end; index++) {
            if (data[index] > '9') {
                return false;
            }
            isNegativeZero &= data[index] <= '0';
        }
        return !isNegativeZero && end - start <= MAX_COPIED_NUMBER_LENGTH;
    }

    private void appendArray(JsonCursor elements) {
        output.appendByte('[');
        for (int count = 0; elements.moveToNext(); count++) {
            appendSeparator(',', count > 0);
            appendValue(elements.valueStart, elements.valueEnd);
        }
        output.appendByte(']');
    }

    private List<Member> listMembers(JsonCursor cursor) {
        List<Member> members = new ArrayList<>();
        while (cursor.moveToNext()) {
            if (cursor.isKeyEscaped) {
                byte[] key = JsonText.checkCharacters(cursor.getKey()).getBytes(UTF_8);
                members.add(new Member(key, 0, key.length, cursor.valueStart, cursor.valueEnd));
            } else {
                members.add(new Member(data, cursor.keyStart, cursor.keyEnd, cursor.valueStart, cursor.valueEnd));
            }
            ValueLimits.checkArrayLength(members.size());
        }
        return members;
    }

    private void appendObject(List<Member> members) {
        members.sort(Member::compareKeys);
        output.appendByte('{');
        boolean needsComma = false;
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (index + 1 < members.size() && member.compareKeys(members.get(index + 1)) == 0) {
                // A replaced value must be convertible too.
                new JsonbNormalizer(data, TextColumnWriter.createScratch(0))
                        .appendValue(member.valueStart, member.valueEnd);
                continue;
            }
            appendSeparator(',', needsComma);
            needsComma = true;
            if (member.keyData == data) {
                output.appendBytes(data, member.keyStart - 1, member.keyEnd - member.keyStart + 2);
            } else {
                appendText(JsonText.quoteString(new String(member.keyData, UTF_8)));
            }
            appendSeparator(':', true);
            appendValue(member.valueStart, member.valueEnd);
        }
        output.appendByte('}');
    }

    private void appendSeparator(char separator, boolean isNeeded) {
        if (isNeeded) {
            output.appendByte(separator);
            output.appendByte(' ');
        }
    }

    private void appendText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        output.appendBytes(bytes, 0, bytes.length);
    }
}
