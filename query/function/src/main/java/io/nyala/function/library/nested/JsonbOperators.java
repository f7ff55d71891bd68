package io.nyala.function.library.nested;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.kernel.Row;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.JsonText;
import io.nyala.function.text.JsonText.Member;
import io.nyala.function.text.JsonbText;
import io.nyala.function.text.JsonbValue;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators that jsonb has and json lacks. */
public final class JsonbOperators {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareStable("@>(jsonb, jsonb) bool", "Whether the first value contains the second.")
                .evaluateRows(row -> getValue(row, 0).containsValue(getValue(row, 1)));
        FUNCTIONS
                .declareStable("<@(jsonb, jsonb) bool", "Whether the second value contains the first.")
                .evaluateRows(row -> getValue(row, 1).containsValue(getValue(row, 0)));
        FUNCTIONS
                .declareStable("?(jsonb, text) bool", "Whether the text is a key or a string element.")
                .evaluateRows(row -> containsName(row, row.getString(1)));
        FUNCTIONS
                .declareStable("?&(jsonb, text[]) bool", "As ?, for all of the texts.")
                .evaluateRows(row -> getNameArguments(row).allMatch(name -> containsName(row, name)));
        FUNCTIONS
                .declareStable("?|(jsonb, text[]) bool", "As ?, for any of the texts.")
                .evaluateRows(row -> getNameArguments(row).anyMatch(name -> containsName(row, name)));
        FUNCTIONS
                .declareStable("||(jsonb, jsonb) jsonb", "Merges two objects, or concatenates other values as arrays.")
                .evaluateRows(row -> concatenateValues(row.getString(0), row.getString(1)));
        FUNCTIONS
                .declareStable(
                        "-(jsonb, N) jsonb for text text[] int4",
                        "Removes keys or string elements, or the element at an index from 0.")
                .evaluateRows(JsonbOperators::removeMembers);
    }

    private JsonbOperators() {}

    private static JsonbValue getValue(Row row, int argumentIndex) {
        return new JsonbValue(row.getData(argumentIndex), row.getStart(argumentIndex), row.getEnd(argumentIndex));
    }

    private static Stream<String> getNameArguments(Row row) {
        return row.getType(1).kind() == TypeKind.ARRAY
                ? row.getList(1).stream().filter(Objects::nonNull).map(String.class::cast)
                : Stream.of(row.getString(1));
    }

    private static boolean containsName(Row row, String name) {
        EvaluationBudget.checkCancellation(row.getLength(0));
        return getValue(row, 0).containsName(name);
    }

    /** Returns the key of a member of an object, or the text of a string element. */
    private static @Nullable String findName(Member member, boolean isInObject) {
        if (isInObject) {
            return member.key();
        }
        return member.json().startsWith("\"") ? JsonText.convertToText(member.json()) : null;
    }

    /** Any value other than an array is its own only element. */
    private static List<Member> listElements(String jsonb) {
        return jsonb.startsWith("[") ? JsonText.listMembers(jsonb) : List.of(new Member("0", jsonb));
    }

    private static String concatenateValues(String left, String right) {
        boolean areObjects = left.startsWith("{") && right.startsWith("{");
        List<Member> members = new ArrayList<>();
        for (String jsonb : List.of(left, right)) {
            members.addAll(areObjects ? JsonText.listMembers(jsonb) : listElements(jsonb));
        }
        return areObjects ? JsonbText.formatObject(members) : JsonbText.formatArray(members);
    }

    private static String removeMembers(Row row) {
        String jsonb = row.getString(0);
        boolean isObject = jsonb.startsWith("{");
        boolean hasIndex = row.getType(1).kind() == TypeKind.INTEGER;
        if (JsonbText.isScalar(jsonb) || (isObject && hasIndex)) {
            throw new NyalaException(
                    INVALID_PARAMETER_VALUE,
                    isObject ? "cannot delete from object using integer index" : "cannot delete from scalar");
        }
        List<Member> members = JsonText.listMembers(jsonb);
        if (hasIndex) {
            String key = Long.toString(row.getLong(1) + (row.getLong(1) < 0 ? members.size() : 0));
            members.removeIf(member -> member.key().equals(key));
        } else {
            Set<String> names = new HashSet<>(getNameArguments(row).toList());
            members.removeIf(member -> names.contains(findName(member, isObject)));
        }
        return isObject ? JsonbText.formatObject(members) : JsonbText.formatArray(members);
    }
}
