package io.nyala.benchmark.freight.query;

import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DAY;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DECIMAL;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.INTEGER;

import io.nyala.benchmark.freight.data.Dimensions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.SensorReadings;
import io.nyala.benchmark.freight.query.ExpectedRows.Format;
import io.nyala.benchmark.freight.query.FreightQuery.LiveTable;
import io.nyala.benchmark.freight.query.Literals.Days;
import java.util.List;
import java.util.function.Supplier;

/** A tenth of the sensor readings, over every gateway: 10,000 partitions of the full data set. */
record SweepQueries(FreightData data, Literals literals) {
    List<Supplier<FreightQuery>> getTemplates() {
        return List.of(
                this::createKindExtremes,
                this::createAlarmCounts,
                this::createWeakGateways,
                this::createRegionHumidity,
                this::createDailyTrend);
    }

    private FreightQuery createKindExtremes() {
        Days days = drawDays();
        int battery = literals.drawInteger(60);
        SensorReadings readings = data.readings;
        String sql = """
                SELECT sensor_kind, count(*), min(temperature_c), max(temperature_c) FROM sensor_readings
                WHERE reading_day BETWEEN %s AND battery_percent >= %d GROUP BY sensor_kind ORDER BY sensor_kind""".formatted(days, battery);
        return FreightQuery.of(
                "kind_extremes",
                sql,
                () -> scanReadings(days, 0)
                        .filterRows(id -> readings.getBatteryLevel(id) >= battery)
                        .groupBy(readings::getSensorKind)
                        .addCount()
                        .addMinimum(readings::getTemperature)
                        .addMaximum(readings::getTemperature)
                        .computeRows()
                        .formatRows(Format.ofLabel(SensorReadings.SENSOR_KINDS), INTEGER, DECIMAL, DECIMAL));
    }

    private FreightQuery createAlarmCounts() {
        Days days = drawDays();
        int temperature = literals.drawInteger(30);
        SensorReadings readings = data.readings;
        String sql = """
                SELECT alarm, count(*), sum(battery_percent) FROM sensor_readings
                WHERE reading_day BETWEEN %s AND alarm IS NOT NULL AND temperature_c > %d GROUP BY alarm ORDER BY alarm""".formatted(days, temperature);
        return FreightQuery.of(
                "alarm_counts",
                sql,
                () -> scanReadings(days, 0)
                        .filterRows(id -> readings.getAlarm(id) != FreightData.NULL
                                && readings.getTemperature(id) > temperature * 100L)
                        .groupBy(readings::getAlarm)
                        .addCount()
                        .addSum(readings::getBatteryLevel)
                        .computeRows()
                        .formatRows(Format.ofLabel(SensorReadings.ALARMS), INTEGER, INTEGER));
    }

    private FreightQuery createWeakGateways() {
        Days days = drawDays();
        int battery = 5 + literals.drawInteger(20);
        SensorReadings readings = data.readings;
        String sql = """
                SELECT gateway_id, count(*) AS weak_count FROM sensor_readings WHERE reading_day BETWEEN %s AND battery_percent < %d
                GROUP BY gateway_id ORDER BY weak_count DESC, gateway_id LIMIT 10""".formatted(days, battery);
        return FreightQuery.of(
                "weak_gateways",
                sql,
                () -> scanReadings(days, 0)
                        .filterRows(id -> readings.getBatteryLevel(id) < battery)
                        .groupBy(readings::getGatewayId)
                        .addCount()
                        .computeRows()
                        .keepLargest(1, 10)
                        .formatRows(INTEGER, INTEGER));
    }

    private FreightQuery createRegionHumidity() {
        Days days = drawDays();
        int kind = literals.drawInteger(SensorReadings.SENSOR_KINDS.size());
        SensorReadings readings = data.readings;
        String sql = """
                SELECT d.region, count(r.humidity_percent), sum(r.humidity_percent) FROM sensor_readings r JOIN depots d ON d.depot_id = r.depot_id
                WHERE r.reading_day BETWEEN %s AND r.sensor_kind = '%s' GROUP BY d.region ORDER BY d.region""".formatted(days, SensorReadings.SENSOR_KINDS.get(kind));
        return FreightQuery.of(
                "region_humidity",
                sql,
                () -> scanReadings(days, 0)
                        .filterRows(id -> readings.getSensorKind(id) == kind)
                        .groupBy(id -> data.dimensions.getDepotRegion(readings.getDepotId(id)))
                        .addCount(readings::getHumidity)
                        .addSum(readings::getHumidity)
                        .computeRows()
                        .formatRows(Format.ofLabel(Dimensions.REGIONS), INTEGER, INTEGER));
    }

    private FreightQuery createDailyTrend() {
        Days days = new Days(FreightData.DAY_COUNT - data.readings.dayCount / 10, FreightData.DAY_COUNT);
        int humidity = 70 + literals.drawInteger(28);
        SensorReadings readings = data.readings;
        String sql = """
                SELECT reading_day, count(*), sum(temperature_c) FROM sensor_readings WHERE reading_day BETWEEN %s AND humidity_percent > %d
                GROUP BY reading_day ORDER BY reading_day""".formatted(days, humidity);
        return new FreightQuery(
                "daily_trend",
                sql,
                LiveTable.SENSOR_READINGS,
                loadedCount -> scanReadings(days, loadedCount)
                        .filterRows(id -> readings.getHumidity(id) > humidity)
                        .groupBy(readings::getDay)
                        .addCount()
                        .addSum(readings::getTemperature)
                        .computeRows()
                        .formatRows(DAY, INTEGER, DECIMAL));
    }

    private Days drawDays() {
        return literals.drawDays(data.readings.dayCount / 10);
    }

    private ReferenceAggregation scanReadings(Days days, int loadedCount) {
        return new ReferenceAggregation(visitor ->
                data.readings.scanPartitions(days.first(), days.last(), 0, Integer.MAX_VALUE, loadedCount, visitor));
    }
}
