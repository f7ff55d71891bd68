# Repair, refill and balancing at 24 TB a worker

## Problem

At a fixed 50 MiB/s and one balancing move in the cluster, a dead worker took 5 to 11 hours, a refill 5 days, and 25 new workers 84 days (computed).
Yet the same 50 MiB/s took three quarters of a one-core worker on a virtual network. The scrub needed 33 days, and started again at each restart.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Default rate | 50 MiB/s per disk, which is half of 10 Gbit/s with 12 | A higher constant, which would saturate a single disk |
| Yielding to queries | Sources and verifications read 2 MiB at a time in the disk queue's last lane. While queries run, sender and receiver get 24 MiB/s per free processor, and at least 6 per processor | Feedback from the process's processor time: the network's cost is partly outside the process |
| Size of a unit | A set is split into units of ten minutes if it has over 4.7% of its leader's bytes | Units of 50 GB for all sets. A ring's set has a few files in each of thousands of manifests, so one repair would make every node rewrite about 100,000 manifests (computed). The 32 neighbours' links bound it at 20 minutes anyway, against 27 |
| Targets | Each leader assigns all sets that need repair, and skips targets that an earlier set has | A hash per set: two of 24 sets share one of 250 targets in two repairs of three, which doubles the time |
| Concurrency | Up to 64 moves per leader, planned again each second | Batches of eight, in which a balancing move of hours delayed that leader's repairs |
| Balancing | One move per target, from the volumes that running moves will leave, among the available workers | |
| Scrub | In file id order, at the rate that ends the pass within `scrub-period`, with a stored cursor | Giving `scrub-interval` that meaning, which would scrub small clusters less often |

A released worker now has 256 files verified and deletes those, before it goes on. A retry, which each new set causes, no longer repeats the whole set.

## Scaled run

28 workers on four cores, 7,200 files, about 100 MB a worker, `repair-rate = 512k`, at load averages from 30 to 70. The time is expressed in a worker's volume over the
rate, which is 10.6 h for 24 TB and 600 MiB/s. A checksum over all rows was right afterwards.

| | Measured | Of volume over rate | At 24 TB |
|---|---|---|---|
| Repair of one worker, and then of another | 22.4 s, 15.1 s | 0.127, 0.080 | 81 min, 51 min |
| Refill | 207 s | 1.000 | 10.6 h |
| Balancing onto three, to 70% of the mean | 139 s | 0.656 | 7.0 h |

All 22 and 24 sets had different targets, and each repair lasted as long as its largest set, which had 12.1% and 7.7% of the files. With 28 workers, rings share triples and 30 writes fill them
unevenly. On 250, `RepairPlannerTest` finds 24 sets with 24 targets, which gives 27 minutes if they are equal. Such sets were [not split](bugs/storage-441-thinly-spread-set-is-not-split.md) then.

The sources were not limited at that rate. With `repair-rate = 600m`, three workers on four cores and a tmpfs refilled 6.1 GB at 457 and 548 MB/s, at a load average of 100.
A refill in 12 hours needs 556 MB/s. No run has used real disks at that rate.

## 250 workers

The transfer layers and reconcilers of 250 workers in 10 racks ran in one process, over loopback connections, with one shared metadata state and no queries. There were 400,000 files of 4 KiB,
and senders and receivers had 20 KiB/s. A temporary build scaled the duration of a unit and of a batch and the entries of a split, and raised the timeout of a chunk and the sender's longest wait.
Three workers died in turn, in one run per column. The times are for 24 TB at 600 MiB/s.

| Largest set | Splits | Random source | The source with the fewest running transfers |
|---|---|---|---|
| 4.5% | 0 | 40 min | 34 min |
| 7.6% | 7 | 46 min | 38 min |
| 11.1% | 12 | 52 min | 50 min |

## Refill beside queries

At 24 MiB/s per free processor, 32 half-busy processors allow 378 MiB/s. So processors beyond the first now count twice. A receiver also computes the checksums as it writes, instead of reading the copy again.
These runs of `bin/benchmark refill` have three workers with 12 emulated hard disks each, and only cold queries.

| | Refill | p99 before, during |
|---|---|---|
| Idle machine, with the second read; 30 queries a second, which saturate the disks. A third run reached its timeout | 326; 318 MB/s | 4.2, 6.6 s; 4.9, 5.5 s |
| Four cores that count as 32, at a load average above 100; 10 queries a second | 668 MB/s | 620, 931 ms, of 131 and 196 queries |

These rates are too high: the timer started some seconds after the copying, and `repair-rate` was 629 MB/s. Counted from the worker's start, later runs gave 414 to 470 MB/s.

The start was the wrong suspect: the rate from 10% to 90% of the bytes was no better. The 32 concurrent files have one size, so they finished together, and kept their permits during their fsyncs.
Nothing was downloaded meanwhile, and the throttle grants no credit for idle time. Now 64 files are in progress, of which 32 download. Three runs per row, with 25 GB on an idle 32-core AMD EPYC:

| | Queries a second | From 10% to 90%, MB/s | With the start | p99 before and during, ms |
|---|---|---|---|---|
| Before | 15 | 425, 502, 538 | 416, 502, 475 | 1,242 and 1,008; 800 and 894; 867 and 1,039 |
| After | 15 | 628, 625, 596 | 528, 483, 565 | 1,497 and 1,124; 1,083 and 1,060; 991 and 1,067 |
| After | 5 | 618, 494, 610 | 458, 421, 579 | 459 and 550; 391 and 561; 616 and 517, of only 36 queries before |

The bound is `repair-rate`, 629 MB/s. The cause of the 494 was not recorded. In the run with 596, dirty pages rose from 2 to 4.6 GB before the rate dipped, so the real device had fallen behind.
The emulator does not slow writes.

## Queries during a restoration

Three workers with one core each and the network cost of a [slice](slices.md), 50 groupings a second, and one of two disks of a worker removed. Each phase has about 750 queries. Single runs on a shared machine.

| | Restored | Receiver's processor | p50, alone and restoring | p99 |
|---|---|---|---|---|
| Fixed 50 MiB/s | 39 MB/s | 33% to 99% | 23, 35 ms | 91, 178 ms |
| 24 MiB/s per free processor | 16 MB/s | 31% to 57% | 17, 26 ms | 77, 119 ms |
| The same, less a quarter of a processor | 9 MB/s | 28% to 41% | 29, 31 ms | 176, 130 ms |

The load averages were 85, 40 and 112, so the last p99s are mostly noise. In the first 6 s after the loss of the disk, the p99 was about 300 ms in all three.

## Faults

Five workers had three ext4 images each (`data=writeback`), with compaction, the scrub, repair and balancing at short intervals. Five recorded clients ran 1,463 inserts, 240 imports, half of them moves,
564 deletions by vector and 690 checked reads. Six times two workers lost a disk, which was later replaced by an empty one; no statement failed then. Nine power losses, without a
flush of the journal, hit one, three or all nodes, the last during a repair. No acknowledged change was lost, and no read was wrong, also with any of three pairs of workers killed afterwards. 425 sets moved.

## Not built

- Treating an emptied worker as dead. Its files would have three replicas after the time of a repair instead of a refill, but would be copied twice.
- Restoring the files with the fewest replicas first.
- A scrub that bypasses the page cache. It verifies the cached copy of a hot file.
