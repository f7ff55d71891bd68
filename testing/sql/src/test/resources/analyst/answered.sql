-- Cohort retention
WITH f AS (SELECT user_id, date_trunc('month', min(ordered_at)) AS cohort FROM orders GROUP BY 1), a AS (SELECT DISTINCT user_id, date_trunc('month', ordered_at) AS m FROM orders) SELECT cohort::date, (extract(year FROM age(m, cohort)) * 12 + extract(month FROM age(m, cohort)))::int AS n, count(*), round(100.0 * count(*) / first_value(count(*)) OVER (PARTITION BY cohort ORDER BY m), 1) AS pct FROM f JOIN a USING (user_id) GROUP BY cohort, m ORDER BY 1, 2;
SELECT to_char(signup_at, 'IYYY-"W"IW') wk, count(DISTINCT u.user_id), count(DISTINCT o.user_id) FILTER (WHERE o.ordered_at < signup_at + interval '30 days')::float / count(DISTINCT u.user_id) FROM users u LEFT JOIN orders o ON o.user_id = u.user_id AND o.ordered_at >= u.signup_at GROUP BY 1;
SELECT date_part('quarter', signup_at) q, floor(date_part('day', ordered_at - signup_at) / 30) p, sum(sum(amount)) OVER (PARTITION BY date_part('quarter', signup_at) ORDER BY floor(date_part('day', ordered_at - signup_at) / 30)) ltv FROM users JOIN orders USING (user_id) GROUP BY 1, 2;
WITH d AS (SELECT DISTINCT user_id, occurred_at::date d FROM events) SELECT a.d, count(*) dau, count(b.user_id) d1, round(count(b.user_id)::numeric / count(*), 3) FROM d a LEFT JOIN d b ON a.user_id = b.user_id AND b.d = a.d + 1 GROUP BY 1;
SELECT d::date, (SELECT count(DISTINCT user_id) FROM events WHERE occurred_at > d - interval '7 days' AND occurred_at <= d) wau FROM generate_series('2025-03-25'::date, '2025-04-08', '1 day') d;
WITH m AS (SELECT DISTINCT user_id, date_trunc('month', ordered_at) m FROM orders) SELECT coalesce(c.m, p.m + interval '1 month') m, CASE WHEN p.user_id IS NULL THEN 'new' WHEN c.user_id IS NULL THEN 'churned' ELSE 'retained' END, count(*) FROM m c FULL JOIN m p ON c.user_id = p.user_id AND c.m = p.m + interval '1 month' GROUP BY 1, 2;
SELECT r, f, count(*), avg(m)::numeric(10,2) FROM (SELECT ntile(5) OVER (ORDER BY max(ordered_at), user_id) r, ntile(5) OVER (ORDER BY count(*), user_id) f, sum(amount) m FROM orders GROUP BY user_id) s GROUP BY r, f;

-- Funnels
SELECT count(v), count(c), count(p), count(p)::decimal / nullif(count(v), 0) FROM (SELECT user_id, min(occurred_at) v FROM events WHERE event_type = 'view' GROUP BY 1) a LEFT JOIN LATERAL (SELECT occurred_at c FROM events WHERE user_id = a.user_id AND event_type = 'click' AND occurred_at BETWEEN v AND v + '6 hours' ORDER BY 1 LIMIT 1) b ON true LEFT JOIN LATERAL (SELECT occurred_at p FROM events WHERE user_id = a.user_id AND event_type = 'purchase' AND occurred_at > c ORDER BY 1 LIMIT 1) d ON true;
SELECT event_type, n, round(n * 1.0 / lag(n, 1, n) OVER (ORDER BY array_position(ARRAY['view','click','add_to_cart','purchase'], event_type)), 2) FROM (SELECT event_type, count(*) n FROM events GROUP BY 1) s;
SELECT path ~ 'v.*c.*a.*p' AS converted, count(*) FROM (SELECT string_agg(left(event_type, 1), '' ORDER BY occurred_at) path FROM events GROUP BY user_id, occurred_at::date) s GROUP BY 1;
SELECT event_type, nxt, count(*), round(count(*) / sum(count(*)) OVER (PARTITION BY event_type), 4) FROM (SELECT event_type, lead(event_type, 1, 'exit') OVER (PARTITION BY user_id ORDER BY occurred_at) nxt FROM events) s GROUP BY 1, 2;
SELECT percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY p - v), avg(p - v), justify_interval(max(p - v)) FROM (SELECT min(occurred_at) FILTER (WHERE event_type = 'view') v, max(occurred_at) FILTER (WHERE event_type = 'purchase') p FROM events GROUP BY user_id) s;
SELECT (array_agg(url ORDER BY occurred_at))[1], (array_agg(event_type ORDER BY occurred_at DESC))[1:3], bool_or(event_type = 'purchase')::int FROM events GROUP BY user_id;
SELECT src, count(*) FROM (SELECT DISTINCT ON (p.event_id) substring(t.url FROM 'utm_source=([^&]+)') src FROM events p JOIN events t ON t.user_id = p.user_id AND t.occurred_at < p.occurred_at AND t.url LIKE '%utm\_%' WHERE p.event_type = 'purchase' ORDER BY p.event_id, t.occurred_at DESC) s GROUP BY 1;

