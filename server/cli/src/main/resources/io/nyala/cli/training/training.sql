-- A table with every common type
CREATE TABLE events (
    id bigint NOT NULL, shipment_id bigint, kind text, note varchar(80), code smallint, amount numeric(12, 2), total numeric(30, 4),
    ratio double precision, level real, is_late boolean, happened_at timestamp, received_at timestamptz, region text, day date
) PARTITIONED BY (day, region);
INSERT INTO events
SELECT shipment_id, shipment_id, 'kind ' || origin_id, CASE WHEN delay_hours > 0 THEN md5(shipment_id::text) END, destination_id, price, price * weight_kg,
       weight_kg / 7.0, delay_hours, delay_hours > 0, day + interval '1 minute' * customer_id, day::timestamptz, region, day
FROM shipments JOIN depots ON depot_id = origin_id WHERE day < DATE '2026-01-04';
INSERT INTO events (id, kind, region, day) VALUES (1, 'manual', 'north', '2026-01-09'), (2, NULL, 'east', '2026-01-09');
INSERT OVERWRITE events SELECT * FROM events WHERE day = DATE '2026-01-02' AND region = 'west';

-- Lookups
SELECT * FROM events WHERE day = DATE '2026-01-01' AND region = 'north' AND id BETWEEN 600 AND 6000 ORDER BY happened_at DESC LIMIT 20;
SELECT count(*), min(happened_at), max(kind), avg(ratio), avg(amount), sum(total), sum(code), count(note) FROM events WHERE day = '2026-01-03' AND NOT is_late;
SELECT upper(kind), length(note), coalesce(note, 'none'), substring(kind, 1, 3), abs(level - 2), nullif(code, 3), extract(hour FROM happened_at)
FROM events WHERE region IN ('east', 'west') AND (kind LIKE 'kind 1%' OR note IS NOT NULL) AND ratio > 20.5 AND amount < 300 LIMIT 50;

-- Aggregation
SELECT date_trunc('hour', happened_at), kind, count(*), sum(amount), stddev(ratio), count(DISTINCT code) FROM events GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY 3 DESC, 1 LIMIT 10;
SELECT region, day, sum(CASE WHEN is_late THEN 1 ELSE 0 END), round(avg(amount), 2) FROM events GROUP BY ROLLUP (region, day) ORDER BY 1, 2;
SELECT DISTINCT kind, region FROM events WHERE day >= DATE '2026-01-03' - 1 ORDER BY 1, 2;
SELECT shipment_id, max(price) FROM shipments WHERE day < '2026-01-20' GROUP BY 1 ORDER BY 2 DESC LIMIT 5;

-- Joins and subqueries
SELECT name, count(*), sum(amount) FROM events JOIN shipments USING (shipment_id) LEFT JOIN customers USING (customer_id) GROUP BY 1 ORDER BY 3 DESC LIMIT 5;
SELECT count(*) FROM shipments first JOIN shipments second ON second.shipment_id = first.shipment_id + 1 AND second.price > first.price;
SELECT city FROM depots WHERE EXISTS (SELECT 1 FROM events WHERE code = depot_id) AND depot_id NOT IN (SELECT origin_id FROM shipments WHERE price > 590);
WITH totals AS (SELECT customer_id, sum(price) AS revenue FROM shipments WHERE day > '2026-02-20' GROUP BY 1)
SELECT customer_id FROM totals WHERE revenue > (SELECT avg(revenue) FROM totals) UNION ALL SELECT depot_id FROM depots ORDER BY 1 LIMIT 5;

-- Windows
SELECT * FROM (SELECT kind, id, row_number() OVER w AS position, rank() OVER w, lag(amount) OVER w, avg(amount) OVER (w ROWS 3 PRECEDING)
               FROM events WINDOW w AS (PARTITION BY kind ORDER BY amount DESC)) AS ranked WHERE position <= 3;

-- Tools
EXPLAIN ANALYZE SELECT region, count(*) FROM events GROUP BY 1;
SELECT metadata_version(), now(), current_user;
SELECT * FROM system.queries LIMIT 5;
SHOW TABLES;

-- Schema changes
ALTER TABLE events ADD COLUMN dock integer;
ALTER TABLE events RENAME COLUMN note TO remark;
ALTER TABLE events DROP COLUMN level;
ALTER TABLE events DROP PARTITION (day = DATE '2026-01-01');
CREATE VIEW late_events AS SELECT id, dock, remark FROM events WHERE is_late;
SELECT count(*), count(dock), max(remark) FROM late_events;
DROP VIEW late_events;
DROP TABLE events;
