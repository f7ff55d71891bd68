SELECT * FROM totals ORDER BY id
SELECT * FROM distinct_ids ORDER BY id
