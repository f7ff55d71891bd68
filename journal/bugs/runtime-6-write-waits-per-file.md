# runtime-6: a write waited again for each file on a stalled worker

**Found by** model testers of disk faults and of scale.

**Symptom.** With one blocked disk, single-row inserts through other coordinators each took 120 s. With a frozen worker and no health service, an insert
waited 7 s for every 16 files.

**Cause.** A failed target was remembered for one file only, and a target that answered pings had two minutes for a copy.

**Fix.** `StalledTargets` marks a worker that completes no copy for 10 s, plus 1 s per 2 MiB of the request, or whose connection falls silent. The file takes
another target, and later files avoid that worker until its copy succeeds, it restarts, or 30 s after the failure. Progress on any copy counts, so a busy
worker is not replaced. A stalled worker is still awaited if the file would otherwise have too few replicas.

**Test.** `FileReplicatorTest.waitsForAStalledTargetOnlyOnce`. It failed when stalled targets were not remembered.

**Original script.** `hung_worker_disk_blocks_other_coordinators.py` and `write_waits_for_frozen_worker_per_file.py` pass.

**Too few other disks.** With the disks of two of three workers frozen, `INSERT ... VALUES` and `INSERT ... SELECT` still ran into their
`statement_timeout` of 150 s. A copy had two minutes in each attempt, and a fragment that writes on a blocked disk had no timeout at all, so one such disk also held an `UPDATE`.

A shorter timeout at the sender was rejected, since it cannot tell a blocked disk from a long queue of other senders' copies. The receiver can.
While it has run a write of another worker for 3 s, `DiskWatchdog` fsyncs a small file. If neither that nor any copy completes in 30 s, the worker fails those
copies and fragments, and refuses new ones until the probe returns. Its `/health` answers 503 meanwhile. The same statements then failed after 33.8 s with a message that names the disk, their
repetitions after 1.4 s, and writes succeeded after the thaw. `BlockedDiskTest` and `DiskWatchdogTest` failed without it.

The first version also failed the fragments of a write that only scan. A model tester of this fix showed that three blocked disks of seven then used up the attempts
of an `INSERT ... SELECT` that stored its file elsewhere. The start message now says which fragments write. With two carrier threads, `BlockedDiskTest` then showed
that such a fragment never started, since blocked copies held the carriers of the virtual thread that decodes it. Both now run on platform threads.

That change let a fragment that spills on a blocked disk hold its write again, as the same tester showed. Such fragments are now watched once they have used no
processor time for 25 s (`IdleWatchTest`, which fails if the watch never starts, but does not cover its use by `FragmentHost`). The tester's statement then succeeded after 64 s. Its script with three blocked disks passed in one of two runs.
In the other, those three workers were a majority of the witnesses, so every commit failed with 57P03.

A slow client cannot make a fragment idle, since results are spooled and only writes are watched. In one run, a cursor, an unread result and an unread `COPY TO` waited 70 s
beside a worker with blocked fsyncs, and each returned all its rows from one attempt.

**Cost.** A write now fails if too few disks complete an fsync in 30 s, where it used to wait. A long write adds one small fsync every 3 s.
The coordinator's own disk is [runtime-29](runtime-29-own-blocked-disk.md). In a cluster of three, files get two replicas while one worker is stalled, and repair adds the third. A late copy on a replaced target stays until reclamation.
