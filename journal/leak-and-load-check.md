# An independent check of the fixes of leaks, wrong loads and false successes in 0.7

A model that wrote none of these fixes ran their reproductions on d9563e3d, read the changes, and tried other paths to the same faults, and ordinary input that the new checks might refuse.
All servers were on loopback, and the issuer, the Iceberg catalog and the S3 store were mocks. The machine's load average was 40 to 70, and each script ran once.

## Reproductions

| Fault | Modes | Result |
|---|---|---|
| A token without groups | No claim, overage claim | Gone |
| A REST catalog | Plain, restrictions, server-side planning, SigV4, tokens, empty page token | All 6 pass |
| An S3 store | Prefix policy, a listing of 7 s, 55, 22 and 5.5 requests a second | All 5 pass |
| A container's heap, with `-XX:MaxRAM` as the limit | 1, 1.5, 2, 4, 8 and 16 GiB | All 6 pass |
| A URL as a directory | Export, backup | Gone |
| A repeated header, a row of totals, Delta Lake's files | | All 3 gone |
| The restore's pin | A started copy, a reseeded copy | Gone |
| catalog-37 | | The script's set-up stops at the refusal of `bootstrap` without `bootstrap-workers`. With that setting at 3, no second cluster serves |
| commit-716 | Cases a to c; d needs 0.4 | a is refused. b and c use a new connection for each transaction, and are still skipped, as the known issue says |

## Found

| Kind | Input | Outcome |
|---|---|---|
| Leak | A groups claim of objects, or of names joined by commas or spaces or as JSON text. It lifted a restrictive policy: 100 rows for 10, also in open sessions | Fixed: it counts as a missing claim |
| Wrong load | A row of totals above an average or a note, or in concatenated reports | [Fixed](bugs/lake-1483-text-without-a-header.md) |
| Wrong load | Delta Lake's files under random prefixes, one in each directory | Added to lake-1484. Plain Spark jobs with one file for each directory leave the same tree |
| False refusal | 6 small files with the value `All` or `Total`, beside ids or a constant; the header `State,Abbreviation` | Fixed |
| False refusal | pyarrow's files named `20260131-UUID-0.parquet`, taken for those of delta-rs | Fixed: a version has at most 7 digits |
| Advice that leaks | An empty group of the second provider, on a role with a restrictive policy, admits that provider's users without the role | The manual now asks for the same members |
| Skipped write | A `ROLLBACK` of another labelled transaction lets the session skip a repetition again | Added to commit-716 |

## Accepted costs

- These need an option, which the error names and the changelog lists: `a,b` or `first,last` above a few rows of text, a header alone, the columns `1,1,2,4,8,16,32` and `1,1,1,1,1,5`,
  a word list that has its header's word, and two rows whose only numbers are equal if one starts with `Total`.
- A job of `TRUNCATE` and a load gets 42710 at its restart on the same connection, if the load failed in the client or at a parameter. It must set the label again. After six kinds of error in the statement it restarts as before.
- A session outlives its token while it stays in a transaction, also by `COMMIT AND CHAIN`. Only `pg_terminate_backend` ends it.

## What held

| Area | Tried |
|---|---|
| An expired token | A `COPY`, a transaction, a pipeline and `nyala load` finish with all rows. An idle session, a busy one and one with a held cursor get 57P01 |
| Other groups claims | Null, an object, a number, `hasgroups`, and an overage claim beside a list are refused |
| A table that a refresh finds restricted, even in a transaction that is rolled back | Cached and prepared queries, a view, a rollup's query, `CREATE TABLE AS`, the refresh of a materialized view, `EXPLAIN ANALYZE` and an export fail. A later refresh without restrictions ends that |
| Labels | A repetition on one connection fails with 42710 by the simple and extended protocol, `COPY`, a pipeline, an upsert and `TRUNCATE`. A retry on another connection, after `SET`, `SET LOCAL` or `set_config`, or by `nyala load --label` is skipped |
| CSV | 52 files, some with `--upsert`. Of 67 respellings of one file, only that with totals has another result than in 0.6 |
| Parquet | 26 trees from DuckDB, pyarrow and an export, or with the names of Spark, Trino and Delta Lake. A load, an import and an external table agree on each |
| Paths | Nine arguments and settings and `IMPORT FILES` refuse a URL. `a:b`, `2026-01-10T12:00:00/x` and `./s3:/x` work |
| The first start | The steps of deployment.md with TLS, three replicas and two workers, without systemd. A restart with the leftover `bootstrap` of 0.6 serves |
| Others | The demo, the web page's test in Chromium, the psqlODBC test and `AttemptChargeTest` |
| The history checker on 88dc4e1a | Seed 1, four workers, 8 kills, pauses and partitions in 188 s: 2,763 reads, 1,366 acknowledged writes and no violation, so no `P4.late_error` |

An earlier run of that checker failed with `P6.recovery`: its three paused nodes drained in the second in which the shell that had started it exited. That fits the SIGHUP which an orphaned process group with stopped members gets.
The run above has the same seed, and stayed in the foreground.

`ParquetTreeTest` also showed a wrong answer that is unrelated to these fixes: the cache of plan templates applied a filter to both references of a `WITH` query. It passes since 347fd2da.

## Cost of the search for totals

A load of 150,000 rows with 60 columns of signed numbers, the worst case for its filter, took these processor seconds in the client, in three alternating runs on a busy machine:
4.0 to 5.2 in 0.6, 5.0 to 5.3 with the first and last record as candidates, and 5.2 to 6.2 with the others too.

Not tried: LDAP beyond its tests, a private certificate authority, a real container, the heap of loads with very many leaves (runtime-1841), and the web page by hand.
