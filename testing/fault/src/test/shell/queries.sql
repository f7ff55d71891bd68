SELECT * FROM freight.shipments ORDER BY id
SELECT id FROM freight.shipments WHERE day = '2026-01-02' AND region IS NULL AND weight_kg > 10 ORDER BY id
SELECT * FROM types ORDER BY c
SELECT c FROM types WHERE e > 2 AND f = 0 AND j > 'z' AND h > 1
SELECT * FROM typed_keys ORDER BY amount
SELECT amount FROM typed_keys WHERE a AND b < 0 AND c = 1.25
SELECT category, count(*), sum(id), sum(amount), sum(length(filler)) FROM large GROUP BY category ORDER BY category
SELECT id, category, amount, left(filler, 8) FROM large WHERE id BETWEEN 23456 AND 23458 ORDER BY id
SELECT * FROM readings ORDER BY sensor
SELECT * FROM freight.heavy ORDER BY id
SELECT * FROM freight.renamed ORDER BY id
SELECT has_load_label('freight.renamed', 'monday'), has_load_label('freight.renamed', 'tuesday')
SELECT * FROM totals ORDER BY day
SELECT count(*) FROM truncated
SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema IN ('public', 'freight') ORDER BY 1, 2
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'freight.shipments'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'freight' ORDER BY 1
SELECT rolname, rolsuper, rolcanlogin FROM pg_roles WHERE rolname IN ('admin', 'analysts', 'kim', 'lee') ORDER BY 1
SELECT * FROM merged ORDER BY id
SELECT * FROM packages ORDER BY id
SELECT obj_description('packages'::regclass, 'pg_class'), col_description('packages'::regclass, 2), has_load_label('packages', 'tuesday')
SELECT defaclacl FROM pg_default_acl
SELECT * FROM late_packages ORDER BY id
SELECT * FROM unshipped ORDER BY id
SELECT name, lifecycle FROM all_nodes ORDER BY name
SELECT sum(row_count) FROM all_files WHERE table_name = 'packages'
SELECT DISTINCT usename FROM all_sessions
SELECT relkind FROM all_classes WHERE relname = 'packages'
SELECT *, has_load_label('accounts', 'wednesday'), has_load_label('accounts', 'friday') FROM accounts ORDER BY id
SELECT * FROM balances ORDER BY id
