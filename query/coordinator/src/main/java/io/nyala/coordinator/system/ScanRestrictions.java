package io.nyala.coordinator.system;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode;
import io.nyala.vector.DataType;
import io.nyala.vector.TypeKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values to which a scan's filter restricts columns by = or IN. A table may use them to skip rows early. */
final class ScanRestrictions {
    private final Map<String, Set<Object>> valuesByColumnName = new HashMap<>();

    ScanRestrictions(PlanNode.VirtualScan scan) {
        for (Expression conjunct : Expressions.splitConjuncts(scan.filterHint())) {
            switch (conjunct) {
                case Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
                when operator == ComparisonOperator.EQUAL -> {
                    addRestriction(scan, left, List.of(right));
                    addRestriction(scan, right, List.of(left));
                }
                case Expression.InList inList -> addRestriction(scan, inList.operand(), inList.candidates());
                default -> {}
            }
        }
    }

    /** Returns false only if no row with this value in a column of type name or text passes the filter. */
    boolean allowsValue(String columnName, String value) {
        return !valuesByColumnName.containsKey(columnName)
                || valuesByColumnName.get(columnName).contains(value);
    }

    boolean allowsOid(String columnName, long value) {
        return !valuesByColumnName.containsKey(columnName)
                || valuesByColumnName.get(columnName).contains(value);
    }

    private void addRestriction(PlanNode.VirtualScan scan, Expression operand, List<Expression> candidates) {
        Expression column = operand instanceof Expression.Cast cast && keepsValue(cast) ? cast.operand() : operand;
        int outputIndex =
                column instanceof Expression.Column output ? scan.outputs().indexOf(output) : -1;
        if (outputIndex >= 0 && candidates.stream().allMatch(Expression.Literal.class::isInstance)) {
            Set<Object> values = new HashSet<>();
            candidates.forEach(candidate -> values.add(((Expression.Literal) candidate).value()));
            valuesByColumnName.put(
                    scan.table().getColumnNames().get(scan.columnIndexes().get(outputIndex)), values);
        }
    }

    private static boolean keepsValue(Expression.Cast cast) {
        return switch (cast.operand().type().kind()) {
            case NAME -> cast.type().equals(DataType.TEXT);
            case OID -> cast.type().kind() == TypeKind.BIGINT || cast.type().kind() == TypeKind.REGCLASS;
            default -> false;
        };
    }
}
