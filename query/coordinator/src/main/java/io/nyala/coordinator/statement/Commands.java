package io.nyala.coordinator.statement;

import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.statement.access.DefaultPrivilegesCommand;
import io.nyala.coordinator.statement.access.GrantCommand;
import io.nyala.coordinator.statement.access.PolicyStatements;
import io.nyala.coordinator.statement.access.RoleStatements;
import io.nyala.coordinator.statement.control.LockCommand;
import io.nyala.coordinator.statement.control.SessionStatements;
import io.nyala.coordinator.statement.control.SettingStatements;
import io.nyala.coordinator.statement.control.TransactionStatements;
import io.nyala.coordinator.statement.definition.AlterRelationCommand;
import io.nyala.coordinator.statement.definition.AlterSchemaCommand;
import io.nyala.coordinator.statement.definition.CommentCommand;
import io.nyala.coordinator.statement.definition.CreateIndexCommand;
import io.nyala.coordinator.statement.definition.CreateRollupCommand;
import io.nyala.coordinator.statement.definition.CreateSchemaCommand;
import io.nyala.coordinator.statement.definition.CreateTableAsCommand;
import io.nyala.coordinator.statement.definition.CreateTableCommand;
import io.nyala.coordinator.statement.definition.CreateTableFromFilesCommand;
import io.nyala.coordinator.statement.definition.CreateTableLikeCommand;
import io.nyala.coordinator.statement.definition.CreateViewCommand;
import io.nyala.coordinator.statement.definition.DropCommand;
import io.nyala.coordinator.statement.definition.DropLogFilesCommand;
import io.nyala.coordinator.statement.definition.FunctionCommand;
import io.nyala.coordinator.statement.definition.MaterializedViewStatements;
import io.nyala.coordinator.statement.definition.OnCommitCommand;
import io.nyala.coordinator.statement.definition.ResourceGroupCommand;
import io.nyala.coordinator.statement.definition.UndropCommand;
import io.nyala.coordinator.statement.external.ExternalCommand;
import io.nyala.coordinator.statement.query.CopyToCommand;
import io.nyala.coordinator.statement.query.DeclareCursorCommand;
import io.nyala.coordinator.statement.query.FetchCommand;
import io.nyala.coordinator.statement.query.SelectCommand;
import io.nyala.coordinator.statement.query.SleepCommand;
import io.nyala.coordinator.statement.show.DescribeCommand;
import io.nyala.coordinator.statement.show.ShowCreateCommand;
import io.nyala.coordinator.statement.show.ShowFunctionsCommand;
import io.nyala.coordinator.statement.show.ShowPartitionsCommand;
import io.nyala.coordinator.statement.show.ShowSchemasCommand;
import io.nyala.coordinator.statement.show.ShowTablesCommand;
import io.nyala.coordinator.statement.show.ShowVariableCommand;
import io.nyala.coordinator.statement.write.CopyFromCommand;
import io.nyala.coordinator.statement.write.InsertCommand;
import io.nyala.coordinator.statement.write.MaintenanceCommand;
import io.nyala.coordinator.statement.write.ModifyRowsCommand;
import io.nyala.coordinator.statement.write.TruncateCommand;
import io.nyala.parser.ast.Statement;

/** Chooses the implementation of a statement. */
public final class Commands {
    private Commands() {}

