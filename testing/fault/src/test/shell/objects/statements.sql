-- The objects of feature level 6.
CREATE TABLE lanes AS SELECT id AS lane_id, 'mode ' || id % 3 AS mode FROM generate_series(0, 9) AS id;
CREATE TABLE shipments (id bigint, part int, lane_id int, code text, weight numeric(9, 2), PRIMARY KEY (id, part))
    PARTITIONED BY (part);
INSERT INTO shipments SELECT id, id % 2, id % 10, 'code ' || id, id / 4.0 FROM generate_series(1, 6000) AS id;
DELETE FROM shipments WHERE id % 101 = 0;
INSERT INTO shipments VALUES (7, 1, 0, 'changed', 1), (6001, 1, 1, 'added', 2)
    ON CONFLICT (id, part) DO UPDATE SET code = excluded.code;
CREATE INDEX by_code ON shipments (code);
CREATE ROLLUP by_lane AS SELECT lane_id, sum(weight), count(*), approx_count_distinct(code) FROM shipments GROUP BY 1;
CREATE ROLLUP by_mode AS SELECT mode, sum(weight) FROM shipments JOIN lanes USING (lane_id) GROUP BY 1;
CREATE FUNCTION tonnes(numeric) RETURNS numeric STRICT RETURN $1 / 1000;
CREATE MATERIALIZED VIEW totals AS SELECT part, round(tonnes(sum(weight)), 3) AS total FROM shipments GROUP BY 1;

CREATE TABLE scans (id int, day date) PARTITIONED BY (day) WITH (retention = '1000 years');
SET producer_id = 'scanner';
SET producer_sequence = 42;
INSERT INTO scans VALUES (1, '2026-03-01');
RESET producer_id;

CREATE ROLE kim LOGIN PASSWORD 'password of kim';
GRANT SELECT (id, lane_id) ON shipments TO kim;
CREATE POLICY own_lane ON shipments TO kim USING (lane_id = 3);
ALTER TABLE shipments ENABLE ROW LEVEL SECURITY;
CREATE RESOURCE GROUP analysts WITH (weight = 2);
ALTER ROLE kim RESOURCE GROUP analysts;

-- Lets the workers load the audit log and the query history.
SELECT pg_sleep(30);
