package io.nyala.plan;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. The analyzer, the optimizer and the executor share this one tree. Operators refer to columns
 * by id; the batches of a node hold getOutputColumns() in that order, and no id occurs twice in it.
 *
 * <p>The analyzer may use one node object at each reference of a CTE, under a Project with new output columns.
 *
 * <p>Row order is defined above a Sort or TopN, and is kept by Filter, Project, Limit and Unnest.
 */
public sealed interface PlanNode {
    List<Column> getOutputColumns();

    default List<PlanNode> getInputs() {
        return List.of();
    }

    /** A node with exactly one input. Unless overridden, it emits the columns of that input. */
    sealed interface Unary extends PlanNode {
        PlanNode input();

        @Override
        default List<PlanNode> getInputs() {
            return List.of(input());
        }

        @Override
        default List<Column> getOutputColumns() {
            return input().getOutputColumns();
        }
    }

    /**
     * @param partitionKeyIndex the index in the table's partition key, or -1 if files hold the column
     * @param fieldPath the struct fields to select from the table column in turn, also within arrays and map values.
     *     Unless it is empty, the statistics and file bounds of tableColumnId do not describe column
     */
    record ScanColumn(Column column, int tableColumnId, int partitionKeyIndex, List<String> fieldPath) {
        public ScanColumn(Column column, int tableColumnId, int partitionKeyIndex) {
            this(column, tableColumnId, partitionKeyIndex, List.of());
        }
    }

