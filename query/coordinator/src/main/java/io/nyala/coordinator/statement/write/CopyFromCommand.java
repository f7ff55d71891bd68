package io.nyala.coordinator.statement.write;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.CopyOptions;
import io.nyala.coordinator.copy.CopyReader;
import io.nyala.coordinator.copy.LoadWarnings;
import io.nyala.coordinator.copy.ParquetOptions;
import io.nyala.coordinator.copy.ParquetUploadReader;
import io.nyala.coordinator.copy.UploadResources;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.Definitions;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.execution.write.WriteResult;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parquet.WideLoads;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.RoleLimit;
import io.nyala.runtime.spool.InputSpool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** COPY FROM STDIN.  */
public record CopyFromCommand(Statement.CopyFrom copy) implements Command {
    /** The page buffers of a Parquet upload may take this part of the memory of a query. */
    private static final int DECODER_MEMORY_DIVISOR = 6;

    private static final double TEXT_BYTES_PER_VALUE = 12;
    private static final double PARQUET_BYTES_PER_VALUE = 3;

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("COPY FROM");
        SnapshotScope scope = context.getScope();
        TableMetadata table = scope.catalog().getTable(copy.table());
        scope.catalog()
                .checkColumnPrivilege(
                        table,
                        Privilege.INSERT,
                        ParquetOptions.hasParquetFormat(copy.options()) ? table.getColumns() : getInputColumns(table));
        if (scope.catalog().isRestrictedByPolicies(table)) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "COPY FROM not supported with row-level security")
                    .withHint("Use INSERT statements instead.");
        }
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
        EvaluationContext evaluationContext = context.getScope().evaluationContext();
        try (CopyWrite write = new CopyWrite(
                context,
                writer,
                beginInput(context, options.isBinary(), columns.size()),
                input -> new CopyReader(
                        input,
                        options,
                        table,
                        columns,
                        context.getSession().getServices().memory().decoders(),
                        evaluationContext),
                TEXT_BYTES_PER_VALUE * columns.size())) {
            return write.writeInput();
        }
    }

    private WriteResult writeParquetInput(StatementContext context, TableWriteRunner writer, TableMetadata table)
            throws IOException {
        LoadWarnings warnings = new LoadWarnings();
        ParquetOptions options = ParquetOptions.parseOptions(copy.options(), copy.columnNames(), warnings::addWarning);
        SessionServices services = context.getSession().getServices();
        UploadResources resources = new UploadResources(
                services.fileStore(),
                services.runner().getSpools(),
                services.memory().decoders(),
                services.queryMemoryBytes() / DECODER_MEMORY_DIVISOR);
        EvaluationContext evaluationContext = context.getScope().evaluationContext();
        List<Column> columns = table.getColumns();
        checkMemoryLimit(context, WideLoads.estimateBytes(columns.stream().map(Column::type)));
        try (CopyWrite write = new CopyWrite(
                context,
                writer,
                beginInput(context, true, columns.size()),
                input -> new ParquetUploadReader(input.openStream(), options, columns, resources, evaluationContext),
                PARQUET_BYTES_PER_VALUE * columns.size())) {
            WriteResult result = write.writeInput();
            warnings.sendWarnings(context.getSession());
            return result;
        }
    }

    private static void checkMemoryLimit(StatementContext context, long leafBytes) {
        Session session = context.getSession();
        Role role =
                context.getScope().getSnapshot().findRole(session.getRoleId()).orElseThrow();
        long limitBytes = Math.min(
                RoleLimit.QUERY_MEMORY.getValue(role),
                session.getResourceGroup().getLimit(GroupOption.MAX_QUERY_MEMORY));
        if (leafBytes > limitBytes) {
            throw new NyalaException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: the table's fields need %d MiB in a load, which exceeds max_query_memory"
                            .formatted(leafBytes >> 20));
        }
    }

    private static InputSpool beginInput(StatementContext context, boolean isBinary, int columnCount) {
        Session session = context.getSession();
        return new InputSpool(
                session.getChannel().beginCopyInput(isBinary, columnCount),
                session.getServices().runner().getSpools(),
                CopyWrite.SPOOL_BYTES);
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
