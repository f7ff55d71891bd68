# Web analytics and sensor queries beside DuckDB

**Problem.** On the same Parquet files and six cores, three workers took 1.45 times DuckDB's time on ClickBench's query shapes and
1.15 times on sensor queries. Those were throwaway scripts. `bin/benchmark synthetic` replaces them, with data whose shape is a
parameter. Every ORDER BY has tie-breakers, because the checker cannot list the ties of 12 million groups. That makes the Top-N
harder than ClickBench's, for both engines.

**How to read the figures.** "CPU" is the processor time of all workers for one query, without the compilers, on a shared machine at
a load average of 40 to 135. It varies by a third between runs. Several changes usually landed in one build, so a gain belongs to
one change only where the table says so. "Idle" figures are elapsed times on an otherwise idle machine that ran four or five such
comparisons side by side, one run each.

| Idle, geometric mean of our time over DuckDB's | 46 clicks queries | 36 sensor queries |
|---|---|---|
| Before, without an AOT cache | 1.61 | 0.92 |
| After the first kernel changes, without an AOT cache | 1.23 | 0.84 |
| The same with G1 and 8 GB instead of Parallel and 4 GB | 1.22 | |
| After the second ones, with an AOT cache and six warm-up passes instead of two | | 0.68 |

[docs/performance-peers.md](../docs/performance-peers.md) has the final figures. TPC-H at scale factor 3 went from 170 to 158 ms
with the kernel changes, while DuckDB took 184 ms beside both.

## Three causes that were not kernels

The wrong guess was that processor time would predict elapsed time. `like_count` used 0.8 of DuckDB's CPU and took 1.7 times as long.

| Cause | Evidence | Change |
|---|---|---|
| Files were divided by loads that the previous query had caused, with jitter, and by a peer latency of the size of the whole estimated scan | CPU per worker 1,802, 799 and 1,728 ms; a 2 s query on two of three workers | Below 16 workers, a query with 2 ms of work per worker counts only the load above 120, and counts its work fivefold |
| With up to three remote scans, each was late after four times its estimate. Text costs 15 to 150 times the estimate | Up to 7 backup scans per healthy query | No scan is late while several are pending and none has delivered, or before 1.5 times the first delivery. `referrer_hosts`: about 20 s of CPU before and 7 to 9 s after, with the previous row's change in both |
| The launcher's workers had no huge pages, and each full collection released the old generation | Young pauses of 0.45 s, of which 0.4 s were system time; 38% of `unique_groups` in the collector, and 9% afterwards, with deferred merging too | Two JVM options, from 2 GiB of heap and two processors up |

A first version ignored loads up to 100 and counted them fully above. One query at a time gives loads around 100, so that divided
files as unevenly as before. The new rules were not measured under concurrent load or on a fleet.

## Aggregation of many groups

| Option | Result |
|---|---|
| Slots of 4 bytes, a quarter full, instead of 16 bytes, half full; insertion without a branch; the general table on the same index | Alone, for distinct integers: 24, 43 and 77 ns per row became 18, 36 and 49 at 12,000, 61,000 and 246,000 groups. No gain for strings |
| Tables allocated at their final size | Alone, 9 and 22 ns at the two smaller sizes. So partitions queue their rows while memory allows, and are aggregated once |
| Insertion without a branch, on runs of equal keys | Slower than before: 24 to 46 ns against 16 to 26 for two integers. Probably each load waits for the previous store. Runs are now collapsed first |
| Pre-aggregation that grows only while new keys become rarer, then small tables, then bypass | Not isolated. Keys that recur in a cycle of over 24,000 look unique until a large table is tried after 4 million rows; dense integers are exempt |
| Hashing strings 32 bytes per step, or with an uncounted loop | 23 and 26 to 29 ns against 25 for 75 bytes. The mispredicted exit dominates. Not kept |
| Comparing strings in overlapping words | 24 ns against 43 for `Arrays.equals` |
| Pruning groups below a Top-N by count with per-bucket bounds | Not built. It would save the last tenth of the work, or need a second scan |

