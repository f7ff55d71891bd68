# operations-1920: a restart of the catalog during a restore made files seem lost

**Found by** a model tester of the fix of operations-1745. Release 0.5 has it.

**Symptom.** The only catalog replica restarted while an intact backup was copied from a slow mount. For about 10 s queries failed with XX001 instead of 57P03. A file of deletion vectors that had not been copied yet gave 08006.

**Cause.** While no replica answered, a worker forgot the backup's path, and took each file to be missing from it. The reader of deletion vectors asked the backup like a worker.

**Fix.** A worker keeps the last path that it was told. That reader fails with 57P03.
The finder then showed the same error with a pause of the catalog before a worker had first asked. A copy for a set of the backup now fails while the path is unknown, as it does for a blocked mount, so the set gains no members that lack the file.

**Tests.** `BackupCopierTest.restoreSourceOutlastsAnOutageOfTheCatalog`, `ReplicaReconcilerTest.aRestoredSetGainsNoMemberWhileTheBackupDirectoryIsUnknown` and one assertion of `DeletionVectorCacheTest` failed before.
A first version of the second passed without the fix; its set had no worker.

**Cost.** If no running replica has the path, a set that lacks a file is not repaired until the silent replicas answer.
The failed copy marks its worker as a failed target for 30 s. A model tester's restores with an early outage of the catalog took 27 to 31 s instead of at most 14.
