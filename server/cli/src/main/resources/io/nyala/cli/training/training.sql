-- Statements on the sample tables that are too large or too rare for a worker's warm-up
CREATE TABLE copies PARTITIONED BY (day) AS SELECT *, md5(shipment_id::text) AS digest, price * weight_kg AS product FROM shipments WHERE day < DATE '2026-01-04';
SELECT origin_id, day, stddev(price), sum(product), max(digest) FROM copies GROUP BY ROLLUP (origin_id, day) ORDER BY 1, 2;
SELECT shipment_id, max(price) FROM shipments WHERE day < '2026-01-20' GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
SELECT count(*) FROM shipments first JOIN shipments second ON second.shipment_id = first.shipment_id + 1 AND second.price > first.price;
SELECT city FROM depots WHERE EXISTS (SELECT 1 FROM copies WHERE origin_id = depot_id) AND depot_id NOT IN (SELECT origin_id FROM shipments WHERE price > 590);

-- Tools
EXPLAIN ANALYZE SELECT origin_id, count(*) FROM copies GROUP BY 1;
SELECT metadata_version(), now(), current_user;
SELECT * FROM system.queries LIMIT 5;
SHOW TABLES;

-- Schema changes
ALTER TABLE copies RENAME COLUMN digest TO remark;
ALTER TABLE copies DROP COLUMN product;
ALTER TABLE copies DROP PARTITION (day = DATE '2026-01-01');
CREATE VIEW late_copies AS SELECT remark FROM copies WHERE delay_hours > 0;
SELECT max(remark) FROM late_copies;
DROP VIEW late_copies;
DROP TABLE copies;
