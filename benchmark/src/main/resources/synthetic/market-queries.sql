-- Model-written queries, by class: star joins, misestimated joins, skewed joins, plain joins, groupings, distinct counts,
-- percentiles, windows, sorts, text, JSON and large results.

-- name: star_region_month
SELECT region, date_trunc('month', sold_at), sum(price * quantity) FROM sales JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: star_department_country
SELECT department, country, count(*), sum(price) FROM sales JOIN products USING (product_id) JOIN categories USING (category_id)
JOIN suppliers USING (supplier_id) WHERE channel <> 'store' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: star_one_city
SELECT brand, sum(price) FROM sales JOIN stores USING (store_id) JOIN products USING (product_id)
WHERE region = 'region 2' AND state = 'state 23' AND city = 'city 234' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: star_campaigns
SELECT campaign, state, avg(weight) FROM sales JOIN promotions USING (promotion_id) JOIN stores USING (store_id)
WHERE campaign IN ('campaign 7', 'campaign 8', 'none') AND status = 'paid' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: frequent_value_five_tables
SELECT count(*), sum(s.quantity * r.amount + length(a.finding)) FROM audits a JOIN sales s ON s.store_id = a.store_id
JOIN promotions p ON p.promotion_id = s.promotion_id JOIN refunds r ON r.store_id = s.store_id
JOIN promotions q ON q.promotion_id = r.promotion_id
WHERE p.promotion_name = 'none' AND q.promotion_name = 'none' AND a.outcome = 'failed' AND r.reason = 'fraud';

-- name: frequent_value_nine_tables
SELECT t.region, c.department, count(*), max(u.supplier_name || a.finding) FROM audits a JOIN stores t ON t.store_id = a.store_id
JOIN sales s ON s.store_id = t.store_id JOIN promotions p ON p.promotion_id = s.promotion_id JOIN products d ON d.product_id = s.product_id
JOIN categories c ON c.category_id = d.category_id JOIN suppliers u ON u.supplier_id = d.supplier_id
JOIN refunds r ON r.card_number = s.card_number JOIN promotions q ON q.promotion_id = r.promotion_id
WHERE a.outcome = 'failed' AND p.campaign = 'none' AND q.promotion_name = 'none' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: frequent_value_two_facts
SELECT r.reason, count(*), sum(s.price - r.amount) FROM sales s JOIN promotions p USING (promotion_id) JOIN refunds r USING (card_number)
WHERE p.promotion_name = 'none' AND r.amount > 480 GROUP BY 1 ORDER BY 1;

-- name: correlated_filters
SELECT v.rating, count(*), sum(s.price * length(v.body)) FROM sales s JOIN products d USING (product_id) JOIN categories c USING (category_id)
JOIN reviews v ON v.review_id = s.sale_id
WHERE c.department = 'department 0' AND c.category_name = 'category 0' AND d.brand IN ('brand 0', 'brand 1') AND v.body LIKE '%zu%'
GROUP BY 1 ORDER BY 1;

-- name: opaque_filters
SELECT s.channel, count(*), max(r.amount - s.price) FROM sales s JOIN refunds r USING (sale_id)
WHERE lower(s.status) = 'paid' AND s.quantity % 100 = s.quantity AND sign(s.price) = 1 AND length(r.reason) > 8 GROUP BY 1 ORDER BY 1;

-- name: rare_value_subquery
SELECT channel, count(*) FROM sales WHERE card_number IN (SELECT card_number FROM sales WHERE status = 'disputed' AND quantity = 20)
GROUP BY 1 ORDER BY 1;

-- name: hot_build_key
SELECT count(*), sum(r.amount * s.quantity) FROM sales s LEFT JOIN refunds r ON r.replacement_id = s.sale_id;

-- name: hot_probe_key
SELECT v.rating, count(*), sum(s.price * length(v.author)) FROM sales s JOIN reviews v ON v.review_id = s.promotion_id * 5 GROUP BY 1 ORDER BY 1;

-- name: many_to_many
SELECT r.reason, count(*) FROM sales s JOIN refunds r USING (card_number) WHERE r.amount > s.price GROUP BY 1 ORDER BY 1;

-- name: zipf_self_join
WITH totals AS (SELECT customer_id, avg(weight) AS mean_weight FROM sales GROUP BY 1)
SELECT channel, count(*) FROM sales JOIN totals USING (customer_id) WHERE weight > 1.5 * mean_weight + 0.00001 GROUP BY 1 ORDER BY 1;

-- name: join_facts
SELECT reason, channel, sum(amount), sum(price) FROM sales JOIN refunds USING (sale_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: anti_join
SELECT channel, count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM refunds r WHERE r.card_number = s.card_number AND r.reason = 'late')
GROUP BY 1 ORDER BY 1;

-- name: join_two_keys
SELECT count(*), sum(amount * quantity) FROM sales JOIN refunds USING (card_number, store_id);

-- name: join_text_key
SELECT a.rating, count(*) FROM reviews a JOIN (SELECT DISTINCT author FROM reviews WHERE body LIKE 'ba%' AND rating = 1) b USING (author)
GROUP BY 1 ORDER BY 1;

-- name: full_join
SELECT count(*), count(review_id), count(sale_id), sum(rating * amount) FROM reviews FULL JOIN refunds ON review_id = sale_id;

-- name: group_few
SELECT channel, status, count(*), sum(price), avg(weight), max(quantity) FROM sales GROUP BY 1, 2 ORDER BY 1, 2;

