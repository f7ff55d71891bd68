package io.nyala.benchmark.freight.query;

import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DAY;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DECIMAL;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.INTEGER;

import io.nyala.benchmark.freight.data.ColdTables;
import io.nyala.benchmark.freight.data.Dimensions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.SensorReadings;
import io.nyala.benchmark.freight.data.Shipments;
import io.nyala.benchmark.freight.query.ExpectedRows.Format;
import io.nyala.benchmark.freight.query.FreightQuery.LiveTable;
import io.nyala.benchmark.freight.query.Literals.Days;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Reads of a few partitions of any table. Where the cold tables exist, they get half of these. */
record LookupQueries(FreightData data, Literals literals) {
    List<Supplier<FreightQuery>> getTemplates() {
        List<Supplier<FreightQuery>> templates = new ArrayList<>(List.of(
                this::createGatewaySummary,
                this::createSensorHistory,
                this::createHottestReadings,
                this::createNewPartitions,
                this::createShipmentDetails,
                this::createCustomerDetails));
        for (int copy = 0; copy < 2 && data.hasAllTables; copy++) {
            templates.addAll(
                    List.of(this::createLedgerCategories, this::createLedgerAccounts, this::createLedgerTotal));
        }
        return templates;
    }

    private FreightQuery createGatewaySummary() {
        Days days = literals.drawDays(1);
        int gatewayId = literals.drawGatewayId();
        int battery = literals.drawInteger(80);
        SensorReadings readings = data.readings;
        String sql = """
                SELECT sensor_kind, count(*), min(temperature_c), max(temperature_c) FROM sensor_readings
                WHERE reading_day = DATE '%s' AND gateway_id = %d AND battery_percent > %d
                GROUP BY sensor_kind ORDER BY sensor_kind""".formatted(FreightData.getDate(days.first()), gatewayId, battery);
        return FreightQuery.of(
                "gateway_summary",
                sql,
                () -> scanReadings(days, gatewayId, 0)
                        .filterRows(id -> readings.getBatteryLevel(id) > battery)
                        .groupBy(readings::getSensorKind)
                        .addCount()
                        .addMinimum(readings::getTemperature)
                        .addMaximum(readings::getTemperature)
                        .computeRows()
                        .formatRows(Format.ofLabel(SensorReadings.SENSOR_KINDS), INTEGER, DECIMAL, DECIMAL));
    }

    private FreightQuery createSensorHistory() {
        Days days = literals.drawDays(5);
        int gatewayId = literals.drawGatewayId();
        int sensorId = gatewayId * SensorReadings.SENSORS_PER_GATEWAY
                + literals.drawInteger(SensorReadings.SENSORS_PER_GATEWAY);
        SensorReadings readings = data.readings;
        String sql = """
                SELECT reading_day, count(*), sum(temperature_c), max(humidity_percent) FROM sensor_readings
                WHERE reading_day BETWEEN %s AND gateway_id = %d AND sensor_id = %d
                GROUP BY reading_day ORDER BY reading_day""".formatted(days, gatewayId, sensorId);
        return FreightQuery.of(
                "sensor_history",
                sql,
                () -> scanReadings(days, gatewayId, 0)
                        .filterRows(id -> readings.getSensorId(id) == sensorId)
                        .groupBy(readings::getDay)
                        .addCount()
                        .addSum(readings::getTemperature)
                        .addMaximum(readings::getHumidity)
                        .computeRows()
                        .formatRows(DAY, INTEGER, DECIMAL, INTEGER));
    }

    private FreightQuery createHottestReadings() {
        Days days = literals.drawDays(2);
        int gatewayId = literals.drawGatewayId();
        int alarm = literals.drawInteger(SensorReadings.ALARMS.size());
        SensorReadings readings = data.readings;
        String sql = """
                SELECT reading_id, temperature_c, sensor_id, humidity_percent FROM sensor_readings
                WHERE reading_day BETWEEN %s AND gateway_id = %d AND alarm = '%s'
                ORDER BY temperature_c DESC, reading_id LIMIT 20""".formatted(days, gatewayId, SensorReadings.ALARMS.get(alarm));
        return FreightQuery.of(
                "hottest_readings",
                sql,
                () -> scanReadings(days, gatewayId, 0)
                        .filterRows(id -> readings.getAlarm(id) == alarm)
                        .groupBy(id -> id)
                        .addMaximum(readings::getTemperature)
                        .addMaximum(readings::getSensorId)
                        .addMaximum(readings::getHumidity)
                        .computeRows()
                        .keepLargest(1, 20)
                        .formatRows(INTEGER, DECIMAL, INTEGER, INTEGER));
    }

    private FreightQuery createNewPartitions() {
        Days days = new Days(FreightData.DAY_COUNT - 1, FreightData.DAY_COUNT + 3);
        int gatewayId = literals.drawGatewayId();
        SensorReadings readings = data.readings;
        String sql = """
                SELECT reading_day, count(*), count(alarm), sum(temperature_c) FROM sensor_readings
                WHERE reading_day BETWEEN %s AND gateway_id = %d GROUP BY reading_day ORDER BY reading_day""".formatted(days, gatewayId);
        return new FreightQuery(
                "new_partitions",
                sql,
                LiveTable.SENSOR_READINGS,
                loadedCount -> scanReadings(days, gatewayId, loadedCount)
                        .groupBy(readings::getDay)
                        .addCount()
                        .addCount(readings::getAlarm)
                        .addSum(readings::getTemperature)
                        .computeRows()
                        .formatRows(DAY, INTEGER, INTEGER, DECIMAL));
    }

