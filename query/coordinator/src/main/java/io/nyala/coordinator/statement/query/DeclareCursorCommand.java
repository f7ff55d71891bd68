package io.nyala.coordinator.statement.query;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.PreparedStatement;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.StatementPortal;
import io.nyala.coordinator.statement.control.TransactionStatements;
import io.nyala.parser.ast.ParsedStatement;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** DECLARE. The query runs at once into a spool, so a cursor holds nothing on other workers. */
public record DeclareCursorCommand(Statement.DeclareCursor declare) implements Command {
    @Override
    public void analyzeParameters(StatementContext context) {
        new SelectCommand(declare.query()).describeColumns(context);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        if (declare.isScrollable() || declare.isBinary()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "SCROLL and BINARY cursors are not supported");
        }
        if (!declare.isHoldable()) {
            TransactionStatements.checkBlockOrScript(context, "DECLARE CURSOR");
        }
        ParsedStatement query = new ParsedStatement(new Statement.Select(declare.query()), context.getText(), 0);
        StatementPortal cursor = new StatementPortal(
                context.getSession(),
                new PreparedStatement(query, List.of()),
                context.getParameters(),
                ResultFormats.TEXT);
        context.getSession().getPortals().addPortal(declare.name(), cursor, declare.isHoldable());
        cursor.getResult();
        return CommandResult.ofTag("DECLARE CURSOR");
    }
}
