SELECT id, lane, round(price, 4) FROM freight.prices ORDER BY 1
SELECT lane, total FROM freight.totals ORDER BY 1
SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1
SELECT round(freight.get_price(4, '2026-02-01 00:00+00'), 2), round(freight.get_price(4, '2025-02-01 00:00+00'), 2)
SELECT count(*), sum(cost) FROM freight.trips WHERE lane_id = 7
SELECT policyname, permissive FROM pg_policies ORDER BY 1
SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_name IN ('readings', 'lake_trips') ORDER BY 1, 2
SELECT table_name, sum(row_count) FROM system.files WHERE table_name IN ('readings', 'lake_trips') GROUP BY 1 ORDER BY 1
SELECT nspname FROM pg_namespace WHERE nspname = 'lake'
