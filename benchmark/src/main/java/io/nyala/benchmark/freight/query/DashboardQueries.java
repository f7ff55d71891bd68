package io.nyala.benchmark.freight.query;

import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DECIMAL;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.INTEGER;

import io.nyala.benchmark.freight.data.Dimensions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.LiveShipments;
import io.nyala.benchmark.freight.data.ShipmentEvents;
import io.nyala.benchmark.freight.data.Shipments;
import io.nyala.benchmark.freight.query.ExpectedRows.Format;
import io.nyala.benchmark.freight.query.FreightQuery.LiveTable;
import io.nyala.benchmark.freight.query.Literals.Days;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Recent days joined with dimensions, grouped, and cut to the top rows. */
record DashboardQueries(FreightData data, Literals literals) {
    List<Supplier<FreightQuery>> getTemplates() {
        return List.of(
                this::createTopDepots,
                this::createModeMix,
                this::createTopCarriers,
                this::createSegmentRevenue,
                this::createRegionDelays);
    }

    private FreightQuery createTopDepots() {
        Days days = literals.drawDashboardDays();
        int status = literals.drawInteger(Shipments.STATUSES.size());
        Shipments shipments = data.shipments;
        String sql = """
                SELECT d.depot_name, count(*), sum(s.revenue) AS total FROM shipments s JOIN depots d ON d.depot_id = s.origin_depot_id
                WHERE s.ship_day BETWEEN %s AND s.status = '%s'
                GROUP BY d.depot_name ORDER BY total DESC, d.depot_name LIMIT 10""".formatted(days, Shipments.STATUSES.get(status));
        return createShipmentQuery(
                "top_depots",
                sql,
                days,
                scan -> scan.filterRows(id -> shipments.getStatus(id) == status)
                        .groupBy(shipments::getOriginDepotId)
                        .addCount()
                        .addSum(shipments::getRevenue)
                        .computeRows()
                        .keepLargest(2, 10)
                        .formatRows(Format.ofSerial("Depot ", 4), INTEGER, DECIMAL));
    }

    private FreightQuery createModeMix() {
        Days days = literals.drawDashboardDays();
        int distance = literals.drawInteger(1500);
        Shipments shipments = data.shipments;
        String sql = """
                SELECT l.transport_mode, s.service_level, count(*), sum(s.weight_kg), sum(s.surcharge) FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id
                WHERE s.ship_day BETWEEN %s AND l.distance_km > %d
                GROUP BY l.transport_mode, s.service_level ORDER BY 1, 2""".formatted(days, distance);
        return createShipmentQuery(
                "mode_mix",
                sql,
                days,
                scan -> scan.filterRows(id -> data.dimensions.getLaneDistance(shipments.getLaneId(id)) > distance)
                        .groupBy(id -> data.dimensions.getLaneMode(shipments.getLaneId(id)))
                        .groupBy(shipments::getServiceLevel)
                        .addCount()
                        .addSum(shipments::getWeight)
                        .addSum(shipments::getSurcharge)
                        .computeRows()
                        .formatRows(
                                Format.ofLabel(Dimensions.MODES),
                                Format.ofLabel(Shipments.SERVICE_LEVELS),
                                INTEGER,
                                DECIMAL,
                                DECIMAL));
    }

