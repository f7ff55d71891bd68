package io.nyala.function.text;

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
    private static final Comparator<String> KEY_ORDER =
            Comparator.<String>comparingInt(key -> key.getBytes(UTF_8).length).thenComparing(Values::compareValues);

    private JsonbText() {}

    /** Converts valid JSON: it sorts keys, keeps the last of repeated ones, and reformats numbers and strings. */
    public static String normalizeJson(String json) {
        EvaluationBudget.checkCancellation(json.length());
        return switch (JsonText.getTypeName(json)) {
            case "object" -> formatObject(listNormalizedMembers(json));
            case "array" -> formatArray(listNormalizedMembers(json));
            case "string" -> JsonText.quoteString(String.valueOf(JsonText.convertToText(json.strip())));
            case "number" -> NumberText.parseNumeric(json).toPlainString();
            default -> json.strip();
        };
    }

    /** The values of members are jsonb. A later member replaces an earlier one with the same key. */
    public static String formatObject(List<Member> members) {
        Map<String, String> valuesByKey = new TreeMap<>(KEY_ORDER);
        members.forEach(member -> valuesByKey.put(JsonText.checkCharacters(member.key()), member.json()));
        StringJoiner text = new StringJoiner(", ", "{", "}");
        valuesByKey.forEach((key, value) -> appendPart(text, JsonText.quoteString(key) + ": " + value));
        return text.toString();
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

    private static List<Member> listNormalizedMembers(String json) {
        List<Member> members = JsonText.listMembers(json);
        long length = 0;
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            members.set(index, new Member(member.key(), normalizeJson(member.json())));
            // An exponent makes a short number long.
            length += members.get(index).json().length();
            ValueLimits.checkTextLength(length);
        }
        return members;
    }

    private static void appendPart(StringJoiner text, String part) {
        ValueLimits.checkTextLength(text.add(part).length());
    }
}
