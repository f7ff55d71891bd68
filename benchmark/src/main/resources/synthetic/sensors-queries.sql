-- The shapes of the Time Series Benchmark Suite's DevOps and IoT queries, then common reports over all readings.

-- name: one_device_hour
SELECT date_trunc('minute', measured_at), max(cpu_user) FROM readings
WHERE device_id = 131 AND measured_at >= TIMESTAMP '2026-03-04 09:00' AND measured_at < TIMESTAMP '2026-03-04 10:00' GROUP BY 1 ORDER BY 1;

-- name: one_device_half_day
SELECT date_trunc('minute', measured_at), max(cpu_user), max(cpu_system), max(cpu_idle), max(temperature), max(humidity) FROM readings
WHERE device_id = 131 AND measured_at >= TIMESTAMP '2026-03-05 06:00' AND measured_at < TIMESTAMP '2026-03-05 18:00' GROUP BY 1 ORDER BY 1;

-- name: eight_devices_hour
SELECT date_trunc('minute', measured_at), max(cpu_user), max(cpu_system), max(cpu_idle), max(temperature), max(humidity) FROM readings
WHERE device_id IN (3, 58, 131, 204, 277, 350, 423, 496)
  AND measured_at >= TIMESTAMP '2026-03-04 09:00' AND measured_at < TIMESTAMP '2026-03-04 10:00' GROUP BY 1 ORDER BY 1;

-- name: eight_devices_all_metrics
SELECT date_trunc('hour', measured_at), max(cpu_user), max(cpu_system), max(cpu_idle), max(temperature), max(humidity),
  max(speed), max(fuel_level), max(load_kg), max(latitude)
FROM readings WHERE device_id IN (3, 58, 131, 204, 277, 350, 423, 496)
  AND measured_at >= TIMESTAMP '2026-03-05 06:00' AND measured_at < TIMESTAMP '2026-03-05 18:00' GROUP BY 1 ORDER BY 1;

-- name: hourly_by_device
SELECT date_trunc('hour', measured_at), device_id, avg(cpu_user) FROM readings
WHERE measured_at >= TIMESTAMP '2026-03-05 06:00' AND measured_at < TIMESTAMP '2026-03-05 18:00' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: hourly_by_name_five_metrics
SELECT date_trunc('hour', measured_at), device_name, avg(cpu_user), avg(cpu_system), avg(temperature), avg(humidity), avg(speed)
FROM readings WHERE measured_at >= TIMESTAMP '2026-03-05 06:00' AND measured_at < TIMESTAMP '2026-03-05 18:00' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: high_cpu_rows
SELECT * FROM readings WHERE cpu_user > 97 AND cpu_system > 50
  AND measured_at >= TIMESTAMP '2026-03-05 06:00' AND measured_at < TIMESTAMP '2026-03-05 18:00' ORDER BY measured_at, device_id;

-- name: high_cpu_one_device
SELECT * FROM readings WHERE cpu_user > 90 AND device_id = 204
  AND measured_at >= TIMESTAMP '2026-03-05 06:00' AND measured_at < TIMESTAMP '2026-03-05 18:00' ORDER BY measured_at;

-- name: last_minutes
SELECT date_trunc('minute', measured_at), max(cpu_user) FROM readings
WHERE measured_at < TIMESTAMP '2026-03-08 12:00' GROUP BY 1 ORDER BY 1 DESC LIMIT 5;

-- name: latest_by_rank
SELECT device_id, measured_at, fuel_level FROM (
  SELECT device_id, measured_at, fuel_level, row_number() OVER (PARTITION BY device_id ORDER BY measured_at DESC) AS recency FROM readings
) AS ranked WHERE recency = 1 ORDER BY 1;

-- name: latest_by_distinct_on
SELECT DISTINCT ON (device_id) device_id, measured_at, latitude, driver
FROM readings JOIN devices USING (device_id) WHERE fleet = 'east' ORDER BY device_id, measured_at DESC;

-- name: low_fuel_by_join
SELECT device_id, fuel_level
FROM readings JOIN (SELECT device_id, max(measured_at) AS measured_at FROM readings GROUP BY 1) AS latest USING (device_id, measured_at)
WHERE fuel_level < 0.1 ORDER BY 1;

-- name: latest_of_one_device
SELECT * FROM readings WHERE device_id = 277 ORDER BY measured_at DESC LIMIT 1;

-- name: latest_faults
SELECT * FROM readings WHERE status = 'fault' ORDER BY measured_at DESC, device_id LIMIT 50;

