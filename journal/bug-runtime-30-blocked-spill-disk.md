# runtime-30: a statement that spills waits for another worker's blocked disk (open)

**Found by** a model tester of the fix of [runtime-6](bug-runtime-6-write-waits-per-file.md). The `SELECT` hangs on `6b86ebf` too.

**Symptom.** A `SELECT` that spills on another worker's blocked disk waits until its `statement_timeout`, without a second attempt.
So does a write if only the spill directory is blocked. `/health` of that worker stays 200 unless the watchdog's probe blocks too.

**Cause, from reading the code.** `FragmentHost` watches the disk only for writes. `LatenessDetector` reports only a node that is silent
or whose scan ends after those of its peers. `DiskWatchdog` probes only the replica directory.

**Not attempted.** A timeout on the spill I/O itself would cover both cases.

**Test.** `BlockedSpillTest.selectAvoidsAnotherWorkersBlockedSpillDisk`, which is expected to fail, blocks only spill writes and covers the `SELECT`.
In its one run, of 57 s, it failed at the stated assertion with a statement timeout. It is marked intermittent because it cannot force a fragment
onto the blocked worker: a first version, with 600,000 rows and a restart of that worker alone, blocked no write.