CPU in ms, before, after and DuckDB's: `top_users` 1,258, 762, 672; `unique_groups` 9,411, 4,951, 3,595; `top_urls` 19,808, 8,242,
7,526; `derived_keys` 2,838, 690, 789, mostly by dropping computed keys. `any_user_phrases` went from 384 to 42 ms on the idle
machine with a key query for its LIMIT.

## Snappy

Nanoseconds per byte on the suite's pages, best of 12:

| Decoder | URLs | Titles | Runs of 64-bit ids | Timestamps |
|---|---|---|---|---|
| snappy-java | 1.77 | 2.38 | 0.93 | 2.27 |
| Before | 1.45 | 1.73 | 1.01 | 1.27 |
| No branch: load from both arrays and mask | 1.53 | 1.67 | 1.22 | 2.52 |
| No branch: input staged in the output array | 1.27 | 1.66 | 1.22 | 2.03 |
| The same, with elements of up to 64 bytes in the loop | 1.18 | 1.50 | 0.50 | 1.77 |
| The same without bounds checks | 1.14 | 1.46 | 0.53 | 1.61 |

Text uses the staged loop, and numbers keep their branches and gain the long elements. PLAIN pages are decompressed as they are
read: DuckDB's have 20 MB, and walking their lengths afterwards took 9% of a scan in cache misses.

## Others

| Change | CPU in ms, before and after |
|---|---|
| Capturing groups take their preferred lengths in one forward scan; loops of one automaton state have no dependent loads | `referrer_hosts` 43,500 and 17,500, both with backup scans |
| The key query of a wide Top-N uses later sort keys if the first one ties | `wide_top` 9,647 and 2,176 |
| Percentiles select ranks by histograms, from one array per group | 1,915 and 741. Selection alone gained nothing: the rows' overhead made a large group take the external sort |
| Aggregates without keys count dictionary ids once for all calls | `many_sums` 149 and 135. `factor_sums` had already removed its 90 sums |
| LIKE and `length` scan a page's adjacent values in one pass | With the Snappy changes, `like_count` 2,876 and 1,765, `url_lengths` 2,911 and 1,740 |

## Rooflines

Measured on one core of the shared machine: a gather takes 0.4 ns per row, and allocating its result 0.6 ns more. Hashing, copying
and comparing a 75-byte string take 25, 15 and 24 ns.

| Query | Floor of this design, CPU ms | Measured | What bounds it |
|---|---|---|---|
| `like_count` | 950 MB at 1.15 ns, and 14 ns per row to search: 1,260 | 1,700-1,900 | Snappy's chain from tag to tag. Memory bandwidth would allow 100 ms |
| `top_users` | Scan 100, runs 25, and 3 million times 9 ns twice and about 20 ns of exchange: 240 | 319 (idle) | The exchange, which one process does not have |
| `top_urls` | Scan 1,100, and per row four hashes, five copies and half a comparison: 3,400 | 8,200 | Cache misses, the collector and the sockets. Sending hashes with the rows would save two hashes |

## What remained after the first round

The final run, of commit c5c34cf5, gave 0.87 and 0.75 on the tuned queries, and 1.08 and 0.82 on the holdout queries over the same data. The earlier 0.68
for the sensor queries had six warm-up passes instead of four, and preceded the last changes to scheduling and to nullable ids.
Which of those differences, or the machine, explains the gap was not measured. The holdout
queries were not profiled or tuned.

| Query | Ratio | Likely cause and next step |
|---|---|---|
| `holdout_median_load` | 2.6-2.9 | Every value crosses an exchange, and `percentiles` merges its few groups on one worker. Count equal values instead |
| `hourly_by_name_five_metrics`, `hourly_by_device` | 1.7-2.2 | On the shared machine, execution took half the time. The rest is formatting, sending and parsing the rows as text |
| `holdout_northernmost`, sorted by device | 2.1 | A Top-N threshold of a floating-point key prunes no row group |
| `top_urls` | 1.5-1.6 | See the rooflines |

`LatenessDetector` compares a worker's queued time, summed over its threads, with half the elapsed time. With up to two remote scans
on an oversubscribed machine, that started needless second attempts. It should also compare with the worker's processor time.

## Second round