-- Sessions, gaps, islands
WITH a AS (SELECT *, CASE WHEN occurred_at - lag(occurred_at) OVER w < interval '30 min' THEN 0 ELSE 1 END n FROM events WINDOW w AS (PARTITION BY user_id ORDER BY occurred_at)), b AS (SELECT *, user_id || '-' || sum(n) OVER (PARTITION BY user_id ORDER BY occurred_at) sid FROM a) SELECT md5(sid), count(*), extract(epoch FROM max(occurred_at) - min(occurred_at)) / 60 FROM b GROUP BY sid;
SELECT user_id, min(d), max(d), count(*) FROM (SELECT user_id, d, d - (row_number() OVER (PARTITION BY user_id ORDER BY d))::int g FROM (SELECT DISTINCT user_id, date(occurred_at) d FROM events) x) y GROUP BY user_id, g HAVING count(*) >= 3;
SELECT user_id, count(*) FROM (SELECT user_id, date(occurred_at) - dense_rank() OVER (PARTITION BY user_id ORDER BY date(occurred_at)) * interval '1 day' g FROM events) y GROUP BY user_id, g;
SELECT symbol, day + 1 AS gap_start, nxt - 1 AS gap_end FROM (SELECT *, lead(day) OVER (PARTITION BY symbol ORDER BY day) nxt FROM prices) s WHERE nxt - day > 1;
SELECT user_id, min(start_date), max(e) FROM (SELECT *, count(*) FILTER (WHERE brk) OVER (PARTITION BY user_id ORDER BY start_date) g FROM (SELECT *, coalesce(end_date, '9999-12-31') e, start_date > max(coalesce(end_date, '9999-12-31')) OVER (PARTITION BY user_id ORDER BY start_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) brk FROM subscriptions) a) b GROUP BY user_id, g;
SELECT a.subscription_id, b.subscription_id FROM subscriptions a JOIN subscriptions b ON a.user_id = b.user_id AND a.subscription_id < b.subscription_id AND (a.start_date, a.end_date) OVERLAPS (b.start_date, b.end_date);
SELECT symbol, day, first_value(close) OVER (PARTITION BY symbol, g ORDER BY day) FROM (SELECT *, count(close) OVER (PARTITION BY symbol ORDER BY day) g FROM prices) s;
SELECT user_id, status, count(*) FROM (SELECT *, row_number() OVER (PARTITION BY user_id ORDER BY ordered_at) - row_number() OVER (PARTITION BY user_id, status ORDER BY ordered_at) g FROM orders) s GROUP BY user_id, status, g;
SELECT max(c) FROM (SELECT sum(d) OVER (ORDER BY t, d) c FROM subscriptions, LATERAL (VALUES (start_date, 1), (end_date, -1)) v (t, d) WHERE t IS NOT NULL) s;
SELECT generate_series(1, 25) EXCEPT SELECT product_id FROM order_items;

