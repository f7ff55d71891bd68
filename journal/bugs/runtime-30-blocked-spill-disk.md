# runtime-30: a statement that spilled waited for another worker's blocked disk

**Found by** a model tester of the fix of [runtime-6](runtime-6-write-waits-per-file.md). The `SELECT` hangs on `6b86ebf` too.

**Symptom.** A `SELECT` that spilled on another worker's blocked disk waited until its `statement_timeout`, without a second attempt.
So did a write if only the spill directory was blocked. `/health` of that worker stayed 200.

**Cause.** Only writes were watched, and only by a probe of the replica directory. `LatenessDetector` reports a node that is silent or whose scan
ends late, and this node is neither.

**Fix.** The spill directory has its own `DiskWatchdog`, which counts the spill reads and writes themselves. If one is in progress and none completes
for 30 s, the queued and running spill jobs fail with 58030, and new ones are refused until a call returns. The coordinator retries without that worker.
`/health` answers 503 meanwhile. A read that waits to cache a remote file is watched too ([runtime-29](runtime-29-own-blocked-disk.md)), and reads the file from memory instead.

| Option | Why not |
|---|---|
| Watch every idle fragment of a read | It would fail reads that wait for their input and need no disk |
| A timeout for each call | A busy disk can delay one call while it completes others |
| A probe with an fsync | Spilling needs no fsync, and works on a disk whose fsyncs take a minute |

**Tests.** `BlockedFileCallTest.statementsAvoidAnotherWorkersBlockedSpillDisk` ended with its statement timeout of 110 s before the fix. It replaces
`BlockedSpillTest`, and repeats its query until a spill write has blocked. `DiskWatchdogTest` covers a slow disk, and `RemoteFileCacheTest` the cache; both use the new methods.

**Original scripts.** Both exit with 0. The `SELECT` succeeded after 33 s in its second attempt, the `INSERT` after 34 s, and a further `SELECT` after 3.4 s.
A single worker that was stopped for 40 s during a spilling query finished it in one attempt.

**Cost.** A query that spills fails, or is retried, if the disk completes nothing for 30 s, as in a long freeze for a snapshot. Each statement that
spills on the blocked worker loses one attempt, without a wait. No format or protocol changed.
