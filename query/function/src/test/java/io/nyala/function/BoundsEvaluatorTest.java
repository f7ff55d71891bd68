package io.nyala.function;

import static io.nyala.function.TestExpressions.buildCall;
import static io.nyala.function.TestExpressions.buildOperator;
import static io.nyala.function.TestExpressions.createString;
import static io.nyala.function.TestExpressions.parseLiteral;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.bounds.BoundsEvaluator.Outcome;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.Batch;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the decisions of BoundsEvaluator with the evaluation of the rows. Times cluster around the transitions of
 * zones that fall back across midnight, skip days or shift by half an hour. -Dnyala.bounds.cases sets the size.
 */
class BoundsEvaluatorTest {
    private static final int CASE_COUNT = Integer.getInteger("nyala.bounds.cases", 12_000);
    private static final int ROW_COUNT = 6;
    private static final long MICROS_PER_MINUTE = 60_000_000;
    private static final List<String> ZONES = List.of(
            "UTC",
            "Europe/Berlin",
            "America/St_Johns",
            "America/Sao_Paulo",
            "America/Havana",
            "Pacific/Apia",
            "Pacific/Kwajalein",
            "America/Juneau",
            "Australia/Lord_Howe");
    private static final List<DataType> NUMBER_TYPES = List.of(
            DataType.SMALLINT,
            DataType.BIGINT,
            DataType.ofNumeric(7, 2),
            DataType.ofNumeric(30, 1),
            DataType.REAL,
            DataType.DOUBLE);
    private static final List<DataType> TIME_TYPES = List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);
    private static final List<DataType> TEXT_TYPES = List.of(DataType.TEXT, DataType.ofLength(TypeKind.VARCHAR, 9));

    private final Random random = new Random(Long.getLong("nyala.bounds.seed", 1));
    private EvaluationContext context = TestExpressions.CONTEXT;
    private long centerMicros;
    private Column column = new Column(1, "value", DataType.INTEGER);
    private List<Object> values = List.of();

    static Stream<List<DataType>> listTypeFamilies() {
        return Stream.of(NUMBER_TYPES, TIME_TYPES, TEXT_TYPES);
    }

    @ParameterizedTest
    @MethodSource("listTypeFamilies")
    void decisionsAgreeWithTheRows(List<DataType> types) {
        Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);
        for (int index = 0; index < CASE_COUNT; index++) {
            drawRows(drawElement(types));
            Expression condition;
            List<Object> results;
            try {
                condition = drawCondition(2);
                results = evaluateRows(condition);
            } catch (NyalaException _) {
                continue; // An undefined operator, or an overflow.
            }
            Outcome outcome = new BoundsEvaluator(condition, List.of(column), context)
                    .evaluateCondition(new ValueBounds[] {drawBounds()});
            outcomeCounts.merge(outcome, 1, Integer::sum);
            if (outcome != Outcome.UNKNOWN) {
                assertThat(results.stream().filter(Boolean.TRUE::equals).count())
                        .as("%s in %s on %s", condition, context.zone(), values)
                        .isEqualTo(outcome == Outcome.NO_ROW ? 0 : values.size());
            }
        }
        assertThat(outcomeCounts)
                .hasSize(3)
                .allSatisfy((_, count) -> assertThat(count).isGreaterThan(CASE_COUNT / 30));
    }

    @Test
    void localDateIsPrunedAcrossDaylightSavingTime() {
        Column at = new Column(1, "at", DataType.TIMESTAMPTZ);
        ValueBounds[] march = {
            ValueBounds.ofRange(
                    parseLiteral("2026-03-01 00:00", at.type()).value(),
                    parseLiteral("2026-03-31 23:59", at.type()).value(),
                    false)
        };

        assertThat(Stream.of("2026-02-28", "2026-03-01", "2026-03-31", "2026-04-01")
                        .map(day ->
                                buildOperator(new Cast(at, DataType.DATE, true), "=", parseLiteral(day, DataType.DATE)))
                        .map(condition ->
                                new BoundsEvaluator(condition, List.of(at), context).evaluateCondition(march)))
                .containsExactly(Outcome.NO_ROW, Outcome.UNKNOWN, Outcome.UNKNOWN, Outcome.NO_ROW);
    }

    private void drawRows(DataType type) {
        ZoneId zone = ZoneId.of(drawElement(ZONES));
        context = new EvaluationContext(zone, 0, 0, SessionFunctions.UNAVAILABLE);
        List<ZoneOffsetTransition> transitions = ZoneId.of(random.nextInt(4) == 0 ? drawElement(ZONES) : zone.getId())
                .getRules()
                .getTransitions();
        centerMicros = transitions.isEmpty()
                ? 30 * 1440 * MICROS_PER_MINUTE
                : drawElement(transitions).toEpochSecond() * 1_000_000;
        column = new Column(1, "value", type);
        int nullRate = drawElement(List.of(0, 0, 0, 3, 10));
        int spread = drawElement(List.of(2, 10, 100, 2000, 20_000));
        values = Stream.generate(() -> random.nextInt(10) < nullRate ? null : drawValue(type, spread))
                .limit(1 + random.nextInt(ROW_COUNT))
                .toList();
    }

    private Object drawValue(DataType type, int spread) {
        long number = random.nextInt(-spread, spread);
        return switch (type.kind()) {
            case NUMERIC -> BigDecimal.valueOf(number, type.scale());
            case REAL, DOUBLE ->
                random.nextInt(8) > 0
                        ? number / 4.0
                        : drawElement(List.of(Double.NaN, -0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY));
            case DATE -> Math.floorDiv(centerMicros + number * MICROS_PER_MINUTE, 1440 * MICROS_PER_MINUTE);
            case TIMESTAMP ->
                centerMicros
                        + (number
                                        + context.zone()
                                                        .getRules()
                                                        .getOffset(Instant.ofEpochSecond(centerMicros / 1_000_000))
                                                        .getTotalSeconds()
                                                / 60)
                                * MICROS_PER_MINUTE;
            case TIMESTAMPTZ -> centerMicros + number * MICROS_PER_MINUTE;
            case TEXT, VARCHAR ->
                Stream.generate(() -> drawElement(List.of("a", "b", "%", "_", "\\", "\uFFFD", "\uD83D\uDE00")))
                        .limit(random.nextInt(4))
                        .collect(Collectors.joining());
            default -> number;
        };
    }

    /** Sometimes one end is unknown, as for floats in Parquet. */
    private ValueBounds drawBounds() {
        List<Object> sorted = values.stream()
                .filter(Objects::nonNull)
                .sorted(Values::compareValues)
                .toList();
        if (sorted.isEmpty()) {
            return ValueBounds.ONLY_NULL;
        }
        ValueBounds exact = ValueBounds.ofRange(sorted.getFirst(), sorted.getLast(), sorted.size() < values.size());
        return new ValueBounds(
                random.nextInt(15) == 0 ? null : exact.minimum(),
                random.nextInt(15) == 0 ? null : exact.maximum(),
                exact.mayHaveNull(),
                true);
    }

    private Expression drawCondition(int depth) {
        Expression operand = drawOperand(random.nextInt(4));
        return switch (random.nextInt(depth == 0 ? 3 : 0, 12)) {
            case 0 -> new And(List.of(drawCondition(depth - 1), drawCondition(depth - 1)));
            case 1 -> new Or(List.of(drawCondition(depth - 1), drawCondition(depth - 1)));
            case 2 -> new Not(drawCondition(depth - 1));
            case 3 -> new IsNull(operand);
            case 4 -> new InList(operand, List.of(drawResult(operand), drawResult(operand)));
            case 5, 6 ->
                operand.type().kind().isCharacter()
                        ? buildOperator(
                                operand,
                                drawElement(List.of("~~", "!~~", "^@")),
                                createString(drawValue(DataType.TEXT, 1) + "%".repeat(random.nextInt(2))))
                        : new Comparison(ComparisonOperator.LESS, drawResult(operand), operand);
            default -> new Comparison(drawElement(List.of(ComparisonOperator.values())), operand, drawResult(operand));
        };
    }

    /** The result for some row is the most likely one to be pruned wrongly. */
    private Literal drawResult(Expression operand) {
        List<Object> rows = values;
        values = random.nextInt(3) == 0 ? List.of(drawValue(column.type(), 3000)) : rows;
        try {
            return new Literal(drawElement(evaluateRows(operand)), operand.type());
        } finally {
            values = rows;
        }
    }

    /** Includes functions that are not monotonic. */
    private Expression drawOperand(int depth) {
        if (depth == 0) {
            return column;
        }
        Expression operand = drawOperand(depth - 1);
        if (operand.type().kind().isCharacter()) {
            return new Cast(operand, drawElement(List.of(DataType.TEXT, DataType.ofLength(TypeKind.VARCHAR, 1))), true);
        }
        return TIME_TYPES.contains(operand.type()) ? drawTimeFunction(operand) : drawNumberFunction(operand);
    }

    private Expression drawNumberFunction(Expression operand) {
        Literal constant = TestExpressions.createNumber(drawElement(List.of("0", "3", "-7", "0.5", "-1.25", "1000")));
        String symbol = drawElement(List.of("+", "-", "*", "/", "%"));
        return ConstantFolder.foldConstants(
                switch (random.nextInt(7)) {
                    case 0, 1 -> new Cast(operand, drawElement(NUMBER_TYPES), true);
                    case 2 -> buildOperator(operand, symbol, constant);
                    case 3 -> buildOperator(constant, symbol, operand);
                    case 4 -> FunctionRegistry.resolveOperator("-", List.of(operand));
                    case 5 ->
                        buildCall(
                                drawElement(List.of("round", "trunc")),
                                operand,
                                TestExpressions.createNumber(random.nextInt(-1, 2)));
                    default ->
                        buildCall(
                                drawElement(List.of("floor", "ceil", "round", "trunc", "abs", "to_timestamp")),
                                operand);
                },
                context);
    }

    private Expression drawTimeFunction(Expression operand) {
        Literal unit = createString(drawElement(List.of("minute", "hour", "day", "week", "month", "year")));
        Literal zone = createString(random.nextBoolean() ? context.zone().getId() : drawElement(ZONES));
        Literal interval = parseLiteral(
                drawElement(List.of("90 minutes", "1 day", "7 days 1 hour", "1 month")), DataType.INTERVAL);
        return ConstantFolder.foldConstants(
                switch (random.nextInt(9)) {
                    case 0, 1 -> new Cast(operand, drawElement(TIME_TYPES), true);
                    case 2 -> buildCall("date_trunc", unit, operand);
                    case 3 -> buildCall("date_trunc", unit, operand, zone);
                    case 4 -> buildCall("timezone", zone, operand);
                    case 5 ->
                        buildCall("extract", createString(drawElement(List.of("year", "epoch", "hour"))), operand);
                    case 6 -> buildCall("date_bin", interval, operand, createString("2001-01-01"));
                    case 7 -> buildOperator(operand, drawElement(List.of("+", "-")), interval);
                    default ->
                        buildOperator(
                                operand,
                                drawElement(List.of("+", "-")),
                                operand.type().equals(DataType.DATE) ? TestExpressions.createNumber(3) : interval);
                },
                context);
    }

    private List<Object> evaluateRows(Expression expression) {
        Vector results = ExpressionCompiler.compileExpression(expression, List.of(column), context)
                .evaluateBatch(
                        new Batch(new Vector[] {TestExpressions.buildVector(column.type(), values)}, values.size()));
        return IntStream.range(0, values.size())
                .mapToObj(row -> results.getValue(expression.type(), row))
                .toList();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
