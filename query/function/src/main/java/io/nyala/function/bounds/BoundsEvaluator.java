package io.nyala.function.bounds;

import com.google.protobuf.ByteString;
import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.type.CastRules;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the bounds of its columns for which rows a condition is true. Manifests, files, row groups and pages are
 * all pruned by it. A decision may hide an error that evaluating a row would raise. Confined to one thread.
 */
public final class BoundsEvaluator {
    public enum Outcome {
        NO_ROW,
        UNKNOWN,
        EVERY_ROW
    }

    /** The bits of a set of truth values. */
    private static final int TRUE = 1;

    private static final int FALSE = 2;
    private static final int NULL = 4;
    private static final int ANY = TRUE | FALSE | NULL;

    /** Returns a superset of the truth values of the rows. */
    private interface TruthNode {
        int evaluateTruth(ValueBounds[] columnBounds);
    }

    private interface BoundsNode {
        ValueBounds evaluateBounds(ValueBounds[] columnBounds);
    }

    private final List<Column> columns;
    private final EvaluationContext context;
    private final BitSet usedColumns = new BitSet();
    private final TruthNode root;
    private final int[] usedColumnIndexes;

    public BoundsEvaluator(Expression condition, List<Column> columns, EvaluationContext context) {
        this.columns = columns;
        this.context = context;
        root = compileCondition(condition);
        usedColumnIndexes = usedColumns.stream().toArray();
    }

    /** Returns the indexes of the columns whose bounds can affect the outcome. The caller must not modify it. */
    public int[] getUsedColumnIndexes() {
        return usedColumnIndexes;
    }

    /** @param columnBounds by column index; only the entries at getUsedColumnIndexes are read */
    public Outcome evaluateCondition(ValueBounds[] columnBounds) {
        int truth = root.evaluateTruth(columnBounds);
        return (truth & TRUE) == 0 ? Outcome.NO_ROW : truth == TRUE ? Outcome.EVERY_ROW : Outcome.UNKNOWN;
    }

    private TruthNode compileCondition(Expression condition) {
        return switch (condition) {
            case And and -> compileLogical(and.operands(), FALSE, TRUE);
            case Or or -> compileLogical(or.operands(), TRUE, FALSE);
            case Not not -> {
                TruthNode operand = compileCondition(not.operand());
                yield bounds -> {
                    int truth = operand.evaluateTruth(bounds);
                    return createTruth((truth & FALSE) != 0, (truth & TRUE) != 0, (truth & NULL) != 0);
                };
            }
            case IsNull isNull ->
                compileTest(
                        isNull.operand(), bounds -> createTruth(bounds.mayHaveNull(), bounds.mayHaveValue(), false));
            case InList inList -> compileInList(inList);
            case Comparison comparison ->
                compileComparison(comparison.operator(), comparison.left(), comparison.right());
            case Call call -> compilePrefixTest(call);
            default -> compileComparison(ComparisonOperator.EQUAL, condition, Literal.TRUE);
        };
    }

    private TruthNode compileLogical(List<Expression> operands, int decisiveValue, int neutralValue) {
        TruthNode[] nodes = operands.stream().map(this::compileCondition).toArray(TruthNode[]::new);
        return bounds -> {
            int union = 0;
            int intersection = ANY;
            for (TruthNode node : nodes) {
                int truth = node.evaluateTruth(bounds);
                if (truth == decisiveValue) {
                    return decisiveValue;
                }
                union |= truth;
                intersection &= truth;
            }
            return (union & (decisiveValue | NULL)) | (intersection & neutralValue);
        };
    }

    private TruthNode compileComparison(ComparisonOperator operator, Expression left, Expression right) {
        BoundsNode leftNode = compileValue(left);
        BoundsNode rightNode = leftNode == null ? null : compileValue(right);
        return leftNode == null || rightNode == null
                ? _ -> ANY
                : bounds -> compareRanges(operator, leftNode.evaluateBounds(bounds), rightNode.evaluateBounds(bounds));
    }

    private TruthNode compileInList(InList inList) {
        if (!inList.candidates().stream().allMatch(Literal.class::isInstance)) {
            return _ -> ANY;
        }
        Object[] candidates = inList.candidates().stream()
                .map(candidate -> ((Literal) candidate).value())
                .filter(Objects::nonNull)
                .map(ValueBounds::convertToBound)
                .sorted(Values::compareValues)
                .toArray();
        int mismatch = candidates.length < inList.candidates().size() ? NULL : FALSE;
        return compileValueTest(inList.operand(), bounds -> {
            int index = bounds.minimum() == null
                    ? 0
                    : Arrays.binarySearch(candidates, bounds.minimum(), Values::compareValues);
            index = index < 0 ? -index - 1 : index;
            if (index == candidates.length || compareBounds(bounds.maximum(), candidates[index], 1) < 0) {
                return mismatch;
            }
            return compareBounds(bounds.minimum(), bounds.maximum(), -1) == 0 ? TRUE : TRUE | mismatch;
        });
    }

