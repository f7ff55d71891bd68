package io.nyala.coordinator.statement.write;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.modification.BufferedUpsert;
import io.nyala.coordinator.modification.Modification;
import io.nyala.coordinator.modification.UpsertPartitions;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.query.Explainable;
import io.nyala.coordinator.statement.query.SelectCommand;
import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanNode;
import io.nyala.runtime.history.AttemptProfile;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** DELETE, UPDATE, MERGE and INSERT ... ON CONFLICT. If another commit replaces a file before it is locked, the statement starts again. */
public final class ModifyRowsCommand implements Explainable {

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
        return tryBufferUpsert(context).orElseGet(() -> executeNow(context));
    }

    /** Buffers the rows if BufferedUpsert supports the statement. */
    private Optional<CommandResult> tryBufferUpsert(StatementContext context) {
        Statement.Upsert upsert = statement.upsert();
        if (upsert == null
                || !InsertCommand.isListOfValues(upsert.insert())
                || !BufferedUpsert.hasSupportedForm(
                        statement, context.getSession().getSettings())) {
            return Optional.empty();
        }
        SnapshotScope scope = context.getScopes().planFenced(Function.identity());
        TableMetadata table = resolveTarget(scope);
        // This checks the privileges and the conflict target.
        scope.analyzer().analyzeModification(table, statement);
        if (BufferedUpsert.supportsTable(table)
                && !scope.catalog().isRestrictedByPolicies(table)
                && scope.analyzer().analyzeInsertSource(table, upsert.insert()).root()
                        instanceof PlanNode.Values values) {
            context.checkWritable(statement.command());
            return Optional.of(InsertCommand.bufferRows(context, table, values, BufferedUpsert.of(table, statement)));
        }
        context.flushRows();
        return Optional.empty();
    }

    private CommandResult executeNow(StatementContext context) {
        Modification applied = applyChanges(context, false);
        String commandTag = statement.upsert() == null ? statement.command() : "INSERT 0";
        if (!statement.returning().isEmpty()) {
            return new CommandResult(commandTag, true, applied.readReturnedRows());
        }
        applied.close();
        return CommandResult.ofTag(commandTag + " " + applied.getReportedRowCount());
    }

    @Override
    public Plan getPlan(StatementContext context) {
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
        return getFirstModification(context).applyWithRestarts(isProfiled, () -> {
            if (statement.upsert() != null) {
                upsertPartitions = UpsertPartitions.lockPartitions(
                        context, statement.upsert().insert());
            }
            return Objects.requireNonNull(planAgain(context).modification());
        });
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

    private TableMetadata resolveTarget(SnapshotScope scope) {
        if (scope.catalog().getRelation(statement.target().name()) instanceof ViewMetadata view) {
            throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "%s of view \"%s\" is not supported".formatted(statement.command(), view.getName()))
                    .withHint("Change the table that the view reads.");
        }
        return scope.catalog().getTable(statement.target().name());
    }

    private Planned planStatement(StatementContext context, SnapshotScope scope) {
        ChangedRows rows = scope.analyzer().analyzeModification(resolveTarget(scope), statement);
        return new Planned(
                SelectCommand.describeResult(rows.returnedColumns()),
                context.isDescribing()
                        ? null
                        : new Modification(context, scope, statement, upsertPartitions.restrictTarget(rows)));
    }
}
