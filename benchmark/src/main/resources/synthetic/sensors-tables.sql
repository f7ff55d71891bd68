-- Every device reports at a fixed interval for 10 days. With order=entity, rows are sorted by device and time.

-- name: readings
WITH sized AS (
  SELECT if('${order}' = 'random', row_index * 2147483647 % ${rows}, row_index) AS reading,
    ceil(4000 * ${cardinality})::BIGINT AS device_count, ceil(${rows} / device_count)::BIGINT AS step_count
  FROM row_indexes
), keyed AS (
  SELECT reading, step_count,
    if('${order}' = 'entity', reading // step_count, reading % device_count) AS device,
    if('${order}' = 'entity', reading % step_count, reading // device_count) AS step,
    device * 1000 + step * 240 // step_count AS device_hour
  FROM sized
)
SELECT
  TIMESTAMP '2026-03-01' + to_seconds(step * 864000 // step_count) AS measured_at,
  device::INTEGER AS device_id,
  'unit-' || device || repeat('-x', floor(4 * ${text_length} - 4)::INTEGER) AS device_name,
  draw_nullable(reading, 1, round(draw_uniform(device, 2, 20) + 8 * sin(step * 63 / step_count) + 3 * draw_fraction(reading, 3), 2)) AS temperature,
  draw_nullable(reading, 4, round(30 + 60 * draw_fraction(reading, 5), 1)) AS humidity,
  if(draw_flag(device_hour, 6, 0.3), 0, round(110 * draw_fraction(reading, 7)))::DOUBLE AS speed,
  round(1 - (draw_fraction(device, 8) + step * 7 / step_count) % 1, 3) AS fuel_level,
  (100 * draw_uniform(device_hour // 8, 9, 240))::INTEGER AS load_kg,
  35 + 20 * draw_fraction(device, 10) + draw_fraction(reading, 11) AS latitude,
  draw_skewed(reading, 12, 101)::INTEGER AS cpu_user,
  draw_skewed(reading, 13, 101)::INTEGER AS cpu_system,
  draw_uniform(reading, 14, 101)::INTEGER AS cpu_idle,
  if(draw_flag(reading, 15, 0.97), 'ok', draw_element(reading, 16, ['degraded', 'offline', 'fault'])) AS status
FROM keyed;

-- name: devices
SELECT
  device::INTEGER AS device_id,
  draw_element(device, 20, ['north', 'south', 'east', 'west', 'central']) AS fleet,
  'model-' || draw_skewed(device, 21, 12) AS model,
  draw_words(device, 22, 2, ' ') AS driver,
  (12000 + 4000 * draw_uniform(device, 24, 4))::INTEGER AS capacity_kg
FROM range(ceil(4000 * ${cardinality})::BIGINT) AS indexes (device);

-- name: calendar
SELECT DATE '2026-01-01' + day_index::INTEGER AS calendar_date, day_index % 30 = 3 AS is_holiday
FROM range(365) AS indexes (day_index);
