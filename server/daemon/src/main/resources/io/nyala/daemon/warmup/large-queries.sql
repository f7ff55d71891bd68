-- Dense integer keys, which index a grouping directly and let a join pack its rows.
SELECT item_id, count(*), sum(quantity) FROM sales GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10;
SELECT brand_id, count(*), sum(quantity) FROM sales JOIN items USING (item_id) GROUP BY 1 ORDER BY 1;
