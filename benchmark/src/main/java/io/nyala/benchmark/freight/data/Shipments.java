package io.nyala.benchmark.freight.data;

import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The shipments table: 500 million rows at scale 1, by day. The row key is shipment_id. */
public final class Shipments {
    public static final List<String> STATUSES =
            List.of("booked", "cancelled", "delivered", "held", "in_transit", "returned");
    public static final List<String> SERVICE_LEVELS = List.of("economy", "express", "standard");
    private static final List<String> CURRENCIES = List.of("CHF", "EUR", "GBP", "NOK", "SEK");
    private static final String TRACKING_PREFIX = "NY";
    private static final int TRACKING_DIGIT_COUNT = 11;
    private static final int MIN_ROW_BITS = 21;

    /** The low bits of an id, which number the rows of one day. */
    final int rowBits;

    private final FreightData data;
    private final int[] rowCounts = new int[FreightData.DAY_COUNT];

    Shipments(FreightData data) {
        this.data = data;
        Arrays.setAll(rowCounts, day -> data.drawRowCount(day, 20, 685_000));
        int maxRowCount = Arrays.stream(rowCounts).max().orElseThrow();
        rowBits = Math.max(MIN_ROW_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(maxRowCount));
    }

    public int getRowCount(long day) {
        return day < 0 || day >= rowCounts.length ? 0 : rowCounts[(int) day];
    }

    public long getFirstId(long day) {
        return day << rowBits;
    }

    public long getDay(long id) {
        return id >>> rowBits;
    }

    /** Visits the generated shipments from firstDay to lastDay. */
    public void scanDays(int firstDay, int lastDay, LongConsumer visitor) {
        for (int day = firstDay; day <= lastDay; day++) {
            for (long id = getFirstId(day), endId = id + getRowCount(day); id < endId; id++) {
                visitor.accept(id);
            }
        }
    }

    public long getCustomerId(long id) {
        return data.drawZipf(id, 21, data.dimensions.customerCount);
    }

    public long getLaneId(long id) {
        return data.drawZipf(id, 22, Dimensions.LANE_COUNT);
    }

    public long getCarrierId(long id) {
        return data.drawUniform(id, 23, Dimensions.CARRIER_COUNT);
    }

    public long getOriginDepotId(long id) {
        return data.drawUniform(id, 24, Dimensions.DEPOT_COUNT);
    }

    public long getDestinationDepotId(long id) {
        return data.drawUniform(id, 33, Dimensions.DEPOT_COUNT);
    }

    public static String getTrackingCode(long id) {
        return ColumnSpec.formatSerial(TRACKING_PREFIX, TRACKING_DIGIT_COUNT, getTrackingNumber(id));
    }

    /** The multiplier is coprime to the modulus, so the numbers are unique, and those of any file span their whole range. */
    private static long getTrackingNumber(long id) {
        return id * 61_803_399 % 100_000_000_000L;
    }

    public long getStatus(long id) {
        return data.drawUniform(id, 25, STATUSES.size());
    }

    public long getServiceLevel(long id) {
        return data.drawUniform(id, 26, SERVICE_LEVELS.size());
    }

    public long getWeight(long id) {
        return 50 + data.drawUniform(id, 27, 2_000_000);
    }

    public long getRevenue(long id) {
        return 1500 + data.drawUniform(id, 28, 500_000);
    }

    public long getSurcharge(long id) {
        return data.drawNullable(id, 29, 70, data.drawUniform(id, 30, 20_000));
    }

    public long getPieceCount(long id) {
        return 1 + data.drawUniform(id, 31, 40);
    }

    public TableSpec getTable() {
        List<ColumnSpec> columns = List.of(
                ColumnSpec.of("shipment_id", DataType.BIGINT, id -> id),
                ColumnSpec.ofSerial(
                        "tracking_code", TRACKING_PREFIX, TRACKING_DIGIT_COUNT, Shipments::getTrackingNumber),
                ColumnSpec.of("customer_id", DataType.INTEGER, this::getCustomerId),
                ColumnSpec.of("lane_id", DataType.INTEGER, this::getLaneId),
                ColumnSpec.of("carrier_id", DataType.INTEGER, this::getCarrierId),
                ColumnSpec.of("origin_depot_id", DataType.INTEGER, this::getOriginDepotId),
                ColumnSpec.of("destination_depot_id", DataType.INTEGER, this::getDestinationDepotId),
                ColumnSpec.ofLabel("status", STATUSES, this::getStatus),
                ColumnSpec.ofLabel("service_level", SERVICE_LEVELS, this::getServiceLevel),
                ColumnSpec.ofLabel("currency", CURRENCIES, id -> data.drawUniform(id, 34, CURRENCIES.size())),
                ColumnSpec.of("weight_kg", ColumnSpec.MONEY, this::getWeight),
                ColumnSpec.of("revenue", ColumnSpec.MONEY, this::getRevenue),
                ColumnSpec.of("surcharge", ColumnSpec.MONEY, this::getSurcharge),
                ColumnSpec.of("piece_count", DataType.INTEGER, this::getPieceCount),
                ColumnSpec.of("is_hazardous", DataType.BOOLEAN, id -> data.drawUniform(id, 35, 50) == 0 ? 1 : 0),
                ColumnSpec.of(
                        "booked_at",
                        DataType.TIMESTAMP,
                        id -> FreightData.getEpochMicros(getDay(id), 60 * data.drawUniform(id, 36, 1440))),
                ColumnSpec.of(
                        "promised_day",
                        DataType.DATE,
                        id -> data.drawNullable(
                                id, 37, 10, FreightData.getEpochDay(getDay(id) + 1 + data.drawUniform(id, 38, 9)))));
        return new TableSpec(
                "shipments",
                columns,
                List.of(ColumnSpec.of("ship_day", DataType.DATE, id -> FreightData.getEpochDay(getDay(id)))),
                () -> IntStream.range(data.firstStoredDay, FreightData.DAY_COUNT)
                        .boxed()
                        .flatMap(day -> FileSpec.splitPartition(
                                "ship_day=" + FreightData.getDate(day), getFirstId(day), getRowCount(day))));
    }
}
