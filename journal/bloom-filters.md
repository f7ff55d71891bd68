# Bloom filters, and reads that do not wait

## Looking up a key

A lookup of one tracking code decoded the column in every file: 36 s of worker time on the fleet. The codes are random, so bounds
exclude nothing. Parquet's split block Bloom filter needs one 32-byte read per row group, and other engines write and read it too.

A false positive costs a whole row group, so at 1% the gain could never exceed 100x. Filters have 12 to 24 bits per value, for 0.5% to
0.02%. They are sized for the number of values, and halved while less than 28% of their bits are set, which saves counting distinct values.

| Gets a filter, from 1,024 values | Does not |
|---|---|
| Text and `bytea` of up to 80 bytes and two spaces on average; UUIDs | Prose, which is searched with patterns |
| Integers that are unsorted and span at least 32 times their count | Sorted ids, which bounds locate; dense integers, which are present anyway; times, floats and decimals |

These thresholds are reasoned, not tuned. An import checks every value against a foreign filter, as it does for bounds.

**Measurement.** Freight shipments at the fleet's file size, imported on four workers with 1 GB heaps. One client selects all columns
of existing codes. The figure is the processor time of all the cluster's processes per lookup, after a warm-up. It is one run each, on a
shared machine with a load average of 30 to 60, against the previous release.

| Files, rows | Before | After | Ratio | Size of the files |
|---|---|---|---|---|
| 58, 6.9 million | 448 ms | 45 ms | 1/10 | +7.7% |
| 358, 43 million | 2,043 ms | 42 ms | 1/48 | +7.6% |

The time no longer grows with the files. What remains is the row group that has the key, planning, and compilation; I did not
separate them. The fleet was not measured. A lookup by id cost 0.8 s there when it contacted every worker, which would bound this one at about 1/45.

## Small files

Each open of a file of up to 48 KiB allocated and read all of it, which was 74% of a fleet worker's allocations. Now only the first
open does, and caches a checksum per 1 KiB. Later scans read their columns' blocks into buffers that they reuse. Block checksums are saved
beside files from 128 KiB instead of 1 MiB, so a restart does not read medium files whole. Neither change was timed.

## Disk waits

| Option | Why not, or its cost |
|---|---|
| Fetch every row group on an I/O pool | A thread switch per row group, also when it is cached |
| Ask `mincore` first | Needs a mapping per file |
| Switch to the pool after a slow read | Cannot tell a disk from a preempted thread, and the first read still blocks |
| **`openat2` with `RESOLVE_CACHED`, and `preadv2` with `RWF_NOWAIT`** | The same number of system calls for cached files. Linux 5.12 or later; elsewhere reads block as before |

The first three were rejected by reasoning. Decoders cannot be suspended, so a miss throws: the scan has the next pages of all columns of
that step fetched in parallel, rewinds its readers, yields, and repeats the step. A range that was fetched is then read even if it was
evicted again, so a scan always advances. With all 58 files evicted, a scan of two columns waited 58 times, once per file. The
latency of short queries beside a slow disk was not measured.
