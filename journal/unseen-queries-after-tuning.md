# Queries written after tuning

`6e1d1183` took 1.19 times DuckDB's time on queries that it had not been tuned on. The required figures for new queries are a
geometric mean of 0.7 and a worst ratio of 2.5, on one worker and on four. **`9b481f2a` meets both on one worker and misses both
on four.** The goals, 0.4 and 1.2, are missed. The queries and data differ from those behind the 1.19, so this measures no gain.

## Method

A model that did no tuning, and read neither the optimizer nor the benchmark suites, wrote a health-insurance schema and 42 queries.
None was changed or dropped after its first run. They cover star joins, self-joins, anti and full joins, distinct counts, windows,
percentiles, `ROLLUP`, set operations, correlated subqueries, text, JSON and lookups. The largest result has 16,279 rows.
The generator and the queries are not in the repository.

| Table | Rows | Files | Size |
|---|---|---|---|
| `claim_lines` | 30,000,000 | 12 | 829 MiB |
| `members` | 2,000,000 | 1 | 53 MiB |
| `appeals` | 1,631,710 | 1 | 45 MiB |
| `providers`; `procedures` | 150,000; 9,000 | 1 each | 2 MiB |

Foreign keys are approximately Zipf-distributed: one provider has 7.9% of the lines and one procedure 9.4%. The median member with claims has 6
lines, and the largest 11,661. Lines are roughly in date order. DuckDB 1.5.1 wrote the files with its defaults.

- Both engines ran on the same 8 cores of a 32-core Xeon virtual machine, with the files in the page cache.
- Nyala used `IMPORT FILES`, `query_cache = off` and unprepared statements through psycopg. One worker had an 8 GiB heap; four had 2 GiB and two query threads each.
- DuckDB read the files through views, in the client's process, with 8 threads, 4 GiB, `parquet_metadata_cache` on and `max_temp_directory_size` at 2 GB.
- A series starts a new cluster and makes two warm-up passes and three timed passes. The engines alternate on each query, and
  swap order on each pass. A query's time is its median, including the fetch. Processor time covers all nodes and the client.
- The machine was shared. The last two rows below give the interference in the timed passes.

## Results

Ratios are Nyala's time over DuckDB's. Every series of this commit is shown.

| | 1 worker | 1 worker, repeated | 4 workers | 4 workers, repeated |
|---|---|---|---|---|
| **Geometric mean, elapsed** | **0.64** | **0.63** | **0.80** | **0.83** |
| Its range over the timed passes | 0.62 to 0.65 | 0.62 to 0.64 | 0.79 to 0.81 | 0.81 to 0.83 |
| In the first and second warm-up pass | 0.93, 0.72 | 0.97, 0.68 | 1.29, 0.88 | 1.28, 0.95 |
| Geometric mean, processor time | 0.59 | 0.59 | 0.67 | 0.68 |
| **Worst ratio** | **1.38** | **1.93** | **3.23** | **3.35** |
| Best ratio | 0.23 | 0.18 | 0.26 | 0.32 |
| Total elapsed seconds, Nyala / DuckDB | 10.2 / 16.8 | 10.6 / 17.4 | 13.2 / 17.3 | 14.2 / 17.8 |
| Total processor seconds | 67 / 117 | 69 / 121 | 79 / 123 | 83 / 127 |
| Queries with a ratio up to 0.4 | 7 | 6 | 5 | 3 |
| 0.4 to 0.7 | 15 | 18 | 12 | 13 |
| 0.7 to 1 | 14 | 13 | 11 | 13 |
| 1 to 1.2 | 4 | 3 | 8 | 6 |
| 1.2 to 2.5 | 2 | 2 | 4 | 5 |
| Over 2.5 | 0 | 0 | 2 | 2 |
| Load average of the machine | 84 to 98 | 69 to 87 | 81 to 90 | 84 to 91 |
| Cores of the 8 that other processes used | 0.7 to 1.6 | 0.1 to 1.6 | 0.4 to 0.9 | 0.0 to 1.3 |

**No query was refused or failed, and all 840 results equal DuckDB's.** Rows were compared in order: exactly, or within a relative
1e-9 where either engine returns a floating-point number.

## The worst queries

The first five are the worst on four workers in both series. The sixth is the second worst on one worker.
Causes are inferred from `EXPLAIN ANALYZE`; no fix was tried.

| Query | SQL shape | 4 workers | Milliseconds in the first such series, Nyala / DuckDB | 1 worker, first series |
|---|---|---|---|---|
| 1 | A month of emergency lines with `NOT EXISTS` a line of the same member, of two procedures, in the next 14 days | 3.23, 3.35 | 640 / 198 | 1.07 |
| 2 | Three paths of `details::json` in `appeals`, as filter, grouping key and argument of `avg` | 2.97, 2.90 | 984 / 332 | 0.95 |
| 3 | `count(*)` and `count(DISTINCT employer_id)` of `members` by `split_part(email, '@', 2)` | 2.14, 1.88 | 294 / 137 | 0.89 |
| 4 | Six months joined to `members`; `avg(paid_amount)` by `sex` and `floor((extract(year FROM a) - extract(year FROM b)) / 10.0) * 10` | 1.98, 1.80 | 572 / 289 | 1.38 |
| 5 | A month's self-join on `claim_id` with `a.procedure_code < b.procedure_code`; the 30 most frequent pairs | 1.74, 1.66 | 308 / 177 | 1.12 |
| 6 | All lines joined to their procedure's `avg` and `stddev_samp`, with `billed_amount > mean + 4 * sd` | 1.30, 1.39 | 655 / 504 | 1.36 |

1. **Three plan revisions.** The final plan takes 160 to 175 ms and 0.9 processor seconds, which is less than DuckDB. The same
   statements take 610 to 650 ms and 4.0 processor seconds when measured from outside, so the stopped attempts cost about three quarters.
   `Execution Time` and `CPU Time` omit them. One worker revises the plan once. Four other queries have one revision each.
2. **One worker scans a table of one file,** with 2 of the 8 threads, although the file has several row groups and three replicas.
   Processor time also rises from 1.9 to 5.3 s, while the plan's operators account for 1.6 s. In a separate run, two
   other workers were busy during the query, so backup scans probably repeat a scan that is slow only because of its expressions.
3. **The same single-file scan:** two instances take 260 of 280 ms. Processor time equals DuckDB's.
4. **Unconstrained `numeric`.** The key expression costs about 90 ns a row, and the aggregation into 20 groups 85 to 130 ns. DuckDB divides in
   `double precision`. Four workers also shuffle 8.5 million rows. On one worker the query took 2.2 processor seconds in one series and
   3.5 in the other, where it had the worst ratio, 1.93. The cause of that difference is unknown.
5. **The month is in two files,** so the join and the aggregation run on two of the four workers. Processor time is 0.8 of DuckDB's.
6. **Unconstrained `numeric` again.** The join costs about 70 ns for each of 30 million rows. `mean + 4 * sd` stays in its condition, although
   it depends only on the 9,000 build rows.

Queries 2, 3 and 5 depend on the file layout and on having two threads per worker. Smaller files were not measured.
