-- Changes the sources, and builds the project of dbt-first-build.sql again. ${run} counts from 1, and ${previous} is one less.
INSERT INTO dbt_source.shipments SELECT id + 100 * ${run}, weight, region, shipped_at, day FROM dbt_source.shipments WHERE id < 30;
UPDATE dbt_source.shipments SET weight = weight + ${run}, region = 'north' WHERE id % 10 = ${run};
DELETE FROM dbt_source.shipments WHERE id % 20 = 10 + ${run};

-- Schemas, relations and the dependencies of views
select distinct nspname from pg_namespace where nspname like 'dbt%';
select 'nyala' as database, tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'dbt' union all select 'nyala', viewname, schemaname, 'view' from pg_views where schemaname ilike 'dbt' union all select 'nyala', matviewname, schemaname, 'materialized_view' from pg_matviews where schemaname ilike 'dbt';
select distinct vs.nspname, v.relname, ts.nspname, t.relname from pg_rewrite r join pg_depend d on d.objid = r.oid join pg_class v on v.oid = r.ev_class join pg_class t on t.oid = d.refobjid join pg_namespace vs on vs.oid = v.relnamespace join pg_namespace ts on ts.oid = t.relnamespace where t.relkind in ('r', 'v', 'm') and t.oid != v.oid and vs.nspname = 'dbt' and ts.nspname not like 'pg\_%';
select distinct v.relname, t.relname from pg_class v join pg_depend own on own.refobjid = v.oid and own.classid = 'pg_rewrite'::regclass and own.refclassid = 'pg_class'::regclass and own.deptype = 'i' join pg_depend used on used.objid = own.objid and used.classid = own.classid and used.refobjid != own.refobjid join pg_class t on t.oid = used.refobjid where v.relkind in ('m', 'v') and v.relnamespace = 'dbt'::regnamespace;

-- A seed. dbt sends BEGIN inside the transaction that psycopg2 has begun.
BEGIN;
BEGIN;
truncate table "nyala"."dbt"."codes";
insert into "nyala"."dbt"."codes" ("code", "name", "rate", "changed_at") values (1, 'a', 0.5, '2026-01-01T00:00:00'::timestamp), (2, 'b${run}', 1, '2026-02-0${run}T00:00:00'::timestamp), (1${run}, NULL, NULL, '2026-02-0${run}T00:00:00'::timestamp);
COMMIT;

-- A view
BEGIN;
/* {"app": "dbt", "node_id": "model.freight.stg"} */ create view "nyala"."dbt"."stg__dbt_tmp" as (select * from "nyala"."dbt_source"."shipments" where id < 100000);
alter table "nyala"."dbt"."stg" rename to "stg__dbt_backup";
alter table "nyala"."dbt"."stg__dbt_tmp" rename to "stg";
comment on view "nyala"."dbt"."stg" is $text$One row per 'parcel'$text$;
comment on column "nyala"."dbt"."stg".id is $text$The key$text$;
COMMIT;
drop view if exists "nyala"."dbt"."stg__dbt_backup" cascade;

-- A table below a view, with indexes, grants and persist_docs
BEGIN;
create unlogged table "nyala"."dbt"."daily__dbt_tmp" as (with ephemeral as (select * from "nyala"."dbt"."stg") select day, region, sum(weight) w from ephemeral group by 1, 2);
alter table "nyala"."dbt"."daily" rename to "daily__dbt_backup";
alter table "nyala"."dbt"."daily__dbt_tmp" rename to "daily";
create index if not exists "${run}a" on "nyala"."dbt"."daily" using hash (region);
create index if not exists "${run}b" on "nyala"."dbt"."daily" (day, region);
grant select on "nyala"."dbt"."daily" to dbt_reader;
comment on table "nyala"."dbt"."daily" is $text$Build ${run}$text$;
comment on column "nyala"."dbt"."daily"."w" is $text$Kilograms$text$; comment on column "nyala"."dbt"."daily".day is $text$$text$;
COMMIT;
drop table if exists "nyala"."dbt"."daily__dbt_backup" cascade;
select to_regclass('dbt.north') is null;
create view "nyala"."dbt"."north" as (select * from "nyala"."dbt"."daily" where region = 'north');

