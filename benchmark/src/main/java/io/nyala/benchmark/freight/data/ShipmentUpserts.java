package io.nyala.benchmark.freight.data;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The upserts of the last week's shipments. Upsert n changes every period-th shipment, so it touches every file. It adds
 * 1,000 * (n + 1) to the generated destination, which only tracking lookups read.
 */
public record ShipmentUpserts(FreightData data, int period) {
    public static final int FIRST_DAY = FreightData.DAY_COUNT - 7;

    /** Returns the period at which an upsert has about rowCount rows. */
    public static int computePeriod(FreightData data, double rowCount) {
        return (int) Math.ceil(IntStream.range(FIRST_DAY, FreightData.DAY_COUNT)
                        .mapToDouble(data.shipments::getRowCount)
                        .sum()
                / Math.max(1, rowCount));
    }

    public String formatUpsert(int upsertIndex) {
        long[] ids = IntStream.range(FIRST_DAY, FreightData.DAY_COUNT)
                .asLongStream()
                .flatMap(day -> {
                    long firstId = data.shipments.getFirstId(day);
                    return LongStream.iterate(
                            firstId + Math.floorMod(upsertIndex - firstId, period),
                            id -> id < firstId + data.shipments.getRowCount(day),
                            id -> id + period);
                })
                .toArray();
        return """
                MERGE INTO shipments t USING unnest(%s, %s) AS s (shipment_id, depot_id)
                ON t.shipment_id = s.shipment_id AND t.ship_day BETWEEN DATE '%s' AND DATE '%s'
                WHEN MATCHED THEN UPDATE SET destination_depot_id = s.depot_id
                WHEN NOT MATCHED THEN INSERT (shipment_id, destination_depot_id, ship_day) VALUES (s.shipment_id, s.depot_id, DATE '%4$s')""".formatted(
                        formatArray(Arrays.stream(ids)),
                                formatArray(Arrays.stream(ids).map(id -> getDestinationDepotId(id, upsertIndex + 1))),
                        FreightData.getDate(FIRST_DAY), FreightData.getDate(FreightData.DAY_COUNT - 1));
    }

    /** Returns the statement that undoes all upserts. */
    public static String formatReset() {
        return "UPDATE shipments SET destination_depot_id = destination_depot_id %% %d WHERE destination_depot_id >= %1$d AND ship_day >= DATE '%s'"
                .formatted(Dimensions.DEPOT_COUNT, FreightData.getDate(FIRST_DAY));
    }

    public long getDestinationDepotId(long id, int upsertCount) {
        int lastIndex = upsertCount - 1 - Math.floorMod(upsertCount - 1 - id, period);
        long version = data.shipments.getDay(id) < FIRST_DAY ? 0 : Math.max(0, lastIndex + 1);
        return data.shipments.getDestinationDepotId(id) + Dimensions.DEPOT_COUNT * version;
    }

    private static String formatArray(LongStream values) {
        return values.mapToObj(Long::toString).collect(Collectors.joining(",", "'{", "}'::bigint[]"));
    }
}
