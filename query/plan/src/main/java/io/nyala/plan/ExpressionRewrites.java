package io.nyala.plan;

import io.nyala.function.expression.Expression;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Replaces the scalar expressions of one plan node. */
public final class ExpressionRewrites {
    private ExpressionRewrites() {}

    /** Applies rewriter to each scalar expression of node, not counting its inputs. */
    public static PlanNode rewriteExpressions(PlanNode node, UnaryOperator<Expression> rewriter) {
        return switch (node) {
            case TableScan scan -> replaceFilter(scan, rewriter.apply(scan.filter()));
            case VirtualScan scan ->
                new VirtualScan(scan.table(), scan.outputs(), scan.columnIndexes(), rewriter.apply(scan.filterHint()));
            case Filter filter -> new Filter(filter.input(), rewriter.apply(filter.condition()));
            case Project project ->
                new Project(project.input(), project.outputs(), mapList(project.expressions(), rewriter));
            case Join join -> join.withInputs(join.left(), join.right(), rewriter.apply(join.condition()));
            case DependentJoin join ->
                new DependentJoin(
                        join.kind(), join.left(), join.right(), rewriter.apply(join.condition()), join.mark());
            case Values values -> new Values(values.outputs(), mapList(values.rows(), row -> mapList(row, rewriter)));
            case Expand expand ->
                new Expand(
                        expand.input(), expand.outputs(), mapList(expand.projections(), row -> mapList(row, rewriter)));
            case Unnest unnest ->
                new Unnest(
                        unnest.input(),
                        mapList(
                                unnest.calls(),
                                call -> new SetCall(call.name(), mapList(call.arguments(), rewriter), call.outputs())),
                        unnest.ordinality());
            case PlanNode.Aggregate _,
                    PlanNode.Window _,
                    PlanNode.RankFilter _,
                    PlanNode.SecurityBarrier _,
                    PlanNode.Sort _,
                    PlanNode.TopN _,
                    PlanNode.Limit _,
                    PlanNode.UnionAll _,
                    PlanNode.RecursiveUnion _,
                    PlanNode.WorkTableScan _,
                    PlanNode.TableWrite _,
                    PlanNode.RemoteSource _,
                    PlanNode.SharedScan _,
                    PlanNode.TopGroupStep _ -> node;
        };
    }

    public static TableScan replaceFilter(TableScan scan, Expression filter) {
        return scan.withColumns(scan.columns(), filter, scan.outputs());
    }

    private static <T> List<T> mapList(List<T> elements, UnaryOperator<T> mapper) {
        List<T> results = new ArrayList<>(elements);
        results.replaceAll(mapper);
        return results;
    }
}
