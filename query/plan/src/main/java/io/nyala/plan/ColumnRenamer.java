package io.nyala.plan;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces columns throughout a subplan, where they are defined and where they are used. */
public final class ColumnRenamer {
    private final Map<Column, Column> replacements;

    public ColumnRenamer(Map<Column, Column> replacements) {
        this.replacements = replacements;
    }

    /** Returns a renamer that gives a new id to every column that root defines. Outer references are kept. */
    public static ColumnRenamer createForCopy(PlanNode root, ColumnAllocator allocator) {
        Map<Column, Column> copies = new HashMap<>();
        listDefinedColumns(root)
                .forEach(column -> copies.put(column, allocator.allocateColumn(column.name(), column.type())));
        return new ColumnRenamer(copies);
    }

    /** Returns the columns that the nodes of root emit or scan, in an order that depends only on its shape. */
    public static List<Column> listDefinedColumns(PlanNode root) {
        Set<Column> columns = new LinkedHashSet<>();
        PlanTraversal.visitNodes(root, node -> {
            if (node instanceof TableScan scan) {
                columns.addAll(scan.columns().stream().map(ScanColumn::column).toList());
            }
            switch (node) {
                case Join join -> Optional.ofNullable(join.mark()).ifPresent(columns::add);
                case DependentJoin join -> Optional.ofNullable(join.mark()).ifPresent(columns::add);
                case Filter _ -> {}
                default -> columns.addAll(node.getOutputColumns());
            }
        });
        return List.copyOf(columns);
    }

    public Column renameColumn(Column column) {
        return replacements.getOrDefault(column, column);
    }

    public List<Column> renameColumns(List<Column> columns) {
        return columns.stream().map(this::renameColumn).toList();
    }

    public Expression renameExpression(Expression expression) {
        return Expressions.replaceColumns(expression, replacements);
    }

    public PlanNode renamePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, this::renameNode);
    }

    /** Renames the columns of original, and not those of its inputs. */
    public PlanNode renameNode(PlanNode original) {
        PlanNode node = ExpressionRewrites.rewriteExpressions(original, this::renameExpression);
        return switch (node) {
            case Unary unary -> renameUnary(unary);
            case TableScan scan ->
                scan.withColumns(
                        scan.columns().stream().map(this::renameScanColumn).toList(),
                        scan.filter(),
                        renameColumns(scan.outputs()));
            case VirtualScan scan ->
                new VirtualScan(scan.table(), renameColumns(scan.outputs()), scan.columnIndexes(), scan.filterHint());
            case Values values -> new Values(renameColumns(values.outputs()), values.rows());
            case Join join ->
                new Join(
                        join.kind(),
                        join.left(),
                        join.right(),
                        join.keys().stream().map(this::renameJoinKey).toList(),
                        join.condition(),
                        renameNullable(join.mark()),
                        renameAsofKey(join.asofKey()));
            case DependentJoin join ->
                new DependentJoin(
                        join.kind(), join.left(), join.right(), join.condition(), renameNullable(join.mark()));
            case UnionAll union ->
                new UnionAll(
                        union.inputs(),
                        union.inputColumns().stream().map(this::renameColumns).toList(),
                        renameColumns(union.outputs()));
            case RecursiveUnion union ->
                new RecursiveUnion(
                        union.workTableId(),
                        union.anchor(),
                        union.step(),
                        union.isDistinct(),
                        renameColumns(union.outputs()));
            case WorkTableScan scan -> new WorkTableScan(scan.workTableId(), renameColumns(scan.outputs()));
            case SharedScan scan ->
                new SharedScan(scan.sharedId(), renameColumns(scan.outputs()), scan.columnIndexes());
            case PlanNode.TopGroupStep _ ->
                throw new IllegalArgumentException("cannot rename the columns of a TopGroupStep");
            case RemoteSource source ->
                new RemoteSource(
                        source.fragmentId(), renameColumns(source.outputs()), renameSortKeys(source.mergeKeys()));
        };
    }

    private PlanNode renameUnary(Unary node) {
        PlanNode input = node.input();
        return switch (node) {
            case Filter _, Limit _, SecurityBarrier _ -> node;
            case Project project -> new Project(input, renameColumns(project.outputs()), project.expressions());
            case Unnest unnest ->
                new Unnest(
                        input,
                        unnest.calls().stream()
                                .map(call -> new SetCall(call.name(), call.arguments(), renameColumns(call.outputs())))
                                .toList(),
                        renameNullable(unnest.ordinality()));
            case Aggregate aggregate ->
                new Aggregate(
                        input,
                        renameColumns(aggregate.keys()),
                        aggregate.calls().stream()
                                .map(this::renameAggregateCall)
                                .toList(),
                        aggregate.step());
            case Expand expand -> new Expand(input, renameColumns(expand.outputs()), expand.projections());
            case Window window ->
                new Window(
                        input,
                        renameColumns(window.partitionBy()),
                        renameSortKeys(window.orderBy()),
                        window.calls().stream().map(this::renameWindowCall).toList());
            case RankFilter filter ->
                new RankFilter(
                        input,
                        renameColumns(filter.partitionBy()),
                        renameSortKeys(List.of(filter.key())).getFirst(),
                        filter.maxRank(),
                        filter.isDense());
            case Sort sort -> new Sort(input, renameSortKeys(sort.keys()));
            case TopN topN -> new TopN(input, renameSortKeys(topN.keys()), topN.rowCount());
            case TableWrite write ->
                new TableWrite(
                        input,
                        write.tableId(),
                        write.columns().stream().map(this::renameScanColumn).toList(),
                        write.columnNames(),
                        write.sortColumnIds(),
                        write.boundColumnIds(),
                        renameColumn(write.output()));
        };
    }

    private @Nullable Column renameNullable(@Nullable Column column) {
        return column == null ? null : renameColumn(column);
    }

    private ScanColumn renameScanColumn(ScanColumn column) {
        return new ScanColumn(
                renameColumn(column.column()), column.tableColumnId(), column.partitionKeyIndex(), column.fieldPath());
    }

    private JoinKey renameJoinKey(JoinKey key) {
        return new JoinKey(renameColumn(key.left()), renameColumn(key.right()), key.nullMatching());
    }

    private @Nullable AsofKey renameAsofKey(@Nullable AsofKey key) {
        return key == null ? null : new AsofKey(renameColumn(key.left()), key.operator(), renameColumn(key.right()));
    }

    private List<SortKey> renameSortKeys(List<SortKey> keys) {
        return keys.stream()
                .map(key -> new SortKey(renameColumn(key.column()), key.isDescending(), key.isNullsFirst()))
                .toList();
    }

    public AggregateCall renameAggregateCall(AggregateCall call) {
        return new AggregateCall(
                call.name(),
                renameColumns(call.arguments()),
                renameNullable(call.filter()),
                call.isDistinct(),
                renameSortKeys(call.orderBy()),
                renameColumns(call.inputStates()),
                renameColumns(call.outputs()));
    }

    private WindowCall renameWindowCall(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        return new WindowCall(
                call.name(),
                renameColumns(call.arguments()),
                renameNullable(call.filter()),
                new WindowCall.Frame(
                        frame.unit(),
                        renameBound(frame.start()),
                        renameBound(frame.end()),
                        frame.exclusion(),
                        renameNullable(frame.rangeKey())),
                renameColumn(call.output()));
    }

    private WindowCall.Bound renameBound(WindowCall.Bound bound) {
        return new WindowCall.Bound(bound.kind(), renameNullable(bound.value()));
    }
}