-- A table with a contract
select * from (select cast(null as bigint) as id, cast(null as numeric(12,2)) as weight) declared where false limit 0;
drop table if exists "nyala"."dbt"."contracted" cascade;
create table "nyala"."dbt"."contracted" (id bigint not null, weight numeric(12,2)); insert into "nyala"."dbt"."contracted" (id, weight) (select id, weight from (select * from "nyala"."dbt"."stg") as model);

-- The strategy append, with changed grants
create temporary table "appended__dbt_tmp${run}" as (select * from "nyala"."dbt"."stg" where id > (select max(id) from "nyala"."dbt"."appended"));
BEGIN;
select column_name::text, data_type::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int from INFORMATION_SCHEMA.columns where table_name = 'appended__dbt_tmp${run}' ORDER BY ordinal_position;
insert into "nyala"."dbt"."appended" ("id", "weight", "region", "shipped_at", "day") (select "id", "weight", "region", "shipped_at", "day" from "appended__dbt_tmp${run}");
select grantee::text, privilege_type::text from "nyala".INFORMATION_SCHEMA.role_table_grants where grantor = current_role and grantee != current_role and table_schema = 'dbt' and table_name = 'appended';
revoke insert on "nyala"."dbt"."appended" from dbt_reader; grant select on "nyala"."dbt"."appended" to dbt_reader;
COMMIT;

-- The strategy delete+insert with two key columns, a widened column and on_schema_change = sync_all_columns
create temporary table "keyed__dbt_tmp${run}" as (select id, day, region::varchar(1${run}), weight as weight_${run} from "nyala"."dbt"."stg" where id % 2 = ${run} % 2);
BEGIN;
alter table "nyala"."dbt"."keyed" add column "region__dbt_alter" character varying(1${run}); update "nyala"."dbt"."keyed" set "region__dbt_alter" = "region"; alter table "nyala"."dbt"."keyed" drop column "region" cascade; alter table "nyala"."dbt"."keyed" rename column "region__dbt_alter" to "region";
alter table "nyala"."dbt"."keyed" add column "weight_${run}" numeric(12,2), drop column "weight_${previous}";
select column_name::text, data_type::text, character_maximum_length::int from "nyala".INFORMATION_SCHEMA.columns where table_name = 'keyed' and table_schema = 'dbt' ORDER BY ordinal_position;
delete from "nyala"."dbt"."keyed" as target where (id, day) in (select distinct id, day from "keyed__dbt_tmp${run}" as source) and id < 50;
delete from "nyala"."dbt"."keyed" using "keyed__dbt_tmp${run}" where ("keyed__dbt_tmp${run}".id = "nyala"."dbt"."keyed".id and "keyed__dbt_tmp${run}".day = "nyala"."dbt"."keyed".day);
insert into "nyala"."dbt"."keyed" ("id", "day", "region", "weight_${run}") (select * from "keyed__dbt_tmp${run}");
COMMIT;

-- The strategy merge, with incremental_predicates and without a key
create temporary table "merged__dbt_tmp${run}" as (select * from "nyala"."dbt"."stg");
BEGIN;
merge into "nyala"."dbt"."merged" as target using "merged__dbt_tmp${run}" as source on (target.day > '2026-01-01') and (source.id is not distinct from target.id) when matched then update set "id" = source."id", "weight" = source."weight", "region" = source."region" when not matched then insert ("id", "weight", "region", "day") values ("id", "weight", "region", "day");
merge into "nyala"."dbt"."merged" as target using "merged__dbt_tmp${run}" as source on (FALSE) when not matched then insert ("id") values ("id");
COMMIT;

-- The strategy microbatch
create temporary table "batched__dbt_tmp${run}" as (select * from (select * from "nyala"."dbt"."stg" where shipped_at >= '2026-01-0${run} 00:00:00+00:00' and shipped_at < '2026-01-0${run} 23:00:00+00:00') batch);
merge into "nyala"."dbt"."batched" as target using "batched__dbt_tmp${run}" as source on (source.id = target.id) when matched then update set "weight" = source."weight" when not matched then insert ("id", "weight", "shipped_at") values ("id", "weight", "shipped_at");

