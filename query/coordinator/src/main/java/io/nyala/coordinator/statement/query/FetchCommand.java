package io.nyala.coordinator.statement.query;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.StatementPortal;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.Optional;

/** FETCH and MOVE, forward only. */
public record FetchCommand(Statement.Fetch fetch) implements Command {
    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return fetch.isMove() ? Optional.empty() : getCursor(context).describeColumns();
    }

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkRoleExists();
        RowSource rows = getCursor(context).getResult().rows();
        long distance = switch (fetch.direction()) {
            case FORWARD, RELATIVE -> fetch.rowCount();
            case BACKWARD -> -fetch.rowCount();
            case ABSOLUTE -> fetch.rowCount() < 0 ? -1 : fetch.rowCount() - rows.getPosition();
        };
        if (distance < 0 || (distance == 0 && !fetch.isMove() && rows.getPosition() > 0)) {
            throw new NyalaException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
        }
        if (distance == 0 && fetch.isMove()) {
            // As in PostgreSQL, the count is that of the rows which FETCH would return.
            return CommandResult.ofTag(rows.isAtRow() ? "MOVE 1" : "MOVE 0");
        }
        long rowCount = distance;
        if (fetch.direction() != Statement.FetchDirection.FORWARD && distance > 0) {
            rows.skipRows(distance - 1);
            rowCount = 1;
        }
        return fetch.isMove()
                ? CommandResult.ofTag("MOVE " + rows.skipRows(rowCount))
                : new CommandResult("FETCH", true, rows.takeRows(rowCount));
    }

    private StatementPortal getCursor(StatementContext context) {
        return context.getSession().getPortals().getPortal(fetch.cursorName());
    }
}
