-- Fills a released data directory. create-release-fixture runs it with psql, as the administrator.
CREATE SCHEMA freight;
CREATE ROLE analysts;
CREATE USER kim PASSWORD 'password of kim' IN ROLE analysts;
GRANT USAGE ON SCHEMA freight TO analysts;

CREATE TABLE freight.shipments (id integer NOT NULL, weight numeric(9,2), note varchar(10), ratio real, region text, day date)
    PARTITIONED BY (day, region);
INSERT INTO freight.shipments
SELECT i, i * 1.25, 'note ' || i, i / 4.0, (ARRAY['north', 'süd', NULL])[i % 3 + 1], DATE '2026-01-01' + i % 4
FROM generate_series(1, 48) AS series (i);
ALTER TABLE freight.shipments ALTER COLUMN id TYPE bigint, ALTER COLUMN weight TYPE numeric(24,4), ALTER COLUMN ratio TYPE double precision;
ALTER TABLE freight.shipments DROP COLUMN note;
ALTER TABLE freight.shipments ADD COLUMN note text;
ALTER TABLE freight.shipments RENAME COLUMN weight TO weight_kg;
ALTER TABLE freight.shipments DROP PARTITION (day = DATE '2026-01-04');
INSERT OVERWRITE freight.shipments (id, weight_kg, region, day, note) VALUES (100, 0.0001, 'north', '2026-01-01', 'overwritten');

CREATE TABLE types (a boolean, b smallint, c integer, d bigint, e real, f double precision, g numeric(5,2), h numeric(38,10),
    i numeric, j text, k varchar(5), l char(3), m date, n time, o timestamp, p timestamptz, q interval, r bytea, s uuid, t json,
    u integer[], v text[]);
INSERT INTO types VALUES
    (true, -32768, 1, 9223372036854775807, 'NaN', '-0', -999.99, 1234567890123456789012345678.0123456789, 1.500, 'ünï', 'abc', 'a',
     '0001-01-01', '24:00:00', '2026-01-02 03:04:05.678901', '2026-01-02 03:04:05+02', '1 year -2 days 00:00:03.000004', '\x00ff',
     '00112233-4455-6677-8899-aabbccddeeff', '{"a": [1]}', '{1,NULL,3}', '{"x y",""}'),
    (false, 7, 2, -1, 1.5, 'Infinity', 0, -0.0000000001, -1e40, '', '', '', '9999-12-31', '00:00:00.000001', '1969-12-31 23:59:59.999999',
     '1900-01-01 00:00:00+00', '0', '', 'ffffffff-ffff-ffff-ffff-ffffffffffff', 'null', '{}', '{NULL}');
INSERT INTO types (c) VALUES (3);

CREATE TABLE typed_keys (amount integer, a boolean, b bigint, c numeric(20,2), d timestamp, e uuid) PARTITIONED BY (a, b, c, d, e);
INSERT INTO typed_keys VALUES (1, true, -5, 1.25, '2026-01-01 12:00', '00112233-4455-6677-8899-aabbccddeeff'), (2, NULL, NULL, NULL, NULL, NULL);

-- Its file has several pages per column, with and without dictionaries.
CREATE TABLE large AS
SELECT i AS id, (i % 7)::text AS category, (i / 8)::double precision AS amount, i || repeat('x', 1000) AS filler
FROM generate_series(1, 24000) AS series (i);

CREATE TABLE readings (sensor integer, level double precision, day date) PARTITIONED BY (day);
ALTER TABLE readings IMPORT FILES FROM 'readings';

CREATE TABLE dropped AS SELECT 1 AS id;
DROP TABLE dropped;
CREATE VIEW freight.heavy (id, weight_kg) AS SELECT id, weight_kg FROM freight.shipments WHERE weight_kg > 50;
GRANT SELECT ON freight.heavy TO analysts;

