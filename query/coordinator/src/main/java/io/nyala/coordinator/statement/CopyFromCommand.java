package io.nyala.coordinator.statement;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.CopyOptions;
import io.nyala.coordinator.copy.CopyReader;
import io.nyala.coordinator.copy.ParquetOptions;
import io.nyala.coordinator.copy.ParquetUploadReader;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.Scope;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.TableWriteRunner;
import io.nyala.execution.write.WriteResult;
import io.nyala.metadata.Column;
import io.nyala.metadata.Privilege;
import io.nyala.metadata.TableMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** COPY FROM STDIN. A large input streams into the write, which therefore cannot be retried. */
record CopyFromCommand(Statement.CopyFrom copy) implements Command {
    /** The planner's estimate for an input whose size is unknown. */
    private static final double ESTIMATED_ROW_COUNT = 1e6;

    private static final long READ_AHEAD_BYTES = 8 << 20;

    /** @param isComplete whether batches are the whole input */
    private record Prefix(List<Batch> batches, boolean isComplete) {}

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("COPY FROM");
        Scope scope = context.getScope();
        TableMetadata table = scope.catalog().getTable(copy.table());
        scope.catalog().checkPrivilege(table, Privilege.INSERT);
        TableWriteRunner writer = new TableWriteRunner(context, table);
        WriteResult result;
        try {
            result = ParquetOptions.hasParquetFormat(copy.options())
                    ? writeParquetInput(context, writer, table)
                    : writeRowInput(context, writer, table);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        context.getTransaction().labelWrite(table);
        writer.appendFiles(result);
        return CommandResult.ofTag(
                "COPY " + context.getTransaction().getReportedRowCount(scope.getSnapshot(), result.getRowCount()));
    }

    private WriteResult writeRowInput(StatementContext context, TableWriteRunner writer, TableMetadata table)
            throws IOException {
        List<Column> columns = getInputColumns(table);
        CopyOptions options = CopyOptions.parseOptions(
                copy.options(), true, columns.stream().map(Column::name).toList());
        try (InputStream input = context.getSession().getChannel().beginCopyInput(options.isBinary(), columns.size())) {
            return writeBatches(
                    context,
                    writer,
                    new CopyReader(
                            input, options, table, columns, context.getScope().evaluationContext()));
        }
    }

    private WriteResult writeParquetInput(StatementContext context, TableWriteRunner writer, TableMetadata table)
            throws IOException {
        LoadWarnings warnings = new LoadWarnings();
        ParquetOptions options = ParquetOptions.parseOptions(copy.options(), copy.columnNames(), warnings::addWarning);
        try (InputStream input = context.getSession()
                        .getChannel()
                        .beginCopyInput(true, table.getColumns().size());
                ParquetUploadReader reader = new ParquetUploadReader(
                        input,
                        options,
                        table.getColumns(),
                        context.getSession().getServices().fileStore(),
                        context.getScope().evaluationContext())) {
            WriteResult result = writeBatches(context, writer, reader);
            warnings.sendWarnings(context.getSession());
            return result;
        }
    }

    /** An input that ends within READ_AHEAD_BYTES is planned with its exact size, and its write can be retried. */
    private static WriteResult writeBatches(
            StatementContext context, TableWriteRunner writer, Iterator<Batch> batches) {
        Prefix prefix = context.awaitResult(
                CompletableFuture.supplyAsync(() -> readPrefix(batches), Thread::startVirtualThread));
        if (prefix.isComplete()) {
            return writer.writeBatches(context.getScope(), prefix.batches());
        }
        Iterator<Batch> allBatches = Stream.concat(
                        prefix.batches().stream(),
                        StreamSupport.stream(Spliterators.spliteratorUnknownSize(batches, Spliterator.ORDERED), false))
                .iterator();
        return writer.runWrite(
                        writer.planWrite(context.getScope(), () -> allBatches, ESTIMATED_ROW_COUNT),
                        context.getRunOptions(false, false))
                .files();
    }

    private static Prefix readPrefix(Iterator<Batch> batches) {
        List<Batch> prefixBatches = new ArrayList<>();
        for (long byteCount = 0;
                byteCount < READ_AHEAD_BYTES;
                byteCount += prefixBatches.getLast().getRetainedBytes()) {
            if (!batches.hasNext()) {
                return new Prefix(prefixBatches, true);
            }
            prefixBatches.add(batches.next());
        }
        return new Prefix(prefixBatches, false);
    }

    private List<Column> getInputColumns(TableMetadata table) {
        Set<Column> columns = new LinkedHashSet<>();
        for (String name : copy.columnNames()) {
            if (!columns.add(Definitions.getColumn(table, name))) {
                throw new NyalaException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
            }
        }
        return columns.isEmpty() ? table.getColumns() : List.copyOf(columns);
    }
}
