package io.nyala.function;

import static io.nyala.function.TestExpressions.CONTEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that grouped accumulators whose states are merged give the result of one ungrouped accumulator per group. */
class AccumulatorTest {
    private static final int GROUP_COUNT = 5;
    private static final int ROW_COUNT = 200;

    private final Random random = new Random(1);

    static Stream<Call> listCalls() {
        List<Call> calls = new ArrayList<>();
        List<DataType> numberTypes = List.of(
                DataType.INTEGER,
                DataType.BIGINT,
                DataType.ofNumeric(12, 2),
                DataType.ofNumeric(30, 2),
                DataType.NUMERIC,
                DataType.DOUBLE);
        for (DataType type : numberTypes) {
            Column column = new Column(0, "value", type);
            Stream.of(
                            "count",
                            "sum",
                            "avg",
                            "min",
                            "max",
                            "var_pop",
                            "stddev",
                            "array_agg",
                            "any_value",
                            "approx_count_distinct")
                    .forEach(name -> calls.add(FunctionRegistry.resolveAggregate(name, List.of(column))));
            calls.add(FunctionRegistry.resolveOrderedSetAggregate(
                    "percentile_disc", List.of(new Literal(0.3, DataType.DOUBLE)), column, true));
            calls.add(FunctionRegistry.resolveOrderedSetAggregate("mode", List.of(), column, false));
        }
        Column text = new Column(0, "value", DataType.TEXT);
        Column number = new Column(0, "value", DataType.DOUBLE);
        calls.add(FunctionRegistry.resolveAggregate("max", List.of(text)));
        calls.add(FunctionRegistry.resolveAggregate("string_agg", List.of(text, text)));
        calls.add(FunctionRegistry.resolveAggregate("corr", List.of(number, number)));
        calls.add(FunctionRegistry.resolveAggregate("regr_count", List.of(number, number)));
        calls.add(FunctionRegistry.resolveAggregate(
                "approx_percentile", List.of(number, new Literal(0.5, DataType.DOUBLE))));
        Stream.of("bit_and", "bit_or", "bit_xor")
                .forEach(name -> calls.add(
                        FunctionRegistry.resolveAggregate(name, List.of(new Column(0, "value", DataType.BIGINT)))));
        return calls.stream();
    }

