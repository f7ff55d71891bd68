package io.nyala.optimizer.tree;

import static io.nyala.optimizer.tree.Plans.mapList;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.AsofKey;
import io.nyala.plan.JoinKey;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Access to the scalar expressions of one plan node, not counting its inputs. */
public final class NodeExpressions {
    private NodeExpressions() {}

    public static List<Expression> getExpressions(PlanNode node) {
        return switch (node) {
            case TableScan scan -> List.of(scan.filter());
            case VirtualScan scan -> List.of(scan.filterHint());
            case Filter filter -> List.of(filter.condition());
            case Project project -> project.expressions();
            case Join join -> List.of(join.condition());
            case DependentJoin join -> List.of(join.condition());
            case Values values -> flattenRows(values.rows());
            case Expand expand -> flattenRows(expand.projections());
            case Unnest unnest -> flattenRows(mapList(unnest.calls(), SetCall::arguments));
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
                    PlanNode.TopGroupStep _ -> List.of();
        };
    }

    public static boolean containsExpression(PlanNode node, Predicate<Expression> predicate) {
        for (Expression expression : getExpressions(node)) {
            if (predicate.test(expression)) {
                return true;
            }
        }
        return false;
    }

    /** Adds to columns those that node reads, in expressions and as keys or arguments. */
    public static void collectUsedColumns(PlanNode node, Set<Column> columns) {
        for (Expression expression : getExpressions(node)) {
            Expressions.collectColumns(expression, columns);
        }
        switch (node) {
            case Aggregate aggregate -> {
                columns.addAll(aggregate.keys());
                columns.addAll(AggregateCalls.getInputColumns(aggregate.calls()));
            }
            case Join join -> {
                for (JoinKey key : join.keys()) {
                    columns.add(key.left());
                    columns.add(key.right());
                }
                AsofKey asofKey = join.asofKey();
                if (asofKey != null) {
                    columns.add(asofKey.left());
                    columns.add(asofKey.right());
                }
            }
            case Window window -> {
                columns.addAll(window.partitionBy());
                columns.addAll(getSortColumns(window.orderBy()));
                for (WindowCall call : window.calls()) {
                    columns.addAll(call.arguments());
                    addNullable(call.filter(), columns);
                    addNullable(call.frame().start().value(), columns);
                    addNullable(call.frame().end().value(), columns);
                    addNullable(call.frame().rangeKey(), columns);
                }
            }
            case RankFilter filter -> {
                columns.addAll(filter.partitionBy());
                columns.add(filter.key().column());
            }
            case Sort sort -> columns.addAll(getSortColumns(sort.keys()));
            case TopN topN -> columns.addAll(getSortColumns(topN.keys()));
            case TableWrite write -> columns.addAll(mapList(write.columns(), ScanColumn::column));
            default -> {}
        }
    }

    public static List<Column> getSortColumns(List<SortKey> keys) {
        return mapList(keys, SortKey::column);
    }

    private static void addNullable(@Nullable Column column, Set<Column> columns) {
        if (column != null) {
            columns.add(column);
        }
    }

    private static List<Expression> flattenRows(List<List<Expression>> rows) {
        List<Expression> expressions = new ArrayList<>();
        rows.forEach(expressions::addAll);
        return expressions;
    }
}
