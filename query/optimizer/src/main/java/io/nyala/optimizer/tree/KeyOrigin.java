package io.nyala.optimizer.tree;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unary;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The scan column that a key column of a subplan comes from: each value of the key on a node is NULL, or occurs in a
 * file that the node reads for scan.
 *
 * @param isNullExtended whether an outer join in between may add NULLs
 * @param isFilterable whether omitting the scanned rows with some values leaves the rows with other non-NULL keys unchanged
 */
public record KeyOrigin(TableScan scan, Column column, boolean isNullExtended, boolean isFilterable) {
    /** Bounds the search below each of a long chain of joins. */
    private static final int MAX_DEPTH = 40;

    /** Returns the origin of column, an output of root, which is the top of a fragment; or null. */
    public static @Nullable KeyOrigin findInFragment(PlanNode root, Column column) {
        return findOrigin(root, column, (_, _) -> true);
    }

    /** @param isLocalInput whether a join runs on the nodes that produce one of its inputs */
    public static @Nullable KeyOrigin findOrigin(
            PlanNode root, Column column, BiPredicate<Join, PlanNode> isLocalInput) {
        return hasRanges(column) ? new Search(isLocalInput).visitNode(root, column, 0) : null;
    }

    /** Whether the bounds of column are the longs that its vectors hold. */
    public static boolean hasRanges(Column column) {
        return switch (column.type().kind()) {
            case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> false;
        };
    }

    private static @Nullable KeyOrigin addOperator(
            @Nullable KeyOrigin origin, boolean addsNulls, boolean isFilterable) {
        return origin == null
                ? null
                : new KeyOrigin(
                        origin.scan,
                        origin.column,
                        origin.isNullExtended || addsNulls,
                        origin.isFilterable && isFilterable);
    }

    private record Search(BiPredicate<Join, PlanNode> isLocalInput) {
        @Nullable
        KeyOrigin visitNode(PlanNode node, Column column, int depth) {
            if (depth > MAX_DEPTH || !node.getOutputColumns().contains(column)) {
                return null;
            }
            return switch (node) {
                case TableScan scan when !scan.isReplicated() -> new KeyOrigin(scan, column, false, true);
                case Project project
                when project.expressions().get(project.outputs().indexOf(column)) instanceof Column inputColumn ->
                    visitNode(project.input(), inputColumn, depth + 1);
                case Aggregate aggregate
                when aggregate.keys().contains(column) -> visitNode(aggregate.input(), column, depth + 1);
                case PlanNode.SecurityBarrier barrier when barrier.hidesRows() -> null;
                // The same barrier in a fragment. The choice of a route must not depend on the bounds of hidden rows.
                case PlanNode.Filter filter when filter.condition().equals(Literal.TRUE) -> null;
                case PlanNode.Filter _, PlanNode.Unnest _, PlanNode.SecurityBarrier _ ->
                    visitNode(((Unary) node).input(), column, depth + 1);
                case PlanNode.Window _, PlanNode.RankFilter _ ->
                    addOperator(visitNode(((Unary) node).input(), column, depth + 1), false, false);
                case Join join -> visitJoin(join, column, depth + 1);
                default -> null;
            };
        }

        private @Nullable KeyOrigin visitJoin(Join join, Column column, int depth) {
            JoinKind kind = join.kind();
            boolean isLeft =
                    kind.emitsLeftColumns() && join.left().getOutputColumns().contains(column);
            KeyOrigin origin = visitInput(join, isLeft, column, depth);
            if (!(isLeft ? kind.keepsUnmatchedLeftRows() : kind.keepsUnmatchedRightRows())) {
                for (JoinKey key : join.keys()) {
                    if (origin == null
                            && key.nullMatching() == NullMatching.NEVER
                            && column.equals(isLeft ? key.left() : key.right())) {
                        origin = visitInput(join, !isLeft, isLeft ? key.right() : key.left(), depth);
                    }
                }
            }
            return addOperator(
                    origin,
                    isLeft ? kind.keepsUnmatchedRightRows() : kind.keepsUnmatchedLeftRows(),
                    kind != JoinKind.ASOF);
        }

        private @Nullable KeyOrigin visitInput(Join join, boolean isLeft, Column column, int depth) {
            PlanNode input = isLeft ? join.left() : join.right();
            return hasRanges(column) && isLocalInput.test(join, input) ? visitNode(input, column, depth) : null;
        }
    }
}
