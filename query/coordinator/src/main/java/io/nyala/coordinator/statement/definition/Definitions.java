package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.storage.layout.SortOrder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The steps that the statements which create relations share. */
public final class Definitions {
    private static final Set<TypeKind> UNSTORABLE_KINDS = EnumSet.of(
            TypeKind.RECORD,
            TypeKind.UNKNOWN,
            TypeKind.REGCLASS,
            TypeKind.REGTYPE,
            TypeKind.REGNAMESPACE,
            TypeKind.REGPROC);

    private Definitions() {}

    public static Column createColumn(int columnId, Statement.ColumnDefinition definition) {
        return new Column(
                columnId,
                definition.name(),
                checkStorable(definition.name(), Analyzer.resolveType(definition.type())),
                definition.isNotNull());
    }

    /** Returns the result columns of query, of which the first ones are renamed to columnNames. */
    static List<Column> deriveColumns(AnalyzedQuery query, List<String> columnNames) {
        if (columnNames.size() > query.columns().size()) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "too many column names were specified");
        }
        List<Column> columns = new ArrayList<>();
        for (AnalyzedQuery.ResultColumn column : query.columns()) {
            int index = columns.size();
            columns.add(new Column(
                    index + 1,
                    index < columnNames.size() ? columnNames.get(index) : column.name(),
                    column.column().type(),
                    false));
        }
        return columns;
    }

    static DataType checkStorable(String columnName, DataType type) {
        if (type.containsKind(UNSTORABLE_KINDS::contains)) {
            throw new NyalaException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "column \"%s\" has type %s, which cannot be stored".formatted(columnName, type));
        }
        return type;
    }

    /** Returns whether name is taken and ifNotExists allows that. Throws if it is taken otherwise. */
    public static boolean skipExisting(StatementContext context, QualifiedName name, boolean ifNotExists) {
        CatalogView catalog = context.getScope().catalog();
        Schema schema = catalog.getCreationSchema(name);
        if (catalog.getSnapshot().findRelation(schema.id(), name.getName()).isEmpty()) {
            return false;
        }
        skipOrThrow(
                context,
                ifNotExists,
                new NyalaException(SqlState.DUPLICATE_TABLE, "relation \"" + name.getName() + "\" already exists"),
                List.of(
                        DefinitionKey.ofSchemaName(schema.name()),
                        DefinitionKey.ofRelationName(schema.id(), name.getName())),
                schema.equals(Schema.TEMPORARY));
        return true;
    }

    /** Like skipOrThrow, for a name that denotes no relation in any schema that the statement searched. */
    public static void skipAbsentRelation(
            StatementContext context, QualifiedName name, boolean ifExists, NyalaException error) {
        CatalogView catalog = context.getScope().catalog();
        List<DefinitionKey> keys = new ArrayList<>();
        for (String schemaName : name.getQualifier() == null ? catalog.getSearchPath() : List.of(name.getQualifier())) {
            keys.add(DefinitionKey.ofSchemaName(schemaName));
            catalog.getSnapshot()
                    .findSchema(schemaName)
                    .ifPresent(schema -> keys.add(DefinitionKey.ofRelationName(schema.id(), name.getName())));
        }
        skipOrThrow(context, ifExists, error, keys, Schema.isTemporaryName(name.getQualifier()));
    }

    /** Like skipOrThrow, for a column that table has or lacks. */
    static void skipColumn(
            StatementContext context, Relation table, String columnName, boolean isConditional, NyalaException error) {
        skipOrThrow(
                context,
                isConditional,
                error,
                List.of(
                        DefinitionKey.ofRelationName(table.getSchemaId(), table.getName()),
                        DefinitionKey.ofColumnName(table.getId(), columnName)),
                table.isTemporary());
    }

    /**
     * Sends error as a notice if IF EXISTS or IF NOT EXISTS was given, and otherwise throws it.
     *
     * @param keys the facts that cause error, which the commit verifies
     */
    public static void skipOrThrow(
            StatementContext context,
            boolean isConditional,
            NyalaException error,
            List<DefinitionKey> keys,
            boolean isTemporary) {
        if (!isConditional) {
            throw error;
        }
        context.skipObject(keys, isTemporary);
        context.getSession().sendNotice(Notice.ofInformation(error.getMessage() + ", skipping"));
    }

    /** Adds a table to the transaction and returns it. */
    public static TableMetadata createTable(
            StatementContext context,
            QualifiedName name,
            List<Column> columns,
            List<String> partitionColumnNames,
            List<String> sortColumnNames) {
        CatalogView catalog = context.getScope().catalog();
        List<Integer> partitionColumnIds = partitionColumnNames.stream()
                .map(columnName -> columns.stream()
                        .filter(column -> column.name().equals(columnName))
                        .findFirst()
                        .orElseThrow(() -> new NyalaException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"" + columnName + "\" named in partition key does not exist"))
                        .id())
                .toList();
        for (Column column : columns) {
            if (partitionColumnIds.contains(column.id())
                    && (column.type().isNested() || column.type().containsKind(kind -> kind == TypeKind.JSONB))) {
                throw new NyalaException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "column \"%s\" has type %s, which cannot be in a partition key"
                                .formatted(column.name(), column.type()));
            }
        }
        int tableId = context.allocateObjectId();
        int schemaId = prepareSchema(context, name).id();
        context.addChange(new Change.CreateTable(
                tableId, schemaId, name.getName(), catalog.getRole().id(), columns, partitionColumnIds));
        grantDefaultPrivileges(context, tableId, schemaId);
        if (!sortColumnNames.isEmpty()) {
            setSortOrder(
                    context, context.getScope().getSnapshot().findTable(tableId).orElseThrow(), sortColumnNames);
        }
        return context.getScope().getSnapshot().findTable(tableId).orElseThrow();
    }

    /** Returns the schema for a new relation with name, and creates it if it is the session's temporary schema. */
    static Schema prepareSchema(StatementContext context, QualifiedName name) {
        Schema schema = context.getScope().catalog().getCreationSchema(name);
        if (schema.equals(Schema.TEMPORARY)) {
            context.getSession().prepareTemporarySchema();
        }
        return schema;
    }

    static void grantDefaultPrivileges(StatementContext context, int relationId, int schemaId) {
        CatalogView catalog = context.getScope().catalog();
        context.addChanges(DefaultPrivilege.createGrants(
                catalog.getSnapshot(), catalog.getRole(), relationId, schemaId, CatalogView.RELATION_PRIVILEGES));
    }

    static void setSortOrder(StatementContext context, TableMetadata table, List<String> columnNames) {
        List<Integer> columnIds = new ArrayList<>();
        for (String name : columnNames) {
            Column column = getColumn(table, name);
            DataType type = column.type();
            if (columnIds.contains(column.id())) {
                throw new NyalaException(SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" appears twice in SORT BY");
            } else if (table.getPartitionKey().contains(column)) {
                throw new NyalaException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "column \"" + name
                                + "\" is in the partition key, so it has one value in each file and cannot be in SORT BY");
            } else if (type.containsKind(TypeKind::isJson)) {
                throw new NyalaException(
                        SqlState.UNDEFINED_FUNCTION, "could not identify an ordering operator for type " + type);
            }
            columnIds.add(column.id());
        }
        context.addChange(new SortOrder(columnIds).createChange(table.getId()));
    }

    public static Column getColumn(Relation relation, String columnName) {
        return relation.findColumn(columnName).orElseThrow(() -> createUndefinedColumnError(relation, columnName));
    }

    static NyalaException createUndefinedColumnError(Relation relation, String columnName) {
        return new NyalaException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, relation.getName()));
    }
}
