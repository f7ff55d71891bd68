# Earlier reproductions, earlier releases, and the file calls

A model tester that had written none of the code made these checks before release 0.5. Each ran once, on four cores of a shared 32-core machine at load averages of 30 to 130.

## The reproductions of earlier testers

They are not in the repository. Most ran at `1393e3da`, four at a time.

| Scripts | Pass | Notes |
|---|---|---|
| The bugs of `6b86ebf8` | 116 of 119 | The same three as on `6e1d1183` do not |
| The recovery cases of `dbed90a` | 10 of 11 | The other passes with two more settings |
| Its cases of values, formats and logins | 29 of 29 | |
| The findings on `6e1d1183` | 35 of 35 | Two of them at their second run. Those two and the five that measure speed ran alone, at `deebf9e3` |
| The bugs of answers, commits and loads, again at `19565e09` | 46 of 46 | |
| Further variants, at `deebf9e3` | 15 of 15 | Variants that only set a duration or a processor count were not run |

| Script | Why it did not pass |
|---|---|
| `known_l1_powered_off_witnesses_hide_write.py` | Its set-up stops at the [intended refusal](bugs/catalog-3-override-hides-write.md) of the override |
| `restored_copy_takes_replicas_of_source_cluster.py` | Its set-up needs a second cluster that serves through the first one's health service, which is [refused](bugs/operations-1-restored-copy-shares-id.md) |
| `alter_pushes_whole_table_to_subscribers.py` | `SORT BY` sends 215,553 B against 124,010 B for the load, which is [accepted](bugs/runtime-8-alter-sends-data-per-file.md). Its other variants pass |
| `backup_outlived_by_compaction.py` | Its set-up waits for exactly three Parquet files, and the system logs now have files too. It passes with `query-history-days` and `audit-log-days` at 0 |
| `replica_choice_rereads_files.py`, first run | Beside three other scripts on its cores, the workers read the columns 1.34 times, and 1.2 are allowed. A loaded worker probably lost its files to other replicas |
| `iceberg_data_path_loads_deleted_rows.py`, first run | pyiceberg was not installed |

The 11 memory cases only print outcomes. They ran at `c8d77460` and `19565e09` on four heaps of 1 GiB, and no worker was replaced or logged an `OutOfMemoryError` in the first of those clusters.
Three joins of `table_growth.py` failed because the second cluster lacked their table, and no other statement did. `gc_pause.py` ran without its heap of 9 GiB, and `medium_file_reads.py` without its restart.
Their answers were not compared with a reference. The as-of join took 0.6 s. The dbt project and the `measure_*` and `compare_*` scripts were not run.

## Earlier releases

All 47 cases of `ReleasedDataTest` passed at `deebf9e3`, with the archives of `115086e`, `dbed90a`, `6b86ebf8` and `6e1d1183`, and with two new ones of `b926d8f4`.
No archive had the objects of feature level 6, so the one with keys, deletion vectors, indexes, rollups, policies and resource groups is now in the repository.
`b926d8f4` has the same feature level but cannot decode [file parts](file-parts.md), so an upgrade from it needs a full stop.

A cluster of `6e1d1183` with four workers and three catalog replicas was upgraded node by node. One client per worker inserted and deleted batches and moved amounts between accounts.
Each read had to have every acknowledged batch whole, no deleted one, and a constant total. Between those, each client ran the 32 queries below on a sample of their data, against DuckDB's answers.

| Order | New commit | Inserts, deletes, updates | Checked reads, queries | Wrong or lost | Errors on running workers |
|---|---|---|---|---|---|
| Workers first | `1393e3da` | 706, 235, 118 | 704, 704 | 0 | 0 |
| Health service and catalog first | `c8d77460` | 632, 208, 104 | 628, 628 | 0 | 0 |

The client of the restarting worker got errors, including refused connections, which were counted as expected until 2 s after its return. In both runs the old release made a backup under load, and a new cluster of two workers
restored it with the same answers.

## New queries

32 analyst queries over a skewed schema of music streaming, with 20 million plays, were written without reading the optimizer. All answers equal DuckDB 1.5.1's, on one worker and on four at `1393e3da`,
and on four at `19565e09`. Those runs were cold and shared their cores, so their times say nothing.

## The JDK's file calls and Parquet

The code since `6e1d1183` was compared with JDK 25's `FileLock`, `UnixPath`, `UnixFileSystem.move`, `readAttributesIfExists`, `FileTreeWalker` and `transferTo`, and with `Encodings.md` and `PageIndex.md` of
parquet-format. For the system calls in `LinuxFiles`, Bloom filters and field ids no source was opened.

| Read | Finding |
|---|---|
| Listings of imports and of shared directories | **Fixed:** [a name that is not UTF-8](bugs/lake-630-undecodable-file-names.md) silently lost its file's rows |
| The locks of storage directories | **Fixed:** [closing a second channel](bugs/storage-631-second-path-releases-lock.md) released the lock |
| Nonblocking and queued reads, the external cache, derived files, log spools, metadata storage, staging of `MOVE`, Iceberg's commit | None |
| The version of a file in a shared directory | Not changed: it is the size and the change time, so it misses a rewrite of equal size within one clock tick of the previous write. An import reads a file again if it changed in the last 2 s |
| Hybrid, delta and dictionary decoders, filters on packed ids, page seeks, Bloom filters, field ids, exported footers | None |

pyarrow 25 also wrote 120 files with random encodings, codecs, page versions, page and dictionary sizes, page indexes, runs and NULL fractions. Each was queried as an external table, as an import
and as a copy, before and after a `DELETE`. **All 8,640 filtered queries equal DuckDB's answers** over the Arrow table. Half of them ran on four workers with file parts, and included joins and groupings.

The later changes of scans, plans, numerics and CSV parsing, up to `5432dca2`, were read for wrong results. None was found.

## `LongScanOracleTest` with four threads

`0d9d8e14` pinned `query-threads` to 4, and changed no query or assertion. **The test is as strict as before.** It requires bitmaps of distinct keys, which 32 threads on its heap never use,
so on a large machine it could not pass. With 32 threads and that assertion inverted, all three cases pass too, so the pin hides no wrong answer.