-- Spines and time
SELECT d::date, coalesce(sum(amount), 0), count(order_id) FROM generate_series(date '2025-01-25', date '2025-02-20', interval '1 day') d LEFT JOIN orders ON ordered_at::date = d GROUP BY 1 ORDER BY 1;
WITH b AS (SELECT date_trunc('month', min(start_date)) lo, max(end_date) hi FROM subscriptions), m AS (SELECT generate_series(lo, hi, '1 month')::date m FROM b) SELECT m, sum(mrr), sum(mrr) - lag(sum(mrr), 1, 0) OVER (ORDER BY m) FROM m LEFT JOIN subscriptions ON start_date <= m AND (end_date IS NULL OR end_date > m) GROUP BY m;
WITH RECURSIVE s(d) AS (SELECT date '2025-01-31' UNION ALL SELECT (d + interval '1 month')::date FROM s WHERE d < '2025-12-01') SELECT d, to_char(d, 'FMDay, FMDDth FMMonth YYYY'), extract(isodow FROM d), (date_trunc('month', d) + interval '1 month - 1 day')::date FROM s;
SELECT date_bin('15 minutes', occurred_at, '2025-01-01'), count(*) FROM events GROUP BY 1;
SELECT to_timestamp(floor(extract(epoch FROM occurred_at) / 3600) * 3600) AT TIME ZONE 'Europe/Oslo', count(*) FROM events GROUP BY 1;
SELECT date_trunc('day', occurred_at, 'America/New_York'), extract(hour FROM occurred_at AT TIME ZONE 'PST8PDT'), count(*) FROM events GROUP BY 1, 2;
SELECT (ordered_at AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata')::time(0), ordered_at::timestamp(0), ordered_at::time BETWEEN '09:00' AND '17:00' FROM orders;
SELECT order_id, (SELECT count(*) FROM generate_series(ordered_at::date, shipped_at::date - 1, '1 day') d WHERE extract(dow FROM d) NOT IN (0, 6)) FROM orders;
SELECT (date_part('year', age(date '2026-01-01', birth_date))::int / 10 * 10) || 's', count(*) FROM users GROUP BY 1;
SELECT 'FY' || to_char(ordered_at + interval '9 months', 'YY "Q"Q'), to_char(sum(amount), 'FM$999,999,990.00'), to_char(avg(discount) * 100, '990D0%') FROM orders GROUP BY 1;
SELECT m, s, lag(s, 12) OVER (ORDER BY m), round((s / nullif(lag(s) OVER (ORDER BY m), 0) - 1) * 100, 2) || '%' FROM (SELECT make_date(extract(year FROM ordered_at)::int, extract(month FROM ordered_at)::int, 1) m, sum(amount) s FROM orders GROUP BY 1) x;
SELECT order_id, sum(amount) OVER (PARTITION BY user_id ORDER BY ordered_at RANGE BETWEEN '30 days' PRECEDING AND CURRENT ROW), sum(amount) OVER (PARTITION BY date_trunc('year', ordered_at) ORDER BY ordered_at) FROM orders;
SELECT to_char(avg(shipped_at - ordered_at), 'DD "d" HH24:MI'), date_trunc('minute', avg(shipped_at - ordered_at)), extract(epoch FROM sum(shipped_at - ordered_at)) / 86400 FROM orders GROUP BY channel;
SELECT count(*) FROM orders WHERE ordered_at >= date_trunc('week', now()) - interval '500' day AND ordered_at < current_date + 1 AND ordered_at < 'tomorrow' AND ordered_at > now() - (2000 || ' days')::interval;
SELECT to_date(to_char(ordered_at, 'YYYYMMDD')::int::text, 'YYYYMMDD'), to_timestamp('03/04/2025 1:05 PM', 'MM/DD/YYYY HH12:MI AM'), make_interval(days => line) FROM (SELECT ordered_at, order_id::int % 3 line FROM orders) s;
SELECT (shipped_at - ordered_at)::interval(0), (shipped_at - ordered_at)::interval hour, interval '1-2' year to month, ordered_at::timestamp(2) FROM orders;

-- Pivots
SELECT channel, sum(CASE WHEN status = 'paid' THEN amount ELSE 0 END) paid, sum(CASE status WHEN 'x' THEN amount ELSE 0 END) x, sum((status = 'refunded')::int), avg(CASE WHEN discount > 0 THEN 1.0 ELSE 0 END) FROM orders GROUP BY 1;
SELECT product_id, k, v FROM products CROSS JOIN LATERAL (VALUES ('price', price), ('cost', cost)) x (k, v);
SELECT product_id, unnest(ARRAY['price', 'cost']), unnest(ARRAY[price, cost]) FROM products;
SELECT product_id, key, value FROM products p, json_each_text(row_to_json(p));
SELECT channel, json_object_agg(status, n ORDER BY status) FROM (SELECT channel, status, count(*) n FROM orders GROUP BY 1, 2) s GROUP BY 1;
SELECT CASE WHEN grouping(channel) = 1 THEN 'Total' ELSE channel END, coalesce(status, 'All'), sum(amount) FROM orders GROUP BY ROLLUP (channel, status) ORDER BY grouping(channel), channel, status NULLS LAST;
SELECT extract(year FROM ordered_at) y, channel, status, count(DISTINCT user_id) FROM orders GROUP BY y, CUBE (channel, status) HAVING grouping(channel, status) <> 1;
SELECT * FROM (SELECT channel, sum(amount) FROM orders GROUP BY 1 UNION ALL SELECT 'total', sum(amount) FROM orders) s ORDER BY channel = 'total', 2 DESC;

-- Statistics
SELECT channel, percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), percentile_disc(ARRAY[.25, .75]) WITHIN GROUP (ORDER BY amount), mode() WITHIN GROUP (ORDER BY status), round(stddev(amount), 4), var_pop(amount) FROM orders GROUP BY 1;
WITH q AS (SELECT percentile_cont(.25) WITHIN GROUP (ORDER BY amount) a, percentile_cont(.75) WITHIN GROUP (ORDER BY amount) b FROM orders) SELECT count(*) FROM orders, q WHERE amount NOT BETWEEN a - .2 * (b - a) AND b + .2 * (b - a);
SELECT order_id, round((amount - avg(amount) OVER w) / nullif(stddev_samp(amount) OVER w, 0), 3), round(percent_rank() OVER (w ORDER BY amount)::numeric, 3), cume_dist() OVER (w ORDER BY amount) FROM orders WINDOW w AS (PARTITION BY channel);
SELECT width_bucket(amount, 0, 500, 10) b, min(amount), repeat('#', (count(*) / 10)::int) FROM orders GROUP BY 1 ORDER BY 1;
SELECT width_bucket(amount, ARRAY[0, 10, 50, 100.5]), count(*) FROM orders GROUP BY 1;
SELECT round(corr(price, cost)::numeric, 6), round(regr_slope(price, cost)::numeric, 6), round(regr_r2(price, cost)::numeric, 6), regr_count(price, cost), round(covar_pop(price, weight)::numeric, 4) FROM products;
SELECT rank(250) WITHIN GROUP (ORDER BY amount), percent_rank(250) WITHIN GROUP (ORDER BY amount), cume_dist(250) WITHIN GROUP (ORDER BY amount DESC), dense_rank(250) WITHIN GROUP (ORDER BY amount) FROM orders GROUP BY channel;
SELECT symbol, exp(sum(ln(r))) - 1, power(exp(avg(ln(r))), 252), sqrt(252) * stddev(r)::numeric(10,6) FROM (SELECT symbol, close / lag(close) OVER (PARTITION BY symbol ORDER BY day) r FROM prices) s GROUP BY 1;
SELECT symbol, day, avg(close) OVER w, close / max(close) OVER (PARTITION BY symbol ORDER BY day) - 1, avg(close) OVER w + 2 * stddev(close) OVER w FROM prices WINDOW w AS (PARTITION BY symbol ORDER BY day ROWS 6 PRECEDING);
WITH RECURSIVE p AS (SELECT *, row_number() OVER (PARTITION BY symbol ORDER BY day) n FROM prices WHERE close IS NOT NULL), e AS (SELECT symbol, n, close::numeric ema FROM p WHERE n = 1 UNION ALL SELECT p.symbol, p.n, round(0.2 * close + 0.8 * ema, 6) FROM e JOIN p ON p.symbol = e.symbol AND p.n = e.n + 1) SELECT * FROM e;
SELECT product_id, CASE WHEN c <= .8 THEN 'A' WHEN c <= .95 THEN 'B' ELSE 'C' END, c FROM (SELECT product_id, sum(sum(quantity * unit_price)) OVER (ORDER BY sum(quantity * unit_price) DESC) / sum(sum(quantity * unit_price)) OVER () c FROM order_items GROUP BY 1) s;
SELECT sum(unit_price * quantity) / sum(quantity), 2 * sum(n * unit_price) / (count(*) * sum(unit_price)) - 1, log(2, count(*)), log(sum(quantity)) FROM (SELECT *, row_number() OVER (ORDER BY unit_price) n FROM order_items) s;
SELECT ('x' || substr(md5(user_id::text), 1, 8))::bit(32)::int % 2 AS variant, count(*) FROM users GROUP BY 1;
SELECT count(*) BETWEEN 1 AND 900 FROM orders TABLESAMPLE BERNOULLI (50);
SELECT count(*) FROM (SELECT * FROM orders ORDER BY random() LIMIT 10) s;
SELECT round((6371 * acos(least(1, cos(radians(59.9)) * cos(radians(price)) * cos(radians(cost) - radians(10.7)) + sin(radians(59.9)) * sin(radians(price)))))::numeric, 3), round(sind(price)::numeric, 5) FROM products;
SELECT p, percentile_disc(p) WITHIN GROUP (ORDER BY duration_ms) FROM events, generate_series(0.1, 0.9, 0.2) p GROUP BY p;

