package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.SystemSchema;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.access.Role;
import io.nyala.parser.ast.Statement;
import java.util.List;

/** CREATE SCHEMA. */
public record CreateSchemaCommand(Statement.CreateSchema create) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("CREATE SCHEMA");
        createSchema(context, create);
        return CommandResult.ofTag("CREATE SCHEMA");
    }

    public static void createSchema(StatementContext context, Statement.CreateSchema create) {
        CatalogView catalog = context.getScope().catalog();
        catalog.checkSuperuser("create schemas");
        checkSchemaName(create.name());
        if (catalog.getSnapshot().findSchema(create.name()).isPresent()) {
            Definitions.skipOrThrow(
                    context,
                    create.ifNotExists(),
                    new NyalaException(SqlState.DUPLICATE_SCHEMA, "schema \"" + create.name() + "\" already exists"),
                    List.of(DefinitionKey.ofSchemaName(create.name())),
                    false);
        } else {
            Role owner = create.owner() == null ? catalog.getRole() : catalog.getRole(create.owner());
            int schemaId = context.allocateObjectId();
            context.addChange(new Change.CreateSchema(schemaId, create.name(), owner.id()));
            context.addChanges(DefaultPrivilege.createGrants(
                    catalog.getSnapshot(),
                    owner,
                    schemaId,
                    DefaultPrivilege.ALL_SCHEMAS,
                    CatalogView.SCHEMA_PRIVILEGES));
        }
    }

    static void checkSchemaName(String name) {
        if (name.startsWith("pg_") || SystemSchema.findByName(name).isPresent()) {
            throw new NyalaException(
                    SqlState.RESERVED_NAME, "schema name \"" + name + "\" is reserved for system schemas");
        }
    }
}
