# Hash tables, top-N and the remaining gaps

All figures come from a shared 32-core machine with a load average of 100 to 260, so they are CPU times, the best of a
few runs. Identical code differed by up to 2x between minutes. Only differences that repeated are called gains.

## Grouping by one integer

TPC-H query 18 spent 3.2 s of CPU hashing 60 million keys that arrive sorted, and dense keys were hashed once their range
outgrew the 262,144 entries of the packed-key cache. The table now picks a lookup per batch.

Nanoseconds per row on one thread, 2 million rows and 200,000 groups, with the old and the new classes in separate JVMs:

| Keys | Hash table only | Adaptive | Lookup |
|---|---|---|---|
| Sorted | 12.4, 13.5, 17.4 | 4.1, 4.1, 5.0 | None, while batches are disjoint ascending runs |
| Dense | 30.6, 30.8 | 24.5, 13.1 | An array |

**A wrong guess:** looking a batch up in a first pass without branches, so that cache misses overlap, was expected to be
the largest gain. With sparse keys it took 84 and 64 ns against 68 and 56, in a version that also rehashed in group order.
Both changes were undone for that table; the result was not timed again. The same first pass is still in the general
group table (190 against 194 ns for strings) and the join build (64 and 59 against 68 and 53), where it gains nothing
measurable on this machine.

A first comparison showed the new code 1.4 times slower even in a case that had not changed. That difference disappeared
with one case per JVM and a pre-touched heap, so it was probably page faults.

## Top-N threshold as a runtime filter

For `ORDER BY l_orderkey LIMIT 10` at scale factor 10, statistics now prune 57.8 of 60 million rows. For a key in random
order the scan emits 52,138 rows instead of 60 million, but CPU time did not fall: these files have one page per column
and row group, so one passing row decompresses the whole page. Descending order on ascending data was the worst case, with
38 million rows emitted, so such scans now read the last files first. That change was not timed.

## Collected aggregates

A grouped median took 3.2 times DuckDB's CPU. Replacing boxed lists by encoded batches as its state gained nothing by
itself (3.3); the profile then showed 65% in walking each group's linked list. With a counting sort it is 2.5, measured at
scale factor 1.

## Beside DuckDB

Worker CPU divided by DuckDB's CPU for the same query and Parquet files, on four workers with three threads each. Nyala's
figure includes its exchanges, collector and JIT compiler. The large column precedes the changes above and is one run of
DuckDB; the small column follows them. Row counts and the first value matched, except the quotient that DuckDB computes in
floating point.

| Query | Scale factor 1 | Scale factor 10 | What bounds it |
|---|---|---|---|
| `regexp_replace` with a character class | 5.2 | 9.6 | RE2/J has no DFA; it is kept for its linear time |
| Division of decimals | 3.8 | 6.1 | Exact `BigDecimal` quotients with PostgreSQL's scale |
| Two `count(DISTINCT)` and a sum | 4.0 | 4.3 | The plan triples the rows and groups them by six columns, across an exchange |
| Casts of numbers to text and back | 3.8 | 2.0 | Not profiled |
| Grouped median | 2.5 | 3.2 | Every value crosses an exchange |
| Grouping by nearly unique text | 1.7 | 4.7 | Each string is copied for the exchange, the partition and the table, and again by the collector. Later runs at the large size gave 1.4 to 2.1 |
| Top three rows per partition | 1.5 | 2.7 | The large figure precedes the rank filter |
| Grouping by sorted keys | 1.6 | 1.7 | The final step hashes every group again |
| Grouping by two integers | 1.2 | 1.1 | |
| Grouping by skewed keys | 1.3 | 1.1 | |
| Join on a dense key, small and large build | 0.3, 0.4 | 0.4, 0.6 | |
| Join on two keys, on text, on skewed keys | 0.9, 1.0, 0.7 | 1.2, 1.4, 0.9 | |
| Sort of numbers, of text, of wide rows | 0.6, 0.4, 0.9 | 0.9, 0.5, 1.5 | |
| Window: rank, running sum, sliding average | 1.0, 0.6, 0.7 | 0.6, 0.3, 1.1 | |
| Geometric mean of 46 and of 50 queries | 0.95 | 1.01 | |

