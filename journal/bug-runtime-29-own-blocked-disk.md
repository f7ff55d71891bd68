# runtime-29: a write waits for its coordinator's own blocked disk (open)

**Found by** a model developer, as the remainder of [runtime-6](bug-runtime-6-write-waits-per-file.md). `6b86ebf` has the defect too.

**Symptom.** A write that creates a file on its coordinator waits while that worker's disk is blocked, until its `statement_timeout`.

**Cause.** `DiskWatchdog` watches only the writes that a worker does for others, which can be retried without it.

**Not attempted.** The coordinator's own fragments would have to register too, and their error must not be retried on the same worker.

**Test.** `BlockedDiskTest.writeFailsIfTheDiskOfItsCoordinatorBlocks`, which is expected to fail.
