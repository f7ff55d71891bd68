# operations-17: `node remove` took corrupt replicas for intact

**Found by** a model tester that followed up earlier leads.

**Symptom.** One bit of a file was flipped on all workers but one. That worker was stopped and removed. The command exited with 0, and
reads then failed with XX001.

**Cause.** The removal asked a remaining member for a confirmation, which compares only the size. `FileDeleter` used the same
confirmation before it deleted the copies of a worker that had left a set.

**Fix.** Both now call `ReplicaCopier.requestVerification`, which reads every file. The check of a removal moved to `RemovalGuard`, and
verifies all sets concurrently.

**Tests.** `CommitGuardTest.corruptReplicasOfTheRightSizeDoNotCountForARemoval` and
`FileDeleterTest.releasedWorkerReplacesCorruptReplicasBeforeItDeletesTheIntactOne`. Both failed before the fix.

**Original script.** `node_remove_discards_last_intact_replica.py` passes, also with `--workers 2` and `--running`.

**Cost.** Removing a stopped worker is no longer immediate: its peers read one replica of each of its files at `repair-rate`. After a move,
the members of the set read its files once more, at the same rate.
