# operations-65: the stopped holders of a silent coordinator's temporary file can be removed

**Found by** the model that fixed [operations-54](operations-54-removal-of-stopped-temporary-holders.md).

**Symptom.** While a session's worker is paused or cut off, all holders of one of its temporary files are stopped and removed. When the worker returns, reads of the table fail with 57P03.

**Cause.** Only the coordinator and the holders know the file. If none of them answers, the other nodes see one open write, exactly as after a crash of the coordinator during a load that those holders took no part in.

**Tried.** Running holders now hand over such files ([operations-55](operations-55-concurrent-removals-of-temporary-holders.md)). For stopped ones, the two runs above look the same to every node that answers,
so a refusal would apply to both. It would last for `write-timeout`, which is a day, and two lost workers with open writes would block each other's removal, which may be what restores writes.
Telling the runs apart needs the holders of temporary files in the metadata, and so a new kind of change; that was not attempted.

**Fix.** Workers already report the writes of their temporary tables to the leader, which tells the two runs apart. It now refuses to remove a stopped worker while another one that it has not heard for 2 s had such a write in its last report,
unless that one is removed first or in the same commit. A worker reports its first temporary table at once. The refusal precedes the log, so no replayed decision changes.

**Cost.** The refusal also applies if the coordinator has crashed, and whichever workers hold the files. Two stopped workers with temporary tables must be removed in one transaction.

**What that left.** A leader that had never had a report from the silent worker, as after a restart of the catalog, allowed the removal. So did one that still heard a worker which the removing one could not reach.

**Second fix.** From feature level 7, the operation that opens a write says whether it is for a temporary table, and the metadata keeps that mark until the write closes. It needs no further commit.
The removing worker refuses if such a write's coordinator has not answered it, and a removed worker has not handed over its files. The leader's check stays, for level 6 and for a removing worker whose metadata lags.
A coordinator that died during an ordinary load blocks no removal.

**Cost.** The refusal now outlasts a restart of the catalog, and also covers a temporary table that is still being filled. Below level 7 the two cases remain.

**Test.** `TemporaryTableFaultTest.theStoppedHolderOfThePausedWorkersTableIsNotRemoved` for the first fix. `aNewLeaderDoesNotRemoveTheStoppedHolderEither` and
`CommitGuardTest.aStoppedWorkerIsNotRemovedBesideATemporaryWriteOfASilentCoordinator` failed before the second.
