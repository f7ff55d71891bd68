package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.Statement;

/** ALTER SCHEMA. */
public record AlterSchemaCommand(Statement.Alter alter) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("ALTER SCHEMA");
        CatalogView catalog = context.getScope().catalog();
        Schema schema = catalog.getSchema(alter.name().toString());
        catalog.checkOwner(schema);
        for (AlterAction action : alter.actions()) {
            context.addChange(
                    switch (action) {
                        case AlterAction.Rename rename -> {
                            // The name decides whose search path finds the schema, so choosing it takes the right to
                            // create one.
                            catalog.checkSuperuser("rename schemas");
                            CreateSchemaCommand.checkSchemaName(rename.newName());
                            yield new Change.RenameSchema(schema.id(), rename.newName());
                        }
                        case AlterAction.SetOwner owner ->
                            new Change.SetOwner(
                                    schema.id(),
                                    catalog.getAssumableRole(owner.roleName()).id());
                        default ->
                            throw new NyalaException(
                                    SqlState.SYNTAX_ERROR, "ALTER SCHEMA accepts RENAME TO and OWNER TO only");
                    });
        }
        return CommandResult.ofTag("ALTER SCHEMA");
    }
}
