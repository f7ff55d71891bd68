package io.nyala.coordinator.system;

import com.google.protobuf.Message;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.proto.QueryRecord;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A system table whose rows workers record, and which a table of Schema.LOGS stores. See journal/durable-query-history.md.
 *
 * @param prototype the default instance of a record, which has a column for each field
 * @param timeGetter gives a record's time in microseconds, which decides its partition
 */
public record SystemLog(
        String name, int tableId, Extension watermarks, Message prototype, ToLongFunction<Message> timeGetter) {
    public static final SystemLog QUERY_HISTORY = new SystemLog(
            "query_history",
            13_100,
            Extension.CLUSTER_QUERY_HISTORY_WATERMARKS,
            QueryRecord.getDefaultInstance(),
            record -> ((QueryRecord) record).getInfo().getStartMicros());

    /** The partition key: the date in UTC. */
    private static final Column DAY = new Column(1, "day", DataType.DATE, false);

    /** Returns the changes that create the table, and the columns that this release has added. */
    public List<Change> listMissingDefinitions(MetadataSnapshot snapshot) {
        List<Change> changes = new ArrayList<>();
        Schema schema = Schema.LOGS;
        if (snapshot.findSchema(schema.id()).isEmpty()) {
            changes.add(new Change.CreateSchema(schema.id(), schema.name(), schema.ownerId()));
        }
        List<Column> columns = new ArrayList<>(List.of(DAY));
        for (MessageColumn column : MessageColumn.listColumns(prototype.getDescriptorForType())) {
            columns.add(new Column(columns.size() + 1, column.name(), SystemTable.parseType(column.typeName()), false));
        }
        snapshot.findTable(tableId)
                .ifPresentOrElse(
                        table -> columns.stream()
                                .filter(column ->
                                        table.findColumn(column.name()).isEmpty())
                                .forEach(column -> changes.add(new Change.AddColumn(
                                        tableId,
                                        table.getNextColumnId() + changes.size(),
                                        column.name(),
                                        column.type(),
                                        false))),
                        () -> changes.add(new Change.CreateTable(
                                tableId, schema.id(), name, schema.ownerId(), columns, List.of(DAY.id()))));
        return changes;
    }

    /** Returns the change that drops the rows before firstEpochDay, if there are any. */
    public Optional<Change> findExpiry(MetadataSnapshot snapshot, long firstEpochDay) {
        List<KeyCondition> conditions =
                List.of(new KeyCondition(DAY.id(), KeyCondition.Comparison.LESS, firstEpochDay));
        return snapshot.findTable(tableId)
                .filter(table -> table.hasFiles(new PartitionSelection.Matching(conditions)))
                .map(_ -> new Change.DropPartitions(tableId, conditions));
    }

    /** Returns records as rows of table. A column of a later release is NULL. */
    public Batch createBatch(TableMetadata table, List<Message> records) {
        Map<String, Function<Message, @Nullable Object>> gettersByName = new HashMap<>();
        MessageColumn.listColumns(prototype.getDescriptorForType())
                .forEach(column -> gettersByName.put(column.name(), column.getter()));
        gettersByName.put(DAY.name(), record -> TimeUnit.MICROSECONDS.toDays(timeGetter.applyAsLong(record)));
        Vector[] vectors = table.getColumns().stream()
                .map(column -> {
                    Function<Message, @Nullable Object> getter = gettersByName.get(column.name());
                    VectorBuilder builder = VectorBuilder.create(column.type(), records.size());
                    records.forEach(record -> builder.appendValue(getter == null ? null : getter.apply(record)));
                    return builder.build();
                })
                .toArray(Vector[]::new);
        return new Batch(vectors, records.size());
    }

    /** Returns the system table as it is before the first load. */
    SystemTable<Message> defineEmptyTable() {
        return MessageColumn.addColumns(
                SystemTable.<Message>ofSmall(name, _ -> Stream.empty()), prototype.getDescriptorForType());
    }
}
