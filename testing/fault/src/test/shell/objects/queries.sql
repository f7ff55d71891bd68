SELECT part, count(*), sum(id), sum(weight) FROM shipments GROUP BY 1 ORDER BY 1
SELECT id, code FROM shipments WHERE code IN ('code 7', 'changed', 'added', 'code 101', 'code 102') ORDER BY 1
SELECT lane_id, sum(weight), count(*), approx_count_distinct(code) FROM shipments GROUP BY 1 ORDER BY 1
SELECT mode, sum(weight) FROM shipments JOIN lanes USING (lane_id) GROUP BY 1 ORDER BY 1
SELECT part, total, round(tonnes(total), 6) FROM totals ORDER BY 1
SELECT id, day, producer_sequence('scanner') FROM scans
SELECT indexname FROM pg_indexes WHERE tablename = 'shipments' ORDER BY 1
SELECT rollup_name FROM system.rollups WHERE rollup_name LIKE 'by%' ORDER BY 1
SELECT role_names FROM system.resource_groups WHERE name = 'analysts'
SELECT count(*) FROM system.audit_log WHERE text LIKE 'CREATE POLICY%'