-- name: group_zipf
SELECT count(*), max(total), sum(sale_count * sale_count) FROM (
  SELECT customer_id, sum(price) AS total, count(*) AS sale_count FROM sales WHERE status <> 'void' GROUP BY 1) totals;

-- name: group_zipf_top
SELECT customer_id, sum(price), count(*) FROM sales WHERE status <> 'void' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;

-- name: group_uniform_top
SELECT card_number, sum(price) FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;

-- name: group_sparse_having
SELECT card_number, count(*), min(sold_at), max(price) FROM sales GROUP BY 1 HAVING sum(quantity) > 480 ORDER BY 1 LIMIT 100;

-- name: group_two_keys
SELECT count(*), max(total) FROM (SELECT product_id, store_id, sum(quantity) AS total FROM sales GROUP BY 1, 2) totals;

-- name: group_six_keys
SELECT count(*), max(total) FROM (
  SELECT sum(price) AS total FROM sales GROUP BY channel, status, store_id, quantity, sold_at::date, promotion_id) totals;

-- name: group_text
SELECT count(*), max(mean_rating), min(latest) FROM (SELECT avg(rating) AS mean_rating, max(posted_at) AS latest FROM reviews GROUP BY author) totals;

-- name: group_long_text
SELECT count(*), max(review_count) FROM (SELECT count(*) AS review_count FROM reviews GROUP BY body) totals;

-- name: group_rollup
SELECT region, state, channel, sum(price) FROM sales JOIN stores USING (store_id) GROUP BY ROLLUP (region, state, channel) ORDER BY 1, 2, 3;

-- name: distinct_zipf
SELECT count(DISTINCT customer_id) FROM sales;

-- name: distinct_by_month
SELECT date_trunc('month', sold_at), count(DISTINCT card_number), sum(price) FROM sales GROUP BY 1 ORDER BY 1;

-- name: distinct_three
SELECT channel, count(DISTINCT customer_id), count(DISTINCT product_id), count(DISTINCT store_id) FROM sales GROUP BY 1 ORDER BY 1;

-- name: distinct_text
SELECT rating, count(DISTINCT author) FROM reviews GROUP BY 1 ORDER BY 1;

-- name: median_by_channel
SELECT channel, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight) FROM sales GROUP BY 1 ORDER BY 1;

-- name: percentile_by_store
SELECT store_id, percentile_cont(0.95) WITHIN GROUP (ORDER BY weight) FROM sales GROUP BY 1 ORDER BY 1;

-- name: latest_per_text_key
SELECT rating, count(*), sum(length(body)) FROM (
  SELECT rating, body, row_number() OVER (PARTITION BY author ORDER BY posted_at DESC, review_id) AS recency FROM reviews) ranked
WHERE recency = 1 GROUP BY 1 ORDER BY 1;

-- name: latest_per_number
SELECT channel, count(*), sum(price) FROM (SELECT DISTINCT ON (card_number) channel, price FROM sales ORDER BY card_number, sale_id DESC) latest
GROUP BY 1 ORDER BY 1;

-- name: window_global_rank
SELECT sum(amount_rank % 1000) FROM (SELECT rank() OVER (ORDER BY price, product_id) AS amount_rank FROM sales WHERE channel <> 'store') ranked;

-- name: window_hot_partition
SELECT max(running_total), sum(running_total % 7) FROM (
  SELECT sum(quantity) OVER (PARTITION BY promotion_id ORDER BY card_number, sale_id) AS running_total FROM sales WHERE channel <> 'store') totals;

-- name: window_lag
SELECT count(*) FROM (SELECT price, lag(price) OVER (PARTITION BY card_number ORDER BY sale_id) AS previous FROM sales) pairs WHERE price > previous;

-- name: window_top_three
SELECT count(*), sum(price) FROM (SELECT price, rank() OVER (PARTITION BY store_id ORDER BY price DESC) AS price_rank FROM sales) ranked
WHERE price_rank <= 3;

-- name: sort_numbers
SELECT sale_id, card_number, price FROM sales ORDER BY card_number, sale_id OFFSET ${rows} - 10;

-- name: sort_text
SELECT review_id, body FROM reviews ORDER BY body, review_id OFFSET ${rows} / 5 - 10;

-- name: sort_top_wide
SELECT * FROM sales ORDER BY weight DESC NULLS LAST, sale_id LIMIT 1000;

-- name: text_search
SELECT rating, count(*) FROM reviews WHERE body ILIKE '%BABA%KE%' OR author LIKE 'zu%' GROUP BY 1 ORDER BY 1;

-- name: text_functions
SELECT upper(split_part(author, '@', 2)), count(*), max(length(replace(body, ' ', ''))) FROM reviews GROUP BY 1 ORDER BY 1;

-- name: text_words
SELECT word, count(*) FROM (SELECT unnest(string_to_array(body, ' ')) AS word FROM reviews WHERE rating < 4) words
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: json_two_fields
SELECT payload::json ->> 'kind', sum((payload::json ->> 'millis')::integer) FROM events GROUP BY 1 ORDER BY 1;

-- name: json_nested_fields
SELECT payload::json -> 'client' ->> 'system', count(*), max(payload::json ->> 'query') FROM events
WHERE (payload::json -> 'client' ->> 'version')::integer > 4 GROUP BY 1 ORDER BY 1;

-- name: result_numbers
SELECT sale_id, customer_id, quantity, price, weight FROM sales WHERE store_id < 200 ORDER BY 1;

-- name: result_text
SELECT review_id, author, posted_at, body FROM reviews WHERE rating = 2 ORDER BY 1;
