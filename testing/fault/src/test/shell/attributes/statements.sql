-- The attributes of roles and tables that no other suite stores, and the state of feature level 7.
CREATE RESOURCE GROUP etl WITH (weight = 3, max_concurrent_queries = 8, max_statement_time = '10 min');
CREATE ROLE managers;
CREATE ROLE lee LOGIN CREATEROLE BYPASSRLS PASSWORD 'password of lee' CONNECTION LIMIT 20;
GRANT managers TO lee WITH ADMIN OPTION;
ALTER ROLE lee RESOURCE GROUP etl;
ALTER ROLE lee SET max_query_memory = '64MB';
ALTER ROLE lee SET use_indexes = off;
ALTER ROLE managers SET external_groups = 'cn=managers,dc=example,dc=com; a\;b';
CREATE ROLE outsider LOGIN;
ALTER ROLE outsider SET authentication = external;
SET ROLE lee;
CREATE ROLE trainee;
RESET ROLE;

-- A transfer, and a migration: a transaction that reads a table and renames a column.
CREATE SCHEMA depot AUTHORIZATION lee;
CREATE TABLE depot.stock (id int, amount int, day date) PARTITIONED BY (day) SORT BY (id);
ALTER TABLE depot.stock OWNER TO lee;
ALTER TABLE depot.stock OWNER TO admin;
INSERT INTO depot.stock SELECT id, id * 2, DATE '2026-03-01' + id % 2 FROM generate_series(1, 10) AS id;
BEGIN;
SELECT sum(amount) FROM depot.stock \gset
ALTER TABLE depot.stock RENAME amount TO quantity;
COMMIT;
CREATE ROLLUP empty_total AS SELECT count(*), sum(quantity) FROM depot.stock WHERE quantity < 0;
CREATE FUNCTION is_recent(at timestamptz) RETURNS boolean RETURN at >= '2026-03-01 12:00';

CREATE TABLE moved (sensor integer, level double precision, day date) PARTITIONED BY (day);
\! cp -r "$directory/import/worker-1/readings" "$directory/import/worker-1/moved"
ALTER TABLE moved IMPORT NEW FILES FROM 'moved' MOVE;
CREATE TABLE readings FROM FILES 'readings';

-- The undo log has the populated state of each version.
CREATE MATERIALIZED VIEW totals AS SELECT sum(quantity) AS total FROM depot.stock;
SELECT metadata_version() AS populated_version \gset
REFRESH MATERIALIZED VIEW totals WITH NO DATA;
CREATE TABLE versions AS SELECT :populated_version::bigint AS populated_version;

-- This session is open when the cluster stops, so the metadata keeps its temporary write.
\! (psql -X "postgresql://admin@127.0.0.1:$base_port/nyala" -c "CREATE TEMPORARY TABLE scratch AS SELECT 1 AS id" -c "SELECT pg_sleep(60)" >/dev/null 2>&1 &) && sleep 3
