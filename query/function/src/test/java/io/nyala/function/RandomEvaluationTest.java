package io.nyala.function;

import static io.nyala.function.TestExpressions.CONTEXT;
import static io.nyala.function.TestExpressions.buildOperator;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.kernel.CallSite;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the vectorized evaluator, with and without constant folding, with a row-at-a-time interpreter. Inputs have
 * every encoding, and hold failing values in NULL entries, unused dictionary entries and unselected rows.
 */
class RandomEvaluationTest {
    private static final int EXPRESSION_COUNT = Integer.getInteger("nyala.expressionCount", 3000);
    private static final int ROW_COUNT = 24;
    private static final List<DataType> TYPES = List.of(
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.ofNumeric(12, 2),
            DataType.ofNumeric(30, 4),
            DataType.DOUBLE,
            DataType.TEXT);
    private static final List<String> VALUES = List.of(
            "0 1 -1 2 7 2147483647 -2147483648",
            "0 1 -3 20000 9223372036854775807 -9223372036854775808",
            "0 1 -0.5 2.25 7 9999999999.99",
            "0 1 2.25 -922337203685477.5808 12345678901234567890.0001",
            "0 -0 1 -0.5 2.25 1e308 NaN -Infinity",
            " a ab b é abcdefghijk abcdefghijl");
    private static final List<Column> COLUMNS = IntStream.range(0, TYPES.size())
            .mapToObj(index -> new Column(index, "c" + index, TYPES.get(index)))
            .toList();
    private static final int TEXT_INDEX = TYPES.size() - 1;

    private final Random random = new Random(Long.getLong("nyala.seed", 1));

    @Test
    void resultsMatchTheInterpreter() {
        for (int count = 0; count < EXPRESSION_COUNT; count++) {
            Expression condition = generateCondition(3);
            List<Expression> expressions = List.of(condition, generateNumber(3), generateText(2), condition);
            for (UnaryOperator<Expression> rewriter :
                    List.<UnaryOperator<Expression>>of(expression -> expression, TestExpressions::foldConstants)) {
                Projection projection = ExpressionCompiler.compileProjection(
                        expressions.stream().map(rewriter).toList(), COLUMNS, CONTEXT);
                RowFilter filter = ExpressionCompiler.compileFilter(rewriter.apply(condition), COLUMNS, CONTEXT);
                List<FlatVector> dictionaries = IntStream.range(0, TYPES.size())
                        .mapToObj(index -> generateVector(index, 8))
                        .toList();
                for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
                    checkBatch(generateBatch(dictionaries), expressions, projection, filter);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"+", "-", "*"})
    void fixedScaleArithmeticIsExact(String symbol) {
        for (int count = 0; count < 5000; count++) {
            Literal left = generateDecimal();
            Literal right = generateDecimal();
            Expression call = buildOperator(left, symbol, right);
            BigDecimal leftValue = (BigDecimal) left.value();
            BigDecimal rightValue = (BigDecimal) right.value();
            BigDecimal expected = symbol.equals("*")
                    ? leftValue.multiply(rightValue)
                    : leftValue.add(symbol.equals("+") ? rightValue : rightValue.negate());
            if (call.type().isFixedNumeric() && expected.precision() > DataType.MAX_PRECISION) {
                TestExpressions.assertFails(
                        () -> ConstantFolder.evaluateConstant(call, CONTEXT), SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
            } else {
                assertThat(ConstantFolder.evaluateConstant(call, CONTEXT))
                        .as("%s", call)
                        .isEqualTo(expected);
            }
        }
    }

    private void checkBatch(Batch batch, List<Expression> expressions, Projection projection, RowFilter filter) {
        int[] rows = new int[ROW_COUNT];
        List<List<Object>> expectedRows = new ArrayList<>();
        int percentage = random.nextBoolean() ? 100 : random.nextInt(100);
        for (int row = 0; row < ROW_COUNT; row++) {
            List<Object> expectedRow = interpretRow(batch.getRow(TYPES, row), expressions);
            if (expectedRow != null && random.nextInt(100) < percentage) {
                rows[expectedRows.size()] = row;
                expectedRows.add(expectedRow);
            }
        }
        Batch result = projection.projectRows(batch, rows, expectedRows.size());
        for (int index = 0; index < expectedRows.size(); index++) {
            assertThat(result.getRow(CallSite.getTypes(expressions), index))
                    .as("%s", expressions)
                    .isEqualTo(expectedRows.get(index));
        }
        int[] expectedSelection = IntStream.range(0, expectedRows.size())
                .filter(index -> Objects.equals(expectedRows.get(index).getFirst(), true))
                .map(index -> rows[index])
                .toArray();
        int selectedCount = filter.filterRows(batch, rows, expectedRows.size(), rows);
        assertThat(Arrays.copyOf(rows, selectedCount))
                .as("%s", expressions.getFirst())
                .isEqualTo(expectedSelection);
    }

    /** Returns null if an expression fails for row. */
    private static @Nullable List<Object> interpretRow(List<Object> row, List<Expression> expressions) {
        try {
            return expressions.stream()
                    .map(new ReferenceInterpreter(row)::evaluateExpression)
                    .toList();
        } catch (NyalaException _) {
            return null;
        }
    }

    private Batch generateBatch(List<FlatVector> dictionaries) {
        Vector[] columns = new Vector[TYPES.size()];
        Arrays.setAll(columns, index -> switch (random.nextInt(5)) {
            case 0 -> new ConstantVector(generateVector(index, 1), ROW_COUNT);
            case 1, 2 ->
                new DictionaryVector(
                        dictionaries.get(index),
                        random.ints(ROW_COUNT, 0, 1 + random.nextInt(8)).toArray(),
                        ROW_COUNT);
            default -> generateVector(index, ROW_COUNT);
        });
        return new Batch(columns, ROW_COUNT);
    }

    private FlatVector generateVector(int typeIndex, int rowCount) {
        FlatVector vector = TestExpressions.buildVector(
                TYPES.get(typeIndex),
                Stream.generate(() -> generateLiteral(typeIndex).value())
                        .limit(rowCount)
                        .toList());
        boolean[] nulls = new boolean[rowCount];
        IntStream.range(0, rowCount).forEach(row -> nulls[row] = random.nextInt(4) == 0);
        return random.nextBoolean() ? vector : vector.withNulls(nulls);
    }

    private Literal generateLiteral(int typeIndex) {
        String[] values = VALUES.get(typeIndex).split(" ", -1);
        return TestExpressions.parseLiteral(values[random.nextInt(values.length)], TYPES.get(typeIndex));
    }

    private Literal generateDecimal() {
        int precision = 1 + random.nextInt(DataType.MAX_PRECISION);
        BigInteger limit = BigInteger.TEN.pow(precision).subtract(BigInteger.ONE);
        BigInteger magnitude = (random.nextBoolean()
                        ? BigInteger.TWO.pow(random.nextInt(128))
                        : new BigInteger(random.nextInt(128), random))
                .min(limit);
        DataType type = DataType.ofNumeric(precision, random.nextInt(Math.min(precision, 6) + 1));
        return new Literal(new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), type.scale()), type);
    }

