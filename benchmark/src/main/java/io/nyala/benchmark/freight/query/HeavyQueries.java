package io.nyala.benchmark.freight.query;

import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DECIMAL;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.INTEGER;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.ShipmentEvents;
import io.nyala.benchmark.freight.data.Shipments;
import io.nyala.benchmark.freight.query.ExpectedRows.Format;
import io.nyala.benchmark.freight.query.Literals.Days;
import java.util.List;
import java.util.function.Supplier;

/** Shuffle joins and high-cardinality groupings over 100 million rows at scale 1. */
record HeavyQueries(FreightData data, Literals literals) {
    private static final int JOIN_DAY_COUNT = 49;
    private static final int SHIPMENT_DAY_COUNT = 146;

    List<Supplier<FreightQuery>> getTemplates() {
        return List.of(
                this::createServiceCosts,
                this::createCostlyCustomers,
                this::createTopCustomers,
                this::createActiveCustomers,
                this::createOperatorDelays);
    }

    private FreightQuery createServiceCosts() {
        EventJoin join = new EventJoin(data, literals.drawDays(JOIN_DAY_COUNT));
        int pieceCount = 10 + literals.drawInteger(20);
        String sql = """
                SELECT s.service_level, e.event_type, count(*), sum(e.handling_cost) FROM %s AND s.piece_count > %d
                GROUP BY s.service_level, e.event_type ORDER BY 1, 2""".formatted(join, pieceCount);
        return FreightQuery.of(
                "service_costs",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> data.shipments.getPieceCount(data.events.getShipmentId(id)) > pieceCount)
                        .groupBy(join.joinColumn(data.shipments::getServiceLevel))
                        .groupBy(data.events::getEventType)
                        .addCount()
                        .addSum(data.events::getHandlingCost)
                        .computeRows()
                        .formatRows(
                                Format.ofLabel(Shipments.SERVICE_LEVELS),
                                Format.ofLabel(ShipmentEvents.EVENT_TYPES),
                                INTEGER,
                                DECIMAL));
    }

    private FreightQuery createCostlyCustomers() {
        EventJoin join = new EventJoin(data, literals.drawDays(JOIN_DAY_COUNT));
        int eventType = literals.drawInteger(ShipmentEvents.EVENT_TYPES.size());
        String sql = """
                SELECT s.customer_id, sum(e.handling_cost) AS cost, count(*) FROM %s AND e.event_type = '%s'
                GROUP BY s.customer_id ORDER BY cost DESC, s.customer_id LIMIT 50""".formatted(join, ShipmentEvents.EVENT_TYPES.get(eventType));
        return FreightQuery.of(
                "costly_customers",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> data.events.getEventType(id) == eventType)
                        .groupBy(join.joinColumn(data.shipments::getCustomerId))
                        .addSum(data.events::getHandlingCost)
                        .addCount()
                        .computeRows()
                        .keepLargest(1, 50)
                        .formatRows(INTEGER, DECIMAL, INTEGER));
    }

    private FreightQuery createTopCustomers() {
        Days days = literals.drawDays(SHIPMENT_DAY_COUNT);
        int status = literals.drawInteger(Shipments.STATUSES.size());
        Shipments shipments = data.shipments;
        String sql = """
                SELECT customer_id, sum(revenue) AS total, count(*) FROM shipments WHERE ship_day BETWEEN %s AND status <> '%s'
                GROUP BY customer_id ORDER BY total DESC, customer_id LIMIT 100""".formatted(days, Shipments.STATUSES.get(status));
        return FreightQuery.of(
                "top_customers",
                sql,
                () -> scanShipments(days)
                        .filterRows(id -> shipments.getStatus(id) != status)
                        .groupBy(shipments::getCustomerId)
                        .addSum(shipments::getRevenue)
                        .addCount()
                        .computeRows()
                        .keepLargest(1, 100)
                        .formatRows(INTEGER, DECIMAL, INTEGER));
    }

    private FreightQuery createActiveCustomers() {
        Days days = literals.drawDays(SHIPMENT_DAY_COUNT);
        int weight = 5000 + literals.drawInteger(10_000);
        Shipments shipments = data.shipments;
        String sql = """
                SELECT service_level, count(DISTINCT customer_id) FROM shipments WHERE ship_day BETWEEN %s AND weight_kg > %d
                GROUP BY service_level ORDER BY service_level""".formatted(days, weight);
        return FreightQuery.of(
                "active_customers",
                sql,
                () -> scanShipments(days)
                        .filterRows(id -> shipments.getWeight(id) > weight * 100L)
                        .groupBy(shipments::getServiceLevel)
                        .addDistinctCount(shipments::getCustomerId)
                        .computeRows()
                        .formatRows(Format.ofLabel(Shipments.SERVICE_LEVELS), INTEGER));
    }

    private FreightQuery createOperatorDelays() {
        Days days = literals.drawDays(SHIPMENT_DAY_COUNT / 2);
        int delay = literals.drawInteger(20);
        ShipmentEvents events = data.events;
        String sql = """
                SELECT operator_id, event_type, sum(delay_minutes) AS total FROM shipment_events WHERE event_day BETWEEN %s AND delay_minutes > %d
                GROUP BY operator_id, event_type ORDER BY total DESC, operator_id, event_type LIMIT 50""".formatted(days, delay);
        return FreightQuery.of(
                "operator_delays",
                sql,
                () -> new ReferenceAggregation(visitor -> events.scanDays(days.first(), days.last(), visitor))
                        .filterRows(id -> events.getDelayMinutes(id) > delay)
                        .groupBy(events::getOperatorId)
                        .groupBy(events::getEventType)
                        .addSum(events::getDelayMinutes)
                        .computeRows()
                        .keepLargest(2, 50)
                        .formatRows(INTEGER, Format.ofLabel(ShipmentEvents.EVENT_TYPES), INTEGER));
    }

    private ReferenceAggregation scanShipments(Days days) {
        return new ReferenceAggregation(visitor -> data.shipments.scanDays(days.first(), days.last(), visitor));
    }
}