    public static Command createCommand(Statement statement) {
        return switch (statement) {
            case Statement.Select select ->
                SleepCommand.matchQuery(select.query()).orElseGet(() -> new SelectCommand(select.query()));
            case Statement.Insert insert -> new InsertCommand(insert);
            case Statement.ModifyRows modify -> new ModifyRowsCommand(modify);
            case Statement.Explain explain -> new ExplainCommand(explain);
            case Statement.CopyFrom copy -> new CopyFromCommand(copy);
            case Statement.CopyTo copy -> new CopyToCommand(copy);
            case Statement.CreateTable create -> new CreateTableCommand(create);
            case Statement.CreateTableAs create -> new CreateTableAsCommand(create);
            case Statement.CreateTableFromFiles create -> new CreateTableFromFilesCommand(create);
            case Statement.External external -> new ExternalCommand(external);
            case Statement.Routine routine -> new FunctionCommand(routine);
            case Statement.ShowFunctions _ -> new ShowFunctionsCommand();
            case Statement.CreateTableLike create -> new CreateTableLikeCommand(create);
            case Statement.OnCommit onCommit -> new OnCommitCommand(onCommit, createCommand(onCommit.creation()));
            case Statement.Comment comment -> new CommentCommand(comment);
            case Statement.LockTables lock -> new LockCommand(lock);
            case Statement.CreateView create -> new CreateViewCommand(create);
            case Statement.CreateSchema create -> new CreateSchemaCommand(create);
            case Statement.CreateRollup create -> new CreateRollupCommand(create);
            case Statement.CreateMaterializedView create ->
                context -> MaterializedViewStatements.createView(create, context);
            case Statement.RefreshMaterializedView refresh ->
                context -> MaterializedViewStatements.refreshView(refresh, context);
            case Statement.CreateIndex create -> new CreateIndexCommand(create);
            case Statement.Drop drop -> new DropCommand(drop);
            case Statement.UndropTable undrop -> new UndropCommand(undrop.name());
            case Statement.Truncate truncate -> new TruncateCommand(truncate);
            case Statement.Alter alter
            when alter.kind() == Statement.ObjectKind.SCHEMA -> new AlterSchemaCommand(alter);
            case Statement.Alter alter
            when DropLogFilesCommand.matchesStatement(alter) -> new DropLogFilesCommand(alter);
            case Statement.Alter alter -> new AlterRelationCommand(alter);
            case Statement.Maintenance maintenance -> new MaintenanceCommand(maintenance);
            case Statement.CallProcedure call -> new CallCommand(call);
            case Statement.CreateRole create -> context -> RoleStatements.createRole(create, context);
            case Statement.AlterRoleSetting alter -> context -> RoleStatements.alterRoleSetting(alter, context);
            case Statement.AlterRole alter -> context -> RoleStatements.alterRole(alter, context);
            case Statement.ResourceGroupStatement group -> new ResourceGroupCommand(group);
            case Statement.GrantRoles grant -> context -> RoleStatements.grantRoles(grant, context);
            case Statement.GrantPrivileges grant -> new GrantCommand(grant);
            case Statement.CreatePolicy create -> context -> PolicyStatements.createPolicy(create, context);
            case Statement.AlterPolicy alter -> context -> PolicyStatements.alterPolicy(alter, context);
            case Statement.DropPolicy drop -> context -> PolicyStatements.dropPolicy(drop, context);
            case Statement.AlterDefaultPrivileges alter -> new DefaultPrivilegesCommand(alter);
            case Statement.SetVariable set -> context -> SettingStatements.setVariable(set, context);
            case Statement.ResetVariable reset -> context -> SettingStatements.resetVariable(reset, context);
            case Statement.ShowVariable show -> new ShowVariableCommand(show);
            case Statement.ShowTables show -> new ShowTablesCommand(show);
            case Statement.ShowSchemas _ -> new ShowSchemasCommand();
            case Statement.ShowPartitions show -> new ShowPartitionsCommand(show);
            case Statement.ShowCreate show -> new ShowCreateCommand(show);
            case Statement.Describe describe -> new DescribeCommand(describe);
            case Statement.Begin begin -> context -> TransactionStatements.beginBlock(begin, context);
            case Statement.Commit commit ->
                context -> TransactionStatements.finishBlock(true, commit.isChained(), context);
            case Statement.Rollback rollback ->
                context -> TransactionStatements.finishBlock(false, rollback.isChained(), context);
            case Statement.SetTransaction set -> context -> TransactionStatements.setTransaction(set, context);
            case Statement.Savepoint savepoint ->
                context -> TransactionStatements.addSavepoint(savepoint.name(), context);
            case Statement.ReleaseSavepoint release ->
                context -> TransactionStatements.releaseSavepoint(release.name(), context);
            case Statement.RollbackToSavepoint rollback ->
                context -> TransactionStatements.rollbackToSavepoint(rollback.name(), context);
            case Statement.DeclareCursor declare -> new DeclareCursorCommand(declare);
            case Statement.Fetch fetch -> new FetchCommand(fetch);
            case Statement.Execute execute -> new ExecuteCommand(execute);
            case Statement.CloseCursor close -> context -> SessionStatements.closeCursor(close, context.getSession());
            case Statement.Prepare prepare ->
                context -> SessionStatements.prepareStatement(prepare, context.getSession());
            case Statement.Deallocate deallocate ->
                context -> SessionStatements.deallocateStatement(deallocate, context.getSession());
            case Statement.Unlisten _ -> _ -> CommandResult.ofTag("UNLISTEN");
            case Statement.Discard discard -> context -> SessionStatements.discardState(discard, context);
        };
    }
}
