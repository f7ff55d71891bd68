# File bounds in the manifests

## The problem

Only the partition key pruned before dispatch. On 250 workers a lookup by `shipment_id` contacted 245 of them, and
`max(booked_at)` read 497 million rows. Bounds were tested by separate code for manifests and for row groups. Neither knew
casts or functions, and the second had no test.

## What is stored

| Option | Why not |
|---|---|
| Boxed bounds of every column | Several hundred bytes per file on every worker, and no way to merge an unknown field |
| Declared columns only | Nobody declares them for 12,000 tables, and ids that grow with time need no declaration |
| Footer statistics for new files too | One code path, but floats have no usable maximum because of NaN, and another writer's bounds need not be values |
| **Order-preserving integers in packed columns, within a budget** | Chosen. A column's header is the manifest's bound at no extra cost |

The encoding is part of the tag, so widening `integer` to `double precision` makes old bounds absent instead of wrong. Text
takes 16 bytes, because 8 would often hold only a common prefix such as `parcel-0`. The minimum and maximum of the write
statistics were not reused: they skip values whose hash was seen recently, which is fine only for an estimate.

A writer of one file cannot tell which columns are clustered, so it guesses by type, and a background sample of 32 footers
corrects the guess. Only clustered columns are added to existing files. Otherwise every ADD or DROP COLUMN would shift
the guess, and broadcast new bounds for the whole table.

| 2 million files, five columns with bounds | Without | With |
|---|---|---|
| A worker's disk per file | 16.3 B | 55.4 B |
| A worker's heap after a restart, one run each | 6.4 MB | 7.6 MB |
| The delta that adds one file, without its commit id and write | 57 B | 164 B |
| The commit request per file | 28 B | 69 B |

The last row was overlooked at first. It would have made a million-file import exceed the 30 MB of one commit, so a commit of
more than 125,000 files omits bounds and leaves them to the footers.

The 1.2 MB of heap were **wrongly blamed on the bounds**. A restart replays the log since the last checkpoint onto the heap, and
the checkpoint threshold is random: the same code gave 5.8 MB in another run, and `dbed90a`, which has no bounds, 6.8 and 7.7 MB.
A mapped blob now keeps only its memory segment, without a `ByteBuffer` of 64 bytes. Three runs then gave 5.3, 6.3 and 6.9 MB, and
8.8 to 9.4 MB for the catalog, against 10.6 and 12.5 MB in `dbed90a`.

## Functions and time zones

The evaluator applies the real kernel to both ends of a range, so it cannot disagree with the rows about rounding. Inverting
each function into a range of its argument would be faster per file, but needs an inverse per function that is right at every transition.

`at::date` is not monotonic: St. John's used to fall back at 00:01, to the previous day. No two offsets differ by two days,
so an end that is near a transition is moved outward by two days. With that margin removed, `BoundsEvaluatorTest` fails at its
default size. With it, 1 million cases per type family pass. Adding a month is not monotonic either, even in UTC.

## Planning time

`bin/benchmark pruning`, medians in ms of one run on a shared machine at load 30, so only large ratios mean anything. The table
has 2 million files.

| Query, and the leading partition key | Manifests, then files | With blocks of 32 files in between |
|---|---|---|
| By id; day | 0.2 | 0.2 |
| By id; gateway | 6.2 | 0.9 |
| `at::date`; gateway | 17 | 4.2 |
| By sensor, which selects 10,000 files in all manifests; day | 89 | 24 |

The selectivities of the estimator refer to the whole table. Applied to the pruned files they would count the filter twice,
so they apply to the selected partitions, and the pruned row count only caps the result.

## Effect

The `baseline` freight data on 16 workers, with `prune_files` off and on. Workers that took part, the most in 40 runs:

| Query | Off | On |
|---|---|---|
| A shipment by `shipment_id` | 16 | 1 |
| Its events | 16 | 3 |
| A reading by `reading_id` | 16 | 1 |
| `max(booked_at)` | 15 | 1 |
| The ten latest shipments | 16 | 3 |

Workers do not receive the bounds. A Top-N with a filter reads its files best first, but still opens each footer to skip it.
