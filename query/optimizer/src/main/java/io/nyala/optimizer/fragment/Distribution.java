package io.nyala.optimizer.fragment;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows of a subplan are produced.
 *
 * @param branches one, or several with different placements and equal outputs if the subplan is a union
 * @param partitioning for each column whose hash chose the node of a row, the columns that now hold its value; empty if
 *     rows are spread arbitrarily
 */
record Distribution(List<Branch> branches, List<Set<Column>> partitioning) {
    static Distribution createUnpartitioned(Branch branch) {
        return new Distribution(List.of(branch), List.of());
    }

    boolean isOnCoordinator() {
        return branches.size() == 1 && branches.getFirst().placement() == Placement.COORDINATOR;
    }

    int getNodeCount() {
        int nodeCount = 0;
        for (Branch branch : branches) {
            nodeCount += branch.nodeCount();
        }
        return nodeCount;
    }

    /** Whether rows that agree in columns are on the same node. */
    boolean isGroupedBy(List<Column> columns) {
        return isOnCoordinator() || findKeyIndexes(columns) != null;
    }

    /** Returns the scan column of this fragment that the values of column come from, or null. */
    @Nullable
    KeyOrigin findOrigin(Column column) {
        return branches.size() == 1
                ? KeyOrigin.findInFragment(branches.getFirst().node(), column)
                : null;
    }

    /** Returns the index in columns of each partitioning column, or null if the rows are not partitioned by columns. */
    @Nullable
    List<Integer> findKeyIndexes(List<Column> columns) {
        List<Integer> indexes = new ArrayList<>();
        for (Set<Column> equivalents : partitioning) {
            List<Column> matches = Plans.filterList(columns, equivalents::contains);
            if (matches.isEmpty()) {
                return null;
            }
            indexes.add(columns.indexOf(matches.getFirst()));
        }
        return indexes.isEmpty() ? null : indexes;
    }

    /** Applies on every node an operator that keeps the values of its input columns. */
    Distribution addOperator(UnaryOperator<PlanNode> operator) {
        return new Distribution(
                Plans.mapList(branches, branch -> branch.withNode(operator.apply(branch.node()))), partitioning);
    }

    Distribution addOperator(Unary node) {
        return addOperator(input -> PlanTraversal.replaceInput(node, input));
    }

    /** Follows the partitioning columns to the outputs that are, in every one of rows, a copy of them. */
    Distribution renamePartitioning(List<Column> outputs, List<List<Expression>> rows) {
        List<Set<Column>> renamed = new ArrayList<>();
        for (Set<Column> equivalents : partitioning) {
            Set<Column> copies = new HashSet<>(outputs);
            for (List<Expression> row : rows) {
                Plans.zipColumns(outputs, row).forEach((output, value) -> {
                    if (!(value instanceof Column column && equivalents.contains(column))) {
                        copies.remove(output);
                    }
                });
            }
            renamed.add(copies);
        }
        return new Distribution(branches, renamed);
    }
}
