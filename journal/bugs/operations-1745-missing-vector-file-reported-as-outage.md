# operations-1745: a file of deletion vectors that a backup lacked was reported as an outage

**Found by** a model tester of the operator's tools. Release 0.5 has it too.

**Symptom.** After the restore, queries failed with 08006, "worker (backup) is not running", instead of XX001.

**Cause.** The set keeps `(backup)` while a file is missing, and the download took that member for an unreachable worker that may have the file.

**Fix.** It is not asked once the set has other members. Before that the error is still one of a connection, since the file may yet be copied.

**Test.** `DeletionVectorCacheTest.fileThatNoWorkerOfARestoredSetHasCountsAsCorrupt` failed before the fix. The original script passes.

**Cost.** None.
