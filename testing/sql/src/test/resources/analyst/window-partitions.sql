-- Windows over enough rows for hash buckets, whose partition keys are not all integers.
CREATE TABLE steps (id integer, session_name text, weight float8, amount numeric, pause interval);
INSERT INTO steps SELECT i, CASE WHEN i % 97 > 0 THEN 'session number ' || i * 31 % 1009 END, (i % 3 - 1)::float8 * (i % 41), round(i % 53, i % 3), CASE i % 2 WHEN 0 THEN i % 700 * interval '24 hours' ELSE i % 700 * interval '1 day' END FROM generate_series(1, 90000) i;
SELECT sum(id::bigint * n), sum(previous) FROM (SELECT id, row_number() OVER w AS n, lag(id) OVER w AS previous FROM steps WINDOW w AS (PARTITION BY session_name ORDER BY id % 5, id DESC)) s;
SELECT sum(id::bigint * n), sum(total) FROM (SELECT id, rank() OVER w AS n, sum(id) OVER w AS total FROM steps WINDOW w AS (PARTITION BY weight, id % 2 ORDER BY pause DESC)) s;
SELECT sum(id::bigint * n) FROM (SELECT id, count(*) OVER (PARTITION BY amount, pause ORDER BY id % 3 ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP) AS n FROM steps) s;
-- Enough rows for join_window_totals.
CREATE TABLE measurements AS SELECT i AS id, nullif(i % 5, 0) AS sensor, (i % 1013 / 4.0)::numeric(8,2) AS reading FROM generate_series(1, 510000) i;
SELECT sensor, count(*), min(mean)::text, sum(highest - reading) FROM (SELECT sensor, reading, avg(reading) OVER () AS mean, max(reading + id % 7 * sensor) OVER (PARTITION BY sensor) AS highest FROM measurements) s WHERE reading > mean GROUP BY 1;
DROP TABLE steps, measurements;
