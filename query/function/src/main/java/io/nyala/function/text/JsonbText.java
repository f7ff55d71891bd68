package io.nyala.function.text;

import io.nyala.function.column.TextColumnWriter;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.text.JsonText.Member;
import io.nyala.vector.Values;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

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

    /** The operator @&gt;. At the top level, an array also contains each of its scalar elements. */
    public static boolean containsValue(String container, String value) {
        return matchesValue(container, container.startsWith("[") && isScalar(value) ? "[" + value + "]" : value);
    }

    public static boolean isScalar(String jsonb) {
        return !jsonb.startsWith("{") && !jsonb.startsWith("[");
    }

    private static boolean matchesValue(String container, String value) {
        EvaluationBudget.checkCancellation(container.length());
        String typeName = JsonText.getTypeName(value);
        if (!typeName.equals(JsonText.getTypeName(container))) {
            return false;
        } else if (isScalar(value)) {
            return typeName.equals("number")
                    ? NumberText.parseNumeric(container).compareTo(NumberText.parseNumeric(value)) == 0
                    : container.equals(value);
        }
        List<Member> candidates = JsonText.listMembers(container);
        return JsonText.listMembers(value).stream().allMatch(member -> {
            EvaluationBudget.checkCancellation(container.length());
            return candidates.stream()
                    .anyMatch(candidate ->
                            (typeName.equals("array") || candidate.key().equals(member.key()))
                                    && matchesValue(candidate.json(), member.json()));
        });
    }

    private static void appendPart(StringJoiner text, String part) {
        ValueLimits.checkTextLength(text.add(part).length());
    }
}
