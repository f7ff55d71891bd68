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

## What remains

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
