package io.nyala.coordinator.statement.write;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.Change;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.SqlParser;
import io.nyala.parser.ast.Statement;

/** Rewrites a temporary table that many statements have filled, since each of them holds a write open in the catalog. */
final class TemporaryCompaction {
    private static final int MAX_WRITE_COUNT = 32;

    /** A table may have one more write for each this many rows, which bounds the rewritten rows per INSERT. */
    private static final int ROWS_PER_WRITE = 10_000;

    private TemporaryCompaction() {}

    static void compactIfNeeded(StatementContext context, TableMetadata table) {
        if (context.getSession().getTemporarySchema().getWriteCount(table)
                < MAX_WRITE_COUNT + table.getStatistics().rowCount() / ROWS_PER_WRITE) {
            return;
        }
        SnapshotScope scope = context.getScope();
        if (!scope.catalog().hasRole(table.getOwnerId())) {
            return;
        }
        String sql = "TABLE " + Schema.TEMPORARY_ALIAS + "." + SqlQuoting.quoteIdentifier(table.getName());
        AnalyzedQuery source = scope.analyzer()
                .analyzeQuery(((Statement.Select)
                                SqlParser.parseStatements(sql).getFirst().statement())
                        .query());
        TableWriteRunner writer = new TableWriteRunner(context, table);
        WriteResult result = writer.runWrite(
                        writer.planWrite(scope, source.root(), source.getResultColumns()),
                        context.getRunner().getRunOptions(true, false))
                .files();
        context.addChange(new Change.OverwritePartitions(table.getId(), result.files(), result.statistics()));
    }
}
