SELECT day, count(*), sum(km) FROM trips GROUP BY day ORDER BY day