-- A snapshot with the strategy check, and hard deletes
BEGIN;
create temporary table "checked__dbt_tmp${run}" as (with open_rows as (select * from "nyala"."dbt"."checked" where dbt_valid_to is null) select 'insert' as change_type, s.code, s.name, md5(s.code || '|' || now()::timestamp without time zone) as dbt_scd_id, now()::timestamp without time zone as changed_at from "nyala"."dbt"."codes" s left outer join open_rows o on o.code = s.code where o.code is null or (o.name != s.name or ((o.name is null) and not (s.name is null))) union all select 'update', s.code, s.name, o.dbt_scd_id, now()::timestamp without time zone from "nyala"."dbt"."codes" s join open_rows o on o.code = s.code where o.name != s.name union all select 'delete', s.code, s.name, o.dbt_scd_id, now()::timestamp without time zone from open_rows o left join "nyala"."dbt"."codes" s on o.code = s.code where s.code is null);
update "nyala"."dbt"."checked" set dbt_valid_to = source.changed_at from "checked__dbt_tmp${run}" as source where source.dbt_scd_id::text = "nyala"."dbt"."checked".dbt_scd_id::text and source.change_type::text in ('update'::text, 'delete'::text) and "nyala"."dbt"."checked".dbt_valid_to is null;
insert into "nyala"."dbt"."checked" ("code", "name", "dbt_scd_id", "dbt_valid_from") select source."code", source."name", source."dbt_scd_id", source.changed_at from "checked__dbt_tmp${run}" as source where source.change_type::text = 'insert'::text;
COMMIT;

-- A snapshot with the strategy timestamp, which gains a column
BEGIN;
create temporary table "timestamped__dbt_tmp${run}" as (select s.*, o.dbt_scd_id from "nyala"."dbt"."codes" s left join "nyala"."dbt"."timestamped" o on o.code = s.code and o.dbt_valid_to is null where o.code is null or o.dbt_valid_from < s.changed_at);
alter table "nyala"."dbt"."timestamped" add column "rate_${run}" double precision;
update "nyala"."dbt"."timestamped" set dbt_valid_to = source.changed_at from "timestamped__dbt_tmp${run}" as source where source.dbt_scd_id::text = "nyala"."dbt"."timestamped".dbt_scd_id::text;
insert into "nyala"."dbt"."timestamped" (code, name, dbt_scd_id, dbt_valid_from, "rate_${run}") select code, name, md5(code || '|' || changed_at), changed_at, rate from "timestamped__dbt_tmp${run}";
COMMIT;

-- A data test, the freshness of a source, and the catalog of dbt docs generate
select count(*) as failures, count(*) != 0 as should_error from (select id, count(*) from "nyala"."dbt"."merged" where id is not null group by id having count(*) > 1) test;
select max(shipped_at), now() > max(shipped_at) from "nyala"."dbt_source"."shipments";
select t.relname, case t.relkind when 'v' then 'VIEW' else 'BASE TABLE' end, td.description, a.attname, a.attnum, pg_catalog.format_type(a.atttypid, a.atttypmod), ad.description, pg_get_userbyid(t.relowner) = current_user from pg_catalog.pg_namespace s join pg_catalog.pg_class t on t.relnamespace = s.oid join pg_catalog.pg_attribute a on a.attrelid = t.oid left join pg_catalog.pg_description td on td.objoid = t.oid and td.objsubid = 0 left join pg_catalog.pg_description ad on ad.objoid = t.oid and ad.objsubid = a.attnum where upper(s.nspname) = upper('dbt') and not pg_is_other_temp_schema(s.oid) and t.relpersistence in ('p', 'u') and t.relkind in ('r', 'v', 'f', 'p', 'm') and a.attnum > 0 and not a.attisdropped;

-- The models
TABLE dbt.daily;
TABLE dbt.north;
TABLE dbt.contracted;
TABLE dbt.appended;
TABLE dbt.keyed;
TABLE dbt.merged;
TABLE dbt.batched;
TABLE dbt.timestamped;
SELECT code, name, dense_rank() OVER (ORDER BY dbt_valid_from), dense_rank() OVER (ORDER BY dbt_valid_to) FROM dbt.checked;
