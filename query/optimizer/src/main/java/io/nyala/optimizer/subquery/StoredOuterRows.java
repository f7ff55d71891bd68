package io.nyala.optimizer.subquery;

import static io.nyala.optimizer.tree.Plans.concatenate;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Lets a subquery in a recursive term read volatile outer rows twice, although no plan can be shared there. They become the work
 * table of a nested recursion, whose first iteration adds the subquery's results, and whose second one has no input.
 */
final class StoredOuterRows {
    private StoredOuterRows() {}

    /** Returns a plan with the outputs of join. decorrelator receives join with a left input that can be read repeatedly. */
    static PlanNode decorrelateJoin(
            DependentJoin join, ColumnAllocator allocator, Function<DependentJoin, PlanNode> decorrelator) {
        Column hasResults = allocator.allocateColumn("has_results", DataType.BOOLEAN);
        List<Column> columns = concatenate(join.outputs(), List.of(hasResults));
        List<Column> outerColumns = join.left().getOutputColumns();
        List<Column> resultColumns =
                join.outputs().subList(outerColumns.size(), join.outputs().size());
        // The analyzer's ids are not negative.
        int workTableId = ~hasResults.id();

        Map<Column, Expression> initialValues = Plans.zipColumns(
                resultColumns, Plans.mapList(resultColumns, column -> new Literal(null, column.type())));
        initialValues.put(hasResults, Literal.FALSE);
        PlanNode anchor = Plans.appendColumns(join.left(), initialValues);

        List<Column> storedColumns = concatenate(outerColumns, Plans.allocateCopies(initialValues.keySet(), allocator));
        PlanNode storedRows = Plans.selectColumns(
                new Filter(new WorkTableScan(workTableId, storedColumns), new Not(storedColumns.getLast())),
                outerColumns);
        PlanNode results = decorrelator.apply(
                (DependentJoin) PlanTraversal.replaceInputs(join, List.of(storedRows, join.right())));
        PlanNode step = Plans.selectColumns(Plans.appendColumns(results, Map.of(hasResults, Literal.TRUE)), columns);

        PlanNode recursion = new RecursiveUnion(
                workTableId,
                ColumnRenamer.createForCopy(anchor, allocator).renamePlan(anchor),
                ColumnRenamer.createForCopy(step, allocator).renamePlan(step),
                false,
                columns);
        return Plans.selectColumns(new Filter(recursion, hasResults), join.outputs());
    }
}
