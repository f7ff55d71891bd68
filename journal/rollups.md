# Rollups

**Problem.** Dashboards and sweeps aggregate the same files again with other constants, which the query cache cannot reuse. A stored aggregate must stay exact after every kind of write, and must not delay one.

## What is stored

| Option | Verdict |
|---|---|
| A second table that commits maintain | Not built. Each write would pay for it, deletes need a rescan for `min`, and undo, conflicts and backups would all have to know it |
| Groups per partition | Not built. A partition's files are on many workers, so it needs a shuffle, and one changed file invalidates it. It would reduce more: a day of freight shipments at scale 10 has 52 files with the same 6,000 groups |
| **Groups per file, on each of its holders** | Built. The key is that of the query cache, so exactness needs no protocol, and backup scans find a rollup too |

Freight files have 131,072 rows, so the reduction per file bounds the gain: 22 rows per group for depots and 10 for lanes. Three dashboards, all drill-downs and the heavy queries have
about one row per group or join two fact tables, and no rollup of one table helps them. [join-rollups.md](join-rollups.md) continues from there.

One Parquet file per entry would cost about 100 µs to open, as much as a third of the scan that it replaces for a sensor file. Entries are instead batches in the exchange's encoding, packed into files
of up to 8 MiB with a footer. Nothing is synced. An entry is verified whole before its first row is emitted, so a damaged one is replaced by a scan within the same attempt; failing the attempt would have used up the retries if several workers had damage.
The directory's digest has the release in it. A fix of any function can change a key, so every upgrade rebuilds rollups.

## How a plan uses it

| Option | Verdict |
|---|---|
| Match partial aggregates after fragmentation, as the cache does | Rejected. By then sums are factored, distinct calls split, and joins ordered for the unreduced rows |
| A partial aggregate below the joins, tagged with the rollup | Rejected. Every later rule assumes that an aggregate emits each key once |
| **A scan that emits keys and states** | Built. Pruning, key queries, routing and backup scans still see a scan. The aggregate above calls `$mergeN:f`, which takes states as arguments, so any mergeable aggregate works without code of its own |

The scan's filter stays in terms of the table's columns, so that file bounds still prune, and the worker translates it to keys. Uncovered files are aggregated inside the same source. That evaluates
a measure before a join has dropped rows, so an expression that can fail matches only if no operator between drops any.

A key `date_trunc('hour', timestamptz)` does not determine the local date: in Berlin on 1 April 1893 the hour of 00:30 starts on the previous day. The definition gets the date as a further key, which splits a group only there.
Equal floats and numerics may differ in their text, so such a key matches only whole, compared, or cast to an integer.

Grouping sets did not match at first. The guess was that `Expand` reuses column ids, and a fix for that changed nothing. The cause was the union that supplies the row of an empty set.

## Speed

[rollups.md](../docs/rollups.md#measurements) has the figures. The depot query first took 0.24 of the scan's time (16.6 against 69 ms). Its profile had 18% in decoding, 14% on the coordinator and 5% in reads, and was otherwise flat.
Giving each run of the first key its own batch, and decoding states only for batches that pass the filter, gave 0.21 (16.6 against 78.5 ms, under more load); the target was 0.20. The lane query, which has no filter on the table, stayed at 0.20.
With 2 s of warm-up instead of 25 s the depot query measured 0.36, so short runs mislead.

In the slice, `INSERT` took 106 to 161 ms at the median with rollups used and 122 to 146 ms with them unused. They were maintained in both, so a later comparison used two tables. Its first series, without a warm-up, gave ratios of 1.35, 1.36, 0.97 and 1.01, and the manual has the second.
Both tables were still getting faster in the first two rounds of each; the cause of the higher ratios was not isolated.

An exact `count(DISTINCT)` of a million uniform values took 1.26 times the processor time of its scan. The bitmaps of its files are sparse, and the library decoded them with one stream call per value.
Decoding from a buffer, in the same format, took the query from 600 to 75 ms, against 530 to 700 ms for the scan, at a load average above 100.

## Tests

`DerivedDataDifferentialTest` passed with seed 1 for 56 rounds and seed 7 for 140, with 12 aggregations a round, and in the second run 6 lookups too. It fails when the check of the time zone is removed.