    /**
     * Reads the rows of a table that satisfy filter.
     *
     * @param scanId unique within a distributed plan, and the key of the scan's files; 0 before fragmentation
     * @param columns every column that filter or outputs use
     * @param isReplicated whether each node of the fragment reads all files, through its small-table cache
     * @param rollup if present, outputs are its keys and states. filter still refers to the columns of the table
     */
    record TableScan(
            int scanId,
            long tableId,
            String tableName,
            List<ScanColumn> columns,
            Expression filter,
            List<Column> outputs,
            boolean isReplicated,
            @Nullable RollupReference rollup)
            implements PlanNode {
        public TableScan(
                int scanId,
                long tableId,
                String tableName,
                List<ScanColumn> columns,
                Expression filter,
                List<Column> outputs,
                boolean isReplicated) {
            this(scanId, tableId, tableName, columns, filter, outputs, isReplicated, null);
        }

        /** Returns a scan of the same rows with other columns and another filter. */
        public TableScan withColumns(List<ScanColumn> newColumns, Expression newFilter, List<Column> newOutputs) {
            return new TableScan(scanId, tableId, tableName, newColumns, newFilter, newOutputs, isReplicated, rollup);
        }

        /** Returns the estimated number of rows that the scan reads for each row of its files. */
        public double getReadRowShare() {
            return rollup == null || rollup.isBuiltOnDemand() ? 1 : getGroupShare();
        }

        /** Returns the estimated number of rows that the scan emits for each row that satisfies filter. */
        public double getGroupShare() {
            return rollup == null ? 1 : Math.scalb(1.0, -rollup.reductionLog2());
        }

        /** Returns the table columns on which the rows depend. */
        public List<Integer> listTableColumnIds() {
            if (rollup != null) {
                return rollup.tableColumnIds();
            }
            List<Integer> columnIds = new ArrayList<>(columns.size());
            for (ScanColumn column : columns) {
                columnIds.add(column.tableColumnId());
            }
            return columnIds;
        }

        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /**
     * Reads a VirtualTable on the coordinator. filterHint may be used to skip rows; a Filter above still applies it.
     *
     * @param columnIndexes the index of each output in the table's columns
     */
    record VirtualScan(VirtualTable table, List<Column> outputs, List<Integer> columnIndexes, Expression filterHint)
            implements PlanNode {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /** Rows of expressions. SELECT without FROM reads one row of no columns. */
    record Values(List<Column> outputs, List<List<Expression>> rows) implements PlanNode {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    record Filter(PlanNode input, Expression condition) implements Unary {}

    /** Emits only outputs. A column that passes through has itself as its expression. */
    record Project(PlanNode input, List<Column> outputs, List<Expression> expressions) implements Unary {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /** A call of a set-returning function, such as generate_series or unnest. */
    record SetCall(String name, List<Expression> arguments, List<Column> outputs) {}

    /**
     * Emits each input row once per row of the longest call, with the calls' outputs padded with NULL, and then the
     * 1-based bigint ordinality if present.
     */
    record Unnest(
            PlanNode input, List<SetCall> calls, @Nullable Column ordinality) implements Unary {
        @Override
        public List<Column> getOutputColumns() {
            List<Column> columns = new ArrayList<>(input.getOutputColumns());
            calls.forEach(call -> columns.addAll(call.outputs()));
            return appendColumn(columns, ordinality);
        }
    }

    /** SINGLE: rows to results. PARTIAL: rows to states. MERGE: states to states. FINAL: states to results. */
    enum AggregateStep {
        SINGLE,
        PARTIAL,
        MERGE,
        FINAL
    }

    /**
     * Emits the keys, then the outputs of each call. Without keys, SINGLE and FINAL emit exactly one row. PARTIAL and
     * MERGE may emit a group several times.
     */
    record Aggregate(PlanNode input, List<Column> keys, List<AggregateCall> calls, AggregateStep step)
            implements Unary {
        @Override
        public List<Column> getOutputColumns() {
            List<Column> columns = new ArrayList<>(keys);
            calls.forEach(call -> columns.addAll(call.outputs()));
            return columns;
        }
    }

    /** Emits each input row once per projection: the input of grouping sets. */
    record Expand(PlanNode input, List<Column> outputs, List<List<Expression>> projections) implements Unary {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /**
     * Builds a hash table of right and probes it with left. A pair matches if all keys are equal and condition is
     * true. The analyzer leaves keys empty.
     *
     * @param outputs derived from the other components. Deriving it at each use would be cubic in a chain of joins
     */
    record Join(
            JoinKind kind,
            PlanNode left,
            PlanNode right,
            List<JoinKey> keys,
            Expression condition,
            @Nullable Column mark,
            @Nullable AsofKey asofKey,
            List<Column> outputs)
            implements PlanNode {
        public Join {
            if ((kind == JoinKind.ASOF) != (asofKey != null)) {
                throw new IllegalArgumentException("a " + kind + " join cannot have asofKey " + asofKey);
            }
        }

        public Join(
                JoinKind kind,
                PlanNode left,
                PlanNode right,
                List<JoinKey> keys,
                Expression condition,
                @Nullable Column mark,
                @Nullable AsofKey asofKey) {
            this(kind, left, right, keys, condition, mark, asofKey, getJoinColumns(kind, left, right, mark));
        }

        public Join(
                JoinKind kind,
                PlanNode left,
                PlanNode right,
                List<JoinKey> keys,
                Expression condition,
                @Nullable Column mark) {
            this(kind, left, right, keys, condition, mark, null);
        }

        /** Returns a join of the same kind with other inputs and another condition. */
        public Join withInputs(PlanNode newLeft, PlanNode newRight, Expression newCondition) {
            return new Join(kind, newLeft, newRight, keys, newCondition, mark, asofKey);
        }

        /** Whether dropping the right rows with some values of column leaves the matches with other values unchanged. */
        public boolean canFilterRightBy(Column column) {
            return asofKey == null || keys.stream().anyMatch(key -> key.right().equals(column));
        }

        @Override
        public List<PlanNode> getInputs() {
            return List.of(left, right);
        }

        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /**
     * A subquery or LATERAL join: right may refer to the columns of left, and of enclosing dependent joins. The
     * optimizer removes all of these.
     *
     * @param kind INNER, LEFT, SINGLE or MARK
     * @param condition for MARK: TRUE for EXISTS, or the comparison of IN and ANY. The mark is the three-valued OR of
     *     condition over the rows of right. For SINGLE and MARK, a conjunct that is a column of left is a guard: a correlated
     *     right must not run for a row in which that is not true, and the result for such a row is unspecified
     */
    record DependentJoin(
            JoinKind kind,
            PlanNode left,
            PlanNode right,
            Expression condition,
            @Nullable Column mark,
            List<Column> outputs)
            implements PlanNode {
        public DependentJoin(
                JoinKind kind, PlanNode left, PlanNode right, Expression condition, @Nullable Column mark) {
            this(kind, left, right, condition, mark, getJoinColumns(kind, left, right, mark));
        }

        @Override
        public List<PlanNode> getInputs() {
            return List.of(left, right);
        }

        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /** Emits the input columns, then the output of each call. */
    record Window(PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, List<WindowCall> calls)
            implements Unary {
        @Override
        public List<Column> getOutputColumns() {
            List<Column> columns = new ArrayList<>(input.getOutputColumns());
            calls.forEach(call -> columns.add(call.output()));
            return columns;
        }
    }

    /**
     * May drop any row that key orders strictly after at least maxRank rows of its partition, and may also keep it. It
     * shrinks the input of a Window of which only the rows with a rank of at most maxRank are used.
     *
     * @param isDense whether rows with equal keys count once, as they do for the first groups of an aggregate. Such a filter has no partitionBy
     */
    record RankFilter(PlanNode input, List<Column> partitionBy, SortKey key, int maxRank, boolean isDense)
            implements Unary {
        public RankFilter(PlanNode input, List<Column> partitionBy, SortKey key, int maxRank) {
            this(input, partitionBy, key, maxRank, false);
        }
    }

    /**
     * Emits its input, the rows of a view whose reader cannot read the view's relations. No expression from above that
     * can fail may be evaluated below this node, where it would see the rows that the view excludes. Decorrelation
     * protects the rows that a guard excludes in the same way. Fragmentation removes it.
     *
     * @param canFail whether an error of the view can quote a value of its tables
     */
    record SecurityBarrier(
            PlanNode input, String viewName, BarrierPruning pruning, Set<VisibleKey> visibleKeys, boolean canFail)
            implements Unary {
        public boolean hidesRows() {
            return pruning != BarrierPruning.UNRESTRICTED;
        }

        public boolean permitsAllPruning() {
            return pruning == BarrierPruning.UNRESTRICTED || pruning == BarrierPruning.DEFERRED;
        }

        public SecurityBarrier withPruning(BarrierPruning newPruning) {
            return new SecurityBarrier(input, viewName, newPruning, visibleKeys, canFail);
        }
    }

    record Sort(PlanNode input, List<SortKey> keys) implements Unary {}

    record TopN(PlanNode input, List<SortKey> keys, long rowCount) implements Unary {}

    /** @param rowCount Long.MAX_VALUE for no limit */
    record Limit(PlanNode input, long offset, long rowCount) implements Unary {}

    /** @param inputColumns for each input, its column for each of outputs */
    record UnionAll(List<PlanNode> inputs, List<List<Column>> inputColumns, List<Column> outputs) implements PlanNode {
        @Override
        public List<PlanNode> getInputs() {
            return inputs;
        }

        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /**
     * A recursive CTE. Runs step on the previous iteration's rows until it emits none. anchor and step each emit
     * exactly one column per entry of outputs, by position.
     */
    record RecursiveUnion(int workTableId, PlanNode anchor, PlanNode step, boolean isDistinct, List<Column> outputs)
            implements PlanNode {
        @Override
        public List<PlanNode> getInputs() {
            return List.of(anchor, step);
        }

        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /** Reads all columns of the previous iteration of the RecursiveUnion with workTableId, by position. */
    record WorkTableScan(int workTableId, List<Column> outputs) implements PlanNode {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /**
     * Writes the input as replicated Parquet files, at least one per partition.
     *
     * @param columns the input column for each table column; Column.name is not the table's column name
     * @param columnNames the table's name of each of columns
     * @param sortColumnIds the table's SORT BY, in which each node sorts its rows; ids that are not in columns do not count
     * @param boundColumnIds the table columns for which the files get bounds
     * @param output a bytea column whose rows describe the written files and their statistics, for the commit
     */
    record TableWrite(
            PlanNode input,
            long tableId,
            List<ScanColumn> columns,
            List<String> columnNames,
            List<Integer> sortColumnIds,
            List<Integer> boundColumnIds,
            Column output)
            implements Unary {
        @Override
        public List<Column> getOutputColumns() {
            return List.of(output);
        }
    }

    /**
     * Reads the rows that fragment fragmentId sends to this node. Columns correspond by position.
     *
     * @param mergeKeys empty for any order; otherwise the order of each sender's rows, in which the coordinator merges them
     */
    record RemoteSource(int fragmentId, List<Column> outputs, List<SortKey> mergeKeys) implements PlanNode {
        public RemoteSource(int fragmentId, List<Column> outputs) {
            this(fragmentId, outputs, List.of());
        }

        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /**
     * Reads, in any order, the rows that the fragment sharedId with LOCAL output has produced on this node.
     *
     * @param columnIndexes the index of each output in the outputs of that fragment
     */
    record SharedScan(int sharedId, List<Column> outputs, List<Integer> columnIndexes) implements PlanNode {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /** The nodes by which fragments agree on the partial states that a top-N of groups needs. Fragmentation adds them. */
    sealed interface TopGroupStep extends PlanNode {}

    /**
     * Emits the partial states of input. It may drop those of a group that ranks strictly after ranking.groupLimit others,
     * on some nodes or on all. Any subset of such a group's states also ranks after them. A fragment has at most one.
     *
     * @param candidates receives the rows of a CandidateBuckets
     */
    record TopGroupFilter(PlanNode input, RemoteSource candidates, GroupRanking ranking) implements TopGroupStep {
        @Override
        public List<PlanNode> getInputs() {
            return List.of(input, candidates);
        }

        @Override
        public List<Column> getOutputColumns() {
            return input.getOutputColumns();
        }
    }

    /**
     * Reads the bounds that the TopGroupFilter of fragmentId has computed on this node. outputs are the keys, a hash bucket,
     * a lower bound and an upper bound. The row with a NULL bucket has the common bounds: a lower one of all groups, and an
     * upper one of all unreported buckets. Each other row has the best group of a bucket with its exact score, and the
     * bucket's upper bound, which for a sum excludes the common one.
     */
    record GroupBounds(int fragmentId, List<Column> outputs) implements TopGroupStep {
        @Override
        public List<Column> getOutputColumns() {
            return outputs;
        }
    }

    /** From the GroupBounds of all nodes, emits the buckets that may hold a needed group, or no row if any bucket may. */
    record CandidateBuckets(PlanNode input, GroupRanking ranking, Column bucket) implements TopGroupStep {
        @Override
        public List<PlanNode> getInputs() {
            return List.of(input);
        }

        @Override
        public List<Column> getOutputColumns() {
            return List.of(bucket);
        }
    }

    private static List<Column> getJoinColumns(JoinKind kind, PlanNode left, PlanNode right, @Nullable Column mark) {
        List<Column> columns = new ArrayList<>();
        if (kind.emitsLeftColumns()) {
            columns.addAll(left.getOutputColumns());
        }
        if (kind.emitsRightColumns()) {
            columns.addAll(right.getOutputColumns());
        }
        return Collections.unmodifiableList(appendColumn(columns, mark));
    }

    private static List<Column> appendColumn(List<Column> columns, @Nullable Column column) {
        if (column != null) {
            columns.add(column);
        }
        return columns;
    }
}
