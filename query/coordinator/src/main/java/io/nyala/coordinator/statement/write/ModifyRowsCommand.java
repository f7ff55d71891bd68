package io.nyala.coordinator.statement.write;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.modification.Modification;
import io.nyala.coordinator.modification.UpsertPartitions;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.FileLocker;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.query.Explainable;
import io.nyala.coordinator.statement.query.SelectCommand;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.history.AttemptProfile;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** DELETE, UPDATE, MERGE and INSERT ... ON CONFLICT. If another commit replaces a file before it is locked, the statement starts again. */
public final class ModifyRowsCommand implements Explainable {
    /** After this many restarts the statement locks the whole table, so that a series of other commits cannot starve it. */
    private static final int MAX_UNLOCKED_RESTART_COUNT = 2;

    /** @param modification null if the statement is only being described */
    private record Planned(
            List<ResultColumn> columns, @Nullable Modification modification) {}

    private final Statement.ModifyRows statement;
    private @Nullable Planned planned;
    /** Valid only for the statement's current snapshot. */
    private UpsertPartitions upsertPartitions = UpsertPartitions.UNKNOWN;

    public ModifyRowsCommand(Statement.ModifyRows statement) {
        this.statement = statement;
    }

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return statement.returning().isEmpty()
                ? Optional.empty()
                : Optional.of(getPlanned(context).columns());
    }

    @Override
    public void analyzeParameters(StatementContext context) {
        getPlanned(context);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        Modification applied = applyChanges(context, false);
        String commandTag = statement.upsert() == null ? statement.command() : "INSERT 0";
        if (!statement.returning().isEmpty()) {
            return new CommandResult(commandTag, true, new RowSource(applied::readReturnedRows, applied::close));
        }
        applied.close();
        return CommandResult.ofTag(commandTag + " " + applied.getReportedRowCount());
    }

    @Override
    public StatementContext.Plan getPlan(StatementContext context) {
        return getFirstModification(context).getSearchPlan();
    }

    @Override
    public AttemptProfile runProfiled(StatementContext context) {
        applyChanges(context, true).close();
        return getFirstModification(context).getSearchProfile();
    }

    /** The caller closes the result. */
    private Modification applyChanges(StatementContext context, boolean isProfiled) {
        context.checkWritable(statement.command());
        if (statement.upsert() != null) {
            upsertPartitions =
                    UpsertPartitions.lockPartitions(context, statement.upsert().insert());
            planned = planned == null ? null : planAgain(context);
        }
        Modification modification = getFirstModification(context);
        try {
            for (int restartCount = 0; !modification.tryApply(isProfiled); restartCount++) {
                modification.close();
                context.getScopes().discardScope();
                if (restartCount == MAX_UNLOCKED_RESTART_COUNT) {
                    new FileLocker(context).lockTable(modification.getTableId());
                }
                if (statement.upsert() != null) {
                    upsertPartitions = UpsertPartitions.lockPartitions(
                            context, statement.upsert().insert());
                }
                modification = Objects.requireNonNull(planAgain(context).modification());
            }
            return modification;
        } catch (RuntimeException | Error e) {
            modification.close();
            throw e;
        }
    }

    private Planned planAgain(StatementContext context) {
        Planned replanned = context.planFenced(scope -> planStatement(context, scope));
        if (!ResultColumn.getTypes(replanned.columns())
                .equals(ResultColumn.getTypes(getPlanned(context).columns()))) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of the columns of RETURNING");
        }
        return replanned;
    }

    private Modification getFirstModification(StatementContext context) {
        return Objects.requireNonNull(getPlanned(context).modification());
    }

    private Planned getPlanned(StatementContext context) {
        if (planned == null) {
            planned = context.planFenced(scope -> planStatement(context, scope));
        }
        return planned;
    }

    private Planned planStatement(StatementContext context, SnapshotScope scope) {
        if (scope.catalog().getRelation(statement.target().name()) instanceof ViewMetadata view) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "%s of view \"%s\" is not supported".formatted(statement.command(), view.getName()))
                    .withHint("Change the table that the view reads.");
        }
        TableMetadata table = scope.catalog().getTable(statement.target().name());
        ChangedRows rows = scope.analyzer().analyzeModification(table, statement);
        return new Planned(
                SelectCommand.describeResult(rows.returnedColumns()),
                context.isDescribing()
                        ? null
                        : new Modification(context, scope, statement, upsertPartitions.restrictTarget(rows)));
    }
}
