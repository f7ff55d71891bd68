package io.nyala.optimizer.keyquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.fragment.Fragmenter;
import io.nyala.optimizer.keyquery.KeyQueryCondition.Membership;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AsofKey;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the key queries that are likely to save far more than they cost. See journal/key-queries.md. */
public final class KeyQueryPlanner {
    /** They run one after the other. */
    private static final int MAX_QUERY_COUNT = 3;

    /** The planning, dispatch and latency of one more query, as processor time. */
    private static final double QUERY_NANOS = 1e6;

    /** The selectivity of a build side is too uncertain to decide by, so its query must cost almost nothing. */
    private static final double MIN_SCAN_COST_RATIO = 20;
    /** An index is used only for keys that exclude most of its table. */
    private static final double MIN_INDEXED_SCAN_COST_RATIO = 3;

    /** On fewer nodes, a runtime filter that reaches the scan within its fragment saves nearly as much. */
    private static final int MIN_PRUNED_NODE_COUNT = 16;

    private static final double MAX_LISTED_VALUE_COUNT = Membership.MAX_VALUE_COUNT / 2.0;

    /** Each row of a TopN may make the scan decode all columns of a row group. */
    private static final double MIN_ROWS_PER_TOP_ROW = 200_000;

    private static final double MIN_TOP_WIDTH_RATIO = 4;
    private static final double MAX_DICTIONARY_SIZE = 1000;
    private static final double MIN_VALUES_PER_TOP_ROW = 1000;
    private static final long SAMPLE_ROWS_PER_GROUP = 100;
    private static final double MIN_AVOIDED_GROUP_COUNT = 100_000;

    private final PlanningState state;
    private final PlanningContext context;
    private final List<Candidate> candidates = new ArrayList<>();

    /** The scan columns that an executor's runtime filter reaches. */
    private final Set<Column> filteredColumns = new HashSet<>();

    private record Candidate(
            PlanNode source,
            Expression value,
            KeyQueryCondition condition,
            List<FilterTarget> targets,
            double scanNanos) {}

    private KeyQueryPlanner(PlanningState state) {
        this.state = state;
        this.context = state.context();
    }

    /** @param root the optimized plan, before fragmentation */
    public static List<KeyQuery> planKeyQueries(PlanNode root, PlanningState state) {
        KeyQueryPlanner planner = new KeyQueryPlanner(state);
        planner.listPlans(root).forEach(plan -> PlanTraversal.visitNodes(plan, planner::visitNode));
        return planner.createQueries();
    }

    private void visitNode(PlanNode node) {
        context.checkCancellation();
        switch (node) {
            case Join join
            when !join.kind().keepsUnmatchedLeftRows() && context.isEnabled(OptionalRule.QUERY_BUILD_KEYS) -> {
                for (JoinKey key : join.keys()) {
                    if (key.nullMatching() == NullMatching.NEVER) {
                        addJoinCandidate(join, key.left(), ComparisonOperator.EQUAL, key.right());
                    }
                }
                addComparisons(join, join.condition());
            }
            case Filter filter
            when filter.input() instanceof Join join
                    && join.kind() == JoinKind.SINGLE
                    && join.keys().isEmpty()
                    && join.condition().equals(Literal.TRUE)
                    && context.isEnabled(OptionalRule.QUERY_BUILD_KEYS) -> addComparisons(join, filter.condition());
            case TopN topN when context.isEnabled(OptionalRule.QUERY_TOP_KEYS) -> addTopCandidate(topN);
            case PlanNode.Limit limit
            when PlanTraversal.skipProjections(limit.input()) instanceof PlanNode.Aggregate aggregate
                    && context.isEnabled(OptionalRule.QUERY_TOP_KEYS) -> addGroupCandidate(limit, aggregate);
            default -> {}
        }
    }

