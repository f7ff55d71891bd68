package io.nyala.benchmark.freight.query;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.ShipmentUpserts;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * One query with its literals, and the independent computation of its result.
 *
 * @param liveTable the table being written whose state the result depends on
 * @param expectedRows from the number of committed writes to liveTable, to the rows as text with | between values
 */
public record FreightQuery(
        String templateName, String sql, LiveTable liveTable, IntFunction<List<String>> expectedRows) {
    public enum LiveTable {
        NONE,
        SHIPMENTS,
        UPSERTED_SHIPMENTS,
        SENSOR_READINGS
    }

    static FreightQuery of(String templateName, String sql, Supplier<List<String>> expectedRows) {
        return new FreightQuery(templateName, sql, LiveTable.NONE, _ -> expectedRows.get());
    }

    /** Draws a template of queryClass and its literals. Equal arguments give the same query. */
    public static FreightQuery createQuery(FreightData data, int upsertPeriod, QueryClass queryClass, long seed) {
        Literals literals = new Literals(data, new SplittableRandom(seed));
        List<Supplier<FreightQuery>> templates = switch (queryClass) {
            case LOOKUP -> new LookupQueries(data, literals).getTemplates();
            case DASHBOARD -> new DashboardQueries(data, literals).getTemplates();
            case DRILL_DOWN -> new DrillDownQueries(data, literals).getTemplates();
            case SWEEP -> new SweepQueries(data, literals).getTemplates();
            case TRACKING -> new TrackingQueries(new ShipmentUpserts(data, upsertPeriod), literals).getTemplates();
            case HEAVY -> new HeavyQueries(data, literals).getTemplates();
        };
        return templates.get(literals.drawInteger(templates.size())).get();
    }
}