    private FreightQuery createTopCarriers() {
        Days days = literals.drawDashboardDays();
        int region = literals.drawInteger(Dimensions.REGIONS.size());
        int weight = literals.drawInteger(10_000);
        Shipments shipments = data.shipments;
        String sql = """
                SELECT c.carrier_name, sum(s.revenue + coalesce(s.surcharge, 0)) AS total, sum(s.piece_count)
                FROM shipments s JOIN carriers c ON c.carrier_id = s.carrier_id JOIN depots d ON d.depot_id = s.origin_depot_id
                WHERE s.ship_day BETWEEN %s AND d.region = '%s' AND s.weight_kg > %d
                GROUP BY c.carrier_name ORDER BY total DESC, c.carrier_name LIMIT 15""".formatted(days, Dimensions.REGIONS.get(region), weight);
        return createShipmentQuery(
                "top_carriers",
                sql,
                days,
                scan -> scan.filterRows(id -> data.dimensions.getDepotRegion(shipments.getOriginDepotId(id)) == region
                                && shipments.getWeight(id) > weight * 100L)
                        .groupBy(shipments::getCarrierId)
                        .addSum(id -> shipments.getRevenue(id) + Math.max(0, shipments.getSurcharge(id)))
                        .addSum(shipments::getPieceCount)
                        .computeRows()
                        .keepLargest(1, 15)
                        .formatRows(Format.ofSerial("Carrier ", 3), DECIMAL, INTEGER));
    }

    private FreightQuery createSegmentRevenue() {
        Days days = literals.drawDashboardDays();
        int serviceLevel = literals.drawInteger(Shipments.SERVICE_LEVELS.size());
        int pieceCount = 20 + literals.drawInteger(18);
        Shipments shipments = data.shipments;
        String sql = """
                SELECT c.segment, count(*), sum(s.revenue) FROM shipments s JOIN customers c ON c.customer_id = s.customer_id
                WHERE s.ship_day BETWEEN %s AND s.service_level = '%s' AND s.piece_count > %d
                GROUP BY c.segment ORDER BY c.segment""".formatted(days, Shipments.SERVICE_LEVELS.get(serviceLevel), pieceCount);
        return createShipmentQuery(
                "segment_revenue",
                sql,
                days,
                scan -> scan.filterRows(id -> shipments.getServiceLevel(id) == serviceLevel
                                && shipments.getPieceCount(id) > pieceCount)
                        .groupBy(id -> data.dimensions.getCustomerSegment(shipments.getCustomerId(id)))
                        .addCount()
                        .addSum(shipments::getRevenue)
                        .computeRows()
                        .formatRows(Format.ofLabel(Dimensions.SEGMENTS), INTEGER, DECIMAL));
    }

    private FreightQuery createRegionDelays() {
        Days days = literals.drawDays(1);
        int eventType = literals.drawInteger(ShipmentEvents.EVENT_TYPES.size());
        ShipmentEvents events = data.events;
        String sql = """
                SELECT d.region, CAST(extract(hour FROM e.occurred_at) AS integer), count(e.delay_minutes), sum(e.delay_minutes)
                FROM shipment_events e JOIN depots d ON d.depot_id = e.depot_id
                WHERE e.event_day BETWEEN %s AND e.event_type = '%s' GROUP BY 1, 2 ORDER BY 1, 2""".formatted(days, ShipmentEvents.EVENT_TYPES.get(eventType));
        return FreightQuery.of(
                "region_delays",
                sql,
                () -> new ReferenceAggregation(visitor -> events.scanDays(days.first(), days.last(), visitor))
                        .filterRows(id -> events.getEventType(id) == eventType)
                        .groupBy(id -> data.dimensions.getDepotRegion(events.getDepotId(id)))
                        .groupBy(id -> events.getMinuteOfDay(id) / 60)
                        .addCount(events::getDelayMinutes)
                        .addSum(events::getDelayMinutes)
                        .computeRows()
                        .formatRows(Format.ofLabel(Dimensions.REGIONS), INTEGER, INTEGER, INTEGER));
    }

    private FreightQuery createShipmentQuery(
            String templateName, String sql, Days days, Function<ReferenceAggregation, List<String>> computation) {
        return new FreightQuery(
                templateName,
                sql,
                days.isLive() ? LiveTable.SHIPMENTS : LiveTable.NONE,
                writeCount -> computation.apply(new ReferenceAggregation(
                        visitor -> LiveShipments.scanDays(data, days.first(), days.last(), writeCount, visitor))));
    }
}