On the 22 TPC-H queries at scale factor 10 the workers used 72 s of CPU against DuckDB's 89 s, measured 50 minutes apart.
Run alternately on the same 12 contended cores, with every answer checked, the geometric means were 773 and 2,236 ms; under
such load four processes probably get more of the cores than one, so that ratio is not a claim.
The latest profile of the scan-bound queries had 28% in Snappy, 10% in reading files, 17% in the JIT compiler and 11% in
runtime filters. A filter over 456,771 of 60 million keys had just missed the limit for a bitmap, so that limit went from
128 to 512 bits per row; this was not timed by itself.

Not built: packing several wide integer keys into one word for joins, more threads for a nested loop over a small probe
side (2.5 times DuckDB's elapsed time at half its CPU), and spilling.

## Every operator at two sizes

`bin/benchmark operator compare` replaced the throwaway queries above; docs/execution.md has its table. Its first run had four
cases above 3x:

| Case | First run, large input | Now | Change |
|---|---|---|---|
| Two `count(DISTINCT)` and a sum | 4.0 | 0.9 | The planner aggregates each argument separately |
| `sum() OVER (PARTITION BY ...)` | 3.9 (710 ms) | 1.5 (260 ms) | Grouping instead of a sort |
| `max` of 100 columns | 18 | 1.1 | **The query changed, not the engine** |
| `min` and `max` of text | 28 on the small input | 1.1 | The same |

DuckDB answered the last two from footer statistics, so they did not compare scans, and they now have a filter. Nyala still
reads the column for such a query. Using the bounds would need exact, untruncated statistics from every writer, and was not built.

The worst case left is grouping by text from a join's build side, at 2.3 to 3.0 in four runs. Each row copies its string from a
random position of the build side into a partition. Copying short strings as three words instead of with `System.arraycopy`
made no measurable difference at the large size (2,140 against 2,120 ms), and was undone.

Ten times the rows took 15 to 21 times the CPU in seven of the 46 cases, where DuckDB took 6 to 17 times. Their algorithms are linear or
n log n. The likely causes are tables that outgrow the cache and live data that the collector copies (12% of a profile of
wide rows and joined text); a third size was not measured to confirm that the growth levels off.

## Growth at a third and fourth size

Seven cases cost 15 to 21 times as much for ten times the rows, so they were run again with `--rows 2000000`, a 12 GB heap and two
passes, at a load average of about 30.

| CPU ms, Nyala / DuckDB | 2 million rows | 20 million rows | Growth |
|---|--:|--:|--:|
| `group_mixed_keys` | 680 / 810 | 10,230 / 11,850 | 15 / 15 |
| `group_joined_text` | 1,720 / 420 | 12,280 / 5,380 | 7 / 13 |
| `count_distinct` | 125 / 210 | 1,380 / 3,110 | 11 / 15 |
| `group_ordered_text` | 690 / 4,170 | 10,590 / 50,920 | 15 / 12 |
| `join_two_keys` | 220 / 350 | 3,630 / 3,860 | 17 / 11 |
| `join_text` | 510 / 600 | 9,730 / 8,660 | 19 / 14 |
| `sort_wide_rows` | 270 / 410 | 4,720 / 3,670 | 17 / 9 |

The growth does not rise with the size, and DuckDB's is above ten as well. That fits tables and sort runs that outgrow the
caches, not a quadratic step; cache misses were not counted. The 4.1x of `group_joined_text` at 2 million rows is above its 1.7x,
2.7x and 2.3x at the other sizes. It was among the first cases of a new JVM, with only two passes, and was not repeated.

## All cases beside DuckDB

`bin/benchmark operator compare`, before the work on spilling and on the untuned suites.
The figures are from two threads per engine, with a 2,500 MB heap and `-XX:ActiveProcessorCount=2`, on a shared AMD EPYC
machine at a load average near 100. Single cells differ by up to 50% between runs. The median ratio is 0.8 at the small
size and 0.8 at the large one.

| CPU ms, Nyala / DuckDB | 500,000 rows | Ratio | 5 million rows | Ratio |
|---|--:|--:|--:|--:|
| `scan_numbers` | 15 / 15 | 1.0 | 95 / 95 | 1.0 |
| `scan_text` | 90 / 80 | 1.1 | 780 / 640 | 1.2 |
| `scan_selective` | 32 / 27 | 1.2 | 380 / 230 | 1.7 |
| `scan_wide_rows` | 50 / 80 | 0.6 | 300 / 280 | 1.1 |
| `scan_small_files` | 16 / 63 | 0.3 | 90 / 440 | 0.2 |
| `group_few_keys` | 21 / 21 | 1.0 | 85 / 150 | 0.6 |
| `group_sorted_key` | 27 / 30 | 0.9 | 350 / 440 | 0.8 |
| `group_dense_key` | 30 / 38 | 0.8 | 410 / 510 | 0.8 |
| `group_sparse_key` | 43 / 40 | 1.1 | 360 / 570 | 0.6 |
| `group_skewed_key` | 25 / 38 | 0.7 | 280 / 360 | 0.8 |
| `group_text` | 105 / 85 | 1.2 | 1050 / 1000 | 1.1 |
| `group_unique_text` | 170 / 180 | 0.9 | 2130 / 2280 | 0.9 |
| `group_mixed_keys` | 150 / 150 | 1.0 | 2280 / 1570 | 1.5 |
| `group_joined_text` | 115 / 67 | 1.7 | 2120 / 790 | 2.7 |
| `group_rollup` | 50 / 67 | 0.8 | 200 / 440 | 0.5 |
| `distinct_wide_rows` | 180 / 100 | 1.8 | 1520 / 720 | 2.1 |
| `count_distinct` | 27 / 32 | 0.8 | 430 / 540 | 0.8 |
| `count_distinct_twice` | 140 / 150 | 0.9 | 1610 / 1780 | 0.9 |
| `group_median` | 63 / 48 | 1.3 | 690 / 420 | 1.6 |
| `group_ordered_text` | 115 / 720 | 0.2 | 1740 / 10660 | 0.2 |
| `join_dense_key` | 21 / 21 | 1.0 | 160 / 700 | 0.2 |
| `join_sparse_key` | 40 / 53 | 0.8 | 590 / 770 | 0.8 |
| `join_skewed_key` | 25 / 24 | 1.0 | 220 / 590 | 0.4 |
| `join_two_keys` | 38 / 53 | 0.7 | 670 / 800 | 0.8 |
| `join_text` | 90 / 110 | 0.8 | 1480 / 1390 | 1.1 |
| `join_large_build` | 100 / 57 | 1.8 | 800 / 1350 | 0.6 |
| `join_full` | 28 / 53 | 0.5 | 310 / 520 | 0.6 |
| `join_anti` | 17 / 40 | 0.4 | 150 / 430 | 0.3 |
| `join_wide_rows` | 57 / 90 | 0.6 | 450 / 390 | 1.2 |
| `join_inequality` | 13 / 390 | <0.1 | 36 / 7620 | <0.1 |
| `set_except` | 40 / 50 | 0.8 | 420 / 540 | 0.8 |
| `sort_numbers` | 48 / 70 | 0.7 | 690 / 830 | 0.8 |
| `sort_text` | 230 / 470 | 0.5 | 3430 / 4910 | 0.7 |
| `sort_wide_rows` | 53 / 100 | 0.5 | 1090 / 560 | 1.9 |
| `top_numbers` | 34 / 43 | 0.8 | 310 / 380 | 0.8 |
| `top_text` | 53 / 48 | 1.1 | 490 / 340 | 1.4 |
| `top_tied_key` | 25 / 32 | 0.8 | 180 / 220 | 0.8 |
| `top_wide_rows` | 23 / 60 | 0.4 | 110 / 280 | 0.4 |
| `top_per_partition` | 43 / 130 | 0.3 | 270 / 1480 | 0.2 |
| `window_rank` | 53 / 90 | 0.6 | 620 / 890 | 0.7 |
| `window_skewed_key` | 57 / 90 | 0.6 | 660 / 960 | 0.7 |
| `window_total` | 27 / 24 | 1.1 | 260 / 170 | 1.5 |
| `window_running_sum` | 120 / 100 | 1.2 | 1580 / 1140 | 1.4 |
| `window_sliding_max` | 100 / 240 | 0.4 | 1350 / 1800 | 0.8 |
| `window_lag` | 125 / 350 | 0.4 | 1680 / 3890 | 0.4 |
| `unnest` | 150 / 1940 | 0.1 | 1790 / 18010 | 0.1 |
