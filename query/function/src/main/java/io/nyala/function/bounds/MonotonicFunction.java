package io.nyala.function.bounds;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.Evaluator;
import io.nyala.function.datetime.DateField;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.datetime.Timestamps;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.number.Decimals;
import io.nyala.vector.Batch;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cast or call with one variable argument, whose results for a range of that argument lie between those for the ends of
 * the range. It is strict, and never returns NULL for a value.
 *
 * <p>A function of local time is monotonic only while the zone's offset is constant. No two offsets differ by MARGIN_DAYS,
 * so arguments that far apart still keep their order, and an end near a transition is moved outward by that much.
 */
final class MonotonicFunction {
    private static final int MARGIN_DAYS = 2;

    private final Expression argument;
    private final Column parameter;
    private final Expression body;
    private final ZoneRules zoneRules;
    private final EvaluationContext context;
    private @Nullable Evaluator evaluator;

    private MonotonicFunction(Expression expression, int argumentIndex, ZoneId zone, EvaluationContext context) {
        List<Expression> children = new ArrayList<>(expression.getChildren());
        argument = children.get(argumentIndex);
        parameter = new Column(0, "bound", argument.type());
        children.set(argumentIndex, parameter);
        body = expression.withChildren(children);
        zoneRules = zone.getRules();
        this.context = context;
    }

    /** Returns null unless expression is known to be monotonic. */
    static @Nullable MonotonicFunction findFunction(Expression expression, EvaluationContext context) {
        List<Expression> children = expression.getChildren();
        int[] variableIndexes = IntStream.range(0, children.size())
                .filter(index -> !(children.get(index) instanceof Literal literal && literal.value() != null))
                .toArray();
        if (variableIndexes.length != 1) {
            return null;
        }
        int index = variableIndexes[0];
        DataType source = children.get(index).type();
        boolean isMonotonic = switch (expression) {
            case Cast cast ->
                (isNumber(source) && isNumber(cast.type())) || (isPointInTime(source) && isPointInTime(cast.type()));
            case Call call ->
                isNumber(source)
                        ? isMonotonicInNumber(call, index)
                        : isPointInTime(source) && isMonotonicInTime(call, index);
            default -> false;
        };
        ZoneId zone = isMonotonic ? findZone(expression, source, context) : null;
        return zone == null ? null : new MonotonicFunction(expression, index, zone, context);
    }

    Expression getArgument() {
        return argument;
    }

    ValueBounds mapBounds(ValueBounds bounds) {
        if (!bounds.mayHaveValue()) {
            return bounds;
        } else if (bounds.minimum() == null || bounds.maximum() == null) {
            return ValueBounds.UNKNOWN;
        }
        try {
            VectorBuilder ends = VectorBuilder.create(argument.type(), 2);
            ends.appendValue(avoidTransition(bounds.minimum(), -1));
            ends.appendValue(avoidTransition(bounds.maximum(), 1));
            evaluator = evaluator == null
                    ? ExpressionCompiler.compileExpression(body, List.of(parameter), context)
                    : evaluator;
            Vector results = evaluator.evaluateBatch(new Batch(new Vector[] {ends.build()}, 2));
            Object first = results.getValue(body.type(), 0);
            Object last = results.getValue(body.type(), 1);
            boolean isAscending = Values.compareValues(first, last) <= 0;
            return new ValueBounds(isAscending ? first : last, isAscending ? last : first, bounds.mayHaveNull(), true);
        } catch (NyalaException | DateTimeException _) {
            // An end is outside the function's domain. The rows decide whether that is an error.
            return ValueBounds.UNKNOWN;
        }
    }

    private Object avoidTransition(Object bound, int direction) {
        if (zoneRules.isFixedOffset()) {
            return bound;
        }
        long unitsPerDay = argument.type().kind() == TypeKind.DATE ? 1 : Timestamps.MICROS_PER_DAY;
        long day = Math.floorDiv((Long) bound, unitsPerDay);
        // One further day on each side covers a bound in local time.
        ZoneOffsetTransition transition =
                zoneRules.nextTransition(Instant.EPOCH.plus(day - MARGIN_DAYS - 1, ChronoUnit.DAYS));
        boolean isNear = transition != null
                && transition.getInstant().isBefore(Instant.EPOCH.plus(day + MARGIN_DAYS + 2, ChronoUnit.DAYS));
        return isNear ? (Object) ((Long) bound + unitsPerDay * MARGIN_DAYS * direction) : bound;
    }

    private static boolean isMonotonicInNumber(Call call, int index) {
        return switch (call.name()) {
            case "+", "-", "*" ->
                call.arguments().stream().allMatch(operand -> Decimals.isFixedPoint(operand.type()))
                        && Decimals.isFixedPoint(call.type());
            case "/" -> index == 0 && call.type().kind().isInteger();
            case "floor", "ceil", "ceiling", "round", "trunc", "to_timestamp" -> index == 0;
            default -> false;
        };
    }

    private static boolean isMonotonicInTime(Call call, int index) {
        return switch (call.name()) {
            case "date_trunc", "date_bin", "timezone" -> index == 1;
            case "$round_seconds" -> true;
            case "extract" ->
                call.arguments().getFirst() instanceof Literal(String name, DataType _)
                        && (DateField.findField(name) == DateField.YEAR
                                || DateField.findField(name) == DateField.EPOCH);
            case "+", "-" ->
                isPointInTime(call.type())
                        && isConstantShift((Literal) call.arguments().get(1 - index), call.type());
            default -> false;
        };
    }

    /** Months are not: January 30 at noon and January 31 at midnight change their order when a month is added. */
    private static boolean isConstantShift(Literal shift, DataType resultType) {
        return !(shift.value() instanceof Interval interval)
                || (interval.months() == 0 && (interval.days() == 0 || resultType.kind() != TypeKind.TIMESTAMPTZ));
    }

    /** Returns the zone whose transitions may break the order, or null if the expression names an unknown one. */
    private static @Nullable ZoneId findZone(Expression expression, DataType source, EvaluationContext context) {
        List<Expression> arguments = expression.getChildren();
        String name = expression instanceof Call call ? call.name() : "";
        int zoneIndex = name.equals("timezone") ? 0 : name.equals("date_trunc") && arguments.size() == 3 ? 2 : -1;
        if (zoneIndex >= 0 && arguments.get(zoneIndex) instanceof Literal(String zoneName, DataType _)) {
            TimeZone zone = ZoneNames.findZone(zoneName.toLowerCase(Locale.ROOT));
            // An abbreviation such as MSK follows its zone only in some periods.
            return zone != null && zone.equals(TimeZone.of(zone.getId())) ? zone.getId() : null;
        }
        boolean usesSessionZone = isPointInTime(source)
                && (name.isEmpty() || name.equals("date_trunc") || name.equals("extract"))
                && (source.kind() == TypeKind.TIMESTAMPTZ || expression.type().kind() == TypeKind.TIMESTAMPTZ);
        return usesSessionZone ? context.zone() : ZoneOffset.UTC;
    }

    private static boolean isNumber(DataType type) {
        return type.kind().isInteger() || type.kind().isFloatingPoint() || type.kind() == TypeKind.NUMERIC;
    }

    private static boolean isPointInTime(DataType type) {
        return type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    }
}
