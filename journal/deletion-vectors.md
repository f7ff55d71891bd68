# Deletion vectors

## Problem

A `MERGE` of 1,000 scattered rows rewrote every file of a 375 MB table, three times over. At a parcel carrier most incoming records are
such updates. [row-modifications.md](row-modifications.md) had rejected vectors because it took these statements to be rare.

## Design

`Change.DeleteRows` replaces a manifest entry with one that has a new id, the old content and a cumulative bitmap. A file id therefore
still names immutable rows, and its write id still dates them, so caches, undo, locks and conflict detection did not change. The catalog
resolves the change into the existing removal and append, and takes the replica set and the bounds from the entry that is current then.

Only the chosen options were built.

| Decision | Chosen | Rejected |
|---|---|---|
| Where a bitmap is | The bitmaps of one statement share files of about 256 KiB, with their own replica sets | A file per bitmap: 174 synced copies for that `MERGE` instead of 3. In the manifest: every worker would receive every bitmap |
| Who builds it | The coordinator, from the spooled rows, or from queries of up to 8 million row indexes | The scanning workers: a new plan node and a file per worker, which pays only where a rewrite is about as cheap |
| Reading | The whole vector file is fetched and verified by its one checksum. Decoded bitmaps are cached | Ranges need a checksum per bitmap and a second download path |
| Freeing shared files | At a purge, a holder looks for other references in the manifests that have vectors | A flag in the retired entry, set at the commit. A vector file has many entries, so that needs the same search on every node, and a wrong flag would lose data |
| The entry's type | A nullable field of `DataFile` | A variant of `ScanFile`. Manifests, compaction and backup pass `DataFile`, and external files need vectors too |
| Compaction beside row changes | A merge with a vector finds its files by content id, and locks them | No locks: each statement changes the ids, so under a stream of updates no merge would commit. Carrying later deletions over to the merged file needs a row mapping, which a sorted merge lacks |

Under `REPEATABLE READ`, a file that compaction has already retired is rewritten, since its replicas may be gone by the commit.
Temporary tables are always rewritten: their writes stay open by the ids of their entries.

The thresholds are not tuned: a statement rewrites at a quarter of a file or below 1 MiB in all, a round at a tenth, and an early merge at a half.

## A waiter behind an idle transaction

A table-wide statement that waited for one idle transaction kept its other files reserved, and so blocked all row changes for up to ten minutes. Removing the queue
would let short writers starve it. After `lock_reservation_timeout` it now narrows its queued request to the files of that holder, which keeps
the holder's idle timer running. The timeout doubles each time, so overlapping long transactions cannot starve it either.

## Measurements

Three workers with 2 GiB each and three catalog replicas on four cores of a shared machine, at a load average of 15 to 36. 12 million rows of eight columns in 58 files,
through psycopg, with the query cache off.

| `MERGE` of 1,000 random ids | Runs | Time | Bytes written, all replicas |
|---|---|---|---|
| Rewrite | 2 | 2.3 and 2.9 s | 1,126 MB |
| Vectors, first runs | 12 | 0.32 to 0.53 s | 0.23 to 0.29 MB |
| Vectors, later | 64 | Median 0.30 s, least 0.23 s | |

Scans are 37% of a worker's samples then, and the JIT compiler 28%. The scattered rows touch most pages of every column, and the unchanged columns must be read.
The bytes grow by 6 KB a run, because bitmaps are cumulative.

Time with 1% of every file deleted, over that of a clean table: the ratio of the medians of 17 alternating runs.

| Query | Vector first | Vector after a selective first predicate |
|---|---|---|
| `sum` of one column | 1.06 | 1.05 |
| Group by 7 values, two aggregates | 1.16 | 1.11 |
| Filter that keeps 10%, `sum` | 1.14 | 1.05 |
| Filter that keeps 14%, `count` | 1.25 | 1.12 |
| `max` of text | | 1.11 |

The change affects only the two filters, so the other rows show the noise. A predicate that can fail never sees a deleted row.
Without a filter the cost is that of gathering instead of copying. Copying runs instead took 0.70 ns a row in a microbenchmark,
against 0.83 for the gather and 0.47 for one copy, and was left out.

## Not done

- Every node encodes a manifest again when one of its entries changes, so a statement that touches a few files in each of hundreds of manifests is expensive for all workers. This was not measured.
- A merge that holds locks still runs at the priority of maintenance.

## Single bitmaps

Vectors are cumulative, and a statement packs them into files of 256 KiB. After a minute of 5,000 upserts a second they take about 700 KB, which each of 250 workers would download every second, from a few holders,
for the bitmaps of its own few files (computed, not measured). A worker now asks a holder for its first 12 bitmaps of a file of 16 KiB or more. The holder verifies the whole file, since bitmaps have no checksums of their own.
Any error, or 100 ms without an answer, leads to the download of the whole file, which already handles failed holders. Smaller files would need no new message, but multiply the fsyncs of each statement.

## Cheap scans, measured again

Scans of clean files have become faster since the first table, and cost about 4 ns a value on these cores. On 12 million generated rows in 58 files, with delta-encoded numbers, the gather then took longer than the decoding.
A selection that omits under one value in 32 is now copied in runs. Indexes may repeat, so the ends of a run do not prove it contiguous, and `Arrays.mismatch` compares it with the sequence.
The figures are ratios of the medians of 100 alternating runs after 100 for warming up, or 10 for the text. Three workers had four cores, at a load average of 39 to 47.

| Query | Gather | Runs, two series |
|---|---|---|
| `sum` of one column | 1.62 | 1.26, 1.33 |
| `sum` of two columns | | 1.48, 1.52 |
| Group by 7 values, two aggregates | 1.34 | 1.30, 1.30 |
| Filter that keeps 10%, `sum` | 1.06 | 1.04, 1.04 |
| Filter that keeps 14%, `count` | 1.21 | 1.11, 1.15 |
| `max` of text | 1.09 | 1.11, 1.03 |

The first three miss the aim of 1.2. Finding the runs has 10% of the samples, copying them 7% and the selection 5%. Passing the runs from the bitmap to each decoder would save the first and the last, and was not built.
