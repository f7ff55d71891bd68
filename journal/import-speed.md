# The speed of IMPORT FILES

## Problem

An import ran at about 56 MB/s per core, and read all files of a tree three or four times in turn, which no page cache absorbs for a large tree.

## Large files

Six files of 2 million rows and 11 columns, on one worker with four cores: 147 MB each from pyarrow with Snappy, or 85 MB from DuckDB with Zstandard.
The figures are MB/s per core, from the worker's processor time in the second and third round. The load average was 34 to 46, so sibling threads were busy.

| | Snappy, copy | Snappy, `MOVE` | Zstandard, copy | Zstandard, `MOVE` |
|---|---|---|---|---|
| Before | 53 to 67 | 52 to 69 | 37 to 45 | 37 to 45 |
| Faster inspection | 135 to 147 | 162 to 182 | 100 to 110 | 111 to 118 |
| And one pass | 146 to 162 | 172 to 178 | 103 to 123 | 123 |

**Inspection.** Each value was compared with four bounds through lambdas, and twice more for the statistics. Now `Extremes` finds a vector's least and greatest value, strings by their
first eight bytes, and a small dictionary is reduced to its used entries. `DistinctCounter` passes only the values that raise a bucket to the sketch, which stays identical.

**One pass.** A listing may defer its checksums. The holder then hashes the source while it copies it, or after it has linked it, and inspects it from the page cache. The
coordinator compares the workers' contents afterwards. Each worker says whether it has deferred them, so no feature level is needed. `NEW FILES`, `RECORD_ONLY` and `KEEP_HARD_LINKS` need the checksums first.
A source is read again, for a copy or before a move takes it, only if its change time has moved or was under 2 s old. Workers that have a file but do not hold it still read it,
since two files of one name and size might differ.

**The aim of 200 MB/s was not met on these files.** Of the remaining time, decompression has 32%, SHA-256 and CRCs about 10%, the kernel 10%, the sketch's hash 9% and the hash of strings 7%. Load labels depend on the last,
and stored sketches on the one before. One thread still inspects a whole file.

**Dictionaries and the sketch.** A dictionary entry is now validated, hashed and tested once per chunk instead of once per batch, and the sketch's hash runs in loops that the compiler can vectorize.
The two were measured only together, with `bin/benchmark import --files 6`, whose files are from DuckDB. The first round, which compiles code, is omitted.

| | Snappy, copy | Snappy, `MOVE` | Zstandard, copy | Zstandard, `MOVE` |
|---|---|---|---|---|
| Before, on an idle machine | 122 to 136 | 131 to 166 | 90 to 110 | 98 to 119 |
| Before, on four shared cores with a profiler | 104 to 106 | 121 to 130 | 78 to 84 | 82 to 86 |
| After, likewise | 135 to 177 | 164 to 180 | | |

Zstandard's decompression alone takes about a third of the time of its files.

## Many small tables

Eight workers on four cores and a tmpfs, with C1 code, at a load average of 63, before the changes below:

| | Workers' processor time |
|---|---|
| 600 tables of 5 files | 13 ms per table and worker |
| 16 tables of 2,000 files | 0.8 ms per replica |

Loading `dense` in five minutes on 32 cores allows about 3 ms per table and worker, with nothing for the replicas. The profile of the first row is flat: applying deltas 6%, looking for table formats 6%, staging directories 4%,
and the rest mostly requests, thread switches and interpreted code. So fsyncs and directories are not the limit. It needs a statement that imports many tables with one request per worker and one commit, which was not built.

Three small changes were not measured: a listing omits the names of all workers if the coordinator knows the same, ancestors are searched once if the path has no symbolic link, and 2,048 inspections
of hard links are kept instead of 256. `readAttributesIfExists` would save the exceptions of absent paths, 1.5%, but throws for `ENOTDIR`.

## Crashes of a move

A worker on its own ext4 image was stopped at each creating, writing, syncing, renaming and deleting call of a `MOVE` of two files and of its cleanup, by a kill or a power loss, with a commit or a rollback.
In all 96 cases either the rows were in the table and the sources gone, or the sources were back unchanged and could be imported.

## Thousands of tables

250 workers took 398 and 522 s to import 12,000 tables. 67% of their time went into listing the import directory itself, which each import did on each worker to find other clusters' staged sources, and again
for commit markers if the worker lacked the tree. `HiddenEntries` now keeps those entries until the directory's change time differs. The commits were not the cost, so tables still commit one by one.

Eight workers on four shared cores, tables of four partitions, one run each:

| | Trees in the import directory | Tables/s | Workers' processor time per table, ms |
|---|--:|--:|--:|
| Before | 3,000 | 45 | 74 |
| After | 12,000 | 58 | 55 |

The remaining profile is flat. Per table and worker: five fsyncs for the staging directory, and its listing. Per file: an fsync and a hash, the link, and six lookups of table formats for its directory.
With twice the data of the 522 s, the fleet then took 408 s, of which the last 8,600 tables took 125 s.

## On an idle machine

`bin/benchmark import` on four cores of an idle AMD EPYC, at `aa4a8a75`, in MB/s per core. There were three runs; the first round of each cell is in parentheses.

| Files | Copy | `MOVE` |
|---|---|---|
| 1.9 GB of uncompressed numbers (`--numbers --compression uncompressed --files 1 --rows 60000000`) | 350 to 408 (275 to 301) | 430 to 465 (366 to 424) |
| 11 mixed columns, Snappy (`--files 6 --rounds 4`) | 177 to 201 (105 to 124) | 195 to 233 (188 to 221) |
| The same, Zstandard | 139 to 165 (125 to 139) | 154 to 185 (154 to 165) |

The original 56 MB/s was a `MOVE` of a file like the first, so the aim of 200 is met for it. It is marginal for Snappy, and missed for Zstandard, where a file's byte holds more values.
A busy Xeon gave 120 to 150 for Snappy. Its profile of a copy: decompression 32%, the kernel 15%, SHA-256 12%, the sketch 6%, the hash of strings 5%.

| Tried | Result |
|---|---|
| Reusing the vectors' arrays | Kept. Their allocation was 1.6% of the profile, which is below the noise of a timing |
| Skipping hashes below the sketch's least bucket | 2.5 to 2.9 ns per value against 3.0, and no change in the profile. Dropped |
| The sketch's hash in one loop | 4.5 ns. Dropped |
| The native Snappy library | 3.7 against 4.2 ms for MD5 strings, but 3.6 against 3.0 for tracking numbers and slower for all numbers. Dropped |

## One worker of the fleet

A cluster of one worker on four shared cores imported the files that worker 0 of 250 holds, with 64 sessions. It is also the coordinator and inspects every file, where a worker of the fleet inspects a third.

| Files | Seconds | Processor seconds | Profile |
|---|--:|--:|---|
| The three large tables, 2.2 GB | 12 | 29 | Inspection 57%, JIT 22%, hashing 10% |
| 6,827 cold tables with 23,000 files, at scale 10, without an AOT cache | 74 to 90 | 137 to 165 | JIT 22%, tasks per file 16%, sessions 14%, staging 11%, waking threads 7%, applying deltas 4% |

So the fleet's four minutes are the cold tables, and no single cost. In a wall-clock profile the staging directory's fsyncs held the carriers of the virtual threads for about half of the time. **Platform threads for the
requests gained nothing:** 77 and 87 s against 74 and 90, alternately, at a load of 43 to 53. They were dropped, but may matter on disks with a slow fsync. Halving still needs a statement that imports many tables with one request per worker and one commit.
