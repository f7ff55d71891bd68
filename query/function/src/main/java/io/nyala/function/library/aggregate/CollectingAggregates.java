package io.nyala.function.library.aggregate;

import io.nyala.function.ValueLimits;
import io.nyala.function.aggregate.CollectingAccumulator.Definition;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.library.nested.JsonFunctions;
import io.nyala.function.library.text.TextFunctions;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.JsonText;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Aggregates whose result holds all input values, in input order. */
public final class CollectingAggregates {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareStable("array_agg(T) T[]", "An array of the values, including NULL.")
                .bindAggregate(types ->
                        new Definition(types, 1, false, CommonTypes.getArrayType(types.getFirst()), (columns, _, _) -> {
                            ValueLimits.checkElementCount(columns[0].size());
                            return ListVector.ofLengths(columns[0], new int[] {columns[0].size()}, null, 1);
                        }));
        FUNCTIONS
                .declareStable(
                        "string_agg(N, N) N for text bytea",
                        "Concatenates the values that are not NULL, with a delimiter before each but the first.")
                .bindAggregate(types -> {
                    DataType type = types.getFirst().kind() == TypeKind.BYTEA ? DataType.BYTEA : DataType.TEXT;
                    return new Definition(
                            types,
                            2,
                            true,
                            type,
                            (columns, _, _) -> joinValues((BytesVector) columns[0], (BytesVector) columns[1]));
                });
        declareJsonAggregates(TypeKind.JSON);
        declareJsonAggregates(TypeKind.JSONB);
    }

    private CollectingAggregates() {}

    private static void declareJsonAggregates(TypeKind kind) {
        String typeName = kind.getCatalogName();
        FUNCTIONS
                .declareStable(typeName + "_agg(any) " + typeName, "A JSON array of the values, including NULL.")
                .bindAggregate(types -> new Definition(
                        types,
                        1,
                        false,
                        DataType.of(kind),
                        (columns, _, context) -> JsonFunctions.convertResult(
                                kind,
                                "["
                                        + joinRows(columns, ", ", row -> {
                                            Object value = columns[0].getValue(types.getFirst(), row);
                                            return (row > 0 && value instanceof List<?> ? "\n " : "")
                                                    + JsonText.formatValue(types.getFirst(), value, context);
                                        })
                                        + "]")));
        FUNCTIONS
                .declareStable(typeName + "_object_agg(any, any) " + typeName, "A JSON object of the keys and values.")
                .bindAggregate(types -> new Definition(
                        types,
                        2,
                        false,
                        DataType.of(kind),
                        (columns, _, context) -> JsonFunctions.convertResult(
                                kind,
                                "{ "
                                        + joinRows(
                                                columns,
                                                ", ",
                                                row -> JsonText.formatKey(
                                                                types.get(0),
                                                                columns[0].getValue(types.get(0), row),
                                                                context)
                                                        + " : "
                                                        + JsonText.formatValue(
                                                                types.get(1),
                                                                columns[1].getValue(types.get(1), row),
                                                                context))
                                        + " }")));
    }

    private static String joinRows(FlatVector[] columns, String separator, IntFunction<String> formatter) {
        return TextFunctions.joinTexts(
                separator, IntStream.range(0, columns[0].size()).mapToObj(formatter));
    }

    private static BytesVector joinValues(BytesVector values, BytesVector delimiters) {
        long length = 0;
        for (int row = 0; row < values.size(); row++) {
            length += values.lengths()[row]
                    + (row > 0 && !delimiters.isNull(row) ? delimiters.lengths()[row] : 0);
        }
        ByteBuffer output = ByteBuffer.allocate(ValueLimits.checkByteLength(length));
        for (int row = 0; row < values.size(); row++) {
            if (row > 0 && !delimiters.isNull(row)) {
                output.put(
                        delimiters.data(), delimiters.starts()[row], delimiters.lengths()[row]);
            }
            output.put(values.data(), values.starts()[row], values.lengths()[row]);
        }
        return new BytesVector(output.array(), new int[1], new int[] {output.position()}, null, 1);
    }
}
