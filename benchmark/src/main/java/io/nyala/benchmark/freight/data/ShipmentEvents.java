package io.nyala.benchmark.freight.data;

import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The shipment_events table: 1 billion rows at scale 1, by day. Each shipment has one event on its own day and one on
 * the next. The row key is event_id.
 */
public final class ShipmentEvents {
    public static final List<String> EVENT_TYPES =
            List.of("arrived", "customs", "damaged", "delayed", "departed", "loaded", "scanned", "unloaded");
    private static final List<String> SOURCES = List.of("api", "driver_app", "edi", "scanner");

    private final FreightData data;
    private final int rowBits;

    ShipmentEvents(FreightData data) {
        this.data = data;
        this.rowBits = data.shipments.rowBits + 1;
    }

    public long getDay(long id) {
        return id >>> rowBits;
    }

    public void scanDays(int firstDay, int lastDay, LongConsumer visitor) {
        for (long day = firstDay; day <= Math.min(lastDay, FreightData.DAY_COUNT - 1); day++) {
            for (long id = day << rowBits, endId = id + getRowCount(day); id < endId; id++) {
                visitor.accept(id);
            }
        }
    }

    public long getShipmentId(long id) {
        long day = getDay(id);
        long row = id - (day << rowBits);
        int previousCount = data.shipments.getRowCount(day - 1);
        return row < previousCount
                ? data.shipments.getFirstId(day - 1) + row
                : data.shipments.getFirstId(day) + row - previousCount;
    }

    public long getEventType(long id) {
        return data.drawUniform(id, 41, EVENT_TYPES.size());
    }

    public long getDepotId(long id) {
        return data.drawUniform(id, 42, Dimensions.DEPOT_COUNT);
    }

    public long getDelayMinutes(long id) {
        return data.drawNullable(id, 43, 20, data.drawZipf(id, 44, 1000));
    }

    public long getHandlingCost(long id) {
        return 25 * data.drawUniform(id, 45, 400);
    }

    public long getMinuteOfDay(long id) {
        return data.drawUniform(id, 46, 1440);
    }

    public long getOperatorId(long id) {
        return data.drawUniform(id, 47, 20_000);
    }

    public TableSpec getTable() {
        List<ColumnSpec> columns = List.of(
                ColumnSpec.of("event_id", DataType.BIGINT, id -> id),
                ColumnSpec.of("shipment_id", DataType.BIGINT, this::getShipmentId),
                ColumnSpec.ofLabel("event_type", EVENT_TYPES, this::getEventType),
                ColumnSpec.of("depot_id", DataType.INTEGER, this::getDepotId),
                ColumnSpec.of(
                        "occurred_at",
                        DataType.TIMESTAMP,
                        id -> FreightData.getEpochMicros(getDay(id), 60 * getMinuteOfDay(id))),
                ColumnSpec.of("delay_minutes", DataType.INTEGER, this::getDelayMinutes),
                ColumnSpec.of("handling_cost", ColumnSpec.MONEY, this::getHandlingCost),
                ColumnSpec.of("operator_id", DataType.INTEGER, this::getOperatorId),
                ColumnSpec.of(
                        "dock_number",
                        DataType.INTEGER,
                        id -> data.drawNullable(id, 48, 40, data.drawUniform(id, 49, 80))),
                ColumnSpec.of("pallet_count", DataType.INTEGER, id -> data.drawUniform(id, 50, 33)),
                ColumnSpec.ofLabel("event_source", SOURCES, id -> data.drawUniform(id, 51, SOURCES.size())),
                ColumnSpec.ofSerial("vehicle_plate", "FR-", 4, id -> data.drawUniform(id, 52, 4000)),
                ColumnSpec.ofSerial(
                        "seal_code",
                        "SEAL-",
                        9,
                        id -> data.drawNullable(id, 53, 90, data.drawUniform(id, 54, 1_000_000_000))),
                ColumnSpec.of("is_exception", DataType.BOOLEAN, id -> data.drawUniform(id, 55, 25) == 0 ? 1 : 0));
        return new TableSpec(
                "shipment_events",
                columns,
                List.of(ColumnSpec.of("event_day", DataType.DATE, id -> FreightData.getEpochDay(getDay(id)))),
                () -> IntStream.range(data.firstStoredDay, FreightData.DAY_COUNT)
                        .boxed()
                        .flatMap(day -> FileSpec.splitPartition(
                                "event_day=" + FreightData.getDate(day), (long) day << rowBits, getRowCount(day))));
    }

    private int getRowCount(long day) {
        return data.shipments.getRowCount(day - 1) + data.shipments.getRowCount(day);
    }
}