-- Top-N and lookups
SELECT u.user_id, o.* FROM users u CROSS JOIN LATERAL (SELECT order_id, amount FROM orders WHERE user_id = u.user_id ORDER BY amount DESC, order_id LIMIT 3) o;
SELECT DISTINCT ON (user_id) user_id, order_id, ordered_at FROM orders ORDER BY user_id, ordered_at DESC;
SELECT * FROM employees WHERE (department, salary) IN (SELECT department, max(salary) FROM employees GROUP BY 1);
SELECT name FROM employees e WHERE 2 > (SELECT count(DISTINCT salary) FROM employees WHERE department = e.department AND salary > e.salary);
SELECT (SELECT DISTINCT salary FROM employees ORDER BY 1 DESC OFFSET 1 LIMIT 1) AS second;
SELECT CASE WHEN r <= 5 THEN name ELSE 'Other' END, sum(s) FROM (SELECT name, sum(quantity) s, rank() OVER (ORDER BY sum(quantity) DESC) r FROM order_items NATURAL JOIN products GROUP BY name) x GROUP BY 1;
SELECT order_id, (SELECT close FROM prices WHERE symbol = 'A' AND day <= ordered_at AND close NOTNULL ORDER BY day DESC FETCH FIRST ROW ONLY) * amount FROM orders;
SELECT order_id FROM orders WHERE (ordered_at, order_id) > ('2025-06-01', 5) ORDER BY ordered_at, order_id LIMIT 20;
SELECT order_id FROM orders ORDER BY amount DESC, 1 LIMIT (SELECT count(*) / 100 FROM orders);
SELECT a.product_id, b.product_id, count(*), count(*)::numeric / (SELECT count(DISTINCT order_id) FROM order_items) FROM order_items a JOIN order_items b ON a.order_id = b.order_id AND a.product_id < b.product_id GROUP BY 1, 2;
SELECT user_id FROM users u WHERE NOT EXISTS (SELECT FROM (VALUES ('web'), ('app')) c (n) WHERE NOT EXISTS (SELECT FROM orders WHERE user_id = u.user_id AND channel = n));
SELECT user_id FROM orders GROUP BY 1 HAVING array_agg(DISTINCT channel) @> '{web,store}' AND every(amount > 5);
SELECT user_id, max(ARRAY[amount, order_id]) FROM orders GROUP BY 1;
SELECT user_id, (array_agg(o ORDER BY ordered_at DESC))[1].amount FROM orders o GROUP BY 1;
SELECT (x.o).order_id, (x.o).amount FROM (SELECT (SELECT o FROM orders o WHERE o.user_id = u.user_id ORDER BY ordered_at LIMIT 1) o FROM users u) x;
SELECT * FROM (SELECT name, salary FROM employees ORDER BY salary DESC FETCH FIRST 1 ROW WITH TIES) s;
SELECT name FROM employees ORDER BY salary USING >, name LIMIT ALL;

