# Three batches of new queries

**Problem.** Nyala took about half of DuckDB's processor time on [the suite that it was tuned on](market-suite.md), which says little about other queries.

**Method.** Three batches of model-written analyst queries ran on a new skewed schema of ride data, with 46 million rows in all. Neither is in the repository. Each batch was first timed
untuned, and then its worst mechanisms were fixed. DuckDB 2.0 wrote the Snappy files. A time is the least of two or three consecutive runs through JDBC, with the query cache off. Every answer equalled DuckDB's.
One query of the third batch was dropped, because DuckDB exceeded 40 s.

| Nyala / DuckDB, elapsed (processor) | Batch 1, 46 queries | Batch 2, 42 | Batch 3, 41 |
|---|--:|--:|--:|
| **Before tuning on it,** one worker, four shared cores | 0.96 (0.94) | 0.75 (0.68) | 0.83 (0.73) |
| Its worst query | 33.5 | 3.1 | 4.9 |
| After, one worker, eight cores | 0.56 (0.52) | 0.62 (0.53) | 0.63 (0.52) |
| Its worst query | 4.7 | 1.9 | At most 1.9 |
| After, four workers on eight cores | 0.84 (0.65) | 0.91 (0.64) | 0.93 (0.60) |
| Its worst query | 7.6 | 4.1 | 3.5 |

The later rows are single runs on freshly started workers without an AOT cache, four configurations at a time on an otherwise idle 32-core machine. Processor time excludes the JIT compiler, and elapsed time does not,
which weighs more with four JVMs. Of 129 queries, 2 exceeded 2.5 with one worker and 10 with four.

## What each change gained

Processor ms of one worker on four shared cores. Each pair differs in several changes, of which the named one concerns that query.

| Change | Query | DuckDB | Before | After |
|---|---|--:|--:|--:|
| [Unboxed numerics](unboxed-numerics.md), [range and OR joins](range-joins.md) | See there | | | |
| `join_window_totals` | `avg(x) OVER ()` and `max(x) OVER (PARTITION BY` five values`)` | 3,530 | 9,990 | 890 |
| A cache of `LIKE` patterns | A join on `LIKE` with five words | 2,960 | 6,880 | 3,020 |
| A dictionary is evaluated whole only if the previous one had enough rows | JSON members of a tenth of the rows | 1,330 | 3,160 | 1,400 |
| Time buckets are estimated from the column's range, so the CTE is shared | A monthly aggregate joined to itself | 1,460 | 1,270 | 700 |
| Samples before any large join | A status with 82% of the rows, estimated at 25% | 4,010 | 4,290 | 2,530 |
| `CASE` gathers the results of its condition's operands | `nullif` of a long formula | 3,290 | 5,190 | 3,550 |
| Calendar functions run once per day or hour of a batch | Distinct sessions per week | 1,070 | 1,050 | 780 |
| Row functions of fixed-size values skip their per-row checks | `at + n * interval '1 second'` | 1,180 | 1,330 | 1,000 |
| Windows number their text partitions | `lead` per session | 7,620 | 5,310 | 4,420 |

**No clear gain.** Numbered partitions did not change two other windows. Counting `mode` in a hash table left its query at 3.7 times DuckDB's elapsed time: the profile still shows a sort of its huge groups.
Comparing the first seven bytes of strings as one number changed nothing beyond the noise.

**Still slow.** Divisions by a quotient, and logarithms of numerics; several ordered-set aggregates over groups of millions of rows; `stddev` of numerics over millions of groups; and a self-join on a key and a second
column, which is overestimated and then aggregates a large table too early. Three more queries exceeded 2.4 only with four workers, and were not profiled there.

## Results and loads

These are the last three of five alternating runs on eight cores of the same idle machine, against DuckDB 1.5.1 in the client's process. It writes one Parquet file, and returns Arrow. Four workers write three replicas.
The numeric table has 5 million rows, and the text table 3 million.

| Nyala / DuckDB | One worker | Four workers |
|---|--:|--:|
| `CREATE TABLE AS`, numbers, elapsed | 0.36-0.67 | 0.85-1.16 |
| The same, text | 0.50-0.99 | 0.68-1.18 |
| CSV `COPY`, numbers, the workers' processor time | 1.10-1.37 | 1.36-1.45 |
| The same, text with quoted JSON | 1.17-1.23 | 1.57-1.92 |
| A result of 5 million numeric rows through libpq, elapsed | 8.7-13.9 | 10.1-12.3 |
| A result of 2 million text rows | 3.3-5.4 | 3.4-5.4 |

The numeric result is bound by its client: libpq used 1.47 processor seconds of 1.61 elapsed, and 1.88 of 2.10. DuckDB took 0.15 s on all cores. Against its streaming interface, which used one core, the ratio was 2.8 to 3.1
on four shared cores. A lower ratio needs a columnar protocol.
