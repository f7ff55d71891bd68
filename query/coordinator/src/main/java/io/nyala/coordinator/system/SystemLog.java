package io.nyala.coordinator.system;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.netty.buffer.Unpooled;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.rpc.Payloads;
import io.nyala.runtime.proto.AuditRecord;
import io.nyala.runtime.proto.LogRecords;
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
import org.jspecify.annotations.Nullable;

/**
 * A system table whose rows workers record, and which a table of Schema.LOGS stores. See journal/durable-query-history.md.
 *
 * @param prototype the default instance of a record, which has a column for each field
 * @param timeGetter gives a record's time in microseconds, which decides its partition
 * @param commitKind the kind of the catalog objects in which commits store records, or null
 */
public record SystemLog(
        String name,
        int tableId,
        Extension watermarks,
        Message prototype,
        ToLongFunction<Message> timeGetter,
        @Nullable ObjectKind commitKind) {
    public static final SystemLog QUERY_HISTORY = new SystemLog(
            "query_history",
            13_100,
            Extension.CLUSTER_QUERY_HISTORY_WATERMARKS,
            QueryRecord.getDefaultInstance(),
            record -> ((QueryRecord) record).getInfo().getStartMicros(),
            null);
    public static final SystemLog AUDIT_LOG = new SystemLog(
            "audit_log",
            13_101,
            Extension.CLUSTER_AUDIT_LOG_WATERMARKS,
            AuditRecord.getDefaultInstance(),
            record -> ((AuditRecord) record).getEventMicros(),
            ObjectKind.AUDIT_RECORDS);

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

    /** Returns the objects whose definition is a LogRecords message that the table does not have yet. */
    public List<CatalogObject> listCommittedObjects(MetadataSnapshot snapshot) {
        return snapshot.getObjects().listChildren(0).stream()
                .filter(object -> object.kind() == commitKind)
                .toList();
    }

    public static List<ByteString> listRecords(CatalogObject object) {
        return parseMessage(LogRecords.parser(), object.definition()).getRecordsList();
    }

    public Message parseRecord(ByteString bytes) {
        return parseMessage(prototype.getParserForType(), bytes);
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

    /** Returns the system table without the rows that have been loaded. */
    SystemTable<Message> defineUnloadedTable() {
        return MessageColumn.addColumns(
                SystemTable.<Message>ofSmall(
                        name,
                        catalog -> listCommittedObjects(catalog.getSnapshot()).stream()
                                .flatMap(object -> listRecords(object).stream())
                                .map(this::parseRecord)),
                prototype.getDescriptorForType());
    }

    private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        return Payloads.parse(parser, Unpooled.wrappedBuffer(bytes.asReadOnlyByteBuffer()));
    }
}
