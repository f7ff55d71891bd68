package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.write.KeyChecker;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.parser.ast.AlterAction;
import io.nyala.vector.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Adds and drops primary keys. */
final class PrimaryKeys {
    private static final String NAME_SUFFIX = "_pkey";
    private static final int MAX_NAME_BYTES = 63;

    private PrimaryKeys() {}

    static void addPrimaryKey(StatementContext context, TableMetadata table, AlterAction.AddPrimaryKey action) {
        if (table.isExternal()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "external table \"" + table.getName() + "\" cannot have a primary key");
        }
        List<Integer> columnIds = new ArrayList<>();
        for (String name : action.columnNames()) {
            Column column = Definitions.getColumn(table, name);
            if (columnIds.contains(column.id())) {
                throw new NyalaException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" appears twice in primary key constraint");
            } else if (column.type().isNested()
                    || (column.type().kind() == TypeKind.CHAR && column.type().precision() == 0)
                    || column.type().containsKind(TypeKind::isJson)) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "column \"%s\" has type %s, which cannot be in a primary key".formatted(name, column.type()));
            }
            columnIds.add(column.id());
        }
        for (Column column : table.getPartitionKey()) {
            if (!columnIds.contains(column.id())) {
                throw new NyalaException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the primary key of table \"%s\" must include its partition key column \"%s\""
                                .formatted(table.getName(), column.name()));
            }
        }
        PrimaryKey key = new PrimaryKey(
                action.name() == null ? chooseName(table.getName()) : action.name(), List.copyOf(columnIds));
        if (!PrimaryKey.of(table).isDefined()) {
            new KeyChecker(context).checkExistingRows(table, key);
        }
        context.addChange(new Change.SetPrimaryKey(table.getId(), key.name(), key.columnIds()));
    }

    static void dropConstraint(StatementContext context, TableMetadata table, AlterAction.DropConstraint action) {
        if (PrimaryKey.of(table).name().equals(action.name())) {
            context.addChange(new Change.SetPrimaryKey(table.getId(), action.name(), List.of()));
            return;
        }
        Definitions.skipOrThrow(
                context,
                action.ifExists(),
                new NyalaException(
                        SqlState.UNDEFINED_OBJECT,
                        "constraint \"%s\" of relation \"%s\" does not exist"
                                .formatted(action.name(), table.getName())),
                List.of(DefinitionKey.ofRelationName(table.getSchemaId(), table.getName())),
                table.isTemporary());
    }

    private static String chooseName(String tableName) {
        String name = tableName + NAME_SUFFIX;
        return name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES
                ? name
                : chooseName(tableName.substring(0, tableName.offsetByCodePoints(tableName.length(), -1)));
    }
}