    /** LIKE and starts_with can be true only within the range of their constant prefix. */
    private TruthNode compilePrefixTest(Call call) {
        boolean isLike = call.name().equals("~~");
        if (!(isLike || call.name().equals("starts_with") || call.name().equals("^@"))
                || !(call.arguments().getLast() instanceof Literal(String pattern, DataType _))) {
            return _ -> ANY;
        }
        ByteString prefix = ByteString.copyFromUtf8(isLike ? pattern.split("[%_\\\\]", 2)[0] : pattern);
        // No UTF-8 text contains the byte 0xFF.
        ValueBounds range =
                new ValueBounds(prefix, prefix.concat(ByteString.copyFrom(new byte[] {(byte) 0xFF})), false, true);
        return prefix.isEmpty()
                ? _ -> ANY
                : compileTest(
                        call.arguments().getFirst(), bounds -> compareRanges(ComparisonOperator.EQUAL, bounds, range));
    }

    /** @param test sees only bounds that may have a value; a NULL operand gives NULL */
    private TruthNode compileValueTest(Expression operand, ToIntFunction<ValueBounds> test) {
        return compileTest(
                operand,
                bounds -> (bounds.mayHaveValue() ? test.applyAsInt(bounds) : 0) | (bounds.mayHaveNull() ? NULL : 0));
    }

    private TruthNode compileTest(Expression operand, ToIntFunction<ValueBounds> test) {
        BoundsNode node = compileValue(operand);
        return node == null ? _ -> ANY : bounds -> test.applyAsInt(node.evaluateBounds(bounds));
    }

    /** Returns null if the bounds of the columns imply nothing about value. */
    private @Nullable BoundsNode compileValue(Expression value) {
        if (value instanceof Literal literal) {
            ValueBounds constant = ValueBounds.ofValue(literal.value());
            return _ -> constant;
        } else if (value instanceof Column column) {
            int index = columns.indexOf(column);
            usedColumns.set(index);
            return bounds -> bounds[index];
        } else if (value instanceof Cast cast
                && cast.operand().type().kind().isCharacter()
                && CastRules.isRelabeling(cast.operand().type(), cast.type())) {
            return compileValue(cast.operand());
        }
        MonotonicFunction function = MonotonicFunction.findFunction(value, context);
        BoundsNode argument = function == null ? null : compileValue(function.getArgument());
        return function == null || argument == null
                ? null
                : bounds -> function.mapBounds(argument.evaluateBounds(bounds));
    }

    private static int compareRanges(ComparisonOperator operator, ValueBounds left, ValueBounds right) {
        boolean mayHaveValues = left.mayHaveValue() && right.mayHaveValue();
        int lowOrder = compareBounds(left.minimum(), right.maximum(), -1);
        int highOrder = compareBounds(left.maximum(), right.minimum(), 1);
        boolean mayBeLess = mayHaveValues && lowOrder < 0;
        boolean mayBeEqual = mayHaveValues && lowOrder <= 0 && highOrder >= 0;
        boolean mayBeGreater = mayHaveValues && highOrder > 0;
        boolean mayBeNull = left.mayHaveNull() || right.mayHaveNull();
        return switch (operator) {
            case EQUAL -> createTruth(mayBeEqual, mayBeLess || mayBeGreater, mayBeNull);
            case NOT_EQUAL -> createTruth(mayBeLess || mayBeGreater, mayBeEqual, mayBeNull);
            case LESS -> createTruth(mayBeLess, mayBeEqual || mayBeGreater, mayBeNull);
            case LESS_OR_EQUAL -> createTruth(mayBeLess || mayBeEqual, mayBeGreater, mayBeNull);
            case GREATER -> createTruth(mayBeGreater, mayBeLess || mayBeEqual, mayBeNull);
            case GREATER_OR_EQUAL -> createTruth(mayBeGreater || mayBeEqual, mayBeLess, mayBeNull);
            case DISTINCT, NOT_DISTINCT -> {
                boolean mayBeSame = mayBeEqual || (left.mayHaveNull() && right.mayHaveNull());
                boolean mayDiffer = mayBeLess
                        || mayBeGreater
                        || (left.mayHaveNull() && right.mayHaveValue())
                        || (left.mayHaveValue() && right.mayHaveNull());
                yield operator == ComparisonOperator.DISTINCT
                        ? createTruth(mayDiffer, mayBeSame, false)
                        : createTruth(mayBeSame, mayDiffer, false);
            }
        };
    }

    private static int compareBounds(@Nullable Object left, @Nullable Object right, int unknownOrder) {
        return left == null || right == null ? unknownOrder : Values.compareValues(left, right);
    }

    private static int createTruth(boolean mayBeTrue, boolean mayBeFalse, boolean mayBeNull) {
        return (mayBeTrue ? TRUE : 0) | (mayBeFalse ? FALSE : 0) | (mayBeNull ? NULL : 0);
    }
}
