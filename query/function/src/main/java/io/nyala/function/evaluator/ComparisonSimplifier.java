package io.nyala.function.evaluator;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationContext;
import io.nyala.function.cast.ValueCasts;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.type.CastRules;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a cast from the operand of a comparison with literals to the literals, where the result is the same for every
 * value. The operand is then compared in its own type, and a scan can test it against statistics.
 */
public final class ComparisonSimplifier {
    private final EvaluationContext context;

    public ComparisonSimplifier(EvaluationContext context) {
        this.context = context;
    }

    /** Also moves a literal to the right side. */
    public Expression simplifyComparison(Comparison comparison) {
        if (comparison.left() instanceof Literal && !(comparison.right() instanceof Literal)) {
            return simplifyComparison(new Comparison(
                    comparison.operator().swapOperands(),
                    /* left= */ comparison.right(),
                    /* right= */ comparison.left()));
        }
        if (!(comparison.left() instanceof Cast cast && comparison.right() instanceof Literal literal)) {
            return comparison;
        }
        Neighbor neighbor = findNeighbor(cast, literal);
        if (neighbor == null) {
            return comparison;
        }
        ComparisonOperator operator = neighbor.order() == 0
                ? comparison.operator()
                : switch (comparison.operator()) {
                    case LESS, LESS_OR_EQUAL ->
                        neighbor.order() < 0 ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.LESS;
                    case GREATER, GREATER_OR_EQUAL ->
                        neighbor.order() < 0 ? ComparisonOperator.GREATER : ComparisonOperator.GREATER_OR_EQUAL;
                    default -> null;
                };
        return operator == null
                ? comparison
                : simplifyComparison(new Comparison(operator, cast.operand(), neighbor.literal()));
    }

    public Expression simplifyInList(InList inList) {
        if (!(inList.operand() instanceof Cast cast)) {
            return inList;
        }
        List<Expression> candidates = new ArrayList<>();
        for (Expression candidate : inList.candidates()) {
            Neighbor neighbor = candidate instanceof Literal literal ? findNeighbor(cast, literal) : null;
            if (neighbor == null || neighbor.order() != 0) {
                return inList;
            }
            candidates.add(neighbor.literal());
        }
        return simplifyInList(new InList(cast.operand(), candidates));
    }

    /**
     * A value of a cast's source type with no other value between it and a literal of the target type.
     *
     * @param order the sign of the comparison of the value with that literal
     */
    private record Neighbor(Literal literal, int order) {}

    private @Nullable Neighbor findNeighbor(Cast cast, Literal literal) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        Object value = literal.value();
        if (source.kind().isCharacter() && CastRules.isRelabeling(source, target)) {
            boolean hasPadding = source.kind() == TypeKind.CHAR && value instanceof String text && text.endsWith(" ");
            return hasPadding ? null : new Neighbor(new Literal(value, DataType.of(source.kind())), 0);
        }
        if (value == null || !isStrictlyIncreasing(source, target)) {
            return null;
        }
        try {
            Object sourceValue = ValueCasts.castValue(value, target, source, false, context);
            int order = Values.compareValues(ValueCasts.castValue(sourceValue, source, target, false, context), value);
            return new Neighbor(new Literal(sourceValue, source), order);
        } catch (NyalaException _) {
            return null; // The literal is outside the range of source.
        }
    }

    private boolean isStrictlyIncreasing(DataType source, DataType target) {
        if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMPTZ) {
            return !TimeZone.of(context.zone()).hasSkippedDay();
        }
        if (source.kind() == TypeKind.TIMESTAMP && target.kind() == TypeKind.TIMESTAMPTZ) {
            return context.zone().getRules().isFixedOffset();
        }
        return (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP)
                || CastRules.isLossless(source, target);
    }
}
