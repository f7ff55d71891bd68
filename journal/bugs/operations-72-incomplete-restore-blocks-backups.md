# operations-72: a cluster whose restore lacked a file could not be backed up

**Found by** a model tester of the fix to [operations-63](operations-63-lost-file-fails-backup.md).

**Symptom.** After the restore of a backup that lacks a file, `backup create` failed for all tables until that file's partition was dropped. The error named the file, but not its table.

**Cause.** The file keeps `(backup)` as a holder, which `BackupCopier` counted as one that has not answered.

**Fix.** Once no worker has the file, the command asks the catalog replicas for the restored directory, and reads the file there. It is lost, and handled as in operations-63, if that copy is missing, corrupt or unreadable,
or if all replicas answer that they have no directory. Each error of a copy now names the table.

The command still fails if the copy is intact, or if the directory is not accessible: a missing mount must not make an incomplete backup the newest one.

**Tests.** `BackupDirectoryTest.aCopyThatLacksAFileIsBackedUp` failed without the fix. In `BackupCopierTest`, `omitsAFileOfARestoreOnlyIfItsBackupIsKnownToLackIt` and
`omitsALostFileAfterTheRestoreOfABackupWithoutDataFiles` cover the other answers.

**Cost.** The restored directory must stay until the damaged partition is dropped.
