package io.nyala.benchmark.freight.query;

import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DAY;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.DECIMAL;
import static io.nyala.benchmark.freight.query.ExpectedRows.Format.INTEGER;

import io.nyala.benchmark.freight.data.Dimensions;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.ShipmentEvents;
import io.nyala.benchmark.freight.data.Shipments;
import io.nyala.benchmark.freight.query.ExpectedRows.Format;
import java.util.List;
import java.util.function.Supplier;

/** Two days of shipments joined with three days of events, with distinct counts and windows. */
record DrillDownQueries(FreightData data, Literals literals) {
    List<Supplier<FreightQuery>> getTemplates() {
        return List.of(
                this::createCarrierDelays,
                this::createAffectedCustomers,
                this::createLaneRanking,
                this::createRunningCost,
                this::createCustomerOperators);
    }

    private FreightQuery createCarrierDelays() {
        EventJoin join = drawJoin();
        int delay = 30 + literals.drawInteger(200);
        String sql = """
                SELECT s.carrier_id, sum(e.delay_minutes) AS total, count(*) FROM %s AND e.delay_minutes > %d
                GROUP BY s.carrier_id ORDER BY total DESC, s.carrier_id LIMIT 20""".formatted(join, delay);
        return FreightQuery.of(
                "carrier_delays",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> data.events.getDelayMinutes(id) > delay)
                        .groupBy(join.joinColumn(data.shipments::getCarrierId))
                        .addSum(data.events::getDelayMinutes)
                        .addCount()
                        .computeRows()
                        .keepLargest(1, 20)
                        .formatRows(INTEGER, INTEGER, INTEGER));
    }

    private FreightQuery createAffectedCustomers() {
        EventJoin join = drawJoin();
        int eventType = literals.drawInteger(ShipmentEvents.EVENT_TYPES.size());
        String sql = """
                SELECT s.service_level, count(DISTINCT s.customer_id), count(*) FROM %s AND e.event_type = '%s'
                GROUP BY s.service_level ORDER BY s.service_level""".formatted(join, ShipmentEvents.EVENT_TYPES.get(eventType));
        return FreightQuery.of(
                "affected_customers",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> data.events.getEventType(id) == eventType)
                        .groupBy(join.joinColumn(data.shipments::getServiceLevel))
                        .addDistinctCount(join.joinColumn(data.shipments::getCustomerId))
                        .addCount()
                        .computeRows()
                        .formatRows(Format.ofLabel(Shipments.SERVICE_LEVELS), INTEGER, INTEGER));
    }

    private FreightQuery createLaneRanking() {
        EventJoin join = drawJoin();
        int status = literals.drawInteger(Shipments.STATUSES.size());
        String sql = """
                SELECT * FROM (
                  SELECT e.event_type, s.lane_id, sum(e.handling_cost) AS cost, rank() OVER (PARTITION BY e.event_type ORDER BY sum(e.handling_cost) DESC) AS cost_rank
                  FROM %s AND s.status = '%s' GROUP BY e.event_type, s.lane_id) ranked
                WHERE cost_rank <= 3 ORDER BY event_type, lane_id""".formatted(join, Shipments.STATUSES.get(status));
        return FreightQuery.of(
                "lane_ranking",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> data.shipments.getStatus(data.events.getShipmentId(id)) == status)
                        .groupBy(data.events::getEventType)
                        .groupBy(join.joinColumn(data.shipments::getLaneId))
                        .addSum(data.events::getHandlingCost)
                        .computeRows()
                        .keepTopRanks(2, 3)
                        .formatRows(Format.ofLabel(ShipmentEvents.EVENT_TYPES), INTEGER, DECIMAL, INTEGER));
    }

    private FreightQuery createRunningCost() {
        EventJoin join = drawJoin();
        int carrierId = literals.drawInteger(Dimensions.CARRIER_COUNT - 20);
        String sql = """
                SELECT s.status, e.event_day, sum(e.handling_cost), sum(sum(e.handling_cost)) OVER (PARTITION BY s.status ORDER BY e.event_day)
                FROM %s AND s.carrier_id BETWEEN %d AND %d GROUP BY s.status, e.event_day ORDER BY 1, 2""".formatted(join, carrierId, carrierId + 19);
        return FreightQuery.of(
                "running_cost",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> Long.compareUnsigned(
                                        data.shipments.getCarrierId(data.events.getShipmentId(id)) - carrierId, 20)
                                < 0)
                        .groupBy(join.joinColumn(data.shipments::getStatus))
                        .groupBy(data.events::getDay)
                        .addSum(data.events::getHandlingCost)
                        .computeRows()
                        .addRunningSum(2)
                        .formatRows(Format.ofLabel(Shipments.STATUSES), DAY, DECIMAL, DECIMAL));
    }

    private FreightQuery createCustomerOperators() {
        EventJoin join = drawJoin();
        int customerId = literals.drawZipf(1000);
        String sql = """
                SELECT e.event_type, count(DISTINCT e.operator_id), count(DISTINCT e.depot_id), sum(s.revenue) FROM %s AND s.customer_id = %d
                GROUP BY e.event_type ORDER BY e.event_type""".formatted(join, customerId);
        return FreightQuery.of(
                "customer_operators",
                sql,
                () -> join.scanRows()
                        .filterRows(id -> data.shipments.getCustomerId(data.events.getShipmentId(id)) == customerId)
                        .groupBy(data.events::getEventType)
                        .addDistinctCount(data.events::getOperatorId)
                        .addDistinctCount(data.events::getDepotId)
                        .addSum(join.joinColumn(data.shipments::getRevenue))
                        .computeRows()
                        .formatRows(Format.ofLabel(ShipmentEvents.EVENT_TYPES), INTEGER, INTEGER, DECIMAL));
    }

    private EventJoin drawJoin() {
        return new EventJoin(data, literals.drawDays(2));
    }
}
