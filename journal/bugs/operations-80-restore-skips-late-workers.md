# operations-80: a restore counts as complete while no worker has some files

**Found by** a model tester of the operator's tools.

**Symptom.** The catalog and all holders of a file lost their disks, and the restored catalog served before those holders started. The completion query returned 0; without the backup, reads then failed with XX001.

**Cause.** `LogVerifier` applies `RestoreRecovery` only if commits may be missing or a worker has an older disk.

**Fix.** Every restore adds `(backup)` to every replica set, so it is complete only when workers have verified or fetched each file. The wait for all workers,
the forced epoch and the new witnesses still apply only if commits may be missing.

**Rejected.** Marking only the sets whose members have not reported current metadata. An emptied worker can fetch the metadata from its peers before the catalog starts,
and a worker can lose its files and keep its metadata.

**Tests.** `SameClusterRestoreTest.isIncompleteWhileWorkersWithCurrentMetadataLackAFile` failed without the fix. `RestoreSimulationTest` required that intact disks release the backup
at once; it now requires the verification for them too.

**Cost.** A restore beside intact workers reads all files once, at `repair-rate`. Queries and writes go on meanwhile.