    private Expression generateLeaf(int typeIndex) {
        return switch (random.nextInt(12)) {
            case 0 -> new Literal(null, TYPES.get(typeIndex));
            case 1, 2, 3, 4 -> generateLiteral(typeIndex);
            default -> COLUMNS.get(typeIndex);
        };
    }

    private Expression generateNumber(int depth) {
        return switch (depth <= 0 ? 0 : random.nextInt(6)) {
            case 0, 1 -> generateLeaf(random.nextInt(TEXT_INDEX));
            case 2 -> generateBranches(depth, this::generateNumber);
            default ->
                buildOperator(
                        generateNumber(depth - 1),
                        Character.toString("+-*/".charAt(random.nextInt(4))),
                        generateNumber(depth - 1));
        };
    }

    private Expression generateText(int depth) {
        return switch (depth <= 0 ? 0 : random.nextInt(6)) {
            case 0, 1 -> generateLeaf(TEXT_INDEX);
            case 2 -> generateBranches(depth, this::generateText);
            case 3 -> buildOperator(generateText(depth - 1), "||", generateText(depth - 1));
            case 4 -> TestExpressions.buildCall("upper", generateText(depth - 1));
            default ->
                TestExpressions.buildCall("substring", generateText(depth - 1), generateLeaf(0), generateLeaf(0));
        };
    }

    private Expression generateBranches(int depth, IntFunction<Expression> generator) {
        List<Expression> results = TypeCoercion.coerceToCommonType(
                "CASE", List.of(generator.apply(depth - 1), generator.apply(depth - 1), generator.apply(depth - 1)));
        DataType type = results.getFirst().type();
        return random.nextBoolean()
                ? new Coalesce(results, type)
                : new Case(
                        List.of(generateCondition(depth - 1), generateCondition(depth - 1)),
                        results.subList(0, 2),
                        results.getLast(),
                        type);
    }

    private Expression generateCondition(int depth) {
        Supplier<Expression> operands =
                random.nextInt(4) == 0 ? () -> generateText(depth - 2) : () -> generateNumber(depth - 2);
        ComparisonOperator operator = ComparisonOperator.values()[random.nextInt(ComparisonOperator.values().length)];
        return switch (random.nextInt(depth <= 0 ? 5 : 10)) {
            case 0, 1 -> TypeCoercion.buildComparison(operator, operands.get(), operands.get());
            case 2 ->
                TypeCoercion.buildInList(
                        operands.get(), Stream.generate(operands).limit(3).toList());
            case 3 -> new IsNull(operands.get());
            case 4 -> {
                Expression operand = generateNumber(0);
                yield new And(List.of(
                        buildOperator(operand, ">=", generateLiteral(random.nextInt(TEXT_INDEX))),
                        TypeCoercion.buildComparison(operator, operand, generateLiteral(random.nextInt(TEXT_INDEX)))));
            }
            case 5 -> new Not(generateCondition(depth - 1));
            case 6, 7 ->
                new And(Stream.generate(() -> generateCondition(depth - 1))
                        .limit(3)
                        .toList());
            default ->
                new Or(Stream.generate(() -> generateCondition(depth - 1))
                        .limit(3)
                        .toList());
        };
    }
}
