-- Definitions that depend on each other, dropped tables, and external tables.
CREATE SCHEMA freight;
CREATE TABLE freight.trips (id int, lane int, at timestamptz, cost numeric(9, 2));
INSERT INTO freight.trips SELECT id, id % 3, TIMESTAMPTZ '2026-01-01' + id * INTERVAL '1 day', id / 4.0
FROM generate_series(1, 9) AS id;
CREATE FUNCTION freight.is_late(at timestamptz) RETURNS boolean RETURN at >= '2026-01-06 00:00+00';
CREATE FUNCTION freight.add_tax(cost numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT cost * 1.25';
CREATE FUNCTION freight.get_price(cost numeric, at timestamptz) RETURNS numeric
    RETURN CASE WHEN freight.is_late(at) THEN freight.add_tax(cost) ELSE cost END;
CREATE VIEW freight.prices AS SELECT id, lane, freight.get_price(cost, at) AS price FROM freight.trips;
CREATE MATERIALIZED VIEW freight.totals AS SELECT lane, round(sum(price), 4) AS total FROM freight.prices GROUP BY 1;
REFRESH MATERIALIZED VIEW freight.totals;
CREATE MATERIALIZED VIEW freight.unpopulated AS SELECT id FROM freight.trips WITH NO DATA;
CREATE ROLLUP trip_total AS SELECT count(*), sum(cost) FROM freight.trips WHERE lane = 7;

CREATE ROLE kim LOGIN PASSWORD 'password of kim' VALID UNTIL '2999-01-01';
GRANT USAGE ON SCHEMA freight TO kim;
GRANT SELECT ON freight.trips TO kim;
CREATE POLICY late ON freight.trips USING (freight.is_late(at));
CREATE POLICY own_lane ON freight.trips AS RESTRICTIVE TO kim USING (trips.lane = 0);
ALTER TABLE freight.trips ENABLE ROW LEVEL SECURITY;
ALTER TABLE freight.trips RENAME lane TO lane_id;

CREATE TABLE dropped AS SELECT id FROM generate_series(1, 4) AS id;
GRANT SELECT ON dropped TO kim;
CREATE POLICY even ON dropped USING (id % 2 = 0);
ALTER TABLE dropped ENABLE ROW LEVEL SECURITY;
CREATE INDEX by_id ON dropped (id);
DROP TABLE dropped;

\set tree `echo "file://$directory/import/worker-1/readings"`
CREATE EXTERNAL TABLE readings STORED AS PARQUET LOCATION :'tree';
\! "$nyala" export --url "postgresql://admin@127.0.0.1:$base_port/nyala" --table freight.trips --format iceberg "$directory/import/trips"
\set iceberg `echo "file://$(ls "$directory"/import/trips/metadata/*.metadata.json)"`
CREATE EXTERNAL TABLE lake_trips STORED AS ICEBERG LOCATION :'iceberg';

-- Static files stand for a REST catalog with one empty namespace.
\! mkdir -p "$directory/rest/v1/namespaces/freight"
\! echo '{"defaults": {}, "overrides": {}}' >"$directory/rest/v1/config"
\! echo '{"identifiers": []}' >"$directory/rest/v1/namespaces/freight/tables"
\! timeout 20 python3 -m http.server --bind 127.0.0.1 --directory "$directory/rest" "$catalog_port" >/dev/null 2>&1 & sleep 3
CREATE EXTERNAL SCHEMA lake FROM ICEBERG CATALOG main NAMESPACE 'freight';
