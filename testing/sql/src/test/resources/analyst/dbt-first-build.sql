-- The kinds of statement with which dbt first builds a project on PostgreSQL. A model wrote them; dbt did not.
CREATE ROLE dbt_reader;
CREATE SCHEMA dbt_source;
CREATE TABLE dbt_source.shipments (id bigint, weight numeric(12,2), region varchar(5), shipped_at timestamptz, day date) PARTITIONED BY (day);
INSERT INTO dbt_source.shipments SELECT n, n / 7.0, (ARRAY['north', 'south', NULL])[n % 3 + 1], TIMESTAMPTZ '2026-01-01 06:00+00' + n % 4 * INTERVAL '24 hours', DATE '2026-01-01' + n % 4 FROM generate_series(1, 99) n;
create schema if not exists "dbt";
create table "nyala"."dbt"."codes" ("code" integer, "name" text, "rate" float8, "changed_at" timestamp without time zone);
insert into "nyala"."dbt"."codes" ("code", "name", "rate", "changed_at") values (1, 'a', 0.5, '2026-01-01T00:00:00'::timestamp), (2, 'b', NULL, '2026-01-01T00:00:00'::timestamp);
create view "nyala"."dbt"."stg" as (select * from "nyala"."dbt_source"."shipments" where id < 100000);
create table "nyala"."dbt"."daily" as (select day, region, sum(weight) w from "nyala"."dbt"."stg" group by 1, 2);
create view "nyala"."dbt"."north" as (select * from "nyala"."dbt"."daily" where region = 'north');
create table "nyala"."dbt"."appended" as (select * from "nyala"."dbt"."stg");
create table "nyala"."dbt"."keyed" as (select id, day, region, weight as weight_0 from "nyala"."dbt"."stg");
create table "nyala"."dbt"."merged" as (select * from "nyala"."dbt"."stg");
create table "nyala"."dbt"."batched" as (select * from "nyala"."dbt"."stg");
create table "nyala"."dbt"."checked" as (select *, md5(coalesce(cast(code as varchar), '') || '|' || coalesce(cast(now()::timestamp without time zone as varchar), '')) as dbt_scd_id, now()::timestamp without time zone as dbt_valid_from, coalesce(nullif(now()::timestamp without time zone, now()::timestamp without time zone), null) as dbt_valid_to from (select code, name from "nyala"."dbt"."codes") current_rows);
create table "nyala"."dbt"."timestamped" as (select code, name, md5(code || '|' || changed_at) as dbt_scd_id, changed_at as dbt_valid_from, nullif(changed_at, changed_at) as dbt_valid_to from "nyala"."dbt"."codes");
