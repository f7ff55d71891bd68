package io.nyala.benchmark.freight.data;

import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The sensor_readings table: 500 million rows at scale 1, by day and gateway. The row key is reading_id. */
public final class SensorReadings {
    public static final List<String> SENSOR_KINDS = List.of("container", "dock", "reefer", "trailer");
    public static final List<String> ALARMS = List.of("door", "humidity", "power", "shock", "temperature");
    public static final int SENSORS_PER_GATEWAY = 500;
    private static final int ROW_BITS = 20;

    public final int gatewayCount;
    public final int dayCount;
    private final FreightData data;

    SensorReadings(FreightData data) {
        this.data = data;
        this.gatewayCount = data.hasFleetPartitions() ? (int) Math.round(200 * data.sliceShare) : 20;
        this.dayCount = data.hasFleetPartitions() ? 500 : 100;
    }

    /** Partitions are numbered by day and then gateway, which is also the order in which the loader adds new ones. */
    public long getPartitionIndex(long day, long gatewayId) {
        return day * gatewayCount + gatewayId;
    }

    public int getRowCount(long partitionIndex) {
        return data.drawRowCount(partitionIndex, 60, 500e6 / gatewayCount / dayCount);
    }

    public static long getFirstId(long partitionIndex) {
        return partitionIndex << ROW_BITS;
    }

    /** @param loadedCount the number of partitions that have been added after the generated ones */
    public void scanPartitions(
            int firstDay, int lastDay, int firstGatewayId, int lastGatewayId, int loadedCount, LongConsumer visitor) {
        long endIndex = getPartitionIndex(FreightData.DAY_COUNT, 0) + loadedCount;
        for (int day = Math.max(firstDay, FreightData.DAY_COUNT - dayCount); day <= lastDay; day++) {
            long lastIndex = Math.min(getPartitionIndex(day, Math.min(lastGatewayId, gatewayCount - 1)), endIndex - 1);
            for (long index = getPartitionIndex(day, firstGatewayId); index <= lastIndex; index++) {
                for (long id = getFirstId(index), endId = id + getRowCount(index); id < endId; id++) {
                    visitor.accept(id);
                }
            }
        }
    }

    public long getDay(long id) {
        return (int) (id >>> ROW_BITS) / gatewayCount;
    }

    public long getGatewayId(long id) {
        return (int) (id >>> ROW_BITS) % gatewayCount;
    }

    public long getSensorId(long id) {
        return getGatewayId(id) * SENSORS_PER_GATEWAY + data.drawUniform(id, 61, SENSORS_PER_GATEWAY);
    }

    public long getSensorKind(long id) {
        return data.drawUniform(id, 62, SENSOR_KINDS.size());
    }

    /** Hundredths of a degree. */
    public long getTemperature(long id) {
        return data.drawUniform(id, 63, 6000) - 2500;
    }

    public long getHumidity(long id) {
        return data.drawNullable(id, 64, 15, data.drawUniform(id, 65, 101));
    }

    public long getBatteryLevel(long id) {
        return data.drawUniform(id, 66, 101);
    }

    public long getAlarm(long id) {
        return data.drawNullable(id, 67, 95, data.drawUniform(id, 68, ALARMS.size()));
    }

    public long getDepotId(long id) {
        return data.drawUniform(id, 69, Dimensions.DEPOT_COUNT);
    }

    public TableSpec getTable() {
        List<ColumnSpec> columns = List.of(
                ColumnSpec.of("reading_id", DataType.BIGINT, id -> id),
                ColumnSpec.of("sensor_id", DataType.INTEGER, this::getSensorId),
                ColumnSpec.ofLabel("sensor_kind", SENSOR_KINDS, this::getSensorKind),
                ColumnSpec.of("depot_id", DataType.INTEGER, this::getDepotId),
                ColumnSpec.of(
                        "measured_at",
                        DataType.TIMESTAMP,
                        id -> FreightData.getEpochMicros(getDay(id), data.drawUniform(id, 70, 86_400))),
                ColumnSpec.of("temperature_c", DataType.ofNumeric(6, 2), this::getTemperature),
                ColumnSpec.of("humidity_percent", DataType.INTEGER, this::getHumidity),
                ColumnSpec.of("battery_percent", DataType.INTEGER, this::getBatteryLevel),
                ColumnSpec.of("shock_g", DataType.ofNumeric(6, 2), id -> data.drawZipf(id, 71, 800)),
                ColumnSpec.of("signal_dbm", DataType.INTEGER, id -> -30 - data.drawUniform(id, 72, 80)),
                ColumnSpec.ofLabel("alarm", ALARMS, this::getAlarm),
                ColumnSpec.ofSerial("firmware", "v4.", 2, id -> data.drawUniform(id, 73, 12)),
                ColumnSpec.ofSerial(
                        "container_code",
                        "NYLU",
                        7,
                        id -> data.drawNullable(id, 74, 60, data.drawUniform(id, 75, 10_000_000))),
                ColumnSpec.of("is_door_open", DataType.BOOLEAN, id -> data.drawUniform(id, 76, 10) == 0 ? 1 : 0));
        List<ColumnSpec> partitionKey = List.of(
                ColumnSpec.of("reading_day", DataType.DATE, id -> FreightData.getEpochDay(getDay(id))),
                ColumnSpec.of("gateway_id", DataType.INTEGER, this::getGatewayId));
        int endIndex = FreightData.DAY_COUNT * gatewayCount;
        return new TableSpec(
                "sensor_readings",
                columns,
                partitionKey,
                () -> IntStream.range(endIndex - dayCount * gatewayCount, endIndex)
                        .boxed()
                        .flatMap(index -> FileSpec.splitPartition(
                                "reading_day=%s/gateway_id=%d"
                                        .formatted(FreightData.getDate(index / gatewayCount), index % gatewayCount),
                                getFirstId(index),
                                getRowCount(index))));
    }
}
