# A second set of queries written after tuning

After [file parts](file-parts.md) and [numerics in longs](unboxed-numerics.md#later-batches-of-one-scale), `5a33d415` ran 32 new queries. Nothing was tuned on them.
**The worst ratio, 2.5 required, is met. The geometric mean, 0.7 required, is met on one worker and missed on four.**
The queries differ from [the previous 42](unseen-queries-after-tuning.md), so the figures measure no gain.

## Method

A model that did no tuning wrote the queries and a skewed schema of music streaming: 20 million plays in ten files, and six tables of one file each. Neither is in the repository.
The method is that of the previous set: eight cores, DuckDB 1.5.1 on the same files, `query_cache = off`, a new cluster per series, two warm-up passes and the median of three.
The machine was shared, and a full test suite ran on it during the first three series. Every series is shown, in order. Every answer equalled DuckDB's.

| Nyala / DuckDB | 4 workers | 1 worker | 4 workers | 4 workers |
|---|--:|--:|--:|--:|
| **Geometric mean, elapsed** | **0.83** | **0.65** | 0.68 | **0.84** |
| Geometric mean, processor time | 0.73 | 0.58 | 0.73 | 0.74 |
| **Worst, elapsed** | 2.11 | 1.63 | 1.58 | 1.72 |
| Load average at the end | 60 | 80 | 76 | 47 |

The 0.68 does not count as met: the processor ratio did not change, and on the worst queries DuckDB took about twice as long as in the last series.

## What remains

Four workers use a quarter more processor time than one. Three of the worst queries were read in `EXPLAIN ANALYZE`:

| Shape | Largest cost |
|---|---|
| A value above 1.5 times its group's average, over 118,000 groups | Each of three workers builds the join table, and compares unconstrained numerics: 150 ns per probe row |
| `EXISTS` with a date range on the same table | The join builds on 2.8 million rows for 180,000 probe rows |
| A distinct count of text by its first word | 1.2 million of 1.7 million texts pass the partial aggregate, and are hashed again |

Among the tuning queries, these stayed above 1.4 with four workers, and were not changed: a percentile for each of 9,000 groups, whose lists miss the cache;
`unnest(string_to_array(...))`; averages of numeric quotients; and a self-join on text. The grouping by a Zipf key was neither changed nor measured again: 58 ns a row, against 45 required.

## Writes and large results

Five million numeric rows, and 3.3 million rows with two nearly unique texts, one of them quoted JSON. This is other data than [before](unseen-queries.md#results-and-loads), with the same cores and peer.
Each range is the last three of five or seven alternating runs, at load averages of 12 to 39. Nyala's writes include dropping the previous table.

| Nyala / DuckDB | One worker | Four workers, three replicas | Required |
|---|--:|--:|--:|
| `CREATE TABLE AS`, numbers, elapsed | 1.19-1.22 | 1.08-1.68 | 1.3 |
| The same, text | 1.25-2.48 | 1.63-2.01 | 1.3 |
| CSV `COPY`, numbers, the workers' processor time | 1.44-1.83 | 1.81-2.05 | 1.5 |
| The same, text | 1.50-1.63 | 1.51-1.90 | 1.5 |
| The numeric rows through libpq, elapsed | 7.9-9.6 | 9.2-11.2 | 4 |
| The same as `COPY TO (FORMAT parquet)`, read into Arrow by pyarrow | 4.2-4.5 | 5.1-5.8 | |

**Only `CREATE TABLE AS` of numbers on one worker meets its figure in every run.** On the earlier data all its cases did; the earlier build was not run on this data.
A series at a load average of 160 gave 0.70 to 2.32 for `CREATE TABLE AS` and 1.20 to 2.04 for CSV.

- **CSV.** The search for line ends now counts quotes by words, and quoted fields are copied by words. Their share of the Java samples fell from 28 to 16%, but the ratio's change was within the noise.
  Encoding now takes 25% and statistics 15%. Both search the least and greatest text, which is slow if all values share eight bytes.
- **Results.** libpq alone needs 0.9 to 1.1 s, and DuckDB 0.12 s in all, so no server can reach 4 with `DataRow` messages.
  **A wrong first measurement** gave 2.3 to 4.9: DuckDB's `execute` streams on one core, and only `sql` uses all eight.