    private FreightQuery createShipmentDetails() {
        int day = literals.drawDays(1).first();
        Shipments shipments = data.shipments;
        long shipmentId = shipments.getFirstId(day) + literals.drawInteger(shipments.getRowCount(day));
        String sql = """
                SELECT customer_id, status, weight_kg, revenue, surcharge FROM shipments
                WHERE ship_day = DATE '%s' AND shipment_id = %d""".formatted(FreightData.getDate(day), shipmentId);
        return FreightQuery.of(
                "shipment_details",
                sql,
                () -> new ReferenceAggregation(LongStream.of(shipmentId)::forEach)
                        .groupBy(shipments::getCustomerId)
                        .addMaximum(shipments::getStatus)
                        .addMaximum(shipments::getWeight)
                        .addMaximum(shipments::getRevenue)
                        .addMaximum(shipments::getSurcharge)
                        .computeRows()
                        .formatRows(INTEGER, Format.ofLabel(Shipments.STATUSES), DECIMAL, DECIMAL, DECIMAL));
    }

    private FreightQuery createCustomerDetails() {
        Dimensions dimensions = data.dimensions;
        int customerId = literals.drawZipf(dimensions.customerCount);
        String sql = "SELECT customer_name, segment, credit_limit FROM customers WHERE customer_id = " + customerId;
        return FreightQuery.of(
                "customer_details",
                sql,
                () -> new ReferenceAggregation(LongStream.of(customerId)::forEach)
                        .groupBy(id -> id)
                        .addMaximum(dimensions::getCustomerSegment)
                        .addMaximum(dimensions::getCreditLimit)
                        .computeRows()
                        .formatRows(Format.ofSerial("Customer ", 7), Format.ofLabel(Dimensions.SEGMENTS), DECIMAL));
    }

    private FreightQuery createLedgerCategories() {
        ColdTables tables = data.coldTables;
        Ledger ledger = drawLedger(7);
        String sql = "SELECT category, count(*), sum(amount) FROM %s GROUP BY category ORDER BY category"
                .formatted(ledger.source());
        return FreightQuery.of(
                "ledger_categories",
                sql,
                () -> ledger.scan()
                        .get()
                        .groupBy(tables::getCategory)
                        .addCount()
                        .addSum(tables::getAmount)
                        .computeRows()
                        .formatRows(Format.ofLabel(ColdTables.CATEGORIES), INTEGER, DECIMAL));
    }

    private FreightQuery createLedgerAccounts() {
        ColdTables tables = data.coldTables;
        Ledger ledger = drawLedger(3);
        String sql =
                "SELECT account_id, sum(amount) AS total FROM %s GROUP BY account_id ORDER BY total DESC, account_id LIMIT 10"
                        .formatted(ledger.source());
        return FreightQuery.of(
                "ledger_accounts",
                sql,
                () -> ledger.scan()
                        .get()
                        .groupBy(tables::getAccountId)
                        .addSum(tables::getAmount)
                        .computeRows()
                        .keepLargest(1, 10)
                        .formatRows(INTEGER, DECIMAL));
    }

    private FreightQuery createLedgerTotal() {
        ColdTables tables = data.coldTables;
        Ledger ledger = drawLedger(1);
        int threshold = literals.drawInteger(9000);
        String sql = "SELECT count(*), sum(amount), max(account_id) FROM %s AND amount > %d"
                .formatted(ledger.source(), threshold);
        return FreightQuery.of(
                "ledger_total",
                sql,
                () -> ledger.scan()
                        .get()
                        .filterRows(id -> tables.getAmount(id) > threshold * 100L)
                        .addCount()
                        .addSum(tables::getAmount)
                        .addMaximum(tables::getAccountId)
                        .computeRows()
                        .formatRows(INTEGER, DECIMAL, INTEGER));
    }

    /** @param source the table name and a WHERE clause on its partitions */
    private record Ledger(String source, Supplier<ReferenceAggregation> scan) {}

    private Ledger drawLedger(int partitionCount) {
        int tableIndex = literals.drawZipf(data.coldTables.getTableCount());
        int firstIndex = literals.drawZipf(data.coldTables.getPartitionCount(tableIndex));
        int lastIndex = firstIndex + partitionCount - 1;
        return new Ledger(
                "%s WHERE entry_day BETWEEN DATE '%s' AND DATE '%s'"
                        .formatted(
                                ColdTables.getTableName(tableIndex),
                                ColdTables.getDate(lastIndex),
                                ColdTables.getDate(firstIndex)),
                () -> new ReferenceAggregation(
                        visitor -> data.coldTables.scanPartitions(tableIndex, firstIndex, lastIndex, visitor)));
    }

    private ReferenceAggregation scanReadings(Days days, int gatewayId, int loadedCount) {
        return new ReferenceAggregation(visitor ->
                data.readings.scanPartitions(days.first(), days.last(), gatewayId, gatewayId, loadedCount, visitor));
    }
}
