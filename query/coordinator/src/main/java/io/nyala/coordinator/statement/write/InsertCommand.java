package io.nyala.coordinator.statement.write;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.query.NotNullChecks;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.label.SourceQuery;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.UpsertWriter;
import io.nyala.coordinator.statement.definition.Definitions;
import io.nyala.coordinator.statement.definition.PartitionDrops;
import io.nyala.coordinator.statement.query.Explainable;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.KeyChecker;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.function.EvaluationContext;
import io.nyala.function.ValueLimits;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.history.AttemptProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** INSERT and INSERT OVERWRITE. The rows of a plain VALUES list are buffered in the transaction. */
public final class InsertCommand implements Explainable {
    private record Analyzed(TableMetadata table, AnalyzedQuery source) {}

    private record Planned(TableMetadata table, Plan plan, SourceQuery source) {}

    private final Statement.Insert insert;
    private @Nullable Planned planned;

    public InsertCommand(Statement.Insert insert) {
        this.insert = insert;
    }

    @Override
    public void analyzeParameters(StatementContext context) {
        context.planFenced(this::analyzeInsert);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("INSERT");
        if (!insert.isOverwrite() && isListOfValues(insert)) {
            Analyzed analyzed = context.getScopes().planFenced(this::analyzeInsert);
            if (analyzed.source().root() instanceof PlanNode.Values values) {
                TemporaryCompaction.compactIfNeeded(context, analyzed.table());
                return bufferRows(context, analyzed.table(), values, null);
            }
        }
        return createResult(context, runWrite(context, false).files().getRowCount());
    }

    @Override
    public Plan getPlan(StatementContext context) {
        return getPlanned(context).plan();
    }

    @Override
    public AttemptProfile runProfiled(StatementContext context) {
        context.checkWritable("INSERT");
        return runWrite(context, true).profile();
    }

    /** Whether the source is a VALUES list without subqueries, which would have to see the buffered rows. */
    static boolean isListOfValues(Statement.Insert insert) {
        return !insert.source().hasClauses() && insert.source().body() instanceof Query.ValuesList;
    }

    private Analyzed analyzeInsert(SnapshotScope scope) {
        TableMetadata table = scope.catalog().getTable(insert.table());

        if (insert.isOverwrite()) {
            scope.catalog().checkPrivilege(table, Privilege.DELETE);
        }
        return new Analyzed(table, scope.analyzer().analyzeInsertSource(table, insert));
    }

    private Planned getPlanned(StatementContext context) {
        if (planned == null) {
            context.flushRows();
            planned = context.planFenced(scope -> {
                Analyzed analyzed = analyzeInsert(scope);
                AnalyzedQuery source = analyzed.source();
                return new Planned(
                        analyzed.table(),
                        new TableWriteRunner(context, analyzed.table())
                                .planWrite(scope, source.root(), source.getResultColumns()),
                        SourceQuery.of(scope, source));
            });
        }
        return planned;
    }

    private TableWriteRunner.Outcome runWrite(StatementContext context, boolean isProfiled) {
        TableMetadata table = getPlanned(context).table();
        Map<Integer, Object> partitionValues =
                insert.isOverwrite() ? evaluatePartitionValues(context.getScope(), table) : Map.of();
        TableWriteRunner writer = new TableWriteRunner(context, table);
        TableWriteRunner.Outcome outcome =
                writer.runWrite(getPlan(context), context.getRunner().getRunOptions(true, isProfiled));
        context.getTransaction().labelWrite(table);
        context.getTransaction().getLabels().recordSource(getPlanned(context).source());
        if (insert.isOverwrite() && outcome.files().files().isEmpty() && namesOnePartition(table)) {
            context.addChange(new Change.DropPartitions(table.getId(), partitionValues));
        } else if (insert.isOverwrite()) {
            context.addChange(new Change.OverwritePartitions(
                    table.getId(), outcome.files().files(), outcome.files().statistics()));
        } else {
            TemporaryCompaction.compactIfNeeded(context, table);
            writer.appendFiles(outcome.files());
        }
        return outcome;
    }

    /** Whether the PARTITION clause gives the whole key. An overwrite then replaces that partition even with no rows. */
    private boolean namesOnePartition(TableMetadata table) {
        long valueCount = insert.partitionValues().stream()
                .filter(entry -> entry.value() != null)
                .count();
        return valueCount > 0 && valueCount == table.getPartitionKey().size();
    }

    private Map<Integer, Object> evaluatePartitionValues(SnapshotScope scope, TableMetadata table) {
        Map<Integer, Object> valuesByColumnId = new HashMap<>();
        for (Statement.PartitionValue entry : insert.partitionValues()) {
            Column column = Definitions.getColumn(table, entry.columnName());
            SqlExpression expression = entry.value();
            if (expression != null) {
                Object value = scope.analyzer()
                        .evaluateConstant(expression, column.type())
                        .value();
                // The conversion to text loses nothing, and a float stands for all values that round to it.
                if (value != null
                        && !column.type().kind().isCharacter()
                        && !column.type().kind().isFloatingPoint()) {
                    PartitionDrops.checkExactValue(scope, column, expression, value);
                }
                valuesByColumnId.put(column.id(), value);
            }
        }
        return valuesByColumnId;
    }

    static CommandResult bufferRows(
            StatementContext context,
            TableMetadata table,
            PlanNode.Values values,
            @Nullable UpsertWriter upsertWriter) {
        EvaluationContext evaluationContext = context.getScope().evaluationContext();
        List<List<Object>> rows = new ArrayList<>();
        long computedBytes = 0;
        for (List<Expression> expressions : values.rows()) {
            Object[] row = new Object[expressions.size()];
            for (int index = 0; index < row.length; index++) {
                row[index] = ConstantFolder.evaluateConstant(expressions.get(index), evaluationContext);
                if (!(expressions.get(index) instanceof Expression.Literal)) {
                    long valueBytes = ValueLimits.estimateBytes(row[index]);
                    evaluationContext.monitor().resizeReservation(computedBytes, computedBytes + valueBytes);
                    computedBytes += valueBytes;
                }
                Column column = table.getColumns().get(index);
                if (row[index] == null && column.notNull()) {
                    throw NotNullChecks.createError(table, column);
                }
            }
            rows.add(Arrays.asList(row));
        }
        PrimaryKey key = PrimaryKey.of(table);
        if (upsertWriter != null
                && rows.stream()
                                .map(row -> key.selectValues(table, row))
                                .distinct()
                                .count()
                        < rows.size()) {
            throw KeyChecker.createRepeatedRowError();
        }
        context.getTransaction().labelWrite(table);
        context.bufferRows(table, rows, upsertWriter);
        return createResult(context, rows.size());
    }

    private static CommandResult createResult(StatementContext context, long rowCount) {
        return CommandResult.ofTag("INSERT 0 "
                + context.getTransaction()
                        .getReportedRowCount(context.getScope().getSnapshot(), rowCount));
    }
}
