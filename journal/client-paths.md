# Client paths beside PostgreSQL

`bin/benchmark clients` times connecting, `SELECT 1`, large results, COPY, inserts, DDL and catalog browsing on both
systems; docs/clients.md has the table. Every run was on a shared 32-core machine with a load average between 40 and 590.
Times of a few milliseconds varied up to threefold between runs, so where possible I compared profile samples instead.
No figure here comes from a quiet machine.

## What was fine from the start

Large results and COPY were faster than PostgreSQL in the first run (ratios 0.57 to 1.16 at 200,000 and 2 million rows),
and grow linearly to 10 million. Output formats a whole column at a time and then copies bytes into one buffer; COPY input
splits fields in place and converts them with the vectorized casts. I did not optimize them further.

## Catalog browsing

The system tables are computed from the snapshot at each query and have no indexes. The first run, with 12,000 tables of
20 columns, showed what that costs for one table:

| Step | `getColumns` of one table | psql's look-up of a name |
|---|---|---|
| Only `=` and `IN` on the scanned table skip relations | 92 ms (59x) | 17 ms (118x) |
| `LIKE` prefixes, psql's `^(name)$`, and the bounds of a join's runtime filter skip relations | 22 to 26 ms (6x to 12x) | 9 to 12 ms (28x to 42x) |
| An exact name or OID is looked up, not searched | 35 ms (7.6x), at twice the load | 6.7 ms (17x) |

The second step is what matters for `getColumns`: its filter is on `pg_class`, so `pg_attribute` built 240,000 rows for a
join that kept 20. The alternative was to cache the vectors of `pg_attribute`. I estimated 25 MB per worker for it, and any
ALTER would invalidate it, so I did not build it.

The third step cut the scan from 821 to 46 profile samples over about 1,070 look-ups, and all Java samples from 1,882 to
881, or about 1.6 ms per look-up. The latency in that same pair of runs did not move (7.5 and 7.4 ms, at load 145 and 290).

## Ratios above 3x that remain

| Path | Reason |
|---|---|
| Single-row INSERT, 33x to 41x | A Parquet file synced on 3 workers, then a commit synced by the catalog and by the witnesses, against one local log sync. In three sampled inserts the write took 17 to 21 ms and the commit 13 to 21 ms. The remedy is batching: 100,000 inserts in a transaction are at 1.9x |
| DDL, 4x to 6x | The same commit |
| One table's catalog queries, 4x to 17x | They go through the optimizer, a fence poll and the executor, with a thread switch at each step. One `EXPLAIN ANALYZE` showed 0.6 ms of operator CPU in 8.6 ms of execution. The cost no longer follows the number of tables |
| `SELECT 1`, 6x (0.26 ms) | See below |

## SELECT 1

It began at 0.45 ms against 0.033 ms. A query of constants skips the fence, and a plan that folds to one row of literals
now skips the executor; with a cached search path as well, it measured 0.26 ms. I did not separate those gains from the noise.

I expected the rest to be planning. The profile says otherwise: Java code takes about 55 microseconds per query, 40% of it
in the optimizer, while the process uses about 230. The difference is presumably the wake-ups from the JDK's poller to the
reading thread to the session's thread. The reading thread is how a disconnect cancels a running query, and a fraction of a
millisecond is small against the 50 ms goal of the fastest query class, so it stays.
