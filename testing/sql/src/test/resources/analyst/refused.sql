-- PostgreSQL answers these. Move one to answered.sql when its feature is added.
SELECT count(*) FROM subscriptions WHERE date '2025-06-01' BETWEEN start_date AND coalesce(end_date, 'infinity');
SELECT count(*) FROM subscriptions WHERE daterange(start_date, end_date) @> date '2025-06-01';
SELECT min(start_date), least(max(end_date), 'infinity'::date), isfinite(max(end_date)) FROM subscriptions;
SELECT numrange(floor(amount / 100) * 100, floor(amount / 100) * 100 + 100), count(*) FROM orders GROUP BY 1;
SELECT count(*) FROM orders o TABLESAMPLE SYSTEM (100) REPEATABLE (1);
SELECT sum(amount)::money FROM orders;
SELECT j.user_id, count(*) FROM users JOIN orders USING (user_id) AS j GROUP BY 1;
WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL SELECT employee_id FROM employees JOIN t ON manager_id = id) SEARCH DEPTH FIRST BY id SET o SELECT id FROM t ORDER BY o;
WITH RECURSIVE t (id) AS (SELECT 1 UNION ALL SELECT id * 2 % 7 FROM t) CYCLE id SET is_cycle USING path SELECT * FROM t;
SELECT count(*) FROM products WHERE to_tsvector('english', name) @@ to_tsquery('product');
SELECT channel, array_agg(ARRAY[order_id, user_id] ORDER BY order_id) FROM orders WHERE order_id < 9 GROUP BY 1;
SELECT x.sku, count(*) FROM events, json_to_recordset(properties->'items') AS x (sku int) GROUP BY 1;
SELECT count(*) FROM events WHERE duration_ms <> 'NaN' AND duration_ms < 'Infinity' AND duration_ms::numeric <> 'NaN';
SELECT CAST(amount AS numeric(50, 10)), round(amount, -2), amount::numeric(5, -1), div(amount, 7), amount ^ 2, |/ 16, gcd(order_id, 12), trunc(amount)::bigint::bit(8) FROM orders;
SELECT current_time IS NOT NULL, localtime(0) IS NOT NULL, current_timestamp(3) > '2020-01-01', timezone('utc', now())::date = current_date, clock_timestamp() >= statement_timestamp();
SELECT ip::inet << '10.0.0.0/8' FROM (VALUES ('10.1.2.3')) v (ip);
SELECT make_timestamp(year => 2025, month => 1, mday => 2, hour => 3, min => 4, sec => 5), concat_ws(',', VARIADIC ARRAY['a', 'b']);
