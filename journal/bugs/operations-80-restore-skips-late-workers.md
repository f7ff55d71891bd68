# operations-80: a restore counts as complete while no worker has some files (open)

**Found by** a model tester of the operator's tools.

**Symptom.** The catalog and all holders of a file lost their disks, and the restored catalog served before those holders started. The completion query returned 0; without the backup, reads then failed with XX001.

**Cause.** `LogVerifier` applies `RestoreRecovery` only if commits may be missing or a worker has an older disk.

**Not fixed,** and it has no test.
