package io.nyala.coordinator.statement.definition;

import com.google.protobuf.ByteString;
import io.nyala.analyzer.Analyzer;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ExactText;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.text.TextFormat;
import io.nyala.metadata.Change;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.Retention;
import io.nyala.parser.ast.AlterAction;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** ALTER TABLE and ALTER VIEW. Each action sees the effect of the earlier ones. */
public record AlterRelationCommand(Statement.Alter alter) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        String tag = "ALTER " + alter.kind();
        context.checkWritable(tag);
        CatalogView catalog = context.getScope().catalog();
        Relation relation = catalog.findRelation(alter.name()).orElse(null);
        if (relation == null) {
            Definitions.skipAbsentRelation(
                    context, alter.name(), alter.ifExists(), CatalogView.createUndefinedRelationError(alter.name()));
            return CommandResult.ofTag(tag);
        }
        if (alter.kind() != Statement.ObjectKind.TABLE) {
            CatalogView.checkKind(relation, alter.kind());
        }
        catalog.checkOwner(relation);
        applyActions(context, relation.getId(), alter.actions());
        return CommandResult.ofTag(tag);
    }

    static void applyActions(StatementContext context, int relationId, List<AlterAction> actions) {
        for (AlterAction action : actions) {
            applyAction(
                    context,
                    context.getScope().getSnapshot().findRelation(relationId).orElseThrow(),
                    action);
        }
    }

    private static void applyAction(StatementContext context, Relation relation, AlterAction action) {
        CatalogView catalog = context.getScope().catalog();
        int id = relation.getId();
        switch (action) {
            case AlterAction.Rename rename ->
                context.addChange(new Change.RenameRelation(id, relation.getSchemaId(), rename.newName()));
            case AlterAction.SetSchema move -> {
                Schema schema =
                        catalog.getCreationSchema(new QualifiedName(List.of(move.schemaName(), relation.getName()), 0));
                if (relation.isTemporary() || schema.equals(Schema.TEMPORARY)) {
                    throw new NyalaException(
                            SqlState.FEATURE_NOT_SUPPORTED, "cannot move objects into or out of temporary schemas");
                }
                context.addChange(new Change.RenameRelation(id, schema.id(), relation.getName()));
                TableObjects.checkNames(context, id);
            }
            case AlterAction.SetOwner owner ->
                context.addChange(new Change.SetOwner(
                        id,
                        catalog.getNewOwner(owner.roleName(), relation.getOwnerId(), relation.getSchemaId())
                                .id()));
            case AlterAction.KeepAccessMethod _ -> {}
            case AlterAction.EnableRowSecurity enable ->
                setRowSecurity(
                        context,
                        relation,
                        new RowSecurity(
                                enable.isEnabled(),
                                RowSecurity.readFrom(relation).isForced()));
            case AlterAction.ForceRowSecurity force ->
                setRowSecurity(
                        context,
                        relation,
                        new RowSecurity(RowSecurity.readFrom(relation).isEnabled(), force.isForced()));
            case AlterAction.AddColumn add -> addColumn(context, CatalogView.toTable(relation), add);
            case AlterAction.DropColumn drop ->
                CatalogView.toTable(relation)
                        .findColumn(drop.name())
                        .ifPresentOrElse(
                                column -> TableObjects.dropColumn(
                                        context, new Change.DropColumn(id, column.id(), drop.isCascade())),
                                () -> Definitions.skipColumn(
                                        context,
                                        relation,
                                        drop.name(),
                                        drop.ifExists(),
                                        Definitions.createUndefinedColumnError(relation, drop.name())));
            case AlterAction.RenameColumn rename ->
                context.addChange(new Change.RenameColumn(
                        id, Definitions.getColumn(relation, rename.name()).id(), rename.newName()));
            case AlterAction.SetColumnType set ->
                PolicyTypes.addCheckedChanges(
                        context,
                        List.of(new Change.AlterColumnType(
                                id, getColumnId(relation, set.name()), Analyzer.resolveType(set.type()))),
                        context::addChanges);
            case AlterAction.SetNotNull set
            when set.isNotNull() ->
                throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "SET NOT NULL is not supported");
            case AlterAction.SetNotNull set ->
                context.addChange(new Change.DropNotNull(id, getColumnId(relation, set.name())));
            case AlterAction.DropPartition drop ->
                PartitionDrops.dropMatchingPartitions(context, CatalogView.toTable(relation), drop);
            case AlterAction.AddPrimaryKey add ->
                PrimaryKeys.addPrimaryKey(context, CatalogView.toTable(relation), add);
            case AlterAction.DropConstraint drop ->
                PrimaryKeys.dropConstraint(context, CatalogView.toTable(relation), drop);
            case AlterAction.SetRetention set ->
                setRetention(context, CatalogView.toTable(relation), set.intervalText());
            case AlterAction.SortBy sort ->
                Definitions.setSortOrder(context, CatalogView.toTable(relation), sort.columnNames());
            case AlterAction.ImportFiles files ->
                new FileImport(context, files).importFiles(CatalogView.toTable(relation));
        }
    }

    private static void setRowSecurity(StatementContext context, Relation relation, RowSecurity security) {
        context.addChange(security.createChange(CatalogView.toTable(relation)));
    }

    private static void setRetention(StatementContext context, TableMetadata table, @Nullable String intervalText) {
        ByteString value = ByteString.EMPTY;
        if (intervalText != null) {
            // A number without a unit would be read as seconds, and m as minutes where months may be meant.
            Interval interval = intervalText.matches("(?is)[@0-9.+\\s]+|[^p]*\\d\\s*m\\s*")
                    ? null
                    : ExactText.parseDuration(intervalText);
            if (table.isTemporary()
                    || table.isExternal()
                    || Retention.listTimeColumns(table).size() != 1) {
                throw new NyalaException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "retention needs a permanent table whose partition key has exactly one date or timestamp column");
            } else if (interval == null
                    || interval.months() < 0
                    || interval.days() < 0
                    || interval.micros() < 0
                    || (interval.months() == 0
                            && interval.days() == 0
                            && interval.micros() < TimeUnit.HOURS.toMicros(1))) {
                throw new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "retention must be an interval of at least one hour, with its unit spelled out, such as '400 days'");
            }
            String text = TextFormat.formatValue(
                    DataType.INTERVAL, interval, context.getScope().evaluationContext());
            value = new Retention(text, interval.months(), interval.days(), interval.micros()).encode();
        }
        context.addChange(new Change.SetExtension(table.getId(), Extension.TABLE_RETENTION, value));
    }

    private static int getColumnId(Relation relation, String columnName) {
        return Definitions.getColumn(CatalogView.toTable(relation), columnName).id();
    }

    private static void addColumn(StatementContext context, TableMetadata table, AlterAction.AddColumn add) {
        Column column = Definitions.createColumn(table.getNextColumnId(), add.column());
        if (table.findColumn(column.name()).isPresent()) {
            String message =
                    "column \"%s\" of relation \"%s\" already exists".formatted(column.name(), table.getName());
            Definitions.skipColumn(
                    context,
                    table,
                    column.name(),
                    add.ifNotExists(),
                    new NyalaException(SqlState.DUPLICATE_COLUMN, message));
        } else {
            context.addChange(
                    new Change.AddColumn(table.getId(), column.id(), column.name(), column.type(), column.notNull()));
        }
    }
}