-- Hierarchies
WITH RECURSIVE t AS (SELECT employee_id, name, 1 AS level, ARRAY[employee_id] path, name AS chain FROM employees WHERE manager_id IS NULL UNION ALL SELECT e.employee_id, e.name, level + 1, path || e.employee_id, chain || ' > ' || e.name FROM employees e JOIN t ON e.manager_id = t.employee_id WHERE e.employee_id <> ALL (path)) SELECT lpad('', level * 2) || name, chain FROM t ORDER BY path;
SELECT name, (WITH RECURSIVE s AS (SELECT employee_id, salary FROM employees WHERE manager_id = m.employee_id UNION SELECT e.employee_id, e.salary FROM employees e, s WHERE e.manager_id = s.employee_id) SELECT coalesce(sum(salary), 0) FROM s) FROM employees m;
WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT * FROM n LIMIT 5;

-- Text
SELECT split_part(lower(email), '@', 2), count(*), string_agg(DISTINCT country, ', ' ORDER BY country) FROM users GROUP BY 1;
SELECT initcap(regexp_replace(trim(full_name), '\s+', ' ', 'g')), (regexp_match(email, '^(\w+)\.(\d+)@'))[2]::int, split_part(email, '.', -1), overlay(email PLACING '***' FROM 2 FOR position('@' IN email) - 2), translate(full_name, 'Ç', 'C') FROM users;
SELECT w, count(*) FROM users, regexp_split_to_table(lower(full_name), '\W+') w WHERE w !~ '^\d*$' GROUP BY 1;
SELECT substring(url FROM '://(?:www\.)?([^/]+)'), regexp_replace(split_part(url, '?', 1), '/\d+(?=/|$)', '/:id'), count(*) FROM events GROUP BY 1, 2;
SELECT m[1], count(DISTINCT m[2]) FROM events, regexp_matches(url, '[?&]([^=]+)=([^&]*)', 'g') m GROUP BY 1;
SELECT format('%s (%s): %L %5s', name, category, price, product_id), concat_ws(' | ', name, category, NULL), lpad(product_id::text, 5, '0'), reverse(right(name, 3)) FROM products;
SELECT count(*) FROM users WHERE email ILIKE ANY (ARRAY['%GMAIL%', '%.uk']) AND full_name NOT SIMILAR TO '(dee|zed)%' AND starts_with(email, 'User') AND email ^@ 'U';
SELECT substring(name SIMILAR '%-#"[0-9]+#"' ESCAPE '#'), regexp_substr(name, '\d+'), regexp_count(name, '[aeiou]'), name IS NFC NORMALIZED, normalize(name, NFKD) FROM products;
SELECT encode(sha256(email::bytea), 'hex'), md5(user_id || coalesce(country, '_'))::uuid, encode(convert_to(full_name, 'UTF8'), 'base64') FROM users;
SELECT name FROM products ORDER BY substring(name FROM '\d+$')::int DESC, name COLLATE "C";
SELECT country, country || '|', length(country), country = 'US ', coalesce(country, 'unknown') FROM users;
SELECT to_number('$1,234.50', 'L9G999D99'), nullif(regexp_replace('12a', '\D', '', 'g'), '')::numeric, pg_typeof(sum(amount)), pg_size_pretty(sum(order_id) * 1000) FROM orders;

