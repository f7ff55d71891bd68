package io.nyala.plan.rollup;

import com.google.protobuf.ByteString;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.Fragment;
import io.nyala.plan.JoinKind;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanCodec;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a rollup stores for each file: the states of measures by keys, over the rows of source. It contains no names, so renames
 * leave it equal. Its stored columns are the keys, followed by the states of each measure.
 *
 * @param source a scan whose columns are results of createSourceColumn
 * @param joined the second table, whose columns are results of createJoinedColumn. An entry then belongs to a pair of files
 * @param zone the time zone of all expressions; UTC if none depends on it
 * @param isAutomatic whether the cluster has chosen it. It then covers only files that queries read repeatedly
 */
public record RollupDefinition(
        TableScan source,
        @Nullable JoinedScan joined,
        List<Expression> keys,
        List<Measure> measures,
        ZoneId zone,
        boolean isAutomatic) {
    /** A scan holds a whole entry in memory. */
    public static final int MAX_ENTRY_BYTES = 32 << 20;
    /** Larger entries of an automatic rollup save too little for their space. */
    private static final int MIN_AUTOMATIC_SIZE_RATIO = 10;

    private static final int MIN_AUTOMATIC_LIMIT_BYTES = 4096;
    /** No query allocates ids from here on. */
    private static final int FIRST_SOURCE_ID = 1 << 30;

    private static final int FIRST_JOINED_ID = FIRST_SOURCE_ID + (1 << 28);
    private static final int FIRST_STORED_ID = 3 << 29;

    /** An aggregate call over the rows for which filter is true. */
    public record Measure(String name, List<Expression> arguments, Expression filter) {
        public static final Measure ROW_COUNT = new Measure("count", List.of(), Literal.TRUE);

        public List<DataType> getStateTypes() {
            return FunctionRegistry.getAggregate(
                            name, arguments.stream().map(Expression::type).toList())
                    .getStateTypes();
        }

        /** Returns the arguments, followed by the filter. */
        public List<Expression> listExpressions() {
            List<Expression> expressions = new ArrayList<>(arguments);
            expressions.add(filter);
            return expressions;
        }

        public Measure rewriteExpressions(UnaryOperator<Expression> rewriter) {
            List<Expression> expressions = listExpressions();
            expressions.replaceAll(rewriter);
            return fromExpressions(name, expressions);
        }

        private static Measure fromExpressions(String name, List<Expression> expressions) {
            return new Measure(name, expressions.subList(0, expressions.size() - 1), expressions.getLast());
        }
    }

    /** Returns the size of the largest entry that an automatic rollup of one table stores for a file of fileBytes. */
    public static int getAutomaticLimitBytes(long fileBytes) {
        return Math.clamp(fileBytes / MIN_AUTOMATIC_SIZE_RATIO, MIN_AUTOMATIC_LIMIT_BYTES, MAX_ENTRY_BYTES);
    }

    /** Returns the column that stands for column in every definition. */
    public static ScanColumn createSourceColumn(ScanColumn column) {
        return renumberColumn(column, FIRST_SOURCE_ID);
    }

    /** Like createSourceColumn, for the second table. */
    public static ScanColumn createJoinedColumn(ScanColumn column) {
        return renumberColumn(column, FIRST_JOINED_ID);
    }

    public static boolean isJoinedColumn(Column column) {
        return column.id() >= FIRST_JOINED_ID && column.id() < FIRST_STORED_ID;
    }

    /** Whether column belongs to either table. */
    public static boolean isSourceColumn(Column column) {
        return column.id() >= FIRST_SOURCE_ID && column.id() < FIRST_STORED_ID;
    }

    /** Whether the value of expression can depend on the time zone. */
    public static boolean dependsOnZone(Expression expression) {
        boolean isFunction = expression instanceof Call || expression instanceof Expression.Cast;
        boolean isDependent = isFunction && hasZonedType(expression);
        for (Expression child : expression.getChildren()) {
            isDependent = isDependent || (isFunction && hasZonedType(child)) || dependsOnZone(child);
        }
        return isDependent;
    }

    public static RollupDefinition decodeDefinition(ByteString bytes) {
        PlanNode.Project project =
                (PlanNode.Project) PlanCodec.decodeFragment(bytes).root();
        List<Call> calls =
                project.expressions().stream().skip(1).map(Call.class::cast).toList();
        return new RollupDefinition(
                PlanTraversal.findNodes(project, TableScan.class).getFirst(),
                project.input() instanceof PlanNode.Join join
                        ? new JoinedScan((TableScan) join.right(), join.keys())
                        : null,
                calls.getFirst().arguments(),
                calls.stream()
                        .skip(1)
                        .map(call -> Measure.fromExpressions(call.name(), call.arguments()))
                        .toList(),
                ZoneId.of(calls.getFirst().name()),
                project.expressions().getFirst().equals(Literal.TRUE));
    }

    /** Uses the codec of plans: the first call holds the zone and the keys, and each other one a measure. */
    public ByteString encodeDefinition() {
        List<Expression> calls = new ArrayList<>(
                List.of(new Literal(isAutomatic, DataType.BOOLEAN), new Call(zone.getId(), keys, DataType.BOOLEAN)));
        measures.forEach(measure -> calls.add(new Call(measure.name(), measure.listExpressions(), DataType.BOOLEAN)));
        List<Column> outputs = IntStream.range(0, calls.size())
                .mapToObj(id -> new Column(id, "", DataType.BOOLEAN))
                .toList();
        return PlanCodec.encodeFragment(new Fragment(
                0,
                new PlanNode.Project(createRows(), outputs, calls),
                Fragment.Placement.SOURCE,
                Fragment.Output.LOCAL,
                List.of(),
                0,
                0));
    }

    /** Returns the rows that the rollup aggregates. The scanId of each scan is its index in listScans. */
    public PlanNode createRows() {
        return joined == null
                ? source
                : new PlanNode.Join(JoinKind.INNER, source, joined.scan(), joined.keys(), Literal.TRUE, null, null);
    }

    public List<TableScan> listScans() {
        return joined == null ? List.of(source) : List.of(source, joined.scan());
    }

    public List<Expression> listExpressions() {
        List<Expression> expressions = new ArrayList<>(keys);
        listScans().forEach(scan -> expressions.add(scan.filter()));
        measures.forEach(measure -> expressions.addAll(measure.listExpressions()));
        return expressions;
    }

    public List<Column> listStoredColumns() {
        List<DataType> types =
                new ArrayList<>(keys.stream().map(Expression::type).toList());
        measures.forEach(measure -> types.addAll(measure.getStateTypes()));
        return IntStream.range(0, types.size())
                .mapToObj(index -> new Column(FIRST_STORED_ID + index, "", types.get(index)))
                .toList();
    }

    /** Returns the index of the first stored column of each measure, followed by the number of stored columns. */
    public List<Integer> listStateOffsets() {
        List<Integer> offsets = new ArrayList<>(List.of(keys.size()));
        measures.forEach(measure ->
                offsets.add(offsets.getLast() + measure.getStateTypes().size()));
        return offsets;
    }

    private static ScanColumn renumberColumn(ScanColumn column, int firstId) {
        return new ScanColumn(
                new Column(firstId + column.tableColumnId(), "", column.column().type()),
                column.tableColumnId(),
                column.partitionKeyIndex());
    }

    private static boolean hasZonedType(Expression expression) {
        return expression.type().containsKind(kind -> kind == TypeKind.TIMESTAMPTZ);
    }
}
