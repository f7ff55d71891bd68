# An independent test of the fast paths of 0.7

Both earlier fast paths were wrong when they were first released. So someone who wrote none of it read the code of the [SIMD kernels and reused scan buffers](simd-kernels.md),
[dense aggregation](dense-aggregation.md), the queues of [distinct bitmaps](distinct-bitmaps.md) and [packed joins](packed-joins.md), and compared real clusters with DuckDB.
Neither found a wrong result. The test found one failure elsewhere: [runtime-2101](bugs/runtime-2101-hedge-with-replicated-external-file.md).

## Suspicions from reading, all unfounded

| Suspicion | Why it holds |
|---|---|
| A packed sum overflows into its neighbor | A field has nine spare bits, and a word leaves its page at 255 rows |
| The offset of a minimum wraps at the limits of `bigint` | The base is clamped, and a batch with an offset out of range is rejected |
| The 32-bit offsets of a delta page overflow unnoticed | Each delta is below 2^30, so the first large offset is seen, and differences stay exact |
| A window keeps bytes of the previous file, or of a failed read | Each `PageReader` clears it, and so does each failure in `VerifiedInput` |
| A function keeps text of a reused page | Dictionary caches compare by identity. Filters with a column as their pattern gave right results |
| Threads race on the payload slot of NULL keys | Each writer clears it after its own writes |

## The differential test

A table of 1.2 million rows and one of 150,000 have 40 columns: keys at both limits of `bigint` and `int`, negative, sparse, skewed and drifting keys, keys and NULLs that first appear
late, values whose magnitude grows, numerics of three scales, and text whose dictionary changes. Each exists in nine forms:

- Four files of pyarrow and two of DuckDB: v1 and v2 pages, plain, delta and dictionary encodings with fallback, odd page sizes, and Snappy, Zstandard or no compression.
- Three native tables: plain, partitioned, and one with widened, dropped and added columns and deletion vectors.

Random queries group, deduplicate, filter and join (inner, outer, semi, anti, scalar subqueries). Most return a checksum of all rows, and 15% ordered rows. Each ran three times,
on forms chosen at random, from two or three sessions at once. `EXPLAIN ANALYZE` repeated the first run, and its counters give the last four columns. Every worker logged that it had
compiled the SIMD kernels, and none that it had lost them. The load average was 45 to 105 on 32 cores.

| Cluster | Results compared | Queries | Dense tables | Packed joins | Bitmaps | Spilled |
|---|--:|--:|--:|--:|--:|--:|
| Two workers, defaults, AVX-512 | 1,893 | 631 | 103 | 73 | 60 | 0 |
| One worker, five threads, AVX2, assertions (which poison reused arrays) | 924 | 308 | 63 | 30 | 18 | 0 |
| Those two, with `max_query_memory` of 16 to 200 MB | 1,335 | 445 | 24 | 109 | 11 | 45 |
| Two workers, assertions, `aggregation-divisor` 64, tables of 90,000 and 9,000 rows | 13,695 | 4,561 | 699 | 675 | 199 | 0 |

In 12 of these results both engines raised an error; the errors were not compared. Scripted cases on the first cluster added 1,423 results:

- 1,280 lookups and text filters on columns that the query does not return.
- 128 aggregates around an insert, the creation of rollups and a delete. 64 plans read a rollup, and 40 had a dense table.
- 15 aggregates and joins of 16 million rows with up to 6 million groups, also within 100 and 200 MB.

After 33 statements that `statement_timeout` canceled at random times, both workers had no query memory reserved.

## Not covered

Nested columns, intervals, corrupt files, S3, more than two workers, and faults. Only six statements of the first cluster used cached partial aggregates.
No counter shows the queues of a distinct bitmap; the keys spanned up to 400 million values in order to reach them.
