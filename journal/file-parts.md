# Dividing a file among its replicas

**Problem.** One worker scanned a whole file. With four workers, a table of one file used a quarter of the threads, although it has three replicas.
That explained three of the five [worst new queries](unseen-queries-after-tuning.md).

| Option | Verdict |
|---|---|
| Rewrite imported files as smaller ones | Rejected: an import links or copies files unchanged |
| Shuffle the rows after the scan | Not built: decoding and filters would stay on one worker |
| Row group numbers in the plan | Rejected: the metadata has no footers |
| **A range of rows, whose worker scans the row groups that start in it** | Chosen. Threads already divide a file by that rule |

Plans, caches and admission still list whole files. `QueryRequest.listScheduledFiles` creates the parts, about 12 per worker, in multiples of 131,072 rows.

| Relies on whole files | Treatment |
|---|---|
| Groupings and join receivers by file bounds; all scans of a write | The fragmenter withdraws the division |
| Cached aggregate states | Such a scan is not divided, so with `query_cache` on, the gain is lost for the aggregates that the cache admits. `CacheKeyBuilder` refuses a part |
| Rollup entries, external files, scans below a security barrier, a `LIMIT` | Never divided |
| The check of backup scans, `FileTally` | Includes the first row |
| The division of a very large row group, which depended on the worker's other files | Parts of a file always use the smallest size, so all workers agree |

`DividedFileOracleTest` compares with DuckDB, `DividedFileFaultTest` covers later attempts and backup scans, and `FileDivisionTest` the older feature level.

## What each step gained

Model-written queries on an insurance schema, which were used for tuning. All runs are single series on a heavily loaded machine, and every answer equalled DuckDB's.
A figure is Nyala's elapsed time over DuckDB's, with four workers.

| Step | Queries | Without | With |
|---|---|--:|--:|
| Parts; eight cores, alternating | Geometric mean of 40 | 0.80 | 0.72 |
| | `LIKE`, JSON paths and a grouping by text, each over one file | 2.53, 1.29, 1.77 | 1.25, 0.78, 0.95 |
| The scheduler spreads parts evenly from the first if the expressions are slow; four cores, consecutive | Geometric mean of 8 over one file | 1.53 | 1.40 |
| No grouping or routing by file bounds if parts triple the workers; four cores, alternating with `divide_files` off | A correlated average over one file | 1.69 | 1.04 |
| | A distinct count over two weeks of one file | 1.95 | 1.82 |

**Two mistakes.** The cost model first counted one node for one file, and so broadcast 2 million rows to three: processor time doubled. It now counts up to three nodes per file.
Giving up a routed self-join of two files for twice the workers went from 1.64 to 1.85, so the threshold is three.

**What bounds it.** A file has three replicas, so a table of one file leaves a fourth worker idle. Parts are assigned before they are read.