[dictionary-execution.md](dictionary-execution.md) has the changes. These are three alternating runs of a36a6b74 and 0fc8e869 on the idle
machine, with the method of docs/performance-peers.md and the same queries for both. The difference includes other work: G1 instead of
the parallel collector, the inlining limits, and the planner's shortcuts.

| Our time over DuckDB's | Before | After |
|---|---|---|
| Clicks | 0.933, 0.937, 0.942 | 0.809, 0.859, 0.845 |
| Its new holdout queries | 0.82, 0.88, 0.91 | 0.75, 0.80, 0.78 |
| Clicks, random shape | 0.801, 0.768, 0.789 | 0.802, 0.796, 0.784 |
| Sensors | 0.752, 0.739, 0.731 | 0.545, 0.533, 0.540 |
| Its new holdout queries | 0.74, 0.77, 0.75 | 0.52, 0.50, 0.48 |
| Sensors, random shape | 0.805, 0.823, 0.809 | 0.635, 0.615, 0.626 |
| `median_load` | 2.98, 2.82, 2.63 | 1.69, 1.45, 1.41 |
| `northernmost`, sorted by device | 2.64, 2.73, 2.10 | 0.60, 0.42, 0.55 |
| `hourly_by_name_five_metrics` | 1.85, 2.00, 2.15 | 1.91, 2.14, 1.89 |
| `hourly_by_device`, sorted by device | 2.00, 1.83, 2.05 | 1.87, 1.67, 1.96 |
| TPC-H at scale factor 3 | 0.847, 0.824, 0.813 (120, 128, 133 ms) | 0.851, 0.793, 0.801 (133, 132, 131 ms) |
| TPC-DS at scale factor 2 | 0.759, 0.757, 0.770 (80, 80, 81 ms) | 0.648, 0.605, 0.614 (61, 61, 61 ms) |
| `SCAN_NUMBERS` in six passes, CPU ms | 85, 85, 95 | 95, 73, 80 |

The ratio of the random clicks shape did not move: we went from 104 to 94 ms, and DuckDB from 135 to 117 ms beside us. `count_all`
took 8 to 16 ms on both commits, and 3 ms in the first round, which had more passes. It was folded into a constant after these runs.
The slower short runs that nested-types.md suspects were not compared on their own commits. A new worker does run scans up to five times
slower for its first seconds, probably until C2 reaches them.

### What bounds the rest

| Queries | Ratio | Bound |
|---|---|---|
| Clicks in general | 0.85 | Snappy takes a third of the workers' time, and no faster decoder was found. 25 files over three workers leave 8% of the cores idle |
| Results of 48,000 to 144,000 rows | 1.4-2.1 | On the shared machine, pgjdbc and the checker took 125 ms to convert the rows, and DuckDB 174 ms in all. Execution took 66 ms. Formatting the next batch while one is sent was not built |
| Groups of long text, or millions of groups | 1.3-2.2 | Four hashes and the exchange, as above |

Fifty further queries looked for slow paths, beside DuckDB 1.5 on the shared machine. These remain, with single imprecise timings:

| Query | Ratio | Cause |
|---|---|---|
| `avg(a * 100.0 / b)` | 3.5 | An exact quotient and a BigDecimal sum per row, where DuckDB uses doubles |
| `user_id IN (SELECT user_id ... WHERE is_download = 1)` | 2.3 | Both sides are shuffled, although only 0.5% of the rows have the flag. Statistics hold no frequencies |
| Two `count(DISTINCT user_id) FILTER (...)` | 2.0 | One scan per call |
| Top-N of `avg(integer)` over 2 million groups | 1.9 | A BigDecimal per group, and its conversion to a sort word |

## Clicks again, on `823bae7b`

Five runs side by side, by the same method: 0.67, 0.70 and 0.68 on the default shape, and 0.69 and 0.68 on the random one. Nyala took 103 ms
and DuckDB 151, against 94 and 114 before, so the better ratio comes from DuckDB's being slower on this machine, not from a gain. Only
`count_all` exceeded 2x, in all five. **Answering it from the manifests did not change its 12 to 15 ms.** It takes 3 ms under `EXPLAIN ANALYZE`, so
the time probably belongs to the first statement of a pass; that was not profiled.
