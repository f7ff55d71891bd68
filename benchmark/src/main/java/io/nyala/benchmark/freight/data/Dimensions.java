package io.nyala.benchmark.freight.data;

import io.nyala.vector.type.DataType;
import java.util.List;

/** Customers, lanes, carriers and depots. The row key is the id. Label lists are in sort order. */
public final class Dimensions {
    public static final List<String> SEGMENTS =
            List.of("automotive", "chemicals", "food", "health", "industrial", "retail");
    public static final List<String> REGIONS =
            List.of("alpine", "baltic", "benelux", "central", "iberia", "isles", "nordic", "south");
    public static final List<String> MODES = List.of("air", "rail", "road", "sea");
    public static final int LANE_COUNT = 5000;
    public static final int CARRIER_COUNT = 200;
    public static final int DEPOT_COUNT = 1000;

    public final int customerCount;
    private final FreightData data;

    Dimensions(FreightData data) {
        this.data = data;
        this.customerCount = (int) Math.ceil(1_000_000 * data.scale);
    }

    public long getCustomerSegment(long customerId) {
        return data.drawUniform(customerId, 1, SEGMENTS.size());
    }

    public long getCreditLimit(long customerId) {
        return 100_000 * (1 + data.drawUniform(customerId, 2, 500));
    }

    public long getLaneMode(long laneId) {
        return data.drawUniform(laneId, 3, MODES.size());
    }

    public long getLaneDistance(long laneId) {
        return 20 + data.drawUniform(laneId, 4, 3000);
    }

    public long getDepotRegion(long depotId) {
        return data.drawUniform(depotId, 5, REGIONS.size());
    }

    List<TableSpec> getTables() {
        return List.of(
                createTable(
                        "customers",
                        customerCount,
                        ColumnSpec.of("customer_id", DataType.INTEGER, id -> id),
                        ColumnSpec.ofSerial("customer_name", "Customer ", 7, id -> id),
                        ColumnSpec.ofLabel("segment", SEGMENTS, this::getCustomerSegment),
                        ColumnSpec.of("credit_limit", ColumnSpec.MONEY, this::getCreditLimit),
                        ColumnSpec.of(
                                "signup_day",
                                DataType.DATE,
                                id -> FreightData.getEpochDay(-data.drawUniform(id, 6, 3650)))),
                createTable(
                        "lanes",
                        LANE_COUNT,
                        ColumnSpec.of("lane_id", DataType.INTEGER, id -> id),
                        ColumnSpec.ofSerial("lane_name", "Lane ", 4, id -> id),
                        ColumnSpec.ofLabel("transport_mode", MODES, this::getLaneMode),
                        ColumnSpec.of("distance_km", DataType.INTEGER, this::getLaneDistance)),
                createTable(
                        "carriers",
                        CARRIER_COUNT,
                        ColumnSpec.of("carrier_id", DataType.INTEGER, id -> id),
                        ColumnSpec.ofSerial("carrier_name", "Carrier ", 3, id -> id),
                        ColumnSpec.of("fleet_size", DataType.INTEGER, id -> 5 + data.drawUniform(id, 7, 2000))),
                createTable(
                        "depots",
                        DEPOT_COUNT,
                        ColumnSpec.of("depot_id", DataType.INTEGER, id -> id),
                        ColumnSpec.ofSerial("depot_name", "Depot ", 4, id -> id),
                        ColumnSpec.ofLabel("region", REGIONS, this::getDepotRegion),
                        ColumnSpec.of("dock_count", DataType.INTEGER, id -> 2 + data.drawUniform(id, 8, 80))));
    }

    private static TableSpec createTable(String name, int rowCount, ColumnSpec... columns) {
        return new TableSpec(name, List.of(columns), List.of(), () -> FileSpec.splitPartition("", 0, rowCount));
    }
}
