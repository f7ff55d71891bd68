package io.nyala.function.library.nested;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import io.nyala.common.NyalaException;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.Row;
import io.nyala.function.registry.Declaration;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.JsonPath.Step;
import io.nyala.function.text.JsonText;
import io.nyala.function.text.JsonText.Member;
import io.nyala.function.text.JsonbText;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Building json and jsonb values and reading their members. */
public final class JsonFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        for (TypeKind kind : List.of(TypeKind.JSON, TypeKind.JSONB)) {
            declareBuilders(kind);
            declareAccessors(kind);
            declareExpansions(kind);
        }
        FUNCTIONS
                .declareStable("row_to_json(record) json", "The record as a JSON object.")
                .bindKernel(site -> new JsonBuildKernel(site, JsonBuildKernel.Shape.VALUE));
        FUNCTIONS
                .declareStable("array_to_json(T[]) json", "The array as JSON.")
                .bindKernel(site -> new JsonBuildKernel(site, JsonBuildKernel.Shape.VALUE));
    }

    private JsonFunctions() {}

    /** Declares the function of signature, with kind in place of each "json". */
    private static Declaration declareFunction(TypeKind kind, String signature, String description) {
        return FUNCTIONS.declareStable(signature.replace("json", kind.getCatalogName()), description);
    }

    /** Returns json as a value of kind. */
    public static String convertResult(TypeKind kind, String json) {
        return kind == TypeKind.JSONB ? JsonbText.normalizeJson(json) : json;
    }

    private static void declareExpansions(TypeKind kind) {
        declareFunction(kind, "json_typeof(json) text", "object, array, string, number, boolean or null.")
                .evaluateRows(row -> JsonText.getTypeName(row.getString(0)));
        declareFunction(kind, "json_array_length(json) int4", "The number of elements.")
                .evaluateRows(row -> listMembers(row, "array").size());
        declareFunction(kind, "json_array_elements(json) json", "One row per element.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "value",
                        _ -> DataType.of(kind),
                        row -> listMembers(row, "array").stream()
                                .map(Member::json)
                                .iterator()));
        declareFunction(kind, "json_array_elements_text(json) text", "One row per element, as text.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "value",
                        _ -> DataType.TEXT,
                        row -> listMembers(row, "array").stream()
                                .map(member -> JsonText.convertToText(member.json()))
                                .iterator()));
        declareFunction(kind, "json_object_keys(json) text", "One row per key.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "json_object_keys",
                        _ -> DataType.TEXT,
                        row -> listMembers(row, "object").stream()
                                .map(Member::key)
                                .iterator()));
        declareMemberExpansion(
                kind, "json_each", "One row per member, with its key and value.", DataType.of(kind), json -> json);
        declareMemberExpansion(
                kind,
                "json_each_text",
                "As json_each, with the value as text.",
                DataType.TEXT,
                JsonText::convertToText);
    }

    private static void declareMemberExpansion(
            TypeKind kind,
            String name,
            String description,
            DataType valueType,
            Function<String, @Nullable String> converter) {
        declareFunction(kind, name + "(json) record", description)
                .bindSetFunction(types -> new BoxedSetFunction(
                        types,
                        List.of("key", "value"),
                        List.of(DataType.TEXT, valueType),
                        true,
                        row -> listMembers(row, "object").stream()
                                .map(member -> Arrays.asList(member.key(), converter.apply(member.json())))
                                .iterator()));
    }

    private static void declareBuilders(TypeKind kind) {
        declareFunction(kind, "json_strip_nulls(json) json", "Removes the object members that are null, at any depth.")
                .evaluateRows(row -> convertResult(kind, JsonText.removeNullMembers(row.getString(0))));
        declareFunction(kind, "to_json(any) json", "The value as JSON.")
                .bindKernel(site -> new JsonBuildKernel(site, JsonBuildKernel.Shape.VALUE));
        declareFunction(kind, "json_build_array(any...?) json", "An array of the arguments.")
                .acceptNulls()
                .bindKernel(site -> new JsonBuildKernel(site, JsonBuildKernel.Shape.ARRAY));
        declareFunction(kind, "json_build_object(any...?) json", "An object of alternating keys and values.")
                .acceptNulls()
                .bindKernel(site -> new JsonBuildKernel(site, JsonBuildKernel.Shape.OBJECT));
    }

    private static void declareAccessors(TypeKind kind) {
        declareFunction(
                        kind,
                        "->(json, N) json for text int4",
                        "The member with a key, or the element at an index from 0.")
                .bindKernel(JsonFunctions::bindMember);
        declareFunction(kind, "->>(json, N) text for text int4", "As ->, as text.")
                .bindKernel(JsonFunctions::bindMember);
        declareFunction(kind, "#>(json, text[]) json", "The value at a path of keys and indexes.")
                .bindKernel(JsonFunctions::bindArrayPath);
        declareFunction(kind, "#>>(json, text[]) text", "As #>, as text.").bindKernel(JsonFunctions::bindArrayPath);
        declareFunction(kind, "json_extract_path(json, text...) json", "The value at a path of keys and indexes.")
                .bindKernel(JsonFunctions::bindVariadicPath);
        declareFunction(kind, "json_extract_path_text(json, text...) text", "As json_extract_path, as text.")
                .bindKernel(JsonFunctions::bindVariadicPath);
    }

    private static List<Member> listMembers(Row row, String expectedType) {
        String type = JsonText.getTypeName(row.getString(0));
        if (!type.equals(expectedType)) {
            throw new NyalaException(
                    INVALID_PARAMETER_VALUE, "expected a JSON " + expectedType + ", but the value's type is " + type);
        }
        return JsonText.listMembers(row.getString(0));
    }

    private static JsonPathKernel bindMember(CallSite site) {
        boolean hasKey = site.getType(1).kind() == TypeKind.TEXT;
        return new JsonPathKernel(
                site, row -> new Step[] {hasKey ? Step.ofKey(row.getString(1)) : Step.ofIndex(row.getLong(1))});
    }

    private static JsonPathKernel bindArrayPath(CallSite site) {
        return new JsonPathKernel(site, row -> convertSteps(row.getList(1)));
    }

    private static JsonPathKernel bindVariadicPath(CallSite site) {
        return new JsonPathKernel(site, row -> convertSteps(row.getValues().subList(1, row.getCount())));
    }

    private static Step[] convertSteps(List<?> keys) {
        return keys.stream()
                .map(key -> key instanceof String text ? Step.ofKeyOrIndex(text) : Step.NOTHING)
                .toArray(Step[]::new);
    }
}
