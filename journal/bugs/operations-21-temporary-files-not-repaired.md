# operations-21: draining and repair did not copy the files of temporary tables

**Found by** a model that listed the documented limits.

**Symptom.** A temporary table became unreadable once all holders of one of its files were removed or lost.

**Cause.** Its files belong to an open write, and only the session's worker knows them. Repair and removal worked on the replica sets of the metadata.

**Fix.** That worker's `TemporaryFileMover` applies the rules of repair to the files of retained writes, and records their new holders. The
session looks them up for each snapshot, so it has one private replica set per write and holders. The removal of a draining worker asks every
coordinator for such files, and waits until none is left.

**Limit.** The files of a transaction that is still open are not moved; see [operations-39](operations-39-gaps-of-temporary-files.md).

**Tests.** `TemporaryTableFaultTest.tableOutlivesTheRemovalOrLossOfAllItsHolders` and `aRemovalKeepsATemporaryTableAndAnOpenSnapshotReadable`. The second was seen to fail without the fix. They replace a test
that was marked as expected to fail.

**Cost.** One request to each worker per attempt of a removal. Coordinators of earlier releases count as having no such file.
