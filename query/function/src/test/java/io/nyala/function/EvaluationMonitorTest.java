package io.nyala.function;

import static io.nyala.function.TestExpressions.assertFails;
import static io.nyala.function.TestExpressions.buildCall;
import static io.nyala.function.TestExpressions.buildVector;
import static io.nyala.function.TestExpressions.createNumber;
import static io.nyala.function.TestExpressions.createString;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EvaluationMonitorTest {
    private static final Column TEXT = new Column(0, "text", DataType.TEXT);

    private final CountingMonitor monitor = new CountingMonitor();

    @Test
    void resultStaysReservedUntilTheNextBatch() {
        Evaluator evaluator = compileExpression(buildCall("repeat", TEXT, createNumber(10_000_000)));
        evaluator.evaluateBatch(buildBatch("a"));
        assertThat(monitor.reservedBytes).isBetween(6_000_000L, 12_000_000L);
        evaluator.evaluateBatch(buildBatch(""));
        assertThat(monitor.reservedBytes).isZero();
    }

    @Test
    void intermediateValuesAreReleased() {
        compileExpression(buildCall("length", buildCall("repeat", TEXT, createNumber(10_000_000))))
                .evaluateBatch(buildBatch("a"));
        assertThat(monitor.peakBytes).isGreaterThan(6_000_000L);
        assertThat(monitor.reservedBytes).isZero();
    }

    @ParameterizedTest
    @CsvSource({"regexp_like, a*b", "strpos, ab", "ltrim, a", "string_to_array, b"})
    void longValueIsCancellable(String name, String argument) {
        Expression call = buildCall(name, TEXT, createString(argument));
        monitor.maxCheckCount = 0;
        assertFails(
                () -> compileExpression(call).evaluateBatch(buildBatch("a".repeat(100_000))), SqlState.QUERY_CANCELED);
    }

    @Test
    void castOfALongTextIsCancellable() {
        monitor.maxCheckCount = 0;
        assertFails(
                () -> compileExpression(TypeCoercion.buildExplicitCast(TEXT, DataType.INTEGER))
                        .evaluateBatch(buildBatch(" ".repeat(100_000) + "1")),
                SqlState.QUERY_CANCELED);
    }

    /** The matcher checks for cancellation once per fixed number of bytes that it reads, so the checks count its work. */
    @ParameterizedTest
    @ValueSource(strings = {"a|a*b", "(a|a*b)*", "(a*)*b", "(a|aa)+$", "(.*)(.*)(.*)x?", "(?=(a+)+b)a|a"})
    void regularExpressionTakesLinearTime(String pattern) {
        Evaluator evaluator = compileExpression(
                buildCall("regexp_replace", TEXT, createString(pattern), createString("\\1"), createString("g")));
        evaluator.evaluateBatch(buildBatch("a".repeat(5_000)));
        long shortCheckCount = monitor.checkCount;
        evaluator.evaluateBatch(buildBatch("a".repeat(50_000)));
        assertThat(monitor.checkCount - shortCheckCount).isBetween(shortCheckCount, 12 * shortCheckCount);
    }

    /** The automaton of this pattern has 2^20 states, so its table is replaced many times. */
    @Test
    void regularExpressionWithManyStatesMatches() {
        Random random = new Random(1);
        String text =
                random.ints(60_000, 'a', 'c').mapToObj(Character::toString).collect(Collectors.joining());
        int end = text.lastIndexOf('a', text.length() - 20) + 20;
        assertThat(compileExpression(buildCall("substring", TEXT, createString("[ab]*a[ab]{19}")))
                        .evaluateBatch(buildBatch(text))
                        .getValue(DataType.TEXT, 0))
                .isEqualTo(text.substring(0, end));
    }

    @Test
    void largeConstantIsNotFolded() {
        Expression call = buildCall("repeat", createString("a"), createNumber(1_000_000));
        assertThat(TestExpressions.foldConstants(call)).isEqualTo(call);
    }

    private Evaluator compileExpression(Expression expression) {
        return ExpressionCompiler.compileExpression(
                expression, List.of(TEXT), TestExpressions.CONTEXT.withMonitor(monitor));
    }

    private static Batch buildBatch(String text) {
        return new Batch(new Vector[] {buildVector(DataType.TEXT, List.of(text))}, 1);
    }

    private static final class CountingMonitor implements EvaluationMonitor {
        long reservedBytes;
        long peakBytes;
        long checkCount;
        long maxCheckCount = Long.MAX_VALUE;

        @Override
        public void resizeReservation(long oldBytes, long newBytes) {
            reservedBytes += newBytes - oldBytes;
            peakBytes = Math.max(peakBytes, reservedBytes);
        }

        @Override
        public void checkCancellation() {
            if (++checkCount > maxCheckCount) {
                throw new NyalaException(SqlState.QUERY_CANCELED, "cancelled");
            }
        }
    }
}
