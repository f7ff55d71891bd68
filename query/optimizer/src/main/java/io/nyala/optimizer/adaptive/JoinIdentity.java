package io.nyala.optimizer.adaptive;

import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of each input of a join, which finds it again after later rules have swapped, reduced or distributed its inputs. */
record JoinIdentity(Column leftColumn, Column rightColumn) {
    /** Returns null if an input of join has no column. */
    static @Nullable JoinIdentity identifyJoin(Join join) {
        if (!join.keys().isEmpty()) {
            return new JoinIdentity(
                    join.keys().getFirst().left(), join.keys().getFirst().right());
        }
        List<Column> leftColumns = join.left().getOutputColumns();
        List<Column> rightColumns = join.right().getOutputColumns();
        return leftColumns.isEmpty() || rightColumns.isEmpty()
                ? null
                : new JoinIdentity(leftColumns.getFirst(), rightColumns.getFirst());
    }

    /** Returns the inputs of join in the order of the two columns, or none if it is another join. */
    List<PlanNode> findInputs(Join join) {
        for (List<PlanNode> inputs : List.of(join.getInputs(), join.getInputs().reversed())) {
            if (inputs.getFirst().getOutputColumns().contains(leftColumn)
                    && inputs.getLast().getOutputColumns().contains(rightColumn)) {
                return inputs;
            }
        }
        return List.of();
    }
}
