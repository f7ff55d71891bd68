package io.nyala.plan.rollup;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A key that truncates the timestamp operand to unit. It determines coarser units, and comparisons with the start of a bucket. */
public record TimeBucket(Expression key, Expression operand, String unit) {
    /** Each divides all later ones. Weeks consist of days, and divide nothing. */
    private static final List<String> NESTED_UNITS =
            List.of("second", "minute", "hour", "day", "month", "quarter", "year");

    private static final Map<String, String> UNITS_BY_FIELD =
            Map.of("dow", "day", "isodow", "day", "doy", "day", "isoyear", "week");
    private static final Duration TRANSITION_DISTANCE = Duration.ofHours(26);

    public static @Nullable TimeBucket findBucket(Expression key) {
        TimeBucket bucket = switch (key) {
            case Cast cast when cast.type().equals(DataType.DATE) -> new TimeBucket(key, cast.operand(), "day");
            case Call call when call.name().equals("date_trunc") -> findCallBucket(call);
            default -> null;
        };
        return bucket != null
                        && Set.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)
                                .contains(bucket.operand.type().kind())
                ? bucket
                : null;
    }

    /** Like findBucket, and for a field such as extract(hour FROM t) returns the buckets of that field's unit. */
    public static @Nullable TimeBucket findGranularity(Expression expression) {
        return expression instanceof Call call
                        && (call.name().equals("extract") || call.name().equals("date_part"))
                ? findCallBucket(call)
                : findBucket(expression);
    }

    public double estimateMicros() {
        ChronoUnit chronoUnit =
                unit.equals("quarter") ? ChronoUnit.MONTHS : ChronoUnit.valueOf(unit.toUpperCase(Locale.ROOT) + "S");
        return (unit.equals("quarter") ? 3e6 : 1e6)
                * (double) chronoUnit.getDuration().toSeconds();
    }

    /** Whether a change of the zone's offset within a bucket can give its start another local date than its rows. */
    public boolean isShortAndZoned() {
        return isZoned() && dividesUnit("hour");
    }

    /** Whether expression has the same value for a row as for the start of its bucket. */
    boolean determinesValue(Expression expression, EvaluationContext context) {
        if (expression instanceof Comparison(ComparisonOperator operator, Expression left, Literal bound)) {
            return (operator == ComparisonOperator.GREATER_OR_EQUAL || operator == ComparisonOperator.LESS)
                    && left.equals(operand)
                    && isBucketStart(bound, context);
        }
        TimeBucket granularity = findGranularity(expression);
        return granularity != null
                && granularity.operand.equals(operand)
                && dividesUnit(granularity.unit)
                // Unlike the other fields, that of seconds includes the fraction of its unit.
                && (!granularity.unit.equals("second") || findBucket(expression) != null)
                && (!isShortAndZoned() || context.zone().getRules().isFixedOffset());
    }

    /** Returns expression with the start of the bucket in keyColumn in place of operand. */
    Expression replaceOperand(Expression expression, Column keyColumn) {
        return substituteOperand(
                expression,
                keyColumn.type().equals(operand.type()) ? keyColumn : new Cast(keyColumn, operand.type(), false));
    }

    private static @Nullable TimeBucket findCallBucket(Call call) {
        if (call.arguments().size() != 2
                || !(call.arguments().getFirst() instanceof Literal(String field, DataType _))) {
            return null;
        }
        String name = field.toLowerCase(Locale.ROOT);
        String unit = UNITS_BY_FIELD.getOrDefault(name, name);
        return NESTED_UNITS.contains(unit) || unit.equals("week")
                ? new TimeBucket(call, call.arguments().getLast(), unit)
                : null;
    }

    private Expression substituteOperand(Expression expression, Expression replacement) {
        return expression.withChildren(expression.getChildren().stream()
                .map(child -> child.equals(operand) ? replacement : child)
                .toList());
    }

    private boolean isZoned() {
        return operand.type().kind() == TypeKind.TIMESTAMPTZ;
    }

    private boolean dividesUnit(String otherUnit) {
        return unit.equals(otherUnit)
                || (!unit.equals("week")
                        && NESTED_UNITS.indexOf(unit)
                                <= NESTED_UNITS.indexOf(otherUnit.equals("week") ? "day" : otherUnit));
    }

    private boolean isBucketStart(Literal bound, EvaluationContext context) {
        if (!(bound.value() instanceof Long micros) || (isZoned() && isAffectedByTransition(micros, context.zone()))) {
            return false;
        }
        try {
            return micros.equals(ConstantFolder.evaluateConstant(
                    new Cast(substituteOperand(key, bound), operand.type(), false), context));
        } catch (NyalaException _) {
            return false; // The start of its bucket is out of range.
        }
    }

    /** Whether truncation may not be monotonic at micros. For days and longer units, that needs a transition across its local time. */
    private boolean isAffectedByTransition(long micros, ZoneId zone) {
        Instant instant = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
        ZoneOffsetTransition transition = zone.getRules().nextTransition(instant.minus(TRANSITION_DISTANCE));
        if (transition == null || transition.getInstant().isAfter(instant.plus(TRANSITION_DISTANCE))) {
            return false;
        }
        LocalDateTime localTime = LocalDateTime.ofInstant(instant, zone);
        return isShortAndZoned()
                || Integer.signum(localTime.compareTo(transition.getDateTimeBefore()))
                        != Integer.signum(localTime.compareTo(transition.getDateTimeAfter()));
    }
}
