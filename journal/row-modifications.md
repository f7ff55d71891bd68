# DELETE, UPDATE and MERGE

Before, removing 1,959 rows meant overwriting partitions of 10 million, and that overwrite failed with 40001 whenever a loader
appended to one of them.

## Execution

Scans gained two hidden columns, the file id and the row's index in it. All three statements become one query for the changed
rows. Its counts per file say which files to rewrite, and the rewrite must produce exactly the predicted number of rows or the statement fails.

| Option | Decision, by reasoning |
|---|---|
| Deletion vectors | Rejected: every scan, every cache key and every count from the metadata would pay for a rare statement. [Added later](deletion-vectors.md) |
| Evaluate the query once, and keep its rows on the coordinator | Required for `random()`, `LIMIT` and `RETURNING`, and used up to 250,000 rows, where it saves up to two evaluations of the source |
| Evaluate it again in each step | Used above that. The threshold is not tuned. It is applied with a `LIMIT`, so a wrong estimate cannot overflow the spool |
| No join: apply the condition to each row again | Used when the statement has no source and no subquery |

An ordinary write merges all rows of a partition, which would widen the bounds of files that were clustered by id. The rewrite passes
the file id to the writer as a further partition key instead, and stays on the worker that scanned the file.

## Conflicts

The commit removes the old files by id, and fails if one is gone. That alone loses no update and restores no deleted row. But it
lets compaction fail the statement, and a failed commit cannot be retried inside a transaction block, whose client has seen the row count.

| Option | Why not |
|---|---|
| Undo the compaction at the commit | Its source files may have lost their replicas since |
| Lock the table | Two open transactions on different partitions would wait for each other |
| Take a lock over after a timeout | A small update would fail a deletion that has run for an hour |
| **Lock the files in the catalog, and start again if one is gone** | Chosen. It costs two more catalog commits for a transaction's first such statement, and one for each later one |

A lock belongs to an open write, so everything that already closes writes releases it. The first benchmark ran without the restart and
failed with 40001: compaction had merged the loader's files between the search and the lock. A long search could lose that race forever, so
the fourth start locks the table first.

`ConcurrentModificationTest` and `ModificationFaultTest` hold the schedules: a waiter on a deleted row, each kind of removal under a
rewrite and the reverse, a deadlock, every way to end a transaction, a catalog restart under a lock, and a frozen holder that returns to commit.

## Compaction under REPEATABLE READ

Such a transaction cannot start again, so a compaction after its snapshot failed it with 40001, although no row had changed.

| Option | Assessment, by reasoning |
|---|---|
| Every snapshot locks its tables against compaction | A read would need the catalog, and one idle `pg_dump` would stop all compaction |
| Search the merged file | It may hold rows that the snapshot must not see, and a sorted merge keeps no row positions |
| Restore the source files under their old ids | Undo and conflict detection derive a file's commit version from its id, which would then occur twice |
| **Lock the merged file. At the commit, delete it and add a copy of its other sources** | Chosen |

The catalog already records the sources of each merge, and keeps them as long as the snapshot. The copy is an ordinary write
with three new replicas, so no format changes, and its row count is checked against the merged file's. It is made at the commit
because only then is it known which sources the transaction leaves alone. `ModificationFaultTest` covers two successive merges, a
sorted merge, a changed schema, savepoints, and a real conflict in the merged file.

## Comparison with PostgreSQL

21,000 random statements gave no difference: 10,500 against PostgreSQL 15, and 10,500 against 17 with its further `MERGE` clauses
(`-Dnyala.oracle.schemas=70 -Dnyala.oracle.queries=750`, and `-Dnyala.oracle.installations` for 17). About half of them changed rows.
An earlier run had shown two differences, which the generator now avoids:

- With `SET (a) = (SELECT ...)` in two `WHEN` clauses, PostgreSQL 15 and 17.10 store 0. A one-row table reproduces it.
- A `MERGE` with both kinds of `NOT MATCHED` is a full join, for which Nyala refuses a subquery on both sides in the condition.

## Speed

`bin/benchmark modify --dir D --cluster-argument=--heap=4g --cluster-argument=--set=query-threads=8`: 100 million rows of seven columns in
about 620 files, four workers on an otherwise idle 32-core AMD EPYC. A loader appends rows of the deleted customers, and compaction
runs every second. Neither side failed, and the final row count was exact. Three runs; the file counts leave out the loader's.

| Statement | Files replaced | Median | Range |
|---|---|---|---|
| Delete one customer | 7 to 8 | 0.45 s | 0.37 to 0.48 |
| | 27 to 29 | 0.52 s | 0.49 to 0.70 |
| | 100 to 113 | 1.46 s | 1.36 to 2.12 |
| | 309 to 326 | 3.73 s | 3.45 to 3.90 |
| | 623 to 650 | 7.58 s | 6.60 to 7.93 |
| Update one row by id | 1 | 0.17 s | 0.13 to 0.18 |
| Update 10 million rows | 62 to 64 | 1.64 s | 0.80 to 1.81 |
| Move 10,030 rows to another partition | 66 to 68 | 1.96 s | 1.07 to 2.14 |
| Merge 100,299 rows | 63 to 67 | 2.33 s | 1.57 to 2.53 |
| Delete 50 whole partitions | 316 to 338 | 0.12 s | 0.09 to 0.15 |

The search costs about 0.3 s, and each file 11 ms. The loader's inserts took about 0.2 s on average meanwhile. The rewrite was not profiled.

A second check with psycopg, on a shared machine, also ran 12 `REPEATABLE READ` transactions that paused for up to 6 s before a `DELETE`
and an `UPDATE`, on 100 million rows beside a loader and compaction. None failed, and the final row count was exact.
