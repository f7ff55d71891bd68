package io.nyala.benchmark.freight.data;

import java.util.function.LongConsumer;

/**
 * The writes to the current day of shipments. Write n copies a sixteenth of an earlier day; every fourth is an
 * overwrite, and the others append. The number of committed writes therefore determines the partition's rows.
 */
public final class LiveShipments {
    private static final int SLICE_COUNT = 16;
    private static final int OVERWRITE_PERIOD = 4;

    private LiveShipments() {}

    public static String formatWrite(FreightData data, int writeIndex) {
        String columns = TableSpec.joinNames(data.shipments.getTable().columns());
        return "INSERT %s shipments (%s, ship_day) SELECT %s, DATE '%s' FROM shipments WHERE ship_day = DATE '%s' AND shipment_id %% %d = %d"
                .formatted(
                        writeIndex % OVERWRITE_PERIOD == 0 ? "OVERWRITE" : "INTO",
                        columns,
                        // No tracking lookup finds a copy.
                        columns.replace("tracking_code", "lower(tracking_code)"),
                        FreightData.getDate(FreightData.DAY_COUNT),
                        FreightData.getDate(getSourceDay(writeIndex)),
                        SLICE_COUNT,
                        writeIndex % SLICE_COUNT);
    }

    /** Visits the shipments from firstDay to lastDay, the current day included, after writeCount writes. */
    public static void scanDays(FreightData data, int firstDay, int lastDay, int writeCount, LongConsumer visitor) {
        data.shipments.scanDays(firstDay, lastDay, visitor);
        if (lastDay < FreightData.DAY_COUNT || writeCount == 0) {
            return;
        }
        for (int writeIndex = (writeCount - 1) / OVERWRITE_PERIOD * OVERWRITE_PERIOD;
                writeIndex < writeCount;
                writeIndex++) {
            int remainder = writeIndex % SLICE_COUNT;
            data.shipments.scanDays(getSourceDay(writeIndex), getSourceDay(writeIndex), id -> {
                if (id % SLICE_COUNT == remainder) {
                    visitor.accept(id);
                }
            });
        }
    }

    private static int getSourceDay(int writeIndex) {
        return FreightData.DAY_COUNT - 1 - writeIndex % FreightData.DAY_COUNT;
    }
}
