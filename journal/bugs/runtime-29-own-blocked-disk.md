# runtime-29: a statement waited for its coordinator's own blocked disk

**Found by** a model developer, as the remainder of [runtime-6](runtime-6-write-waits-per-file.md). `6b86ebf` has the defect too.

**Symptom.** A write that created a file on its coordinator waited while that worker's disk was blocked, until its `statement_timeout`.
A `SELECT` whose result went to the spool did not end even then.

**Causes and fixes.** Each wait is now watched by a `DiskWatchdog`, as for [runtime-30](runtime-30-blocked-spill-disk.md).

| Wait | The disk counts as blocked after 30 s without | Error |
|---|---|---|
| For the files of `TableWriter`, a Parquet upload, or a cached copy | A probe that writes a small file and does not fsync it | 58030 |
| For the spool of a result or of `COPY` | A read or write of the spool | 58030 |
| For the fsync of the coordinator's own replica | The existing probe with an fsync, or a completed copy | 08006, if too few other disks work |

Watching the coordinator's fragments with the existing probe would have been simpler. But while only its fsyncs block, other workers take the replicas
and its writes succeed, and they would then have failed.

Closing a spool file waited for a write in progress, which is why the timeout had no effect. A failed `TableWriter` deleted its files on a query thread, and
the input of `COPY` was written on a virtual thread, whose carriers also serve the connections. All three now use the threads that may wait for the disk.

**Tests.** `BlockedFileCallTest`. Before the fix, its query with a timeout of 5 s had not ended after 130 s, and a coordinator with blocked fsyncs did not report its disk.
`BlockedDiskTest.writeFailsIfTheDiskOfItsCoordinatorBlocks`, the expected failure, passed unchanged; the new test includes its case.

**Limit.** A thread inside a file call cannot be stopped. A session that reads its spooled result from a blocked disk waits for that call, and enough blocked
virtual threads stop a worker's client connections until the disk answers.

**Cost.** A statement fails where it would have succeeded after a freeze of over 30 s. A write that waits for its files adds one small unsynced file every 3 s.
A model tester of this fix showed that a disk with 12 s per system call counted as blocked too, which is [runtime-34](runtime-34-slow-disk-counts-as-blocked.md).
Each 128 KiB of `COPY` input passes to another thread. No format or protocol changed.
