package io.nyala.coordinator.label;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.VisibleKey;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.vector.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The query from which a statement takes the rows that it writes. Load labels store its digests, which depend neither on
 * files nor on the order of rows. See journal/bugs/commit-33-row-change-with-other-source.md.
 *
 * @param root the analyzer's plan in scope, without the columns that the statement does not use
 * @param dependencies the relations that the statement names
 */
public record SourceQuery(SnapshotScope scope, PlanNode root, List<Dependency> dependencies) {
    /** Runs the queries of the digests as part of the session's current statement. */
    public interface Runner {
        PlanningContext createPlanningContext(SnapshotScope scope);

        /** The caller closes the result. */
        QueryResult runQuery(SnapshotScope scope, PlannedQuery query, PlanNode analyzedRoot);
    }

    public static SourceQuery of(SnapshotScope scope, AnalyzedQuery query) {
        return new SourceQuery(
                scope, Plans.selectColumns(query.root(), query.getResultColumns()), query.dependencies());
    }

    /** @param relationId a table, for the rows of one scan; or a view, for its text */
    record Digest(int relationId, long value) {}

    /** Runs one query for each scan of a table other than targetTableId. */
    List<Digest> computeDigests(Runner runner, int targetTableId) {
        List<Digest> digests = hashViews();
        for (TableScan scan : QueryPlanner.listScansWithoutData(root, runner.createPlanningContext(scope))) {
            if ((int) scan.tableId() != targetTableId) {
                digests.add(new Digest((int) scan.tableId(), hashScan(runner, scan)));
            }
        }
        return digests;
    }

    private List<Digest> hashViews() {
        List<Digest> digests = new ArrayList<>();
        Set<Integer> visitedIds = new HashSet<>();
        Deque<Dependency> pendingDependencies = new ArrayDeque<>(dependencies);
        while (!pendingDependencies.isEmpty()) {
            int relationId = pendingDependencies.remove().relationId();
            if (visitedIds.add(relationId)
                    && scope.getSnapshot().findRelation(relationId).orElse(null) instanceof ViewMetadata view) {
                digests.add(new Digest(
                        relationId,
                        ContentDigest.hashFields(view.getDefinition().sqlText())));
                pendingDependencies.addAll(view.getDefinition().dependencies());
            }
        }
        digests.sort(Comparator.comparingLong(Digest::value));
        return digests;
    }

    private long hashScan(Runner runner, TableScan scan) {
        try {
            return hashRows(runner, scan, _ -> true);
        } catch (NyalaException e) {
            if (!e.getSqlState().isDataException()) {
                throw e;
            }
            // The statement has succeeded, so a join or a limit has kept the failing row from the filter.
            return hashRows(runner, scan, conjunct -> !FunctionRegistry.canFail(conjunct));
        }
    }

    /** Applies the uncorrelated conjuncts of the scan's filter that isApplied accepts, and hashes the columns of the others. */
    private long hashRows(Runner runner, TableScan scan, Predicate<Expression> isApplied) {
        List<Column> scanColumns = Plans.mapList(scan.columns(), ScanColumn::column);
        List<Expression> conjuncts = new ArrayList<>();
        List<Expression> readerConjuncts = new ArrayList<>();
        List<Expression> omittedConjuncts = new ArrayList<>();
        for (Expression wrapped : Expressions.splitConjuncts(scan.filter())) {
            Expression conjunct = DeferredConditions.unwrapCondition(wrapped);
            List<Expression> appliedConjuncts = DeferredConditions.isDeferred(wrapped) ? readerConjuncts : conjuncts;
            boolean isUncorrelated = Predicates.usesOnly(conjunct, Set.copyOf(scanColumns));
            (isUncorrelated && isApplied.test(conjunct) ? appliedConjuncts : omittedConjuncts).add(conjunct);
        }
        List<Column> hashedColumns = Plans.filterList(
                scanColumns,
                column -> scan.outputs().contains(column)
                        || omittedConjuncts.stream()
                                .anyMatch(conjunct -> Predicates.usesAny(conjunct, Set.of(column))));
        PlanNode rows = Plans.addFilter(
                new TableScan(0, scan.tableId(), scan.tableName(), scan.columns(), Literal.TRUE, scanColumns, false),
                conjuncts);
        if (!readerConjuncts.isEmpty()) {
            rows = Plans.addFilter(createBarrier(rows, scan.tableName()), readerConjuncts);
        }
        Column rowHash = scope.columnAllocator().allocateColumn("row_hash", DataType.BIGINT);
        Column sum = scope.columnAllocator()
                .allocateColumn(
                        "sum",
                        FunctionRegistry.resolveAggregate("sum", List.of(rowHash))
                                .type());
        PlanNode aggregate = new PlanNode.Aggregate(
                Plans.createProject(rows, Map.of(rowHash, buildRowHash(hashedColumns))),
                List.of(),
                List.of(Plans.createAggregateCall("sum", List.of(rowHash), null, sum)),
                PlanNode.AggregateStep.SINGLE);
        PlannedQuery query = QueryPlanner.planQuery(aggregate, List.of(sum), runner.createPlanningContext(scope));
        try (QueryResult result = runner.runQuery(scope, query, root)) {
            return ContentDigest.hashFields(
                    result.rows().readBatch(0).getRow(List.of(sum.type()), 0).toString());
        }
    }

    /** Lets the reader's conditions skip no more of rows than in the statement itself. */
    private PlanNode createBarrier(PlanNode rows, String tableName) {
        Set<VisibleKey> visibleKeys = PlanTraversal.findNodes(root, PlanNode.SecurityBarrier.class).stream()
                .flatMap(barrier -> barrier.visibleKeys().stream())
                .collect(Collectors.toUnmodifiableSet());
        return new PlanNode.SecurityBarrier(rows, tableName, BarrierPruning.DEFERRED, visibleKeys, false);
    }

    /** Returns the first 64 bits of the MD5 of the row's text. A constant field stands in for an empty list of columns. */
    private static Expression buildRowHash(List<Column> columns) {
        Expression row = FunctionRegistry.buildRow(Stream.<Expression>concat(Stream.of(Literal.TRUE), columns.stream())
                .toList());
        Expression md5 =
                FunctionRegistry.resolveCall("md5", List.of(TypeCoercion.buildExplicitCast(row, DataType.TEXT)));
        Literal bitCount = new Literal((long) Long.SIZE, DataType.INTEGER);
        return FunctionRegistry.resolveCall(
                "$parse_bits",
                List.of(
                        FunctionRegistry.resolveOperator("||", List.of(new Literal("x", DataType.TEXT), md5)),
                        bitCount,
                        bitCount));
    }
}
