-- For "bin/benchmark freight slice --setup-file". The other templates filter on columns with too many values per file.
CREATE ROLLUP by_depot AS SELECT status, origin_depot_id, sum(revenue) FROM shipments GROUP BY 1, 2;
CREATE ROLLUP by_lane AS SELECT service_level, lane_id, sum(weight_kg), sum(surcharge) FROM shipments GROUP BY 1, 2;
CREATE ROLLUP by_battery AS SELECT sensor_kind, battery_percent, min(temperature_c), max(temperature_c) FROM sensor_readings GROUP BY 1, 2;
CREATE ROLLUP by_alarm AS SELECT alarm, temperature_c, sum(battery_percent) FROM sensor_readings WHERE alarm IS NOT NULL GROUP BY 1, 2;
CREATE ROLLUP by_sensor_depot AS SELECT sensor_kind, depot_id, avg(humidity_percent) FROM sensor_readings GROUP BY 1, 2;
CREATE ROLLUP by_humidity AS SELECT humidity_percent, sum(temperature_c) FROM sensor_readings GROUP BY 1;
