-- For "bin/benchmark freight slice --setup-file": the six rollups that save the most processor time.
CREATE ROLLUP by_battery AS SELECT sensor_kind, battery_percent, min(temperature_c), max(temperature_c) FROM sensor_readings GROUP BY 1, 2;
CREATE ROLLUP by_alarm AS SELECT alarm, temperature_c, sum(battery_percent) FROM sensor_readings WHERE alarm IS NOT NULL GROUP BY 1, 2;
CREATE ROLLUP by_region AS SELECT sensor_kind, region, avg(humidity_percent) FROM sensor_readings JOIN depots USING (depot_id) GROUP BY 1, 2;
CREATE ROLLUP by_humidity AS SELECT humidity_percent, sum(temperature_c) FROM sensor_readings GROUP BY 1;
CREATE ROLLUP by_service AS SELECT event_type, service_level, piece_count, sum(handling_cost)
    FROM shipment_events JOIN shipments USING (shipment_id) GROUP BY 1, 2, 3;
CREATE ROLLUP by_customer AS SELECT event_type, service_level, customer_id, sum(handling_cost)
    FROM shipment_events JOIN shipments USING (shipment_id) GROUP BY 1, 2, 3;
