# operations-72: a cluster whose restore lacks a file cannot be backed up (open)

**Found by** a model tester of the fix to [operations-63](bug-operations-63-lost-file-fails-backup.md).

**Symptom.** After the restore of a backup that lacks a file, `backup create` fails for all tables until that file's partition is dropped. The error names the file, but not its table.

**Cause.** The file keeps `(backup)` as a holder, which `BackupCopier` counts as one that has not answered.

**Not attempted.** The command would have to tell a file that the restore has yet to fetch from one that its backup lacks.

**Test.** `BackupDirectoryTest.aCopyThatLacksAFileIsBackedUp`, which is expected to fail.