    private void addComparisons(Join join, Expression condition) {
        for (Expression conjunct : splitConjuncts(condition)) {
            Comparison comparison =
                    Predicates.orientComparison(conjunct, join.right().getOutputColumns()::contains);
            if (comparison != null
                    && comparison.left() instanceof Column column
                    && (comparison.operator() == ComparisonOperator.EQUAL
                            || AsofKey.isInequality(comparison.operator()))
                    && !FunctionRegistry.isVolatile(comparison)) {
                addJoinCandidate(join, column, comparison.operator(), comparison.right());
            }
        }
    }

    private void addJoinCandidate(Join join, Column probeColumn, ComparisonOperator operator, Expression value) {
        List<FilterTarget> targets = FilterTarget.findTargets(join, probeColumn, state);
        if (join.keys().stream().anyMatch(key -> key.left().equals(probeColumn))) {
            targets.stream()
                    .filter(target -> !target.isExchanged())
                    .forEach(target -> filteredColumns.add(target.column()));
        }
        double scanNanos = targets.stream()
                .mapToDouble(target -> state.planCost().estimatePlan(target.scan()))
                .sum();
        boolean isIndexed = operator == ComparisonOperator.EQUAL
                && targets.stream().anyMatch(target -> hasIndex(join.right(), target));
        double minRatio = isIndexed ? MIN_INDEXED_SCAN_COST_RATIO : MIN_SCAN_COST_RATIO;
        if (targets.isEmpty()
                || !context.acceptsRewrite(scanNanos >= minRatio * QUERY_NANOS
                        && scanNanos >= minRatio * (QUERY_NANOS + state.estimateStatementCost(join.right()))
                        && (isIndexed || maySelect(join)))) {
            return;
        }
        Estimate build = state.estimator().estimateNode(join.right());
        boolean isList = operator == ComparisonOperator.EQUAL
                && build.columns().estimateGroupCount(List.of(value), build.rowCount()) <= MAX_LISTED_VALUE_COUNT;
        // A scalar subquery without a row is NULL.
        PlanNode source = join.kind() == JoinKind.SINGLE
                ? Plans.createJoin(JoinKind.SINGLE, new Values(List.of(), List.of(List.of())), join.right(), List.of())
                : join.right();
        if (Predicates.hasOrderedLiterals(value.type()) && isRepeatable(source)) {
            candidates.add(new Candidate(
                    source,
                    value.type().kind() == TypeKind.VARCHAR
                            ? TypeCoercion.buildExplicitCast(value, DataType.TEXT)
                            : value,
                    isList ? new Membership() : new KeyQueryCondition.Range(operator),
                    targets,
                    scanNanos));
        }
    }

    /** A whole dimension table has nearly all the keys of the tables that refer to it. */
    private boolean maySelect(Join join) {
        return join.keys().isEmpty()
                || state.estimator().estimateNode(join).rowCount()
                        < state.estimator().estimateNode(join.left()).rowCount() / 2
                || containsNode(
                        join.right(),
                        node -> node instanceof Filter
                                || (node instanceof TableScan scan
                                        && !scan.filter().equals(Literal.TRUE)));
    }

