# operations-67: below feature level 4, a removal misses a file that is committed beside it

**Found by** the model that fixed [operations-46](operations-46-removal-below-level-4.md).

**Symptom.** During a rolling upgrade from `6b86ebf`, a file is committed between the last check of a removal and its commit. It is not verified. It has another confirmed holder, unless it was written
while the removed worker was the only active one; then it is lost.

**Cause.** The catalog of those levels does not know `VerifyReplicas`.

**Tried.** Each change that the old catalog can compare was considered. `SetExtension` covers only removals and repairs, since no commit of files changes a field. `UpdateReplicaSet` compares one existing set, and the
file may create a new one. Refusing a removal while any write is open would let one temporary table block the removal of a lost worker, and so the end of the upgrade.

**Fix.** No node of this release commits below feature level 5; see [the oldest supported peer](../oldest-supported-peer.md). Every removal so has `VerifyReplicas`.

**Test.** `RemovalConditionTest` has the schedule, and `MinimumLevelTest` the rise before the first commit.
