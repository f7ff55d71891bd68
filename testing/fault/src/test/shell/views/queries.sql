SELECT * FROM trip_counts ORDER BY 1
SELECT * FROM used_trucks ORDER BY 1
SELECT * FROM outer_trips ORDER BY 1, 2
SELECT * FROM paired_trucks ORDER BY 1
SELECT * FROM qualified ORDER BY 1
SELECT name, lifecycle FROM all_nodes ORDER BY 1
SELECT DISTINCT user_name FROM all_queries
SELECT DISTINCT usename FROM all_sessions
SELECT relkind FROM all_classes WHERE relname = 'trips'
SELECT name, sum(slowness) FROM truck_nodes GROUP BY 1 ORDER BY 1
SELECT * FROM transforms
SELECT count(*) FROM recent_trips
SELECT count(*) FROM zoned_trips
