# Several disks per worker

## Problem

A worker had one directory. With 12 disks that means RAID 0, where one failed disk loses 24 TB of replicas instead of 2. At an assumed 1.5% a year,
3,000 disks give 45 such losses a year.

## Design

The catalog knows workers, not disks. A lost disk is a set of missing replicas, which `ReplicaRestorer` already refills without the catalog.

| Class | Job |
|---|---|
| `DiskHealth` | Failed, blocked, full or suspect, from two probes. It uses `DiskWatchdog` to count time, as spools and spills do |
| `Disk` | One `ReplicaDirectory`, its health and its `DiskExecutor` |
| `DiskSet` | Which disks are online, and where a new file goes |
| `LocalReplicas` | Files by id, over all disks |
| `StorageDirectories` | Locks and mount points |

A disk goes offline only if another works. So a worker with one disk behaves as before, and the loss of the last disk is the old failure of a worker.
`IdleWatch` stays in the worker: it decides when an attempt depends on the disks, and holds no state of a disk.

| Question | Chosen | Rejected |
|---|---|---|
| A system call that never returns | Calls run on the disk's own threads, and their callers are released when it goes offline. The two encoding pools call the disk directly, and grow by their size for each blocked disk | Only avoiding the disk: stuck calls keep the permits of repair and replication, and the carriers of virtual threads |
| Placement | Round-robin, weighted by free space, with a check that the chosen disk is writable | A weighted random choice: 97 files gave 2 to 17 per disk on 12 emulated disks, and a cold scan of 24 was bound by the 5 on one disk. The emptiest disk, which gets every concurrent write after a replacement. A hash of the file id, which moves files whenever the disks change |
| Unmounted or replaced? | The stored mount point. An empty directory is adopted unless its mount point has moved up | An id on each disk, which makes every replacement need a command |
| Source of a restoration | Peers, and then the failed disk if it can be read | The failed disk first: its reads may take minutes |
| A file on two disks | It is suspect until one copy is verified and fsynced; then the others are deleted | Keeping the first, which may be the corrupt one |
| Reports of missing replicas | The full list once, and then changes, at most 8,192 per message. The subscriber asks for that, so no feature level is needed | A higher limit for whole lists: 16,000 ids to 250 peers each second is about 24 MB/s (computed). A bitmap, since file ids are sparse |
| Files of temporary tables | Reports carry a count of disk changes, upon which coordinators have the holder confirm them | Waiting for the holder's restart, which was the only trigger |

## Figures

Four workers with four directories each ran on four cores of one machine and one file system (load average 33 to 90), with compaction every 3 s. Four clients
inserted, copied, scanned and spilled, and checked each result. Six directories were renamed away and back, and three were emptied.
None of 8,695 statements failed, and the slowest took 0.65 s. A renamed directory had failed after 0.2 to 0.9 s, and all replicas, which were small, were back after 0.7 to 2.6 s.
Three further faults by `chmod` had no effect, since the nodes ran as root.

In `SeveralDisksTest`, a query that was spilling to a disk when its writes blocked took 33 s, and an `INSERT` through another worker 10 s. That test also found that
the duplicates of temporary files stayed after a disk's return, since only committed files were verified; a duplicate now fails every confirmation.

With three workers and alternating statements (load average 14; random placement), the median one-row `INSERT` took 23.4 ms with one directory and 24.8 ms with 12 (200 each).
One of 3 million rows took 0.90 and 1.07 s (3 each).

With tmpfs disks on four workers, one worker's disks were unmounted, mounted again, filled, swapped, mounted twice and exchanged with another worker's, between
kills, a backup and the removal of a worker. None of 1,482 checked statements failed. That run and a review found
[storage-210, -211 and -213](bugs/storage-210-foreign-swapped-and-failed-disks.md).

A compaction runs on a thread of its own, and its write is aborted when any disk that was online at its start goes offline as blocked. Watching only the disk of its
output would miss its inputs and its spills.

Not measured: real disks, blocked reads, power loss, and the throughput of several devices.
