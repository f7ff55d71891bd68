package io.nyala.coordinator.statement.query;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.copy.CopyOptions;
import io.nyala.coordinator.copy.CopyWriter;
import io.nyala.coordinator.copy.LoadWarnings;
import io.nyala.coordinator.copy.ParquetCopyWriter;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.SendReservation;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.Batch;
import java.util.List;

/** COPY TO STDOUT. */
public record CopyToCommand(Statement.CopyTo copy) implements Command {
    @Override
    public void analyzeParameters(StatementContext context) {
        new SelectCommand(copy.query()).describeColumns(context);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        SelectCommand select = new SelectCommand(copy.query());
        List<ResultColumn> columns = select.describeColumns(context).orElseThrow();
        if (ParquetCopyWriter.acceptOptions(copy.options(), columns)) {
            return writeParquet(context, select, columns);
        }
        CopyOptions options = CopyOptions.parseOptions(
                copy.options(), false, columns.stream().map(ResultColumn::name).toList());
        Session session = context.getSession();
        try (RowSource rows = select.execute(context).rows();
                SendReservation _ = new SendReservation(session, rows, 0)) {
            CopyWriter writer = new CopyWriter(
                    session.getChannel(),
                    options,
                    columns,
                    select.getPlan(context).scope().evaluationContext());
            writer.beginOutput();
            for (Batch batch : rows.readRows(Long.MAX_VALUE)) {
                session.getCancellation().checkNotCancelled();
                writer.writeBatch(batch);
            }
            writer.finishOutput();
            return CommandResult.ofTag("COPY " + rows.getPosition());
        }
    }

    private CommandResult writeParquet(StatementContext context, SelectCommand select, List<ResultColumn> columns) {
        Session session = context.getSession();
        try (RowSource rows = select.execute(context).rows();
                SendReservation _ = new SendReservation(session, rows, ParquetCopyWriter.MAX_ROW_GROUP_BYTES)) {
            ParquetCopyWriter writer = new ParquetCopyWriter(
                    session.getChannel(),
                    columns,
                    select.getPlan(context).scope().evaluationContext());
            Runnable cancellationCheck = session.getCancellation()::checkNotCancelled;
            LoadWarnings warnings = new LoadWarnings();
            writer.chooseDecimalTypes(
                    rows.peekRows(),
                    copy.options().get(ParquetCopyWriter.SCALES_OPTION),
                    cancellationCheck,
                    warnings::addWarning);
            warnings.sendWarnings(session);
            writer.writeFile(rows.readRows(Long.MAX_VALUE), cancellationCheck);
            return CommandResult.ofTag("COPY " + rows.getPosition());
        }
    }
}
