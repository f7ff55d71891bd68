package io.nyala.plan.rollup;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.type.PhysicalType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Computes expressions of a rollup's source columns from its keys. */
public final class KeyTranslator {
    private final Map<Expression, Integer> indexesByKey = new HashMap<>();
    private final Map<TimeBucket, Integer> indexesByBucket = new LinkedHashMap<>();
    private final IntFunction<Column> keyColumns;
    private final EvaluationContext context;

    /** @param keyColumns returns the column of the key with an index, and is called for the keys that are used */
    public KeyTranslator(RollupDefinition definition, IntFunction<Column> keyColumns, EvaluationContext context) {
        this.keyColumns = keyColumns;
        this.context = context;
        for (int index = 0; index < definition.keys().size(); index++) {
            Expression key = definition.keys().get(index);
            if (isValidInZone(definition, key, context.zone())) {
                indexesByKey.put(key, index);
                TimeBucket bucket = TimeBucket.findBucket(key);
                if (bucket != null) {
                    indexesByBucket.put(bucket, index);
                }
            }
        }
    }

    /** Whether expression has the same values in zone as in that of definition. */
    public static boolean isValidInZone(RollupDefinition definition, Expression expression, ZoneId zone) {
        return !RollupDefinition.dependsOnZone(expression)
                || definition.zone().equals(zone)
                || (definition.zone().getRules().equals(zone.getRules()) && !canPrintZoneName(expression));
    }

    /** Zones with equal rules, such as UTC and GMT, still differ in their abbreviations. */
    private static boolean canPrintZoneName(Expression expression) {
        return (expression.type().getPhysicalType() == PhysicalType.BYTES && RollupDefinition.dependsOnZone(expression))
                || expression.getChildren().stream().anyMatch(KeyTranslator::canPrintZoneName);
    }

    /**
     * Returns expression without source columns, or null if the keys do not determine it. If its type has no exact equality, the
     * value of the result is equal but not always identical.
     */
    public @Nullable Expression translateExpression(Expression expression) {
        return translateExpression(expression, true);
    }

    private @Nullable Expression translateExpression(Expression expression, boolean acceptsEqualValue) {
        Integer keyIndex = indexesByKey.get(expression);
        if (keyIndex != null && (acceptsEqualValue || expression.type().hasExactEquality())) {
            return keyColumns.apply(keyIndex);
        } else if (expression instanceof Column column) {
            return RollupDefinition.isSourceColumn(column) ? null : column;
        }
        for (Map.Entry<TimeBucket, Integer> entry : indexesByBucket.entrySet()) {
            if (entry.getKey().determinesValue(expression, context)) {
                return entry.getKey().replaceOperand(expression, keyColumns.apply(entry.getValue()));
            }
        }
        boolean ignoresRepresentation = expression instanceof Expression.Condition
                || (expression instanceof Expression.Cast
                        && expression.type().kind().isInteger());
        List<Expression> children = new ArrayList<>();
        for (Expression child : expression.getChildren()) {
            Expression translated = translateExpression(child, ignoresRepresentation);
            if (translated == null) {
                return null;
            }
            children.add(translated);
        }
        return expression.withChildren(children);
    }
}
