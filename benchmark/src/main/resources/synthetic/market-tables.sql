-- A retailer with several fact tables. Foreign keys have frequent values, and the columns of a dimension are correlated.
-- Half of all sales have promotion 0, and customers follow Zipf's law. The parameter order is ignored.

-- name: sales
SELECT
  row_index AS sale_id,
  TIMESTAMP '2026-01-01' + to_seconds(row_index * 31536000 // ${rows}) AS sold_at,
  (floor(pow(${rows} * ${cardinality}, draw_fraction(row_index, 1)))::BIGINT * 48271 % 2147483647)::INTEGER AS customer_id,
  draw_skewed(row_index, 2, 400000 * ${cardinality})::INTEGER AS product_id,
  draw_uniform(row_index, 3, 5000)::INTEGER AS store_id,
  if(draw_flag(row_index, 4, 0.5), 0, draw_uniform(row_index, 5, 50000))::INTEGER AS promotion_id,
  draw_bits(draw_uniform(row_index, 6, 500000 * ${cardinality}), 7) AS card_number,
  (1 + draw_skewed(row_index, 8, 20))::INTEGER AS quantity,
  ((99 + draw_skewed(row_index, 9, 100000)) / 100)::DECIMAL(12, 2) AS price,
  draw_nullable(row_index, 10, round(40 * draw_fraction(row_index, 11), 3)) AS weight,
  draw_element(row_index, 12, ['store', 'web', 'app', 'phone', 'partner']) AS channel,
  if(draw_flag(row_index, 13, 0.96), 'paid', draw_element(row_index, 14, ['open', 'void', 'disputed'])) AS status
FROM row_indexes;

-- name: refunds
SELECT
  row_index - draw_uniform(row_index, 20, 3) AS sale_id,
  draw_uniform(row_index, 3, 5000)::INTEGER AS store_id,
  if(draw_flag(row_index, 21, 0.8), 0, draw_uniform(row_index, 22, 50000))::INTEGER AS promotion_id,
  draw_bits(draw_uniform(row_index, 23, 500000 * ${cardinality}), 7) AS card_number,
  if(draw_flag(row_index, 24, 0.8), 0, row_index) AS replacement_id,
  draw_element(row_index, 25, ['size', 'damaged', 'late', 'wrong item', 'fraud']) AS reason,
  (draw_skewed(row_index, 26, 50000) / 100)::DECIMAL(12, 2) AS amount
FROM row_indexes WHERE row_index % 8 = 7;

-- name: reviews
SELECT
  row_index AS review_id,
  draw_skewed(row_index, 2, 400000 * ${cardinality})::INTEGER AS product_id,
  format_word(draw_skewed(row_index, 30, 500000)) || '@' || format_word(draw_skewed(row_index, 30, 500000) % 97) || '.example' AS author,
  (5 - draw_skewed(row_index, 31, 5))::INTEGER AS rating,
  TIMESTAMP '2026-01-01' + to_seconds(draw_uniform(row_index, 32, 31536000)) AS posted_at,
  draw_words(row_index, 33, 7, ' ') AS body
FROM row_indexes WHERE row_index % 5 = 0;

-- name: events
SELECT
  row_index AS event_id,
  '{"kind":"' || draw_element(row_index, 40, ['view', 'cart', 'search', 'pay']) || '","millis":' || draw_skewed(row_index, 41, 9000)
    || ',"client":{"system":"' || format_word(draw_skewed(row_index, 42, 30)) || '","version":' || draw_uniform(row_index, 43, 20)
    || '},"query":"' || draw_words(row_index, 44, 3, ' ') || '"}' AS payload
FROM row_indexes WHERE row_index % 24 = 0;

-- name: products
SELECT
  product::INTEGER AS product_id,
  format_word(product) || ' ' || draw_words(product, 50, 2, ' ') AS product_name,
  (product % 2000 // 10)::INTEGER AS category_id,
  'brand ' || product % 2000 AS brand,
  draw_skewed(product % 2000, 52, 10000)::INTEGER AS supplier_id,
  product < 400 AS is_featured
FROM range(ceil(400000 * ${cardinality})::BIGINT) AS indexes (product);

-- name: categories
SELECT category::INTEGER AS category_id, 'category ' || category AS category_name, 'department ' || category // 20 AS department
FROM range(200) AS indexes (category);

-- name: suppliers
SELECT supplier::INTEGER AS supplier_id, 'supplier ' || supplier AS supplier_name, 'country ' || supplier // 250 AS country
FROM range(10000) AS indexes (supplier);

-- name: stores
SELECT store::INTEGER AS store_id, 'city ' || store // 10 AS city, 'state ' || store // 100 AS state, 'region ' || store // 1000 AS region
FROM range(5000) AS indexes (store);

-- name: promotions
SELECT promotion::INTEGER AS promotion_id, if(promotion = 0, 'none', 'code ' || promotion) AS promotion_name,
  if(promotion = 0, 'none', 'campaign ' || promotion % 600) AS campaign
FROM range(50000) AS indexes (promotion);

-- name: audits
SELECT audit AS audit_id, draw_uniform(audit, 60, 5000)::INTEGER AS store_id, draw_words(audit, 61, 3, ' ') AS finding,
  if(draw_flag(audit, 63, 0.9998), 'passed', 'failed') AS outcome
FROM range(ceil(500000 * ${cardinality})::BIGINT) AS indexes (audit);