-- 64 MiB of log entries make the catalog write a snapshot and the workers a checkpoint.
SELECT 'CREATE OR REPLACE VIEW padding AS SELECT ''' || repeat('x', 1048576) || i || '''::text AS filler' FROM generate_series(1, 33) AS series (i)
\gexec
\gexec
DROP VIEW padding;

-- The remaining changes exist only as log entries.
CREATE TABLE recent (id integer, note text, day date) PARTITIONED BY (day);
SET load_label = 'monday';
INSERT INTO recent VALUES (1, 'one', '2026-02-01'), (2, 'two', '2026-02-02'), (3, 'three', '2026-02-03');
RESET load_label;
INSERT OVERWRITE recent VALUES (4, 'four', '2026-02-01');
ALTER TABLE recent DROP PARTITION (day = DATE '2026-02-02');
ALTER TABLE recent ALTER COLUMN id TYPE bigint, ADD COLUMN amount integer;
ALTER TABLE recent RENAME COLUMN note TO remark;
ALTER TABLE recent RENAME TO renamed;
ALTER TABLE renamed SET SCHEMA freight;
ALTER TABLE freight.renamed OWNER TO kim;
CREATE TABLE truncated AS SELECT 1 AS id;
TRUNCATE truncated;
CREATE VIEW totals AS SELECT day, count(*) AS row_count FROM freight.shipments GROUP BY day;
CREATE USER lee PASSWORD 'password of lee';
GRANT SELECT ON totals TO lee;

-- A compaction, and removals in transactions. Their log entries must replay to the same deltas.
CREATE TABLE merged (id integer, region text, day integer) PARTITIONED BY (region, day);
SELECT format('INSERT INTO merged SELECT %s * 10 + day, ''north'', day FROM generate_series(1, 4) AS series (day)', i) FROM generate_series(1, 4) AS series (i)
\gexec
SELECT pg_sleep(8) \gset
SELECT 1 / (count(*) = 4)::integer AS compacted FROM system.files WHERE table_name = 'merged' \gset
BEGIN;
ALTER TABLE merged DROP PARTITION (day <= 2, region = 'north');
INSERT OVERWRITE merged SELECT sum(id), region, day FROM merged WHERE day = 3 GROUP BY region, day;
TRUNCATE truncated;
COMMIT;

-- Nested types, comments, a sort order, default privileges, changed rows, and views that depend on the grammar, on the
-- session and on system tables.
CREATE TABLE packages (id integer, size struct(width integer, height integer), tags map(text, integer), details jsonb, at timestamptz)
    SORT BY (id);
INSERT INTO packages
SELECT i, ROW(i, 2 * i), map(ARRAY['a', 'b'], ARRAY[i, -i]), ('{"b": 1, "a": ' || i || '}')::jsonb, TIMESTAMPTZ '2026-01-01 00:00+00' + i * INTERVAL '4 hours'
FROM generate_series(1, 6) AS series (i);
UPDATE packages SET details = 'null' WHERE id = 2;
DELETE FROM packages WHERE id = 3;
COMMENT ON TABLE packages IS 'One row per package';
COMMENT ON COLUMN packages.size IS 'Centimetres';
ALTER DEFAULT PRIVILEGES IN SCHEMA freight GRANT SELECT ON TABLES TO lee;
SET TIME ZONE 'America/New_York';
CREATE VIEW late_packages AS SELECT id FROM packages WHERE at >= '2026-01-01 10:00';
RESET TIME ZONE;
CREATE VIEW unshipped AS SELECT id FROM packages ANTI JOIN freight.renamed USING (id);
CREATE VIEW all_nodes AS SELECT * FROM system.nodes;
CREATE VIEW all_files AS SELECT * FROM system.files;
CREATE VIEW all_sessions AS SELECT * FROM pg_stat_activity;
CREATE VIEW all_classes AS SELECT * FROM pg_class;
SET load_label = 'tuesday';
INSERT INTO packages (id) VALUES (7);
RESET load_label;

-- Commits of feature levels 3 to 5: verified definitions, a labelled row change and schema change, and a changed scale in a view.
CREATE TABLE accounts AS SELECT i AS id, 100 AS balance, 'secret' AS pin FROM generate_series(1, 3) AS series (i);
SET load_label = 'wednesday';
UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM packages);
SET load_label = 'thursday';
ALTER TABLE accounts DROP COLUMN pin;
RESET load_label;
BEGIN;
INSERT INTO accounts SELECT id + 3, balance FROM accounts;
GRANT SELECT ON accounts TO lee;
COMMIT;
CREATE VIEW balances AS SELECT id, ARRAY[balance::numeric(10,1)] AS amounts FROM accounts;
CREATE OR REPLACE VIEW balances AS SELECT id, ARRAY[balance::numeric(12,2)] AS amounts FROM accounts;
