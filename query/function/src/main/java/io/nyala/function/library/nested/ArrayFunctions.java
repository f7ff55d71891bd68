package io.nyala.function.library.nested;

import static io.nyala.common.SqlState.ARRAY_SUBSCRIPT_ERROR;
import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.NULL_VALUE_NOT_ALLOWED;

import io.nyala.common.NyalaException;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.Vectors;
import io.nyala.function.kernel.ArrayKernels;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.NestedKernels;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowFunction;
import io.nyala.function.library.text.TextFunctions;
import io.nyala.function.registry.Declaration;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.ValueText;
import io.nyala.function.type.Padding;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Arrays, which have one dimension and start at index 1, and records. */
public final class ArrayFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareSyntax();
        declareMeasures();
        declareEditing();
        declareSearches();
        declareExpansion();
    }

    private ArrayFunctions() {}

    private static void declareSyntax() {
        FUNCTIONS
                .declareStable("$array(T...) T[]", "ARRAY[elements].")
                .markInternal()
                .markInfallible()
                .acceptNulls()
                .bindKernel(site -> (arguments, rowCount) ->
                        NestedKernels.buildArrays(site.resultType().getElementType(), arguments, rowCount));
        FUNCTIONS
                .declareStable("$row(any...?) record", "ROW(fields).")
                .markClockIndependent()
                .markInternal()
                .markInfallible()
                .acceptNulls()
                .deriveResultType(fields -> DataType.ofRecord(CallSite.getTypes(fields)))
                .bindKernel(_ -> NestedKernels::buildStructs);
        FUNCTIONS
                .declareStable("$field(any, int4) any", "(record).field, also for each struct in an array or a map.")
                .markClockIndependent()
                .markInternal()
                .markInfallible()
                .bindKernel(site -> (arguments, _) -> NestedKernels.selectField(
                        arguments[0], site.getType(0), (int) Vectors.getLongs(arguments[1])[0]));
        FUNCTIONS
                .declareStable("$subscript(T[], int4) T", "array[index].")
                .markClockIndependent()
                .markInternal()
                .markInfallible()
                .bindKernel(site ->
                        (arguments, rowCount) -> NestedKernels.selectElements(site.resultType(), arguments, rowCount));
        FUNCTIONS
                .declareStable("$slice(T[], int4, int4) T[]", "array[lower:upper].")
                .markInternal()
                .markInfallible()
                .bindKernel(_ -> ArrayKernels::sliceArrays);
        FUNCTIONS
                .declareStable("$any(any, T[], text, bool) bool", "value operator ANY (array).")
                .markInternal()
                .acceptNulls()
                .bindKernel(QuantifiedKernel::new);
        FUNCTIONS
                .declareStable(
                        "$aggregate_elements(T[], text) any",
                        "(SELECT aggregate(element) FROM unnest(array) AS element).")
                .markInternal()
                .acceptNulls()
                .bindKernel(ElementAggregateKernel::new);
    }

    private static void declareMeasures() {
        FUNCTIONS
                .declareStable("cardinality(T[]) int4", "The number of elements.")
                .markInfallible()
                .bindKernel(_ -> NestedKernels::countElements);
        FUNCTIONS
                .declareStable(
                        "array_length array_upper(T[], int4) int4",
                        "The number of elements in dimension 1, or NULL if there are none.")
                .markInfallible()
                .evaluateRows(row -> hasDimension(row) ? row.getElementCount(0) : null);
        FUNCTIONS
                .declareStable("array_lower(T[], int4) int4", "1 for dimension 1, or NULL for an empty array.")
                .markInfallible()
                .evaluateRows(row -> hasDimension(row) ? 1 : null);
        FUNCTIONS
                .declareStable("array_ndims(T[]) int4", "1, or NULL for an empty array.")
                .markInfallible()
                .evaluateRows(row -> hasDimension(row) ? 1 : null);
        FUNCTIONS
                .declareStable("array_dims(T[]) text", "The bounds as text.")
                .markInfallible()
                .evaluateRows(row -> hasDimension(row) ? "[1:" + row.getList(0).size() + "]" : null);
    }

    private static void declareEditing() {
        FUNCTIONS
                .declareStable(
                        "array_fill(T, int4[]) T[]",
                        "An array of one value, with the length that the second argument holds.")
                .acceptNulls()
                .evaluateRows(ArrayFunctions::fillArray);
        FUNCTIONS
                .declareStable("array_cat ||(T[], T[]) T[]", "Concatenation. NULL counts as an empty array.")
                .acceptNulls()
                .bindKernel(site -> (arguments, rowCount) -> ArrayKernels.concatenateArrays(
                        site.resultType().getElementType(), arguments[0], arguments[1], rowCount));
        FUNCTIONS
                .declareStable("array_append ||(T[], T) T[]", "Appends an element.")
                .acceptNulls()
                .bindKernel(site -> (arguments, rowCount) -> ArrayKernels.concatenateArrays(
                        site.resultType().getElementType(),
                        arguments[0],
                        ArrayKernels.wrapElements(arguments[1], rowCount),
                        rowCount));
        FUNCTIONS
                .declareStable("array_prepend ||(T, T[]) T[]", "Prepends an element.")
                .acceptNulls()
                .bindKernel(site -> (arguments, rowCount) -> ArrayKernels.concatenateArrays(
                        site.resultType().getElementType(),
                        ArrayKernels.wrapElements(arguments[0], rowCount),
                        arguments[1],
                        rowCount));
        FUNCTIONS
                .declareStable("array_remove(T[], T) T[]", "Removes the elements that are not distinct from the value.")
                .acceptNulls()
                .markComparing()
                .bindKernel(site ->
                        (arguments, rowCount) -> ArrayKernels.removeElements(site.getType(1), arguments, rowCount));
        declareOnArray(
                        "array_replace(T[], T, T) T[]",
                        "Replaces the elements that are not distinct from the second argument by the third.",
                        row -> row.getList(0).stream()
                                .map(element -> isSearchedValue(element, row) ? row.findValue(2) : element)
                                .toList())
                .markComparing();
        FUNCTIONS
                .declareStable("trim_array(T[], int4) T[]", "Removes the last n elements.")
                .evaluateRows(row -> {
                    List<?> elements = row.getList(0);
                    if (row.getInt(1) < 0 || row.getInt(1) > elements.size()) {
                        throw new NyalaException(
                                ARRAY_SUBSCRIPT_ERROR,
                                "number of elements to trim must be between 0 and " + elements.size());
                    }
                    return new ArrayList<>(elements.subList(0, elements.size() - row.getInt(1)));
                });
        declareOnArray(
                "array_to_string(T[], text, text?) text",
                "Joins the elements with a delimiter. NULL elements are omitted, or shown as the third argument.",
                row -> {
                    DataType elementType = row.getType(0).getElementType();
                    Stream<String> texts = row.getList(0).stream()
                            .map(element -> element == null
                                    ? (String) row.findValue(2)
                                    : ValueText.formatValue(elementType, element, row.getContext()));
                    return row.findValue(1) == null
                            ? null
                            : TextFunctions.joinTexts(row.getString(1), texts.filter(Objects::nonNull));
                });
    }

    private static void declareSearches() {
        FUNCTIONS
                .declareStable(
                        "width_bucket(T, T[]) int4", "The number of ascending thresholds that are at most the value.")
                .markComparing()
                .evaluateRows(ArrayFunctions::findBucket);
        FUNCTIONS
                .declareStable("@>(T[], T[]) bool", "Whether the first array contains every element of the second.")
                .markComparing()
                .evaluateRows(row -> row.getList(1).stream().allMatch(createMemberTest(row.getList(0))));
        FUNCTIONS
                .declareStable("<@(T[], T[]) bool", "Whether the second array contains every element of the first.")
                .markComparing()
                .evaluateRows(row -> row.getList(0).stream().allMatch(createMemberTest(row.getList(1))));
        FUNCTIONS
                .declareStable("&&(T[], T[]) bool", "Whether the arrays have an element in common.")
                .markComparing()
                .evaluateRows(row -> row.getList(0).stream().anyMatch(createMemberTest(row.getList(1))));
        FUNCTIONS
                .declareStable(
                        "array_position(T[], T, int4?) int4",
                        "The first index of the value, optionally from an index, or NULL.")
                .acceptNulls()
                .markComparing()
                .bindKernel(site ->
                        (arguments, rowCount) -> ArrayKernels.findPositions(site.getType(1), arguments, rowCount));
        declareOnArray(
                        "array_positions(T[], T) int4[]",
                        "All indexes of the value.",
                        row -> findPositions(row).toList())
                .markComparing();
    }

    private static void declareExpansion() {
        FUNCTIONS
                .declareStable("unnest(T[]) T", "One row per element.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "unnest",
                        types -> types.getFirst().getElementType(),
                        row -> row.getList(0).iterator()));
        FUNCTIONS
                .declareStable(
                        "generate_subscripts(T[], int4, bool?) int4",
                        "The indexes of dimension 1, optionally in reverse order.")
                .bindSetFunction(BoxedSetFunction.createFactory("generate_subscripts", _ -> DataType.INTEGER, row -> {
                    int count = hasDimension(row) ? row.getElementCount(0) : 0;
                    boolean isReversed = row.getCount() > 2 && row.getBoolean(2);
                    return LongStream.range(0, count)
                            .map(index -> isReversed ? count - index : index + 1)
                            .iterator();
                }));
        FUNCTIONS
                .declareStable(
                        "_pg_expandarray(T[]) record", "One row per element, with the element as x and its index as n.")
                .bindSetFunction(types -> new BoxedSetFunction(
                        types,
                        List.of("x", "n"),
                        List.of(types.getFirst().getElementType(), DataType.INTEGER),
                        true,
                        row -> {
                            List<?> elements = row.getList(0);
                            return IntStream.range(0, elements.size())
                                    .mapToObj(index -> Arrays.asList(elements.get(index), index + 1L))
                                    .iterator();
                        }));
    }

    /** Declares a function that is NULL if its first argument is, and accepts NULL in the others. */
    private static Declaration declareOnArray(String signature, String description, RowFunction function) {
        Declaration declaration =
                FUNCTIONS.declareStable(signature, description).acceptNulls();
        declaration.evaluateRows(row -> row.findValue(0) == null ? null : function.evaluateRow(row));
        return declaration;
    }

    private static List<@Nullable Object> fillArray(Row row) {
        if (!(row.findValue(1) instanceof List<?> lengths) || lengths.stream().anyMatch(Objects::isNull)) {
            throw new NyalaException(NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null");
        }
        if (lengths.size() > 1) {
            throw new NyalaException(FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
        }
        long length = lengths.isEmpty() ? 0 : (Long) lengths.getFirst();
        return new ArrayList<>(Collections.nCopies(
                ValueLimits.checkArrayLength(length < 0 ? Long.MAX_VALUE : length), row.findValue(0)));
    }

    private static int findBucket(Row row) {
        List<?> thresholds = row.getList(1);
        if (thresholds.stream().anyMatch(Objects::isNull)) {
            throw new NyalaException(NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
        }
        int low = 0;
        for (int high = thresholds.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (Values.compareValues(row.getValue(0), thresholds.get(middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static boolean hasDimension(Row row) {
        return row.getInt(1, 1) == 1 && row.getElementCount(0) > 0;
    }

    /** Whether element is not distinct from the second argument. */
    private static boolean isSearchedValue(@Nullable Object element, Row row) {
        DataType type = row.getType(1);
        return Values.compareValues(Padding.removePadding(element, type), Padding.removePadding(row.findValue(1), type))
                == 0;
    }

    private static Stream<Long> findPositions(Row row) {
        List<?> elements = row.getList(0);
        return IntStream.range(0, elements.size())
                .filter(index -> isSearchedValue(elements.get(index), row))
                .mapToObj(index -> index + 1L);
    }

    private static Predicate<Object> createMemberTest(List<?> elements) {
        Set<Object> members = new TreeSet<>(Values::compareValues);
        members.addAll(elements);
        return element -> element != null && members.contains(element);
    }
}
