package io.nyala.benchmark.freight.query;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.query.Literals.Days;
import java.util.function.LongUnaryOperator;

/** The shipments of some days joined with their events. As text, it is the FROM and the start of the WHERE clause. */
record EventJoin(FreightData data, Days days) {
    /** The row keys are event ids. */
    ReferenceAggregation scanRows() {
        return new ReferenceAggregation(visitor -> data.events.scanDays(days.first(), days.last() + 1, id -> {
            if (days.containsDay(data.shipments.getDay(data.events.getShipmentId(id)))) {
                visitor.accept(id);
            }
        }));
    }

    /** Turns a column of shipments into a function of the event id. */
    LongUnaryOperator joinColumn(LongUnaryOperator shipmentColumn) {
        return id -> shipmentColumn.applyAsLong(data.events.getShipmentId(id));
    }

    @Override
    public String toString() {
        return "shipment_events e JOIN shipments s ON s.shipment_id = e.shipment_id\nWHERE s.ship_day BETWEEN %s AND e.event_day BETWEEN %s"
                .formatted(days, days.extendEnd(1));
    }
}
