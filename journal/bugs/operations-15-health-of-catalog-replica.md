# operations-15: `/health` was 200 on nodes that could not do their work

**Found by** the check on separate machines, and a model tester of disk faults.

**Symptom.** A restarted catalog replica answered 200 at metadata version 9 while the cluster was past 397.

**Cause.** A follower counted as serving from its first applied entry.

**Fix.** It answers 200 once it has applied the entry with which it caught up with a serving leader.

**Test.** `OperatorMistakeTest.aRestartedCatalogReplicaIsHealthyOnlyOnceItHasAppliedTheLog`.

**Original script.** There is none. The test failed without the fix.

**Cost.** While a cluster waits after a restart, or has never had a worker, its followers answer 503.

## A worker whose disk returns only errors

**Symptom.** It stayed `serving`, and its files kept two replicas for as long as it ran.

**Cause.** Only a worker's own disk takes the restored copy of a damaged replica, and repair knew only dead and draining workers.

**Fix.** While it has a suspect replica, `DiskMonitor` stores, reads and deletes a small file every second. Three errors in a row mark the disk as failed in
the worker's replica report and in `/health`. Repair treats such a worker as dead, and its replicas do not count as live. One good probe ends that.
Halting the worker was rejected: it would not return from a passing fault, and its readable replicas may be the last.

**Test.** `FailedDiskTest` replaces a test that was marked as expected to fail.

**Cost.** One field in the replica report, which earlier releases ignore. One fsync a second while a replica is suspect.