-- name: at_latest_time
SELECT count(*), avg(temperature) FROM readings WHERE measured_at = (SELECT max(measured_at) FROM readings);

-- name: hottest_rows
SELECT * FROM readings ORDER BY temperature DESC NULLS LAST, measured_at, device_id LIMIT 10;

-- name: stationary_devices
SELECT device_id, driver FROM readings JOIN devices USING (device_id)
WHERE fleet = 'south' AND measured_at >= TIMESTAMP '2026-03-04 09:00' AND measured_at < TIMESTAMP '2026-03-04 10:00'
GROUP BY 1, 2 HAVING avg(speed) < 1 ORDER BY 1;

-- name: long_driving_days
SELECT device_id, count(*) FROM (
  SELECT device_id, date_trunc('hour', measured_at) FROM readings
  WHERE measured_at >= TIMESTAMP '2026-03-07 00:00' AND measured_at < TIMESTAMP '2026-03-08 00:00' GROUP BY 1, 2 HAVING avg(speed) > 1
) AS driving_hours GROUP BY 1 HAVING count(*) > 20 ORDER BY 1;

-- name: fleet_speed
SELECT fleet, avg(speed), avg(fuel_level) FROM readings JOIN devices USING (device_id) WHERE speed > 1 GROUP BY 1 ORDER BY 1;

