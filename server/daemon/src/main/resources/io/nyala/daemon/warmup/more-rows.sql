-- Values in no order, so that the columns get the encodings, and the filters the branch frequencies, of real data.
INSERT INTO events (id, site_id, kind, note, code, amount, ratio, is_late, happened_at, received_at, day, region)
SELECT id, power(1000000, random())::integer - 1, 'kind ' || (7 * random())::integer, CASE WHEN random() < 0.1 THEN 'note ' || id % 50 END,
       CASE WHEN random() < 0.8 THEN 200 * random() END, 5000 * random(), random(), random() < 0.1,
       TIMESTAMP '2026-01-01' + interval '1 second' * (86400 * random())::integer, now(), DATE '2026-01-02', 'east'
FROM generate_series(1, 120000) AS event (id);
CREATE TABLE items AS SELECT id AS item_id, id * 7 % 40 AS brand_id FROM generate_series(0, 69999) AS item (id);
CREATE TABLE sales AS SELECT (100000 * random())::integer AS item_id, (50 * random())::integer AS quantity FROM generate_series(1, 300000);
