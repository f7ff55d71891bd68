package io.nyala.optimizer.estimate;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Estimates the size of joins. Both the join enumeration and the estimation of plan trees use it. */
public final class JoinCardinality {
    /** A column whose domain covers this share of its table's rows counts as a key of that table. */
    private static final double KEY_SHARE = 0.8;

    private static final double MIN_ANTI_SELECTIVITY = 0.1;

    private record KeyPair(ColumnEstimate left, ColumnEstimate right) {}

    private JoinCardinality() {}

    /**
     * @param isRightColumn tells the columns of the right input from those of the left
     * @param columns the columns of both inputs
     */
    public static double estimateRowCount(
            JoinKind kind,
            double leftRowCount,
            double rightRowCount,
            List<Expression> conjuncts,
            Predicate<Column> isRightColumn,
            ColumnEstimates columns) {
        List<KeyPair> pairs = new ArrayList<>();
        List<Expression> rightKeys = new ArrayList<>();
        double residualSelectivity = 1;
        for (Expression conjunct : conjuncts) {
            Comparison equality = Predicates.orientEquality(conjunct, isRightColumn);
            if (equality == null) {
                residualSelectivity *= FilterSelectivity.estimateCondition(conjunct, columns);
            } else {
                pairs.add(new KeyPair(
                        columns.estimateExpression(equality.left()), columns.estimateExpression(equality.right())));
                rightKeys.add(equality.right());
            }
        }
        double keySelectivity = estimateKeys(pairs);
        double innerRowCount = leftRowCount * rightRowCount * keySelectivity * residualSelectivity;
        double matchedShare = Math.min(
                Math.min(1, columns.estimateGroupCount(rightKeys, rightRowCount) * keySelectivity),
                innerRowCount / leftRowCount);
        return switch (kind) {
            case INNER -> innerRowCount;
            case LEFT -> Math.max(leftRowCount, innerRowCount);
            case FULL -> Math.max(innerRowCount, Math.max(leftRowCount, rightRowCount));
            case SEMI -> leftRowCount * matchedShare;
            case ANTI -> leftRowCount * Math.max(MIN_ANTI_SELECTIVITY, 1 - matchedShare);
            case SINGLE, MARK, ASOF -> leftRowCount;
            case RIGHT, RIGHT_SEMI, RIGHT_ANTI, RIGHT_MARK ->
                throw new IllegalArgumentException("swap the inputs of a " + kind + " join first");
        };
    }

    /** Keys from one table are rarely independent, so each such group is estimated as one composite key. */
    private static double estimateKeys(List<KeyPair> pairs) {
        double selectivity = 1;
        List<KeyPair> remaining = new ArrayList<>(pairs);
        while (!remaining.isEmpty()) {
            KeyPair first = remaining.getFirst();
            List<KeyPair> sameLeft = Plans.filterList(remaining, pair -> pair.left.source() == first.left.source());
            List<KeyPair> sameRight = Plans.filterList(remaining, pair -> pair.right.source() == first.right.source());
            List<KeyPair> group = sameLeft.size() > sameRight.size() ? sameLeft : sameRight;
            remaining.removeIf(pair -> group.stream().anyMatch(member -> member == pair));
            double product = 1;
            double largest = 1;
            for (KeyPair pair : group) {
                double valueCount = estimateValueCount(pair.left, pair.right);
                product *= valueCount;
                largest = Math.max(largest, valueCount);
            }
            double leftRowCount = first.left.source().totalRowCount;
            double rightRowCount = first.right.source().totalRowCount;
            double limit = group == sameLeft ? leftRowCount : rightRowCount;
            if (sameLeft.size() == sameRight.size()) {
                // Either table could hold the primary key; the geometric mean bounds the error of both cases.
                limit = Math.sqrt(leftRowCount * rightRowCount);
            } else if (largest >= KEY_SHARE * limit) {
                limit = product;
            }
            selectivity /= Math.max(largest, Math.min(product, limit));
        }
        return selectivity;
    }

    /**
     * Returns n such that one pair of rows in n matches. Values outside the other side's range, such as the unused
     * centuries of a calendar table, are assumed to be what that side's filter removes first.
     */
    private static double estimateValueCount(ColumnEstimate left, ColumnEstimate right) {
        if (left.isMeasured() != right.isMeasured()) {
            // The other size is only an upper bound, such as the length of a VALUES list.
            return (left.isMeasured() ? left : right).domainSize();
        } else if (!left.isMeasured()) {
            return Math.min(left.domainSize(), right.domainSize());
        }
        return Math.max(estimateComparableCount(left, right), estimateComparableCount(right, left));
    }

    private static double estimateComparableCount(ColumnEstimate column, ColumnEstimate other) {
        double overlapShare = 1;
        if (column.maximum() > column.minimum() && other.hasRange()) {
            double overlap = Math.min(column.maximum(), other.maximum()) - Math.max(column.minimum(), other.minimum());
            overlapShare = Math.max(0, overlap) / (column.maximum() - column.minimum());
        }
        return Math.max(
                column.domainSize() * overlapShare, Math.min(column.domainSize(), column.source().filteredRowCount));
    }
}
