# Cold reads

## Problem

Memory holds about 1% of a worker's replicas, yet every earlier figure came from the page cache. In `6e1d1183` a miss queued up to 4 MiB per column in one
FIFO pool of 16 threads, which read 128 KiB at a time and discarded the bytes. All columns then restarted from the row group's first page.
[docs/cold-reads.md](../docs/cold-reads.md) has the present design and figures.

The figures here are single runs on four cores of a shared machine, with load averages from 5 to 150, on the emulated disks of `bin/benchmark cold-scans`.
Its files have 125 MB, 16 columns and 8 row groups. Times on hard disks hardly depended on the load below 50; times on SSDs did.

| Hard disks, 32 query threads | `6e1d1183` | Now | Roofline |
|---|---|---|---|
| Lookup | 108 ms, 15.4 MB | 52 ms, 2.2 MB | 24 ms, 2.0 MB |
| Absent key, 24 files | 496 ms | 222 ms | 145 ms |
| Three columns, 24 files | 1,429 ms | 839 to 907 ms | 680 ms |
| Selective filter, 24 files | 1,747 ms | 530 to 556 ms | 520 ms |
| Lookup beside eight scans | 15.6 s | Median 126 to 151 ms, maximum 218 to 263 ms | |
| Those scans | 336 MB/s | 980 to 1,040 MB/s | 1,600 MB/s |
| Lookup in one row group of 1.9 GB, 4 threads | 26 s, 1,920 MB | 0.12 s, 1.0 MB | 0.03 s |
| Scan of that row group | 8.8 s | 2.0 s | 1.2 s |
| Real device: bytes delivered for 25 MB of columns | 90 MB | 25 MB | |

The roofline counts 25 seeks per file for three columns. Chunks that cross a stripe make it 32, which raises the bound to about 790 ms.

## Reading ahead

| Option | Outcome |
|---|---|
| More threads in the old pool | With 256, scans reached 822 MB/s, but the lookup beside them took 6 s |
| A prefetcher that plans every row group before the instances do | Not built. It cannot know what is cached, so cached scans would prune and plan twice |
| More instances for cold scans | Not built. Each has its own operators and partial aggregates |
| Park the piece that missed, and take the next | Chosen. A cached piece is never planned |

A piece carries its file, its selected rows and its buffers, so any instance can continue it. Decoder state stays with the instance, so a piece
is parked only at the first miss of a stage. At later misses the instance waits, and each column rewinds only to the page of the step's first row.

Pieces finish out of order. Users expect a small table to come back in the order of its files, so a single instance only plans a later piece, or
decodes one batch of it and discards that.

**Filter columns first.** A probe evaluates the filter and keeps, for each step of 16,384 rows, the range from its first passing row to its last.
The final pass evaluates the filter again in those ranges. Keeping the vectors instead would pin decoded data in every parked piece.
The selective filter fell from 25.5 to 3.9 MB per file, partly through the page index. Omitting the probe for a lookup in a single file took it from 65 to 52 ms.
With many files the probe stays, since most of them lack the key and would cost a seek per column.

**Bloom filters** cost two seeks, for the header and the block. For Nyala's own files the footer's length gives the header's, which halves that.

**A bug that the new test found:** the rewritten scanner lost the row group's first row index, so `DELETE` would have removed other rows.

## Queue depth

The kernel's `rotational` flag is 1 on this machine's virtual SSD, and says nothing about the width of an array. So the depth follows the read latency.

| Largest read | Target latency | Eight scans | Lookup beside them: median, maximum |
|---|---|---|---|
| 4 MiB | 60 ms | 838 MB/s | 259, 1,005 ms |
| 2 MiB | 60 ms | 988 MB/s | 267, 420 ms |
| 1 MiB | 60 ms | 1,132 MB/s | 218, 331 ms |
| 2 MiB | 80 ms | 1,050 MB/s | 260, 409 ms |
| 2 MiB, lookups without a probe | 45 ms when contended | 1,060 MB/s | 140, 283 ms |
| The same | 35 ms when contended | 917 MB/s | 110, 340 ms |
| The same, short lane of 12 MiB instead of 64 | 40 ms when contended | 1,004 MB/s | 138, 238 ms |

The emulator continues any of 128 recent reads without a seek, which favors small reads more than a real disk does; hence 2 MiB.
With the larger short lane, the first reads of eight scans delayed the first lookup. A lookup within 1.5 times its time alone would need nearly
idle disks: it has two rounds, and each waits for the slowest of several disks.

**What failed.** At first, a read without room in the quota went through 128 KiB calls, and each instance could force one piece. Every call queued
behind other reads, the latency rose, the depth collapsed to 9, and eight scans got 489 MB/s. Now only a scan's first piece is forced, and
such a read is one call into a shared sink. Disk threads at the priority of query threads also let the depth collapse, to 4, when the processors were oversubscribed.

**One directory per disk.** With 12 directories, the scans of 24 files took 1,755 and 1,288 ms, and the busiest disk worked for 1,748 and 1,281 ms.
So placement is the bound there: files were placed at random, and one disk held five of the 24.

| Change, with 12 directories | Three columns; filter | Lookup beside eight scans: maximum of each round |
|---|---|---|
| A round-robin per table, and imports in partition order | 693; 526 ms | 356 ms |
| A target of 40 ms, from a depth of 2 | 683; 525 ms | 253, 402 ms |
| A second depth for large reads. A wrong guess, removed | 685; 526 ms | 273, 392, 493 ms |
| A query that becomes long takes its waiting reads out of the short lane | 677; 514 ms | 252, 250, 269, 268 ms |

