package io.nyala.optimizer.partition;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Or;
import io.nyala.metadata.Manifest;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.vector.Values;
import java.util.Map;

/** Tests a condition on partition key columns against the key ranges of a manifest, without decoding its entries. */
final class KeyRangeFilter {
    private final Map<Column, Integer> keyIndexes;

    KeyRangeFilter(Map<Column, Integer> keyIndexes) {
        this.keyIndexes = keyIndexes;
    }

    /** Returns false only if no file of manifest satisfies condition. */
    boolean mayMatch(Expression condition, Manifest manifest) {
        return switch (condition) {
            case And and -> and.operands().stream().allMatch(operand -> mayMatch(operand, manifest));
            case Or or -> or.operands().stream().anyMatch(operand -> mayMatch(operand, manifest));
            case InList inList ->
                inList.candidates().stream()
                        .anyMatch(candidate ->
                                mayMatch(Predicates.createEquality(inList.operand(), candidate), manifest));
            case IsNull(Column column) -> manifest.hasNullKey(requireNonNull(keyIndexes.get(column)));
            default -> {
                Predicates.ColumnBound bound = Predicates.findColumnBound(condition);
                yield bound == null || overlapsRange(bound, manifest);
            }
        };
    }

    private boolean overlapsRange(Predicates.ColumnBound bound, Manifest manifest) {
        if (bound.operator() == ComparisonOperator.DISTINCT) {
            return true;
        }
        int keyIndex = requireNonNull(keyIndexes.get(bound.column()));
        Object minimum = manifest.getKeyMinimum(keyIndex);
        if (minimum == null) {
            return false;
        }
        int minimumOrder = Values.compareValues(minimum, bound.value());
        int maximumOrder = Values.compareValues(manifest.getKeyMaximum(keyIndex), bound.value());
        return switch (bound.operator()) {
            case EQUAL, NOT_DISTINCT -> minimumOrder <= 0 && maximumOrder >= 0;
            case LESS -> minimumOrder < 0;
            case LESS_OR_EQUAL -> minimumOrder <= 0;
            case GREATER -> maximumOrder > 0;
            case GREATER_OR_EQUAL -> maximumOrder >= 0;
            case NOT_EQUAL, DISTINCT -> minimumOrder != 0 || maximumOrder != 0;
        };
    }
}
