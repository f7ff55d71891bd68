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
