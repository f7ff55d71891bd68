package io.nyala.benchmark.freight.query;

import io.nyala.benchmark.freight.data.ShipmentUpserts;
import io.nyala.benchmark.freight.data.Shipments;
import java.util.List;
import java.util.function.Supplier;

/** Lookups of one shipment by its tracking code, without a day. */
record TrackingQueries(ShipmentUpserts upserts, Literals literals) {
    List<Supplier<FreightQuery>> getTemplates() {
        return List.of(this::createShipmentStatus);
    }

    private FreightQuery createShipmentStatus() {
        Shipments shipments = upserts.data().shipments;
        int day = literals.drawDays(1).first();
        long id = shipments.getFirstId(day) + literals.drawInteger(shipments.getRowCount(day));
        return new FreightQuery(
                "shipment_status",
                "SELECT shipment_id, status, destination_depot_id FROM shipments WHERE tracking_code = '%s'"
                        .formatted(Shipments.getTrackingCode(id)),
                FreightQuery.LiveTable.UPSERTED_SHIPMENTS,
                upsertCount -> List.of("%d|%s|%d"
                        .formatted(
                                id,
                                Shipments.STATUSES.get((int) shipments.getStatus(id)),
                                upserts.getDestinationDepotId(id, upsertCount))));
    }
}