    @ParameterizedTest
    @MethodSource("listCalls")
    void mergedStatesGiveTheSingleStepResult(Call call) {
        AggregateFunction function = FunctionRegistry.getAggregate(call.name(), CallSite.getTypes(call.arguments()));
        Accumulator merged = function.createAccumulator(CONTEXT);
        List<Accumulator> singles = Stream.generate(() -> function.createAccumulator(CONTEXT))
                .limit(GROUP_COUNT)
                .toList();
        for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
            Batch batch = new Batch(
                    call.arguments().stream().map(this::generateVector).toArray(Vector[]::new), ROW_COUNT);
            int[] groupIds = random.ints(ROW_COUNT, 0, GROUP_COUNT - 1).toArray(); // The last group stays empty.
            Accumulator partial = function.createAccumulator(CONTEXT);
            partial.addRows(groupIds, GROUP_COUNT, batch.columns(), ROW_COUNT);
            merged.mergeStates(
                    RowRanges.getSequence(GROUP_COUNT), GROUP_COUNT, partial.getStates(0, GROUP_COUNT), GROUP_COUNT);
            for (int group = 0; group < GROUP_COUNT; group++) {
                int groupId = group;
                int[] rows = IntStream.range(0, ROW_COUNT)
                        .filter(row -> groupIds[row] == groupId)
                        .toArray();
                singles.get(group)
                        .addRows(null, 1, batch.gatherRows(rows, rows.length).columns(), rows.length);
            }
        }
        for (int group = 0; group < GROUP_COUNT; group++) {
            Object expected = singles.get(group).getResults(0, 1).getValue(call.type(), 0);
            Object actual = merged.getResults(group, 1).getValue(call.type(), 0);
            if (expected instanceof Double number) {
                assertThat((Double) actual).isCloseTo(number, within(call.name().startsWith("approx") ? 10 : 1e-9));
            } else {
                assertThat(actual).isEqualTo(expected);
            }
        }
    }

    @Test
    void sumOfBigintsExceedsSixtyFourBits() {
        List<Long> values = random.longs(1000).boxed().toList();
        BigDecimal expected = values.stream().map(BigDecimal::valueOf).reduce(BigDecimal.ZERO, BigDecimal::add);
        AggregateFunction sum = FunctionRegistry.getAggregate("sum", List.of(DataType.BIGINT));
        for (int[] groupIds : Arrays.asList(null, new int[values.size()])) {
            Accumulator accumulator = sum.createAccumulator(CONTEXT);
            accumulator.addRows(
                    groupIds, 1, new Vector[] {TestExpressions.buildVector(DataType.BIGINT, values)}, values.size());
            assertThat(accumulator.getResults(0, 1).getValue(sum.getResultType(), 0))
                    .isEqualTo(expected);
        }
    }

    @Test
    void sumBeyondThirtyEightDigitsFails() {
        DataType type = DataType.ofNumeric(38, 0);
        Accumulator accumulator =
                FunctionRegistry.getAggregate("sum", List.of(type)).createAccumulator(CONTEXT);
        accumulator.addRows(
                null,
                1,
                new Vector[] {TestExpressions.buildVector(type, List.of(new BigDecimal("9".repeat(38)), BigDecimal.ONE))
                },
                2);
        TestExpressions.assertFails(() -> accumulator.getResults(0, 1), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    }

    @Test
    void wideSumMergesStatesBeyondOneHundredTwentyEightBits() {
        DataType type = DataType.ofNumeric(38, 20);
        AggregateFunction sum = FunctionRegistry.getAggregate(WideSums.SUM, List.of(type));
        Accumulator merged = sum.createAccumulator(CONTEXT);
        BigDecimal expected = BigDecimal.ZERO;
        for (int negativePercent : new int[] {0, 100, 100, 50, 90, 0, 10, 0}) {
            List<BigDecimal> values = Stream.generate(() -> new BigDecimal(new BigInteger(126, random), type.scale()))
                    .limit(ROW_COUNT)
                    .map(value -> random.nextInt(100) < negativePercent ? value.negate() : value)
                    .toList();
            Accumulator partial = sum.createAccumulator(CONTEXT);
            partial.addRows(null, 1, new Vector[] {TestExpressions.buildVector(type, values)}, ROW_COUNT);
            merged.mergeStates(new int[] {1}, 2, partial.getStates(0, 1), 1);
            expected = values.stream().reduce(expected, BigDecimal::add);
            assertThat(merged.getResults(1, 1).getValue(DataType.NUMERIC, 0)).isEqualTo(expected);
        }
        assertThat(merged.getResults(0, 3).getValue(DataType.NUMERIC, 2)).isNull();
    }

    @Test
    void exactSumsOfEveryMagnitudeMatchBigDecimal() {
        AggregateFunction function = FunctionRegistry.getAggregate("sum", List.of(DataType.BIGINT));
        for (int bitCount = 46; bitCount < Long.SIZE; bitCount++) {
            Accumulator direct = function.createAccumulator(CONTEXT);
            Accumulator merged = function.createAccumulator(CONTEXT);
            Map<Integer, BigDecimal> expectedSums = new HashMap<>();
            for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
                // The groups get positive values, negative values, both, and only NULL.
                int[] groupIds = random.ints(3000, 0, 4).toArray();
                List<Long> values = new ArrayList<>();
                for (int group : groupIds) {
                    long value = random.nextLong() >> (Long.SIZE - 1 - bitCount);
                    value = group == 2 ? value : (1 - 2L * group) * Math.abs(value);
                    values.add(group == 3 ? null : value);
                    if (group < 3) {
                        expectedSums.merge(group, BigDecimal.valueOf(value), BigDecimal::add);
                    }
                }
                Vector[] arguments = {TestExpressions.buildVector(DataType.BIGINT, values)};
                direct.addRows(groupIds, 4, arguments, groupIds.length);
                merged.mergeStates(
                        groupIds,
                        4,
                        function.createAccumulator(CONTEXT).convertToStates(arguments, groupIds.length),
                        groupIds.length);
                for (int group = 0; group < 4 && batchIndex % 3 == 1; group++) {
                    for (Accumulator accumulator : List.of(direct, merged)) {
                        assertThat(accumulator.getResults(group, 1).getValue(function.getResultType(), 0))
                                .isEqualTo(expectedSums.get(group));
                    }
                }
            }
        }
    }

    @Test
    void floatSumOverflowFails() {
        Vector[] values = {TestExpressions.buildVector(DataType.DOUBLE, List.of(1e308, 1e308))};
        for (int[] groupIds : Arrays.asList(null, new int[2])) {
            Accumulator accumulator = FunctionRegistry.getAggregate("sum", List.of(DataType.DOUBLE))
                    .createAccumulator(CONTEXT);
            TestExpressions.assertFails(
                    () -> accumulator.addRows(groupIds, 1, values, 2), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
        }
    }

    @Test
    void approximateDistinctCountIsWithinItsError() {
        Accumulator accumulator = FunctionRegistry.getAggregate("approx_count_distinct", List.of(DataType.TEXT))
                .createAccumulator(CONTEXT);
        List<String> values = IntStream.range(0, 200_000)
                .mapToObj(index -> "customer " + index % 100_000)
                .toList();
        accumulator.addRows(null, 1, new Vector[] {TestExpressions.buildVector(DataType.TEXT, values)}, values.size());
        assertThat((Long) accumulator.getResults(0, 1).getValue(DataType.BIGINT, 0))
                .isBetween(97_500L, 102_500L);
    }

    private Vector generateVector(Expression argument) {
        DataType type = argument.type();
        if (argument instanceof Literal literal) {
            return ConstantVector.of(type, literal.value(), ROW_COUNT);
        }
        boolean isWide = type.equals(DataType.BIGINT) || type.getPhysicalType() == PhysicalType.INT128;
        return TestExpressions.buildVector(
                type,
                random.ints(ROW_COUNT, -90, 90)
                        .mapToObj(value -> value % 9 == 0
                                ? null
                                : TextFormat.parseValue(type, value + (isWide ? "00000000000000007" : ""), CONTEXT))
                        .toList());
    }
}