-- name: load_ratio
SELECT fleet, model, avg(load_kg::double precision / capacity_kg) FROM readings JOIN devices USING (device_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: daily_activity
SELECT fleet, hour_start::date, count(*) FROM (
  SELECT device_id, date_trunc('hour', measured_at) AS hour_start FROM readings GROUP BY 1, 2 HAVING avg(speed) > 1
) AS driving_hours JOIN devices USING (device_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: breakdowns
SELECT model, count(*) FROM (
  SELECT device_id, status, lag(status) OVER (PARTITION BY device_id ORDER BY measured_at) AS previous_status FROM readings
  WHERE measured_at >= TIMESTAMP '2026-03-07 00:00' AND measured_at < TIMESTAMP '2026-03-08 00:00'
) AS changes JOIN devices USING (device_id) WHERE status = 'fault' AND previous_status = 'ok' GROUP BY 1 ORDER BY 1;

-- name: moving_average
SELECT device_id, max(smoothed) FROM (
  SELECT device_id, avg(temperature) OVER (PARTITION BY device_id ORDER BY measured_at ROWS 9 PRECEDING) AS smoothed
  FROM readings WHERE device_id < 100
) AS windows GROUP BY 1 ORDER BY 1;

-- name: one_date
SELECT count(*), avg(humidity) FROM readings WHERE measured_at::date = DATE '2026-03-06';

-- name: holidays
SELECT calendar_date, avg(speed) FROM readings JOIN calendar ON measured_at::date = calendar_date WHERE is_holiday GROUP BY 1 ORDER BY 1;

-- name: daily_summary
SELECT date_trunc('day', measured_at), count(*), min(temperature), max(temperature), avg(temperature) FROM readings GROUP BY 1 ORDER BY 1;

-- name: hour_of_day
SELECT extract(hour FROM measured_at), avg(cpu_user + cpu_system) FROM readings GROUP BY 1 ORDER BY 1;

-- name: device_deviation
SELECT device_name, stddev_samp(temperature), avg(humidity) FROM readings GROUP BY 1 ORDER BY 1 LIMIT 100;

-- name: status_shares
SELECT device_id, count(*) FILTER (WHERE status = 'fault'), sum(CASE WHEN status <> 'ok' THEN 1 ELSE 0 END), count(*)
FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: histogram
SELECT floor(temperature / 2), count(*) FROM readings WHERE temperature IS NOT NULL GROUP BY 1 ORDER BY 1;

-- name: percentiles
SELECT fleet, percentile_cont(0.95) WITHIN GROUP (ORDER BY temperature) FROM readings JOIN devices USING (device_id)
WHERE measured_at >= TIMESTAMP '2026-03-07 00:00' AND measured_at < TIMESTAMP '2026-03-08 00:00' GROUP BY 1 ORDER BY 1;

-- name: faulty_devices_per_day
SELECT measured_at::date, count(DISTINCT device_id) FROM readings WHERE status = 'fault' GROUP BY 1 ORDER BY 1;

-- name: threshold_count
SELECT count(*) FROM readings WHERE temperature > 25 AND humidity > 80;

-- name: latitude_band
SELECT count(*), avg(speed) FROM readings WHERE latitude BETWEEN 44.5 AND 45;

-- name: name_prefix
SELECT count(*), max(cpu_user) FROM readings WHERE device_name LIKE 'unit-12%';

-- name: correlation
SELECT round(corr(temperature, humidity)::numeric(12, 9), 6), count(temperature) FROM readings;

-- name: ranges
SELECT device_id, max(temperature) - min(temperature), max(speed) FROM readings GROUP BY 1 ORDER BY 1;

-- name: daily_status
SELECT measured_at::date, status, count(*), avg(cpu_idle) FROM readings GROUP BY 1, 2 ORDER BY 1, 2;

-- name: overloaded
SELECT model, count(*), count(DISTINCT device_id) FROM readings JOIN devices USING (device_id) WHERE load_kg > capacity_kg GROUP BY 1 ORDER BY 1;

-- name: weighted_speed
SELECT sum(speed * load_kg) / sum(load_kg), max(cpu_user + cpu_system) FROM readings WHERE status = 'ok';

-- name: first_faults
SELECT device_name, min(measured_at), count(*) FROM readings WHERE status IN ('fault', 'offline') GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20;

-- name: refuelings
SELECT device_id, count(*) FROM (
  SELECT device_id, fuel_level - lag(fuel_level) OVER (PARTITION BY device_id ORDER BY measured_at) AS fuel_change
  FROM readings WHERE device_id % 20 = 0
) AS changes WHERE fuel_change > 0.5 GROUP BY 1 ORDER BY 1;

-- name: one_name
SELECT date_trunc('hour', measured_at), avg(humidity), min(fuel_level) FROM readings WHERE device_name LIKE 'unit-77%' GROUP BY 1 ORDER BY 1;

-- name: heat_map
SELECT cpu_user / 10, cpu_system / 10, count(*) FROM readings GROUP BY 1, 2 ORDER BY 1, 2;

-- name: above_average
SELECT count(*) FROM readings WHERE humidity > (SELECT avg(humidity) + 25.03 FROM readings);

-- name: northernmost
SELECT device_name, measured_at, latitude FROM readings WHERE speed > 100 ORDER BY latitude DESC, measured_at LIMIT 25;

-- The holdout queries were written after tuning. Replace them once the engine has been tuned for them.

-- name: holdout_weekday_load
SELECT extract(isodow FROM measured_at), sum(load_kg), avg(speed) FILTER (WHERE speed > 0) FROM readings GROUP BY 1 ORDER BY 1;

-- name: holdout_missing_values
SELECT device_name, count(*) - count(temperature), count(*) - count(humidity) FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 40;

-- name: holdout_model_faults
SELECT model, status, count(*), max(cpu_system) FROM readings JOIN devices USING (device_id) WHERE status <> 'ok' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: holdout_dew_point
SELECT measured_at::date, min(temperature - (100 - humidity) / 5), avg(temperature - (100 - humidity) / 5) FROM readings GROUP BY 1 ORDER BY 1;

-- name: holdout_speeding_drivers
SELECT driver, count(*), max(measured_at) FROM readings JOIN devices USING (device_id)
WHERE speed >= 105 AND load_kg > 20000 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: holdout_emptiest_tanks
SELECT device_id, measured_at, fuel_level, speed FROM readings WHERE speed > 50 ORDER BY fuel_level, measured_at DESC, device_id LIMIT 100;

-- name: holdout_night_activity
SELECT fleet, count(DISTINCT device_id), avg(cpu_idle) FROM readings JOIN devices USING (device_id)
WHERE extract(hour FROM measured_at) NOT BETWEEN 6 AND 21 AND speed > 0 GROUP BY 1 ORDER BY 1;

-- name: holdout_daily_change
SELECT device_id, max(abs(mean_change)) FROM (
  SELECT device_id, avg(humidity) - lag(avg(humidity)) OVER (PARTITION BY device_id ORDER BY measured_at::date) AS mean_change
  FROM readings GROUP BY device_id, measured_at::date
) AS days GROUP BY 1 ORDER BY 1;

-- name: holdout_load_quartiles
SELECT status, percentile_disc(0.25) WITHIN GROUP (ORDER BY load_kg), percentile_disc(0.75) WITHIN GROUP (ORDER BY load_kg)
FROM readings WHERE measured_at >= TIMESTAMP '2026-03-09 00:00' GROUP BY 1 ORDER BY 1;

-- name: holdout_never_saturated
SELECT model, count(*) FROM devices WHERE NOT EXISTS (
  SELECT 1 FROM readings WHERE readings.device_id = devices.device_id AND cpu_user + cpu_system > 197
) GROUP BY 1 ORDER BY 1;
