package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.RowSource;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.Partition;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.spool.ResultSpool;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** SHOW PARTITIONS: one row per partition in key order, with its typed key columns and its totals. */
public record ShowPartitionsCommand(Statement.ShowPartitions show) implements Command {
    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(getColumns(context.getScope().catalog().getStoredRelation(show.table())));
    }

    @Override
    public CommandResult execute(StatementContext context) {
        TableMetadata table = getTable(context);
        context.recordRead(table, true);
        List<DataType> types = ResultColumn.getTypes(getColumns(table));
        ResultSpool spool =
                context.getSession().getServices().runner().getSpools().createSpool();
        try {
            Partition.streamPartitions(table)
                    .map(partition -> {
                        List<Object> row = new ArrayList<>(partition.values());
                        row.addAll(List.of(partition.fileCount(), partition.rowCount(), partition.sizeBytes()));
                        return row;
                    })
                    .gather(Gatherers.windowFixed(Batch.TARGET_ROW_COUNT))
                    .forEach(rows -> {
                        context.awaitResult(spool.getWritableFuture().copy());
                        if (rows.size() == Batch.TARGET_ROW_COUNT) {
                            context.admitLongStep();
                        }
                        spool.broadcastBatch(Batch.fromRows(types, rows));
                    });
        } catch (RuntimeException | Error e) {
            spool.close();
            throw e;
        }
        return new CommandResult("SHOW", false, RowSource.ofSpool(spool, types.size(), spool::close));
    }

    private TableMetadata getTable(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        TableMetadata table = catalog.getStoredRelation(show.table());
        catalog.checkPrivilege(table, Privilege.SELECT);
        return table;
    }

    private static List<ResultColumn> getColumns(TableMetadata table) {
        return Stream.concat(
                        table.getPartitionKey().stream().map(column -> new ResultColumn(column.name(), column.type())),
                        Stream.of("file_count", "row_count", "size_bytes")
                                .map(name -> new ResultColumn(name, DataType.BIGINT)))
                .toList();
    }
}
