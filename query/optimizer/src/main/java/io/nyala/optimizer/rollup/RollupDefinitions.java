package io.nyala.optimizer.rollup;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.rule.AggregateRollup;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.rollup.RollupDefinition;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import io.nyala.plan.rollup.TimeBucket;
import io.nyala.vector.type.DataType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Derives the definition of a rollup from the normalized plan of its query. */
public final class RollupDefinitions {
    private RollupDefinitions() {}

    /** Throws unless root is an aggregation of one table, or of the join of two. */
    public static RollupDefinition deriveDefinition(PlanNode root, PlanningContext context) {
        PlanNode node = root;
        while (node instanceof Project project) {
            node = project.input();
        }
        List<FactPath> paths =
                node instanceof Aggregate aggregate ? FactPath.findPaths(aggregate.input(), _ -> true) : List.of();
        if (paths.isEmpty() || !paths.getFirst().operators.stream().allMatch(Project.class::isInstance)) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the query of a rollup must aggregate one table or the inner join of two different tables by equal columns of one type, without subqueries, grouping sets, HAVING, windows, ORDER BY or LIMIT")
                    .withHint("Group by the join keys: a query that joins through them uses the rollup.");
        }
        FactPath path = paths.getFirst();
        Aggregate aggregate = (Aggregate)
                AggregateRollup.splitAverages((Aggregate) node, context).input();
        List<Measure> measures = new ArrayList<>();
        for (AggregateCall call : aggregate.calls()) {
            Measure measure = Measures.findStoredForm(call, path.createMeasure(call));
            if (measure == null) {
                throw new NyalaException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "a rollup cannot store this call of " + call.name()
                                        + ", which needs the rows themselves")
                        .withHint(
                                "Use approx_count_distinct or approx_percentile, or group by the argument of DISTINCT.");
            }
            measures.add(measure);
        }
        return createDefinition(
                path,
                path.listScanConjuncts(),
                Plans.mapList(aggregate.keys(), path::inlineExpression),
                measures,
                false,
                context);
    }

    /** Adds the keys that divide no group of a file, or hardly any, and the row count. */
    static RollupDefinition createDefinition(
            FactPath path,
            List<Expression> conjuncts,
            Collection<Expression> declaredKeys,
            Collection<Measure> declaredMeasures,
            boolean isAutomatic,
            PlanningContext context) {
        List<ScanColumn> sourceColumns = listColumns(path.scan, RollupDefinition::createSourceColumn, context);
        List<ScanColumn> joinedColumns = path.joined == null
                ? List.of()
                : listColumns(path.joined.scan(), RollupDefinition::createJoinedColumn, context);
        Set<Expression> keys = new LinkedHashSet<>(Plans.filterList(declaredKeys, key -> !(key instanceof Literal)));
        for (Expression key : declaredKeys) {
            TimeBucket bucket = TimeBucket.findBucket(key);
            if (bucket != null && bucket.isShortAndZoned()) {
                keys.add(TypeCoercion.buildExplicitCast(bucket.operand(), DataType.DATE));
            }
        }
        Plans.filterList(Plans.concatenate(sourceColumns, joinedColumns), column -> column.partitionKeyIndex() >= 0)
                .forEach(column -> keys.add(column.column()));
        Set<Measure> measures = new LinkedHashSet<>(Plans.concatenate(List.of(Measure.ROW_COUNT), declaredMeasures));

        List<Expression> expressions = Plans.concatenate(conjuncts, keys);
        measures.forEach(measure -> expressions.addAll(measure.listExpressions()));
        Set<Column> usedColumns = new HashSet<>();
        expressions.forEach(expression -> Expressions.collectColumns(expression, usedColumns));
        path.listJoinKeys().forEach(key -> Collections.addAll(usedColumns, key.left(), key.right()));
        Map<Boolean, List<Expression>> conjunctsByIsJoined =
                conjuncts.stream().collect(Collectors.partitioningBy(RollupDefinitions::usesJoinedTable));
        return new RollupDefinition(
                createScan(
                        0, path.scan, sourceColumns, usedColumns, conjunctsByIsJoined.getOrDefault(false, List.of())),
                path.joined == null
                        ? null
                        : new JoinedScan(
                                createScan(
                                        1,
                                        path.joined.scan(),
                                        joinedColumns,
                                        usedColumns,
                                        conjunctsByIsJoined.getOrDefault(true, List.of())),
                                path.listJoinKeys()),
                List.copyOf(keys),
                List.copyOf(measures),
                expressions.stream().anyMatch(RollupDefinition::dependsOnZone)
                        ? context.evaluationContext().zone()
                        : ZoneOffset.UTC,
                isAutomatic);
    }

    static boolean usesJoinedTable(Expression expression) {
        return Expressions.getColumns(expression).stream().anyMatch(RollupDefinition::isJoinedColumn);
    }

    private static List<ScanColumn> listColumns(
            TableScan scan, UnaryOperator<ScanColumn> sourceCreator, PlanningContext context) {
        TableMetadata table = ScanTableIds.getTable(context.snapshot(), scan.tableId());
        return Plans.mapList(
                table.getColumns(),
                column -> sourceCreator.apply(new ScanColumn(
                        new Column(0, "", column.type()),
                        column.id(),
                        table.getPartitionKey().indexOf(column))));
    }

    private static TableScan createScan(
            int scanId,
            TableScan original,
            List<ScanColumn> tableColumns,
            Set<Column> usedColumns,
            List<Expression> conjuncts) {
        List<ScanColumn> columns = Plans.filterList(tableColumns, column -> usedColumns.contains(column.column()));
        return new TableScan(
                scanId,
                (int) original.tableId(),
                "",
                columns,
                Expressions.combineConjuncts(conjuncts),
                Plans.mapList(columns, ScanColumn::column),
                false);
    }
}
