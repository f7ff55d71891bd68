package io.nyala.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.nyala.function.aggregate.RankSelector;
import io.nyala.function.column.Vectors;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.Batch;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the loops that only long batches reach with the results of single rows. */
class LongBatchTest {
    private static final EvaluationContext CONTEXT =
            new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
    private static final int ROW_COUNT = 400;
    private static final int GROUP_COUNT = 3;

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({
        "count, false, 1",
        "sum, false, 1",
        "avg, false, 1",
        "min, false, 1",
        "max, false, 1",
        "bit_and, false, 1",
        "sum, true, 1",
        "avg, true, 1",
        "min, true, 1",
        "max, true, 1",
        "var_pop, true, 1",
        "corr, true, 2",
        "regr_count, true, 2"
    })
    void aggregatesLikeSingleRows(String name, boolean isDouble, int argumentCount) {
        AggregateFunction function = FunctionRegistry.getAggregate(
                name, Collections.nCopies(argumentCount, isDouble ? DataType.DOUBLE : DataType.BIGINT));
        for (int trial = 0; trial < 60; trial++) {
            Accumulator actual = function.createAccumulator(CONTEXT);
            Accumulator expected = function.createAccumulator(CONTEXT);
            for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
                Vector[] arguments = new Vector[argumentCount];
                Arrays.setAll(arguments, _ -> createNumbers(isDouble));
                int[] groupIds = random.ints(ROW_COUNT, 0, GROUP_COUNT).toArray();
                if (random.nextInt(4) > 0) {
                    Arrays.fill(groupIds, 0, ROW_COUNT - random.nextInt(5) / 4, groupIds[0]);
                }
                actual.addRows(groupIds, GROUP_COUNT, arguments, ROW_COUNT);
                for (int row = 0; row < ROW_COUNT; row++) {
                    Vector[] values =
                            new Batch(arguments, ROW_COUNT).sliceRows(row, 1).columns();
                    if (Arrays.stream(values).noneMatch(value -> value.isNull(0))) {
                        expected.addRows(new int[] {groupIds[row]}, GROUP_COUNT, values, 1);
                    }
                }
            }
            for (int group = 0; group < GROUP_COUNT; group++) {
                Object actualValue = actual.getResults(group, 1).getValue(function.getResultType(), 0);
                Object expectedValue = expected.getResults(group, 1).getValue(function.getResultType(), 0);
                if (expectedValue instanceof Double number) {
                    assertThat((Double) actualValue).isCloseTo(number, within(1e-9 * (1 + Math.abs(number))));
                } else {
                    assertThat(actualValue).isEqualTo(expectedValue);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"count", "sum", "avg", "min", "max", "bit_or"})
    void aggregatesRepeatedValuesLikeTheirRows(String name) {
        AggregateFunction function = FunctionRegistry.getAggregate(name, List.of(DataType.BIGINT));
        for (int trial = 0; trial < 60; trial++) {
            Vector values = createNumbers(false);
            int[] ids = random.ints(1 + random.nextInt(2000), 0, 1 + random.nextInt(ROW_COUNT))
                    .toArray();
            int[] counts = new int[ROW_COUNT];
            Arrays.stream(ids).forEach(id -> counts[id]++);
            Accumulator actual = function.createAccumulator(CONTEXT);
            Accumulator expected = function.createAccumulator(CONTEXT);
            assertThat(actual.tryAddRepeatedValues(values.toFlat(), counts)).isTrue();
            expected.addRows(null, 1, new Vector[] {values.gatherRows(ids, ids.length)}, ids.length);
            assertThat(actual.getResults(0, 1).getValue(function.getResultType(), 0))
                    .isEqualTo(expected.getResults(0, 1).getValue(function.getResultType(), 0));
        }
    }

    @Test
    void searchesAdjacentTextsLikeSingleRows() {
        Column column = new Column(1, "value", DataType.TEXT);
        for (int trial = 0; trial < 300; trial++) {
            String alphabet =
                    List.of("ab", "abcdefgh", "abcdefgh".repeat(20) + "é").get(trial % 3);
            VectorBuilder texts = VectorBuilder.create(DataType.TEXT, 0);
            for (int row = 0; row < 100; row++) {
                texts.appendValue(random.nextInt(300) == 0 ? null : createText(alphabet, random.nextInt(40)));
            }
            Batch batch = new Batch(new Vector[] {texts.build()}, texts.size());
            String pattern =
                    "%" + createText(alphabet, 1 + random.nextInt(4)) + "%" + createText("a_%", random.nextInt(3));
            for (Expression expression : List.of(
                    FunctionRegistry.resolveCall("length", List.of(column)),
                    FunctionRegistry.resolveOperator("~~", List.of(column, new Literal(pattern, DataType.TEXT))))) {
                Evaluator evaluator = ExpressionCompiler.compileExpression(expression, List.of(column), CONTEXT);
                assertThat(Vectors.listValues(evaluator.evaluateBatch(batch), expression.type()))
                        .isEqualTo(IntStream.range(0, batch.rowCount())
                                .mapToObj(row -> evaluator
                                        .evaluateBatch(batch.sliceRows(row, 1))
                                        .getValue(expression.type(), 0))
                                .toList());
            }
        }
    }

    @Test
    void selectsRanksLikeSorting() {
        for (int trial = 0; trial < 200; trial++) {
            int minShift = random.nextInt(Long.SIZE);
            long[] values = random.longs(1 + random.nextInt(20_000))
                    .map(value -> value >> random.nextInt(minShift, Long.SIZE))
                    .toArray();
            long[] sortedValues = Arrays.stream(values).sorted().toArray();
            RankSelector selector = new RankSelector(values);
            for (int rank : random.ints(7, 0, values.length).toArray()) {
                assertThat(selector.selectValue(rank)).isEqualTo(sortedValues[rank]);
            }
        }
    }

    /** NULL rows hold values that would change any result. */
    private Vector createNumbers(boolean isDouble) {
        double nullFraction = random.nextInt(3) / 2.0;
        boolean[] nulls = new boolean[ROW_COUNT];
        double[] doubles = new double[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            nulls[row] = random.nextDouble() < nullFraction;
            doubles[row] = nulls[row] ? Double.NaN : random.nextGaussian(20, 30);
        }
        boolean[] mask = nullFraction == 0 ? null : nulls;
        return isDouble
                ? new DoubleVector(doubles, mask, ROW_COUNT)
                : new LongVector(random.longs(ROW_COUNT).toArray(), mask, ROW_COUNT);
    }

    private String createText(String alphabet, int length) {
        return new String(
                random.ints(length, 0, alphabet.length()).map(alphabet::charAt).toArray(), 0, length);
    }
}
