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

The plans and file lists of 1,000 freight queries are identical to those of release 0.6.

## What stands in the way

Decoding moved from planning to dispatch, where each worker's message leaves before the next share is decoded. It reads seven columns at scattered indexes, and
is now the largest part. Only a start message with manifest hashes removes it from the coordinator. The worker would apply the preferred-replica rule
to the selection itself, and the message would list the exceptions.

At the size of a sweep, the cost per set matters more than that per file: a third of placement was the lookup of sets in their `TreePMap`.
`ScanRanges` still has three objects per file, and is a third of the planning of a routed join.