A scan requests dozens of reads at once, and its first six had taken turns with each small read of the lookup. The lookup's own 16 seeks take 115 ms on one disk. On the striped array its maximum was then 266 and 363 ms,
at a load average of 25. Writers do not know the table's id, so a hash of the column names stands for it. Repaired files share one round-robin.

**A target of 25 ms.** The maxima above exceeded 250 ms. Each row has three rounds on four shared cores, or is from an idle machine.

| Change | Striped: maximum; eight scans | 12 directories: maximum | Striped: a later single scan |
|---|---|---|---|
| Before | 225 to 251 ms; 944 to 1,014 MB/s | 221 to 265 ms | |
| 25 ms instead of 40 when contended | 172 to 292 ms; 801 to 871 MB/s | 204 to 208 ms | |
| Any two accounts contend, and the depth falls at once (idle machine) | 153 to 204 ms; 669 to 777 MB/s | 212 to 219 ms | 921 to 1,115 ms |
| 25 ms for 128 reads and 40 ms up to 512, instead of 25 ms for 1,000 | 138 to 235 ms; 683 to 724 MB/s | | 830 ms |

So concurrent scans of an array lose 28% of their throughput.

## Disk waits in scheduling

A coordinator cannot know which files are cached, so an estimate of cold bytes would be a guess. Instead the measured backlog of the disk queues counts in a worker's load.
Three workers had one emulated hard disk each, one of them optionally at 30 MB/s, and each query read one cold file of 2 MB. Queries per second and p99 in ms, in two runs at load averages of 50 to 150:

| | 24 sessions on all workers | One slow disk | 8 sessions on one worker | Its disk is slow |
|---|---|---|---|---|
| Before | 99, 334 | 86, 1,060 | 52, 174 | 13, 616 |
| **Backlog in the load** | 99, 339 | 86, 1,080 | 51, 299 | 23, 610 |
| Also the preferred replica for narrow queries, up to 4 times the slowdown | 90, 640 | 65, 1,750 | 66, 258 | 48, 600 |
| Up to 2 times | 80, 665 | 79, 1,570 | 52, 430 | 43, 604 |

The preferred replica helps one busy coordinator, and hurts the usual case. It is in the commit "Prefer one replica for narrow queries under disk pressure", which the next one reverts.
With one coordinator, the second row moves all queries from one worker to another, hence its p99. Large clusters add noise against that; none was measured.

The backlog at first counted only up to the load of long queries, so it never caused shedding. Now only the queries that have read over 256 MiB are bounded.
That has unit tests, and no run on 40 workers with saturated disks.

## Buffers

Buffers are direct, from Netty's pool, so the kernel copies into them once and the collector never sees them. Checksums are verified when a page is copied out,
so a damaged block that is never used fails nothing. One arena with 16 MiB chunks mapped new pages under its lock: later rounds of the three-column scan on SSDs
took 158 to 223 ms, and 127 to 156 ms with an arena per processor and 4 MiB chunks. Starting reads outside the `ScanQueue`'s monitor took the filter from
90 to 103 ms down to 72 to 93 ms.

Charging buffers to the query was rejected: a query could then fail, or need a permit, only because its data was cold.

## Offset indexes of other writers

Earlier releases never used the positions in an offset index, so imported files may have wrong ones. A scan uses an index only if its pages are adjacent and fill
the chunk, and drops it if the header of the sought page disagrees in size or row count. New imports check every page. Page headers of repeated columns have no row
count, so their indexes are trusted only in Nyala's files.

## On an idle machine

Three alternating runs of `ff8c6d85` and its successor `ae782e42`, on 32 cores. Cold times are medians of the second round. Cached figures are
queries per second of 16 `pgbench` clients for 3 s, with `query_cache = off`.

| | Before | After |
|---|---|---|
| Hard disks: lookup, three columns, filter | 82, 1,091, 1,226 ms | 45, 806, 652 ms |
| SSDs: the same | 14, 125, 118 ms | 12, 96, 64 ms |
| Absent key: hard disks, SSDs | 166, 15 ms | 189, 32 ms |
| Cached lookup | 2,783 to 3,223 | 2,995 to 3,227 |
| Cached absent key | 852 to 1,013 | 751 to 858 |
| Cached three columns | 26 | 25 to 30 |
| Cached filter | 52 to 62 | 56 to 65 |
| Cached scan of 2,000 small files | 259 to 299 | 237 to 280 |
| Cached scan of one small file | 5,055 to 5,453 | 4,748 to 5,254 |

The cold absent key had become slower, because every missed Bloom filter first read the page index. That now happens only in a scan of one file, which brought
the bytes back from 0.11 to 0.07 MB per file. Its time was not measured again on the idle machine.

On hard disks the remaining gap to the roofline is the uneven load of the disks, and the seeks at stripe boundaries. On SSDs it is processor time: on four shared cores, a
process's first scan and filter took 2.9 and 5.1 times the roofline, with about a third of the processor time in the compilers.

## Cost for cached scans

The throughputs above are too noisy to show a few percent. So both commits ran side by side, with batches of queries alternating between them for 110 s. The table has
the median ratio of the query threads' processor time. In the second run, the scanner no longer resolves its columns again for each piece of a file.

| Query | First run | Second run |
|---|---|---|
| Lookup | 0.92 | 0.90 |
| Absent key in 48 row groups | 1.09 | 1.07 |
| Three columns | 1.01 | 0.99 |
| Selective filter | 1.00 | 0.99 |
| 2,000 files of 200 rows | 1.04 | 1.06 |
| One such file | 1.06 | 0.85 |

Each piece costs 0.5 to 1 µs more, which shows only where it has almost no work. That was not profiled; the `RowSelection`, `ScanPiece` and `SplitCursor` objects are the suspects.
