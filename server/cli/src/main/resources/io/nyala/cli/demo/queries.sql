-- The busiest lanes in February
SELECT origin.city AS origin, destination.city AS destination, count(*) AS shipments, round(sum(weight_kg) / 1000) AS tonnes
FROM shipments
JOIN depots origin ON origin.depot_id = origin_id
JOIN depots destination ON destination.depot_id = destination_id
WHERE day >= DATE '2026-02-01' AND day < DATE '2026-03-01' AND origin_id <> destination_id
GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5;

-- Revenue and punctuality by customer segment
SELECT segment, count(DISTINCT customer_id) AS customers, sum(price) AS revenue,
       round(100.0 * count(*) FILTER (WHERE delay_hours > 0) / count(*), 1) AS late_percent
FROM shipments JOIN customers USING (customer_id)
GROUP BY segment ORDER BY revenue DESC;

-- Daily revenue with a running total, from five of the 60 partitions
SELECT day, sum(price) AS revenue, sum(sum(price)) OVER (ORDER BY day) AS running_total
FROM shipments WHERE day <= DATE '2026-01-05'
GROUP BY day ORDER BY day;

-- The workers
SELECT name, state, rack FROM system.nodes ORDER BY name;
