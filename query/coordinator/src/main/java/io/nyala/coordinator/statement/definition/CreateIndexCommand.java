package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.index.IndexCatalog;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.execution.index.IndexLayout;
import io.nyala.function.text.Utf8;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.type.Names;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** CREATE INDEX. An index that is not unique changes no result, so one that cannot be built gives a notice and no error. */
public record CreateIndexCommand(Statement.CreateIndex create) implements Command {
    private static final String TAG = "CREATE INDEX";

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable(TAG);
        if (create.isUnique()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "unique indexes are not supported");
        }
        CatalogView catalog = context.getScope().catalog();
        TableMetadata table = catalog.getStoredRelation(create.table());
        catalog.checkOwner(table);
        List<Column> columns = create.columnNames().stream()
                .map(name -> Definitions.getColumn(table, name))
                .filter(column -> IndexLayout.supportsType(column.type())
                        && !table.getPartitionKey().contains(column))
                .distinct()
                .toList();
        if (table.isTemporary() || table.isExternal()) {
            sendNotice(context, "no index was created: a temporary or external table cannot have one");
        } else if (table.getStatistics().fileCount() > IndexCatalog.MAX_FILE_COUNT) {
            sendNotice(
                    context,
                    "no index was created: the table has more than " + IndexCatalog.MAX_FILE_COUNT
                            + " files, the limit for this heap size");
        } else if (columns.isEmpty()) {
            sendNotice(
                    context,
                    "no index was created: it needs a column outside the partition key, of an integer type, text, varchar, uuid, bytea, date or a timestamp type");
        } else {
            createIndex(context, table, columns);
        }
        return CommandResult.ofTag(TAG);
    }

    private void createIndex(StatementContext context, TableMetadata table, List<Column> columns) {
        Function<String, Optional<CatalogObject>> finder = name ->
                TableObjects.findObject(context.getScope().getSnapshot(), ObjectKind.INDEX, table.getSchemaId(), name);
        String name = Objects.requireNonNullElseGet(
                create.name(),
                () -> IntStream.iterate(0, number -> number + 1)
                        .mapToObj(number -> generateName(table, columns.getFirst(), number))
                        .filter(candidate -> finder.apply(candidate).isEmpty())
                        .findFirst()
                        .orElseThrow());
        CatalogObject existing = finder.apply(name).orElse(null);
        if (existing != null) {
            // Even without IF NOT EXISTS, since earlier releases have accepted a repeated name.
            TableObjects.skipExistingObject(context, existing, true);
            return;
        }
        if (columns.size() < create.columnNames().size()) {
            sendNotice(
                    context,
                    "index \"%s\" has only the columns (%s)"
                            .formatted(name, columns.stream().map(Column::name).collect(Collectors.joining(", "))));
        }
        TableObjects.createObject(
                context,
                new CatalogObject(
                        context.allocateObjectId(),
                        ObjectKind.INDEX,
                        table.getId(),
                        name,
                        0,
                        columns.stream().map(Column::id).toList(),
                        IndexCatalog.DEFINITION));
    }

    /** Shortens the prefix, so that the suffix fits an identifier. */
    private static String generateName(TableMetadata table, Column column, int number) {
        String suffix = "_idx" + (number == 0 ? "" : number);
        return Utf8.truncateToBytes(table.getName() + "_" + column.name(), Names.MAX_NAME_BYTES - suffix.length())
                + suffix;
    }

    private static void sendNotice(StatementContext context, String message) {
        context.getSession().sendNotice(Notice.ofInformation(message));
    }
}
