# operations-42: a file whose running holders all had failed disks was never repaired

**Found by** a model tester of the fix of [operations-40](operations-40-read-only-disk-stays-healthy.md), which caused it. It was in no release.

**Symptom.** With two holders dead and one read-only, the last replica was not copied in 90 s. With three read-only holders, `node remove` did not end. No data was lost.

**Cause.** `ReplicaReports.getRepairView` marks a worker with a failed disk as dead, so `RepairPlanner.isLeader` found no member to lead the repair.

**Fix.** Such a set is led by a healthy worker outside it, like a set that only a backup has. Letting the failed member lead was rejected: it may be unable to store its metadata.

**Tests.** `ReplicaSetMoverTest.aHealthyWorkerRepairsASetWhoseOnlyRunningMemberHasAFailedDisk` failed without the fix. `FailedDiskTest.filesLeaveDisksThatHaveAllFailed` replaces a test
that needed `chattr` and raced with `repair-delay`. It activates three healthy workers only after all three disks have failed, and requires that the files leave those.
Its first form, with one healthy worker, failed without the fix too.

**Original script.** `read_only_holders_are_not_repaired.py` passes with all three variants.

**Cost.** None.