    /** A TopN over many columns first finds its last sort value from the few that order and filter the rows. */
    private void addTopCandidate(TopN topN) {
        if (!(PlanTraversal.skipProjections(topN.input()) instanceof TableScan scan)
                || topN.keys().isEmpty()
                || topN.rowCount() == 0) {
            return;
        }
        Estimate rows = state.estimator().estimateNode(scan);
        // Later keys are read only while too many rows tie in the earlier ones.
        List<SortKey> keys = new ArrayList<>();
        double valueCount = 1;
        boolean isSelective = false;
        for (SortKey key : topN.keys()) {
            if (!scan.outputs().contains(key.column())
                    || !Predicates.hasOrderedLiterals(key.column().type())
                    || NodeExpressions.getSortColumns(keys).contains(key.column())
                    || !context.acceptsRewrite(!isSelective)) {
                break;
            }
            keys.add(key);
            valueCount *= rows.columns().getDomainSize(key.column());
            isSelective = valueCount * topN.rowCount() >= rows.rowCount();
        }
        if (keys.isEmpty() || !isRepeatable(scan)) {
            return;
        }
        SortKey key = keys.getFirst();
        PlanNode narrowScan = PruneColumns.pruneTree(Plans.selectColumns(scan, NodeExpressions.getSortColumns(keys)));
        double scanNanos = state.planCost().estimatePlan(scan);
        if (context.acceptsRewrite(estimateDecoding(scan)
                        >= MIN_TOP_WIDTH_RATIO
                                * (QUERY_NANOS
                                        + estimateDecoding((TableScan) PlanTraversal.skipProjections(narrowScan)))
                && state.pruner().pruneScan(scan).getRowCount() >= MIN_ROWS_PER_TOP_ROW * topN.rowCount()
                && valueCount >= MIN_VALUES_PER_TOP_ROW * topN.rowCount())) {
            candidates.add(new Candidate(
                    narrowScan,
                    key.column(),
                    new KeyQueryCondition.Threshold(keys, topN.rowCount()),
                    List.of(new FilterTarget(scan, key.column(), false)),
                    scanNanos));
        }
    }

    /** Like the cost of scan, but text with few values, which files store as dictionary ids, counts as narrow. */
    private double estimateDecoding(TableScan scan) {
        PrunedScan files = state.pruner().pruneScan(scan);
        double rowBytes = 0;
        for (ScanColumn column : scan.columns()) {
            ColumnStatistics statistics =
                    state.pruner().getStatistics(scan).columnsById().get(column.tableColumnId());
            boolean hasFewValues = column.column().type().kind().isCharacter()
                    && statistics != null
                    && statistics.distinctCount() > 0
                    && statistics.distinctCount() <= MAX_DICTIONARY_SIZE;
            rowBytes += hasFewValues ? Integer.BYTES : Estimate.estimateRowBytes(List.of(column.column()));
        }
        return state.costModel().estimateScan(files, rowBytes);
    }

    /** Any groups satisfy a limit without an order, so only those of a few values of one key are computed. */
    private void addGroupCandidate(PlanNode.Limit limit, PlanNode.Aggregate aggregate) {
        if (limit.offset() > 0
                || limit.rowCount() > MAX_LISTED_VALUE_COUNT
                || !(PlanTraversal.skipProjections(aggregate.input()) instanceof TableScan scan)
                || !isRepeatable(scan)) {
            return;
        }
        Estimate rows = state.estimator().estimateNode(scan);
        long sampleRowCount = SAMPLE_ROWS_PER_GROUP * (limit.rowCount() + 1);
        aggregate.keys().stream()
                .filter(key -> scan.outputs().contains(key) && Predicates.hasOrderedLiterals(key.type()))
                .max(Comparator.comparingDouble(rows.columns()::getDomainSize))
                .filter(key -> context.acceptsRewrite(Math.min(
                                rows.rowCount() / MIN_SCAN_COST_RATIO,
                                rows.columns().getDomainSize(key))
                        >= Math.max(MIN_AVOIDED_GROUP_COUNT, (double) sampleRowCount)))
                .ifPresent(key -> candidates.add(new Candidate(
                        PruneColumns.pruneTree(Plans.selectColumns(scan, List.of(key))),
                        key,
                        new KeyQueryCondition.AnyValues(limit.rowCount(), sampleRowCount),
                        List.of(new FilterTarget(scan, key, false)),
                        state.planCost().estimatePlan(scan))));
    }

    private List<KeyQuery> createQueries() {
        List<KeyQuery> queries = new ArrayList<>();
        candidates.sort(Comparator.comparingDouble(Candidate::scanNanos).reversed());
        for (int index = 0; index < candidates.size() && queries.size() < MAX_QUERY_COUNT; index++) {
            Candidate candidate = candidates.get(index);
            List<FilterTarget> targets = candidate.condition instanceof KeyQueryCondition.Threshold
                            || candidate.condition instanceof KeyQueryCondition.AnyValues
                    ? candidate.targets
                    : Plans.filterList(
                            candidate.targets,
                            target -> context.acceptsRewrite(gainsFromPruning(target)
                                    || (candidate.condition instanceof Membership
                                            && hasIndex(candidate.source, target))));
            if (!targets.isEmpty()) {
                queries.add(new ScanRestriction(
                        createQuery(candidate), candidate.condition, candidate.value.type(), targets, state));
            }
        }
        return queries;
    }

