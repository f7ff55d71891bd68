SELECT rolname, rolcreaterole, rolbypassrls, rolconnlimit, rolconfig FROM pg_roles WHERE rolname IN ('lee', 'managers', 'outsider', 'trainee') ORDER BY 1
SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), admin_option FROM pg_auth_members ORDER BY 1, 2
SELECT name, weight, role_names FROM system.resource_groups WHERE name = 'etl'
SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'depot'
SELECT day, sum(quantity) FROM depot.stock GROUP BY 1 ORDER BY 1
SELECT count(*), sum(quantity) FROM depot.stock WHERE quantity < 0
SELECT is_recent('2026-03-01 11:59+00'), is_recent('2026-03-01 12:00+00')
SELECT * FROM moved ORDER BY sensor
SELECT * FROM readings ORDER BY sensor
SELECT matviewname, ispopulated FROM pg_matviews
