# The market suite, and the operators that it exposed

**Problem.** The 49 queries on which `6e1d1183` took up to 46 times DuckDB's time were not kept. The market suite replaces them with 51 model-written queries of the same
kinds: skewed keys, misleading filters, windows, sorts and large results. The changes below were tuned on it, so it is no holdout, and its figures do not continue the earlier ones.

**Method.** 24 million fact rows in Snappy files that DuckDB wrote. Both engines and the client shared four cores of a 32-core virtual machine. A script outside the repository
ran the suite's SQL through psycopg and DuckDB 1.5.1, with `query_cache = off`, and took the least of two runs after one warm-up. Processor time excludes the JIT compiler.
Load averages reached 128, so elapsed times are indicative only. The answers equal DuckDB's; the two `result_` queries were not compared.

| Nyala / DuckDB | Processor time, geometric mean | Worst | Elapsed, geometric mean | Worst |
|---|--:|--:|--:|--:|
| `c0823c96`, one worker | 0.70 | 25.2 | 0.77 | 24.2 |
| After, one worker | 0.53 | 1.75 | 0.60 | 1.92 |
| After, four workers on the same cores, against DuckDB's times from the run above | 0.64 | 1.57 | 0.73 | 1.84 |

The difference includes unrelated changes between the two builds. The worst query on one worker, `correlated_filters`, is a regression from 0.93: it pays for two
[stopped attempts](adaptive-joins.md).

The repository's command compares with DuckDB 2.0, which is faster on many of these joins. One run at `3d3468b3`, on the same loaded machine, gave 0.69 of its elapsed time
as a geometric mean, and 1.78 at worst, for `result_numbers`. All answers matched.

```sh
taskset -c 12-15 bin/benchmark synthetic --suite market --workers 1 --warm-up-passes 1 --passes 1
```

| Change | Query | Processor ms before | After |
|---|---|--:|--:|
| Plan revision | `frequent_value_five_tables` | 33,807 | 596 |
| | `frequent_value_nine_tables` | 34,572 | 843 |
| A bitmap before the join table, and a probe without branches | `star_region_month` | 1,581 | 1,149 |
| | `anti_join` | 1,073 | 786 |
| | `join_two_keys` | 1,532 | 1,037 |
| [Final aggregation tables sized in advance](aggregation-tables.md) | `group_two_keys` | 2,609 | 1,749 |
| | `group_six_keys` | 7,094 | 5,117 |
| A rank filter per bucket, before the window's sort | `latest_per_number` | 5,360 | 2,206 |
| | `latest_per_text_key` | 3,316 | 2,080 |
| A parallel split and gather in the sort | `sort_numbers` | 5,194 | 5,353 |
| | `sort_text` | 1,978 | 1,676 |

`sort_numbers` gains only in elapsed time: 3,381 to 2,408 ms. Other windows did not change beyond the noise. `group_zipf` went from 88 to 68 ns per row including its scan,
but an earlier comparison showed no change.

## Scans and writes

- **Snappy has a loop for ascending integers,** whose pages alternate a short literal with a copy at offset 8. In isolation, ids went from 5.6 to 1.5 ns per value, and
  timestamps from 5.4 to 2.2. Three general variants, which fused tags or removed branches, were no faster than the original.
- **Prefetching the input of delta pages** gained nothing and was removed.
- **CSV is parsed eight bytes at a time.** With one worker and one replica, `COPY` of two tables went from 1.64 and 1.35 times DuckDB's processor time to 1.49 and 1.20.
- **`CREATE TABLE AS`** went from 1.52 and 1.18 to 1.12 and 0.76, mostly through a separate change to column statistics.

## ClickHouse

Debian's package is version 18.16, so `--clickhouse` loads the library of the npm package `chdb` into the benchmark's process. It translates percentiles, JSON paths and `lag`, and defines two text functions.
All 51 of its answers equal DuckDB's. In one pass after one warm-up, the geometric means were 227 ms for Nyala, 380 for ClickHouse 26.7 and 312 for DuckDB 2.0. That ran on four cores at load averages near 200, so it is indicative only.
Two runs at the default size on eight idle cores were stopped by a timeout of 200 s.

```sh
taskset -c 8-11 bin/benchmark synthetic --suite market --shape rows=6000000 --workers 1 --clickhouse --warm-up-passes 1 --passes 1
```
