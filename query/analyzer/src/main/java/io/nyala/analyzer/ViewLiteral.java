package io.nyala.analyzer;

import static io.nyala.function.datetime.Timestamps.MICROS_PER_DAY;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_HOUR;
import static io.nyala.function.datetime.Timestamps.MICROS_PER_SECOND;
import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.scope.LiteralBinder;
import io.nyala.common.NyalaException;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.text.ValueText;
import io.nyala.vector.type.DataType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A string literal of a view or function whose value depends on the session that defined it.
 *
 * @param casts its uses that binder binds. As the operand of BETWEEN or IN it can have several types
 */
record ViewLiteral(Set<Cast> casts, LiteralBinder binder, EvaluationContext context) {
    /** The input of timestamptz accepts offsets below 16 hours. */
    private static final int MAX_OFFSET_HOURS = 15;

    /**
     * Returns a text that has the literal's value in every session.
     *
     * @param keepsLocalTime whether the text of a timestamptz must also keep its value as a timestamp and as a date
     */
    String formatValue(boolean keepsLocalTime) {
        Cast cast = Stream.of(DataType.TIMESTAMPTZ, DataType.TIMESTAMP)
                .flatMap(type ->
                        casts.stream().filter(candidate -> candidate.type().equals(type)))
                .findFirst()
                .orElse(casts.iterator().next());
        Object value = getValue(cast);
        ZoneId zone = keepsLocalTime && cast.type().equals(DataType.TIMESTAMPTZ)
                ? findOriginalZone((Long) value)
                : context.zone();
        return ValueText.formatValue(
                cast.type(),
                value,
                new EvaluationContext(
                        zone,
                        context.transactionStartMicros(),
                        context.statementStartMicros(),
                        context.sessionFunctions()));
    }

    private ZoneId findOriginalZone(long instantMicros) {
        Long localMicros = findValue(DataType.TIMESTAMP);
        Long day = findValue(DataType.DATE);
        if (localMicros != null && Math.abs(localMicros - instantMicros) < (MAX_OFFSET_HOURS + 1) * MICROS_PER_HOUR) {
            return ZoneOffset.ofTotalSeconds((int) ((localMicros - instantMicros) / MICROS_PER_SECOND));
        }
        return LongStream.rangeClosed(-MAX_OFFSET_HOURS, MAX_OFFSET_HOURS)
                .filter(hours ->
                        day != null && Math.floorDiv(instantMicros + hours * MICROS_PER_HOUR, MICROS_PER_DAY) == day)
                .<ZoneId>mapToObj(hours -> ZoneOffset.ofHours((int) hours))
                .findFirst()
                .orElse(context.zone());
    }

    /** Returns the literal's value as type, or null if it has none, or only one that the view has not recorded. */
    private @Nullable Long findValue(DataType type) {
        try {
            Expression use =
                    TypeCoercion.coerceExpression(casts.iterator().next().operand(), type, CoercionContext.IMPLICIT);
            return use instanceof Literal || casts.contains(use) ? (Long) getValue(use) : null;
        } catch (NyalaException _) {
            return null;
        }
    }

    private Object getValue(Expression use) {
        return requireNonNull(((Literal) binder.bindExpression(use)).value());
    }
}
