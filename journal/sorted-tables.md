# SORT BY

## The problem

Page statistics prune only if equal values are close together. For a column that does not grow with time, a range of 1% of
the values read 318 of a table's 355 MB.

## Options

| Option | Why not |
|---|---|
| Sort each buffer of `TableWriter` | Sorts only a row group, or less under memory pressure, so a lookup still reads a page of each |
| An external merge of Parquet runs in the storage module | A second sort, merge and memory budget beside those of the query engine |
| A `Sort` node in the plan | A sort is gathered onto one worker, which would then write everything |

Chosen: `TableWrite` compiles to the engine's sort on each worker, by partition and then by the sort key. It spills and is
charged like any query. The writer then only has to keep the order: the row groups of a partition are encoded one after
another. Compaction runs the same plan node as a local query.

A file attribute holds a hash of the order in which the file was written, from which compaction finds the files to rewrite. The hash
covers the declared column ids, dropped ones included; otherwise dropping the last key column would rewrite the table.

## Figures

Bytes read by `EXPLAIN ANALYZE`, 8 million rows in two partitions on three workers, with a million distinct customers:

| Filter | Unsorted, with Bloom filters | `SORT BY (customer)` |
|---|---|---|
| One customer | 26.3 MB | 3.7 MB |
| 1% of the customers | 317.7 MB | 5.6 MB |

Writing 9.6 million MD5 strings on six workers of an idle 32-core machine takes 1.8 s unsorted and 2.5 s sorted (medians of six).

Each worker writes its own files, so the lookup still opened six of ten. A range shuffle before the write, and merging
large sorted files of different writes, would bring that to one per partition. Neither is built.
