package io.nyala.coordinator.statement.show;

import io.nyala.analyzer.context.SqlFunction;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;

/** SHOW FUNCTIONS: the statement that creates each SQL function. Definitions are public, as those of views are. */
public record ShowFunctionsCommand() implements Command {
    private static final List<ResultColumn> COLUMNS = ResultColumn.ofText("schema", "name", "owner", "statement");

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(COLUMNS);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        List<List<Object>> rows = new ArrayList<>();
        for (CatalogObject object :
                catalog.getSnapshot().getObjects().getObjectsById().values()) {
            if (object.kind() == ObjectKind.FUNCTION) {
                String schemaName = catalog.getSnapshot()
                        .findSchema(object.parentId())
                        .orElseThrow()
                        .name();
                rows.add(List.of(
                        schemaName,
                        object.name(),
                        catalog.getRoleName(object.ownerId()),
                        formatStatement(schemaName, SqlFunction.decodeFunction(object))));
            }
        }
        return CommandResult.ofRows("SHOW", COLUMNS, rows);
    }

    private static String formatStatement(String schemaName, SqlFunction function) {
        StringJoiner parameters = new StringJoiner(", ");
        for (int index = 0; index < function.parameterNames().size(); index++) {
            String name = function.parameterNames().get(index);
            parameters.add((name.isEmpty() ? "" : SqlQuoting.quoteIdentifier(name) + " ")
                    + function.parameterTypes().get(index).formatDeclaration());
        }
        return "CREATE FUNCTION %s.%s(%s) RETURNS %s%s RETURN %s"
                .formatted(
                        SqlQuoting.quoteIdentifier(schemaName),
                        SqlQuoting.quoteIdentifier(function.name()),
                        parameters,
                        function.returnType().formatDeclaration(),
                        function.isStrict() ? " STRICT" : "",
                        function.bodyText());
    }
}
