# Spilling

The alternatives to the basic design were not measured. The later sections have the measurements.

**Problem.** The pool's only reaction to pressure was to fail the largest query. On four workers with 1 GB heaps, `ORDER BY` over
3 million rows failed.

**Revocation cannot deadlock.** Stored rows hold revocable memory. The pool revokes the largest reservations above 80% of a limit, and
writers wait only for that, which needs the local disk and no other query or node. Starting below the limit lets the writes overlap with work.

**Working sets never wait.** A step over spilled rows, such as the hash table of one partition, asks for memory and adapts to what it
gets, down to 2 MiB. Waiting for another query's memory while holding one's own could deadlock across workers.

**Skew.** Hashing again does not divide one key. Each operator therefore has a last step that does not depend on hashing: a block
nested loop for joins, an external sort for a huge group, and paged evaluation for a huge window partition.

**Testing.** `spill-threshold` makes operators spill above a tiny size although memory is free, so that small inputs, and the random
queries against PostgreSQL, take the spilling paths.

## The sort that seemed to hang

The SORT case of `bin/benchmark operator spill` printed nothing for minutes. It was slow, not stuck: on a busy machine, 32 million rows
on two workers took 142 s, and thread dumps showed progress. One node sorted everything, with an intermediate merge pass. Its log also showed
that a second attempt had started at once, and ran beside the first to the end. The same happened to every other spilling query on that machine.
With two attempts of a join in one 256 MB heap, the worker was once declared dead. A query that is estimated to spill is now not hedged.

## Sorting across workers

| Option | Objection |
|---|---|
| Sample the keys, shuffle by range, and concatenate | A further stage and round trip, and skewed keys unbalance the ranges. The rows pass through the coordinator anyway. Not built |
| **Sort where the rows are, and merge on the coordinator** | The merge is on one node |

The senders are ordinary fragments whose root is a sort. Each already has its own credit window, so the merge can leave one stream
unread without blocking another. Sorted batches take an eighth of the window, because the merge holds several decoded batches of each of
up to 250 senders. Backup scans are off for these fragments, since the outputs of a group are not one sorted stream. Below 8 MiB the coordinator
still sorts, which keeps backup scans for small queries; that threshold is a guess.

## The collector was the bottleneck

Profiles of two workers with 256 MB heaps, two threads each and 32 million rows, on a machine with a load average of 60 to 150. One run each,
so only the large differences mean something. The shares are of the first worker's processor time.

| Change, cumulative | Case | Full collections, % | Spilled, MB |
|---|---|--:|--:|
| None, with second attempts | Join | 38 | 4,355 |
| | Window | 22 | 1,848 |
| One attempt, 256 partitions, a bounded write queue, reads of eight chunks | Join | 35 | 3,006 |
| | Window | 14 | 1,654 |
| All partitions spill once two thirds have | Join | 16 | 3,073 |
| | Sort | 42 | 2,056 |
| The merge reads one chunk at a time again, and a run is copied once | Sort | 7 | 2,138 |

With 64 partitions, ten times the memory needed a second level, whose parts lived just long enough to be promoted. **The wrong guess** was that
removing that level would be enough. Smaller partitions let the pool stay 70% full of unspilled ones for the whole query, and every full
collection compacted them. Keeping them saves a tenth of the writes at most.

Reading eight chunks at a time was a mistake for the merge, where 70 runs each held two reads: 165 MB stayed live in an old generation of 171 MB.

A single window partition over a merge was first written twice on the coordinator, as input and as pages. Writing it once took the spilled
bytes from 4,945 to 3,440 MB. The paging thread now reads its pages itself instead of waiting for an I/O thread. It still is one thread.

## Pages of scans

A heap histogram showed about 60 MB of byte arrays that the pool did not know. A scan charged its pages only when it opened its next piece.
Charging them at once made query 4 of TPC-DS fail with 512 MB heaps: six scans with four instances each held 9 MB per instance. The charge is now a
request that may be refused, and an instance without its grant leaves the remaining pieces to the others.

## Result

Beside DuckDB at ten times the memory, the join went from 2.28 to 1.27, the full join from 2.42 to 1.43, and the window from 2.92 to 0.65.
`docs/memory.md` has all cases. These are single runs, and the old ratios are from an earlier run, not from alternating ones. A run on a
busier host, before the merge and the paged window were corrected, gave 1.56 for the join, 1.03 for the window and 3.41 for the single window
partition, and 65 s for the sort. The full join's row is from that run, because the last one ended before DuckDB did; Nyala took 26.3 s in it.
The shared result did not spill in that run, because the optimizer no longer stored it, so the case now has a volatile filter.

## Statements that nobody had tuned for

About 100 statements ran on two workers with 256 MB heaps: 300 columns, values of up to 1 MB, nested columns, as-of joins, `MERGE`, `UPDATE`, temporary
tables and round trips through `COPY`. Of the answers compared with DuckDB's, none differed. These failed:

| Statement | Cause | Change |
|---|---|---|
| `count(DISTINCT)` of 100 or 300 columns | One scan, exchange and pair of aggregations per column, all active at once | Above eight, the columns with many values share one aggregation by index and value. The existing expansion would have 600 columns |
| A union of 20 groupings | Every instance had its minimum of 1 or 2 MiB | The minimum follows the number of active instances. Starting pipelines in turn was not built: a paused producer can deadlock across workers |
| 300 columns into 200 partitions | The heap filled. Open files hold the metadata of every chunk, and the row groups were tiny | It is charged and bounded, at the price of more files |
| `array_agg` of seven arrays of 9 MB | Boxed elements; states of consecutive integers, whose encoding is nearly empty, were merged all at once | Vectors as results, slices by value count, and one large value at a time |
| A running `string_agg` | 4,096 frames at once | Batches of about 1 MiB of results |
| `lag` over 3,000 long values among a million short ones | Jobs were sized by the mean row | Jobs count the bytes that they have read |
| `(a, b) NOT IN` on nullable columns, 8 million rows | A nested loop looked for unknown comparisons, for over 60 s | Only pairs with a NULL are compared: 6 s |

**Wrong guesses** about `array_agg` cost three rounds; a dump of the pinned reservations then showed that the length check still reserved space for boxing.
Two statements still fail with 53200: `string_agg` of 19 MB values under a limit of 102 MiB, and a recursive `UNION` of 5 million rows.

With twelve at a time, one copy of long values ended with a full Java heap. Such an attempt now restarts like one that lost its memory to another query.
That run was cut off after 560 s on an overloaded machine, and was not repeated.

## Three runs beside DuckDB

`docs/memory.md` has them. They used two workers on five cores, since four workers would not have fitted the time, so they do not compare with the single runs above. The joins
are the slowest at 1.5 to 2.2 times DuckDB's time, and the skewed join exceeds 2 in one run and in the ratio of the medians. They were not profiled again.
With a `query-memory` of 8 MiB, the pages of the scan alone exceed the limit.
