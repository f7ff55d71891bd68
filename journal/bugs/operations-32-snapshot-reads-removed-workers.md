# operations-32: a REPEATABLE READ transaction could not read files that a removal had handed over

**Found by** a model tester of upgrades and the operator's tools.

**Symptom.** After the removal of all three holders of a file, an open transaction failed with 57P03, while new ones read the file.

**Cause.** The scheduler took the members of a replica set from the transaction's snapshot.

**Fix.** If all of those are dead or removed, it takes the current members. It prefers the earlier ones, which keep the files for the grace period.

[operations-38](operations-38-split-and-open-snapshots.md) extends this to sets that were split meanwhile.

**Test.** `TemporaryTableFaultTest.aRemovalKeepsATemporaryTableAndAnOpenSnapshotReadable`. With the fix reverted, its open transaction fails with "no usable replica".

**Original script.** `long_sessions_across_replacement.py` passes.

**Cost.** None.
