# operations-63: one lost file failed the backup of all tables

**Found by** a model that read the code. `6b86ebf` has the defect too.

**Symptom.** While one file had no intact replica, and no earlier backup had it, every `backup create` failed with the file's name and without its table's.

**Cause.** `BackupCopier` treated a lost file like an unreachable worker or a wrong mount.

**Fix.** If every holder has answered in five rounds that it has no intact replica, the backup is written without the file. The command names the tables, exits with 1, and skips `--keep`,
since an older backup may have an intact version of them. A restore handles the result as in [operations-7](operations-7-damaged-backup-file.md).

A file whose holder is down, or that a running restore has yet to fetch, still fails the command. The file may be intact, and an outage must not make an incomplete backup the newest one.

**Tests.** `BackupDirectoryTest.aFileThatTheClusterHasLostIsNamedAndTheOtherTablesAreBackedUp` failed without the fix. `BackupCopierTest.failsForAFileWithoutAnIntactReplica` asserted
the earlier behavior. `reportsAFileWithoutAnIntactReplicaAndCopiesTheOthers` and `failsForAFileWhoseOnlyIntactReplicaMayBeOnAStoppedWorker` replace it.

**Cost.** Backups accumulate until the damaged partition is dropped.
