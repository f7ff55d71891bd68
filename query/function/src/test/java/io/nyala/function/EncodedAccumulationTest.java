package io.nyala.function;

import static io.nyala.function.TestExpressions.CONTEXT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares accumulators with boxed arithmetic, on batches with runs of groups, shared dictionaries, NULLs and extreme values. */
class EncodedAccumulationTest {
    private static final int GROUP_COUNT = 6;
    private static final List<Object> LONGS =
            Arrays.asList(null, Long.MIN_VALUE, Long.MAX_VALUE, 0L, -1L, 7L, 1L << 40);
    private static final List<Object> DOUBLES =
            Arrays.asList(null, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0, -2.5, 0.25, 1e6);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(strings = {"count", "sum", "min", "max", "percentile_disc"})
    void matchesBoxedArithmetic(String name) {
        for (int trial = 0; trial < 400; trial++) {
            DataType type = random.nextBoolean() ? DataType.BIGINT : DataType.DOUBLE;
            List<Object> candidates = type.equals(DataType.BIGINT) ? LONGS : DOUBLES;
            List<DataType> types =
                    name.equals("percentile_disc") ? List.of(type, DataType.BOOLEAN, DataType.DOUBLE) : List.of(type);
            AggregateFunction function = FunctionRegistry.getAggregate(name, types);
            Accumulator accumulator = function.createAccumulator(CONTEXT);
            List<List<Object>> groups = Stream.<List<Object>>generate(ArrayList::new)
                    .limit(GROUP_COUNT)
                    .toList();
            FlatVector dictionary = null;
            for (int batchIndex = random.nextInt(5); batchIndex >= 0; batchIndex--) {
                if (dictionary == null || random.nextInt(3) == 0) {
                    dictionary = TestExpressions.buildVector(
                                    type,
                                    random.ints(random.nextInt(1, 4), 0, candidates.size())
                                            .mapToObj(candidates::get)
                                            .toList())
                            .toFlat();
                }
                if (random.nextInt(4) == 0) {
                    Accumulator partial = function.createAccumulator(CONTEXT);
                    addBatch(partial, types, dictionary, groups);
                    accumulator.mergeStates(
                            RowRanges.getSequence(GROUP_COUNT),
                            GROUP_COUNT,
                            partial.getStates(0, GROUP_COUNT),
                            GROUP_COUNT);
                } else {
                    addBatch(accumulator, types, dictionary, groups);
                }
            }
            for (int group = 0; group < GROUP_COUNT; group++) {
                assertThat(accumulator.getResults(group, 1).getValue(function.getResultType(), 0))
                        .isEqualTo(computeResult(name, groups.get(group)));
            }
        }
    }

    private void addBatch(
            Accumulator accumulator, List<DataType> types, FlatVector dictionary, List<List<Object>> groups) {
        int rowCount = 1 + random.nextInt(random.nextBoolean() ? 8 : 3000);
        Vector encoded = new DictionaryVector(
                dictionary, random.ints(rowCount, 0, dictionary.size()).toArray(), rowCount);
        Vector values = List.of(encoded, encoded.toFlat(), new ConstantVector(dictionary, rowCount))
                .get(random.nextInt(3));
        int meanRunLength = 1 << random.nextInt(11);
        int[] groupIds = new int[rowCount];
        boolean isGrouped = random.nextInt(5) > 0;
        for (int row = 0; row < rowCount; row++) {
            if (isGrouped) {
                groupIds[row] = row == 0 || random.nextInt(meanRunLength) == 0
                        ? random.nextInt(GROUP_COUNT)
                        : groupIds[row - 1];
            }
            if (!values.isNull(row)) {
                groups.get(groupIds[row]).add(values.getValue(types.getFirst(), row));
            }
        }
        Vector[] arguments = {
            values,
            ConstantVector.of(DataType.BOOLEAN, false, rowCount),
            ConstantVector.of(DataType.DOUBLE, 0.5, rowCount)
        };
        accumulator.addRows(isGrouped ? groupIds : null, GROUP_COUNT, Arrays.copyOf(arguments, types.size()), rowCount);
    }

    private static Object computeResult(String name, List<Object> values) {
        if (name.equals("count")) {
            return (long) values.size();
        } else if (values.isEmpty()) {
            return null;
        }
        values.sort(Values::compareValues);
        return switch (name) {
            case "min" -> values.getFirst();
            case "max" -> values.getLast();
            case "percentile_disc" -> values.get((values.size() - 1) / 2);
            default ->
                values.getFirst() instanceof Double
                        ? values.stream().map(Double.class::cast).reduce(-0.0, Double::sum)
                        : values.stream()
                                .map(value -> BigDecimal.valueOf((Long) value))
                                .reduce(BigDecimal.ZERO, BigDecimal::add);
        };
    }
}