-- Arrays and JSON
SELECT t, n, count(*) FROM users, unnest(tags) WITH ORDINALITY x (t, n) GROUP BY 1, 2;
SELECT user_id, array_to_string(array_remove(tags, 'beta'), '/'), coalesce(array_length(tags, 1), 0), tags && '{vip}', 'new' = ANY (tags), ARRAY(SELECT unnest(tags) ORDER BY 1), tags[array_upper(tags, 1)] FROM users;
SELECT user_id, i, tags[i] FROM users, generate_subscripts(tags, 1) i;
SELECT profile->>'plan', sum((profile->>'seats')::int), count(DISTINCT profile#>>'{geo,city}'), max(profile->'apps'->>1) FROM users GROUP BY 1;
SELECT (i->>'sku')::int, sum((properties->>'value')::numeric) FROM events, json_array_elements(properties->'items') i GROUP BY 1;
SELECT json_agg(t ORDER BY product_id) FROM (SELECT product_id, name, price FROM products) t;
SELECT json_build_object('id', user_id, 'orders', coalesce((SELECT json_agg(json_build_object('id', order_id, 'at', ordered_at) ORDER BY order_id) FROM orders o WHERE o.user_id = u.user_id), '[]')) FROM users u;
SELECT k, count(*) FROM users, json_object_keys(profile) k GROUP BY 1;
SELECT json_extract_path_text(profile, 'geo', 'city'), json_array_length(profile->'apps'), array_to_json(tags), to_json(signup_at) FROM users;

-- Data quality
SELECT count(*) - count(country), count(*) FILTER (WHERE u IS NULL), count(DISTINCT (country, is_active)), sum(num_nulls(country, referrer_id)) FROM users u;
SELECT user_id, channel, count(*) FROM orders GROUP BY (user_id, channel) HAVING count(*) > 5;
(TABLE products EXCEPT SELECT * FROM products WHERE price > 20) UNION ALL (SELECT * FROM products WHERE price > 80 EXCEPT ALL TABLE products);
SELECT count(*) FROM products a FULL JOIN products b ON a.product_id = b.parent_id WHERE (a.category, a.price) IS DISTINCT FROM (b.category, b.price) OR a.* IS DISTINCT FROM b.*;
SELECT md5(string_agg(p::text, '' ORDER BY product_id)) FROM products p;
SELECT column_name, data_type, is_nullable, numeric_scale FROM information_schema.columns WHERE table_name = 'products' AND table_schema = current_schema ORDER BY ordinal_position;

-- Tableau
SELECT CAST(TRUNC(EXTRACT(YEAR FROM "o"."ordered_at")) AS INTEGER) AS "yr:ordered_at:ok", SUM("o"."amount") AS "sum:amount:ok", SUM(1) AS "cnt" FROM "public"."orders" "o" GROUP BY 1 HAVING (COUNT(1) > 0);
SELECT CAST((DATE_TRUNC('DAY', CAST("ordered_at" AS DATE)) + (-EXTRACT(DOW FROM "ordered_at") * INTERVAL '1 DAY')) AS DATE) AS "twk", (CASE WHEN SUM("amount") = 0 THEN NULL ELSE CAST(SUM("discount") AS DOUBLE PRECISION) / SUM("amount") END) FROM orders GROUP BY 1;
SELECT t0.channel, MIN(t1.m) FROM orders t0 INNER JOIN (SELECT discount, MAX(amount) m FROM orders GROUP BY 1) t1 ON (t0.discount IS NOT DISTINCT FROM t1.discount) WHERE (STRPOS(CAST(LOWER(CAST(t0.channel AS TEXT)) AS TEXT), CAST('e' AS TEXT)) > 0) GROUP BY 1;
SELECT (CAST(EXTRACT(EPOCH FROM DATE_TRUNC('HOUR', shipped_at)) AS BIGINT) / (60 * 60) - CAST(EXTRACT(EPOCH FROM DATE_TRUNC('HOUR', ordered_at)) AS BIGINT) / (60 * 60)), FLOOR((7 + EXTRACT(DOY FROM ordered_at) - 1 + EXTRACT(DOW FROM DATE_TRUNC('YEAR', ordered_at))) / 7), TIMESTAMP '1900-01-01' + amount * INTERVAL '1 DAY' FROM orders;

-- Looker
SELECT u.country, COALESCE(CAST((SUM(DISTINCT (CAST(FLOOR(COALESCE(o.amount, 0) * (1000000 * 1.0)) AS DECIMAL(65, 0))) + ('x' || MD5(o.order_id::varchar))::bit(64)::bigint::DECIMAL(65, 0) * 18446744073709551616 + ('x' || SUBSTR(MD5(o.order_id::varchar), 17))::bit(64)::bigint::DECIMAL(65, 0)) - SUM(DISTINCT ('x' || MD5(o.order_id::varchar))::bit(64)::bigint::DECIMAL(65, 0) * 18446744073709551616 + ('x' || SUBSTR(MD5(o.order_id::varchar), 17))::bit(64)::bigint::DECIMAL(65, 0))) AS DOUBLE PRECISION) / CAST((1000000 * 1.0) AS DOUBLE PRECISION), 0) FROM orders o JOIN order_items i USING (order_id) JOIN users u USING (user_id) GROUP BY 1 FETCH NEXT 500 ROWS ONLY;
SELECT * FROM (SELECT *, DENSE_RANK() OVER (ORDER BY z___min_rank) z___pivot_row_rank, RANK() OVER (PARTITION BY z__pivot_col_rank ORDER BY z___min_rank) z__pivot_col_ordering FROM (SELECT *, MIN(z___rank) OVER (PARTITION BY "o.m") z___min_rank FROM (SELECT *, RANK() OVER (ORDER BY "o.m" DESC, z__pivot_col_rank) z___rank FROM (SELECT *, DENSE_RANK() OVER (ORDER BY "o.c" NULLS LAST) z__pivot_col_rank FROM (SELECT TO_CHAR(DATE_TRUNC('month', ordered_at), 'YYYY-MM') "o.m", channel "o.c", COALESCE(SUM(amount), 0) s FROM orders GROUP BY (DATE_TRUNC('month', ordered_at)), 2) ww) bb WHERE z__pivot_col_rank <= 16384) aa) xx) zz WHERE z___pivot_row_rank <= 500 OR z__pivot_col_ordering = 1;
SELECT (DATE(ordered_at)), MOD(EXTRACT(DOW FROM ordered_at)::integer - 1 + 7, 7), ARRAY_TO_STRING(ARRAY_AGG(DISTINCT channel), '|RECORD|') FROM orders WHERE (((ordered_at) >= ((SELECT (DATE_TRUNC('day', CURRENT_TIMESTAMP) + (-9999 || ' day')::INTERVAL))))) GROUP BY 1, 2;

-- Metabase, Superset, Grafana, Power BI, dbt
SELECT (CAST(DATE_TRUNC('week', ("public"."orders"."ordered_at" + INTERVAL '1 day')) AS date) + INTERVAL '-1 day') AS "ordered_at", SUM(COUNT(*)) OVER (ORDER BY (CAST(DATE_TRUNC('week', ("public"."orders"."ordered_at" + INTERVAL '1 day')) AS date) + INTERVAL '-1 day') ASC ROWS UNBOUNDED PRECEDING) FROM "public"."orders" GROUP BY (CAST(DATE_TRUNC('week', ("public"."orders"."ordered_at" + INTERVAL '1 day')) AS date) + INTERVAL '-1 day');
SELECT FLOOR(((amount - 0.0) / 12.5)) * 12.5 + 0.0, SUM(CASE WHEN channel = 'web' THEN amount ELSE 0.0 END) / CAST(NULLIF(COUNT(*), 0) AS float), COUNT(DISTINCT user_id) FROM orders GROUP BY FLOOR(((amount - 0.0) / 12.5)) * 12.5 + 0.0;
SELECT ("users"."profile"#>> array['geo', 'city']::text[])::text, SUBSTRING("users"."email", 1, 1234), CEIL(EXTRACT(doy FROM signup_at) / 7.0) FROM users LIMIT 10000;
SELECT DATE_TRUNC('hour', occurred_at) + INTERVAL '5 min' * FLOOR(EXTRACT(minute FROM occurred_at) / 5) AS __timestamp, event_type, max(duration_ms) AS "MAX(duration_ms)" FROM events JOIN (SELECT event_type AS t__, count(*) AS mme_inner__ FROM events GROUP BY event_type ORDER BY mme_inner__ DESC, 1 LIMIT 2) AS series_limit ON event_type = t__ WHERE occurred_at >= TO_TIMESTAMP('2025-03-26 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY 1, 2;
SELECT floor(extract(epoch from occurred_at)/21600)*21600 AS "time", event_type AS metric, avg(duration_ms) FROM events WHERE occurred_at BETWEEN '2025-03-26T05:01:17.123Z' AND '2025-04-21T05:06:17Z' GROUP BY 1,2 ORDER BY 1,2;
select "_"."channel", "_"."a0" from (select "rows"."channel" as "channel", sum(cast("rows"."amount" as decimal)) as "a0", count(distinct("rows"."user_id")) + max(case when "rows"."user_id" is null then 1 else 0 end) as "a1" from (select "$Table"."channel", "$Table"."amount", "$Table"."user_id" from "public"."orders" "$Table") "rows" group by "channel") "_" where not "_"."a0" is null limit 1000001;
with p as (select 0 as n union all select 1), u as (select p0.n * power(2, 0) + p1.n * power(2, 1) + p2.n * power(2, 2) + 1 as n from p p0 cross join p p1 cross join p p2) select cast('2025-01-01' as date) + ((interval '1 day') * (row_number() over (order by 1) - 1)) from u where n <= 7;
select md5(cast(coalesce(cast(user_id as TEXT), '_dbt_null_') || '-' || coalesce(cast(ordered_at as TEXT), '_dbt_null_') as TEXT)), ((shipped_at)::date - (ordered_at)::date) * 24 + date_part('hour', (shipped_at)::timestamp), cast(amount / 100 as numeric(28, 6)) from orders;
select count(*) as failures, count(*) != 0 as should_warn from (with c as not materialized (select referrer_id f from users where referrer_id is not null) select f from c left join users p on c.f = p.user_id where p.user_id is null) dbt_internal_test;
SELECT * FROM (SELECT * FROM orders) "zzz1" WHERE (0 = 1);
SELECT user_id, sum(amount) AS value, count(*) AS year, max(channel) name, min(status) position, min(ordered_at) time, 1 AS order FROM orders GROUP BY user_id;
SELECT channel, sum(amount) FROM orders GROUP BY channel ORDER BY sum(amount) FILTER (WHERE status = 'paid') DESC;
SELECT order_id, nth_value(amount, 2) OVER w, last_value(amount) OVER w, avg(amount) OVER (w2 ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW), string_agg(channel, '>') OVER w2 FROM orders WINDOW w2 AS (PARTITION BY user_id ORDER BY ordered_at), w AS (w2 RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING);

-- jsonb
SELECT product_id, key, value FROM products p, jsonb_each_text(to_jsonb(p) - 'product_id');
SELECT channel, jsonb_object_agg(status, n) FROM (SELECT channel, status, count(*) n FROM orders GROUP BY 1, 2) s GROUP BY 1;
SELECT count(*) FROM events WHERE properties::jsonb @> '{"device":"ios"}' AND properties::jsonb ? 'value';
SELECT jsonb_array_length(properties::jsonb->'items'), (properties::jsonb->'value')::numeric, jsonb_typeof(properties::jsonb->'device') FROM events;
CREATE TEMP TABLE scratch AS SELECT 1 a;
SELECT 1 AS a INTO scratch2;
