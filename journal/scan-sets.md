# Scan sets

**Problem.** Pruning worked on manifests, but its result was decoded into a `DataFile` for each file. Admission, placement and the file tallies then passed
over those objects. For a sweep of the freight workload, decoding was 38% of planning. A million files took 263 MB before the first start message.

## Options

| Option | Outcome |
|---|---|
| A lazy `List<ScanFile>` | Rejected. No caller would change, and each would decode all files again without showing it |
| A selection per manifest, and a cursor that reads the entries in place | Chosen. A whole manifest costs one reference, and its totals come from its header |
| Bitmaps as selections | Not built. The vectorized filter emits index arrays, and the order for a top-N needs indexes anyway |
| A selection per manifest for each worker's share too | Rejected by counting: 1,000 workers and 490 manifests give two files per selection. A share has 8 bytes per file |
| Assign whole replica sets | Rejected by counting, see below |
| Send manifests by hash, and let workers select their own files | Not built. It changes the start message, and needs a transfer for a worker that lacks a manifest |

**Placement cannot follow replica sets while workers get lists of files.** A manifest has at most 2,048 files, and 250 workers have about 2,000 sets. So nearly
every pair of a manifest and a set has one file or none, and grouping by set is itself a pass over the files. The preferred replica is also a hash of the
content id, so that all queries use one page cache. The chooser therefore still decides per file, by the same rule, but reads three packed columns instead of an
object. It resolves the holders once per set, and a worker's confirmations once per worker.

## Results

An aggregate over all files of a table on 1,000 workers, in one JVM. Processor milliseconds, medians of three alternating runs of 11 repetitions. The machine had a
load average above 40, and runs of one build differed up to twofold. Encoding covers only the file lists of the start messages, and now includes their decoding.

| Files | Plan: 0.6, now | Place | Encode | MB allocated before encoding |
|--:|--:|--:|--:|--:|
| 10,000 | 2.6, 1.9 | 12.5, 10.3 | 3.5, 2.4 | 3.8, 1.5 |
| 100,000 | 8.2, 2.1 | 70, 47 | 32, 29 | 27, 4.4 |
| 1,000,000 | 66, 2.2 | 620, 363 | 550, 462 | 263, 32 |

Planning now follows the manifests. Placement and encoding still follow the files, and 10,000 files gain only a fifth.

The plans and file lists of 1,000 freight queries are identical to those of release 0.6. So is `EXPLAIN` of all 125 TPC-H and TPC-DS queries at scale 0.05 on three workers,
with and without `check_benefits`. These comparisons include the binding of [templates](plan-templates.md), but not their cache.

Three alternating runs of `benchmark pruning` first suggested 16% more time, with single queries between 0.5 and 4.1 times. That was the machine. With both builds in one JVM and
alternating after each query, three runs with C1's code gave 0.88 to 1.06 for its 14 queries, 0.95 to 1.04 for four freight classes, and 0.65 to 0.68 for sweeps.

## What stands in the way

Decoding moved from planning to dispatch, where each worker's message leaves before the next share is decoded. It reads seven columns at scattered indexes, and
is now the largest part. Only a start message with manifest hashes removes it from the coordinator. The worker would apply the preferred-replica rule
to the selection itself, and the message would list the exceptions.

At the size of a sweep, the cost per set matters more than that per file: a third of placement was the lookup of sets in their `TreePMap`.
`ScanRanges` still has three objects per file, and is a third of the planning of a routed join.