    private PlannedQuery createQuery(Candidate candidate) {
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        Column value = Plans.assignColumn(candidate.value, assignments, state.getAllocator());
        PlanNode values = candidate.condition instanceof KeyQueryCondition.Threshold
                ? candidate.source
                : PruneColumns.pruneTree(new Project(candidate.source, List.of(value), List.of(candidate.value)));
        return new Fragmenter(state).createFragments(candidate.condition.createQuery(values, state.getAllocator()));
    }

    private boolean hasIndex(PlanNode keyRows, FilterTarget target) {
        return state.pruner()
                        .getIndexes()
                        .findIndex(
                                state.pruner().pruneScan(target.scan()),
                                target.getScanColumn(),
                                state.estimator().estimateNode(keyRows).rowCount())
                != null;
    }

    private boolean gainsFromPruning(FilterTarget target) {
        return (!filteredColumns.contains(target.column())
                        || state.estimator().estimateNode(target.scan()).nodeCount() >= MIN_PRUNED_NODE_COUNT)
                && isClustered(target);
    }

    /** Whether the column is a partition key, or the bounds of most files exclude a value in the middle of its range. */
    private boolean isClustered(FilterTarget target) {
        TableScan scan = target.scan();
        ScanColumn column = target.getScanColumn();
        if (column.partitionKeyIndex() >= 0) {
            return true;
        }
        PrunedScan files = state.pruner().pruneScan(scan);
        ColumnStatistics statistics =
                state.pruner().getStatistics(scan).columnsById().get(column.tableColumnId());
        if (statistics == null
                || !column.fieldPath().isEmpty()
                || !(statistics.minimum() instanceof Long minimum)
                || !(statistics.maximum() instanceof Long maximum)) {
            return false;
        }
        Expression isMiddle = Predicates.createEquality(
                target.column(),
                new Literal(minimum / 2 + maximum / 2, target.column().type()));
        TableScan lookup = ExpressionRewrites.replaceFilter(
                scan, combineConjuncts(Plans.concatenate(splitConjuncts(scan.filter()), List.of(isMiddle))));
        return 2 * state.pruner().pruneScan(lookup).getFileCount() <= files.getFileCount();
    }

    /** Whether a separate query would get the same rows from source as the statement does. */
    private boolean isRepeatable(PlanNode source) {
        return listPlans(source).stream()
                        .map(KeyQueryPlanner::removePolicyChecks)
                        .allMatch(PlanProperties::isDeterministic)
                && !state.readsWorkTable(source)
                && !containsNode(source, VirtualScan.class::isInstance);
    }

    /** The check of a new row is volatile only to stay in its place. It fails for the same rows in each query. */
    private static PlanNode removePolicyChecks(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> ExpressionRewrites.rewriteExpressions(
                        node,
                        expression -> Expressions.rewriteBottomUp(
                                expression,
                                operand -> operand instanceof Expression.Call call
                                                && call.name().equals("$policy_violation")
                                        ? Literal.TRUE
                                        : operand)));
    }

    private boolean containsNode(PlanNode root, Predicate<PlanNode> predicate) {
        return listPlans(root).stream().anyMatch(plan -> PlanTraversal.containsNode(plan, predicate));
    }

    /** Returns root and the shared plans that it reads. */
    private List<PlanNode> listPlans(PlanNode root) {
        return Plans.concatenate(
                List.of(root), Plans.mapList(state.sharedPlans().listReadIds(root), state.sharedPlans()::getPlan));
    }
}
