# Temporary tables

## Problem

Analysts, dbt and ibis create temporary tables of any size. These must be private, stay out of the metadata that 250
workers receive, and leave no files after a crash.

## Options

None of the rejected options was built, so there are no figures for them.

| Option | Assessment |
|---|---|
| Ordinary tables in a hidden schema | Every definition and file list reaches every worker, and a sweeper must find the schemas of dead sessions |
| Rows in the coordinator's memory or spill files | Works without the catalog, but one node scans everything, and each statement that changes rows needs a second implementation |
| A list of changes that is never committed, replayed on each snapshot | No new metadata code. The replay grows with the session's history, and one change that no longer applies, such as a file on a removed worker, fails every later statement |
| The resulting relations, attached to each snapshot | Chosen |

A transaction applies temporary and permanent changes alike. At its commit the temporary ones are withheld from the
catalog, and `TemporaryRelations` copies the temporary schema out of the transaction's snapshot. Attaching it to a later
snapshot costs one map insertion per relation, whatever the number of files. A session without temporary relations does
none of this.

- **Cleanup needed no new protocol.** The files belong to writes that stay open. The catalog already aborts the writes of a
  restarted coordinator, and those older than `write-timeout`. At first the second rule also ended a table whose session was alive.
  A worker now lists these writes in its report to the catalog, which restarts their timeout. Rewriting old rows at the next
  statement would not have covered an idle session. A read still checks for an aborted write, and says so.
- **Replica set ids are private.** An uncommitted file can get the id that the catalog later gives to another set, so the
  copy renumbers them from 2^30.
- **Table ids come from the catalog,** so no cache or history confuses the tables of two sessions.
- **Open writes are bounded.** Each committed INSERT holds one. A table with 32, plus one per 10,000 rows, is rewritten by
  its next INSERT.

## Tools

| Tool | What it needed |
|---|---|
| pg_dump | The hidden column `tableoid`; PostgreSQL's own OIDs for the catalog tables, which it has compiled in; rows for dropped columns; a final semicolon from `pg_get_viewdef`, whose last character it cuts off; and the schema `system` listed as an extension, which it then omits |
| psql 18 | `pg_partition_ancestors` |
| pgcli | `'trigger'::regtype` |
| dbt | Temporary tables, `COMMENT ON`, and the views' rows in `pg_depend` |

pg_dump cannot print `PARTITIONED BY`. Leaving the key out would let a dump restore into PostgreSQL unchanged, but a
restore into Nyala would lose it silently. It is therefore a storage option, which PostgreSQL refuses by name. The same
holds for structs and maps, which the catalog must list as `json` for the clients that reflect it.

The package dbt-postgres could not be installed. dbt-core 1.11 ran instead with a minimal adapter, written to send the
kinds of statement that the source of dbt-postgres shows. A project with a seed, views, tables below views, three
incremental strategies, a snapshot, grants and `persist_docs` was built three times with changed sources. All rows, column
types and comments equalled PostgreSQL's after each build.

That run missed a defect. dbt qualifies each relation with its database, so `persist_docs` names a column in four parts, which the
parser refused. `PostgresOracleTest` found it with a model-written script of dbt's kinds of statement. dbt also cancels a run with
`pg_terminate_backend`, which needed a list of idle sessions; it is also the only way to end an abandoned transaction's locks.
