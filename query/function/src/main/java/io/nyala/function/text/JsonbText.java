package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.ValueLimits;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.text.JsonText.Member;
import java.util.List;
import java.util.StringJoiner;

/** Builds and compares values of type jsonb, which are held as the text that PostgreSQL prints for them. */
public final class JsonbText {
    private JsonbText() {}

    /** Converts valid JSON. */
    public static String normalizeJson(String json) {
        byte[] data = json.getBytes(UTF_8);
        TextColumnWriter output = TextColumnWriter.createScratch(data.length);
        JsonbNormalizer.appendJsonb(data, 0, data.length, output);
        output.finishRow();
        return output.buildVector(null).getString(0);
    }

    /** A later member replaces an earlier one with the same key. */
    public static String formatObject(List<Member> members) {
        StringJoiner text = new StringJoiner(", ", "{", "}");
        members.forEach(member -> appendPart(text, JsonText.quoteString(member.key()) + ": " + member.json()));
        return normalizeJson(text.toString());
    }

    /** The values of elements are jsonb. Their keys are ignored. */
    public static String formatArray(List<Member> elements) {
        StringJoiner text = new StringJoiner(", ", "[", "]");
        elements.forEach(element -> appendPart(text, element.json()));
        return text.toString();
    }

    public static boolean isScalar(String jsonb) {
        return !jsonb.startsWith("{") && !jsonb.startsWith("[");
    }

    private static void appendPart(StringJoiner text, String part) {
        ValueLimits.checkTextLength(text.add(part).length());
    }
}
