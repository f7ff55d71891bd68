package io.nyala.function.library.nested;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.NestedKernels;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.registry.QuantifiedComparisons;
import io.nyala.function.type.CastRules;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.StructVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Structs and maps. */
public final class NestedFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareConstructors();
        declareLookups();
        declareContents();
    }

    private NestedFunctions() {}

    private static void declareConstructors() {
        FUNCTIONS
                .declareStable("named_struct(any...) struct", "A struct from alternating constant names and values.")
                .rewriteCall(NestedFunctions::buildStruct);
        FUNCTIONS
                .declareStable("map(any, any) anymap", "A map from an array of keys and an array of values.")
                .deriveResultType(arguments ->
                        DataType.ofMap(getElementType(arguments.getFirst()), getElementType(arguments.getLast())))
                .bindKernel(_ -> NestedFunctions::zipArrays);
        FUNCTIONS
                .declareStable(
                        "map_from_entries(T[]) anymap",
                        "A map from an array of rows or structs, each with a key and a value.")
                .deriveResultType(arguments -> {
                    List<DataType> sides = getElementType(arguments.getFirst()).children();
                    if (sides.size() != 2) {
                        throw new NyalaException(
                                SqlState.DATATYPE_MISMATCH, "the entries of a map must have two fields");
                    }
                    return DataType.ofMap(sides.getFirst(), sides.getLast());
                })
                .bindKernel(_ -> (arguments, rowCount) -> createMaps(compactLists(arguments[0], rowCount)));
    }

    private static void declareLookups() {
        FUNCTIONS
                .declareStable(
                        "element_at(anymap, anycomparable) any",
                        "The value of a key, or NULL. Also written `map[key]`.")
                .rewriteCall(arguments -> buildLookup(arguments.getFirst(), arguments.getLast()));
        FUNCTIONS
                .declareStable("$map_value(anymap, any) any", "map[key], with a key of the map's key type.")
                .markClockIndependent()
                .markInternal()
                .markInfallible()
                .bindKernel(site ->
                        (arguments, rowCount) -> NestedKernels.lookUpKeys(site.resultType(), arguments, rowCount));
        FUNCTIONS
                .declareStable("map_contains_key(anymap, anycomparable) bool", "Whether the map has the key.")
                .rewriteCall(arguments -> QuantifiedComparisons.resolveOperator(
                        "=", arguments.getLast(), FunctionCatalog.buildCall("map_keys", arguments.getFirst()), false));
    }

    private static void declareContents() {
        FUNCTIONS
                .declareStable("cardinality(anymap) int4", "The number of entries.")
                .markInfallible()
                .bindKernel(_ -> NestedKernels::countElements);
        FUNCTIONS
                .declareStable("map_entries(anymap) any", "An array of structs with the fields key and value.")
                .markInfallible()
                .deriveResultType(arguments ->
                        DataType.ofArray(arguments.getFirst().type().getElementType()))
                .bindKernel(_ -> (arguments, _) -> arguments[0]);
        declareSide("map_keys(anymap) any", "An array of the keys.", 0);
        declareSide("map_values(anymap) any", "An array of the values.", 1);
        FUNCTIONS
                .declareStable("unnest(anymap) record", "One row per entry, with the columns key and value.")
                .bindSetFunction(types -> {
                    DataType entryType = types.getFirst().getElementType();
                    return new BoxedSetFunction(
                            types,
                            entryType.fieldNames(),
                            entryType.children(),
                            true,
                            row -> row.getList(0).iterator());
                });
    }

    private static void declareSide(String signature, String description, int fieldIndex) {
        FUNCTIONS
                .declareStable(signature, description)
                .markInfallible()
                .deriveResultType(arguments -> DataType.ofArray(
                        arguments.getFirst().type().getElementType().getChildType(fieldIndex)))
                .bindKernel(_ -> (arguments, _) -> {
                    ListVector maps = (ListVector) arguments[0];
                    return maps.withElements(((StructVector) maps.elements()).fields()[fieldIndex]);
                });
    }

    private static Expression buildStruct(List<Expression> arguments) {
        List<String> names = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index += 2) {
            if (index + 1 == arguments.size()
                    || !(arguments.get(index) instanceof Literal(String name, DataType _))
                    || name.isEmpty()) {
                throw new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "argument " + (index + 1)
                                + " of named_struct must be a constant field name, followed by a value");
            }
            names.add(name);
            values.add(arguments.get(index + 1));
        }
        return new Call("$row", List.copyOf(values), DataType.ofStruct(names, CallSite.getTypes(values)));
    }

    /** The keys are compared as the operator = compares them. */
    private static Expression buildLookup(Expression map, Expression key) {
        DataType mapKeyType = map.type().getKeyType();
        DataType keyType = CommonTypes.findComparisonType(new Expression.Column(0, "key", mapKeyType), key);
        if (keyType == null) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH, "the key of a " + map.type() + " cannot have type " + key.type());
        }
        Expression searchedKey = Coercions.coerceExpression(key, keyType, CoercionContext.IMPLICIT);
        if (keyType.kind() == TypeKind.CHAR) {
            keyType = DataType.TEXT;
            searchedKey = Coercions.coerceExpression(searchedKey, keyType, CoercionContext.IMPLICIT);
        }
        DataType valueType = map.type().getValueType();
        Expression searchedMap = CastRules.isRelabeling(mapKeyType, keyType)
                ? map
                : Coercions.coerceExpression(map, DataType.ofMap(keyType, valueType), CoercionContext.IMPLICIT);
        return new Call("$map_value", List.of(searchedMap, searchedKey), valueType);
    }

    private static DataType getElementType(Expression array) {
        if (array.type().kind() != TypeKind.ARRAY) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH, "the arguments of map must be arrays, not type " + array.type());
        }
        return array.type().getElementType();
    }

    private static ListVector zipArrays(FlatVector[] arguments, int rowCount) {
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        ListVector keys = compactLists(arguments[0].withNulls(nulls), rowCount);
        ListVector values = compactLists(arguments[1].withNulls(nulls), rowCount);
        if (!Arrays.equals(keys.lengths(), 0, rowCount, values.lengths(), 0, rowCount)) {
            throw new NyalaException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR, "the keys and the values of a map differ in number");
        }
        return createMaps(keys.withElements(new StructVector(
                new FlatVector[] {keys.elements(), values.elements()},
                null,
                keys.elements().size())));
    }

    private static ListVector compactLists(FlatVector lists, int rowCount) {
        EvaluationBudget.addCopiedRows(lists, RowRanges.getSequence(rowCount), rowCount);
        return ((ListVector) lists).compactElements(rowCount);
    }

    /** @param entryLists compact lists of pairs */
    private static ListVector createMaps(ListVector entryLists) {
        FlatVector keys = ((StructVector) entryLists.elements()).getField(0);
        for (int index = 0; index < keys.size(); index++) {
            if (keys.isNull(index)) {
                throw new NyalaException(SqlState.NULL_VALUE_NOT_ALLOWED, "the key of a map cannot be NULL");
            }
        }
        return entryLists;
    }
}
