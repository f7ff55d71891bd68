# operations-70: empty catalog disks during a restore gave up the files of a dropped table

**Found by** a model tester of the fix to [operations-62](operations-62-drop-during-restore.md).

**Symptom.** A table was dropped during a restore, and the catalog replicas then lost their disks. `system.files` stopped listing `(backup)` with 128 to 384 of 4,001 files on the workers. Once the backup was deleted, the undropped table failed with XX001.

**Cause.** Only the replicas' disks had the path of the backup. If all answered that they knew none, the files counted as lost.

**Fix.** Without a known directory, `(backup)` stays.

**Test.** The second case of `ReplicaSetMoverTest.aRetiredFileOfARestoreIsGivenUpOnlyIfTheBackupIsSeenToLackIt` failed without the fix.

**Cost.** If no replica knows a directory, dropping the partition of a missing file completes a restore only after `deletion-grace-period`.
